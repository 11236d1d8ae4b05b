//! Hands each event to the task, gate or watch that it is for.

use crate::{
    gates::{Asker, Gates, Passage},
    interface::{Action, Event, STEP_TIMEOUT, Surroundings, Token, Turn, request_for},
    jobs::{Job, Jobs, Weight},
    parts::Part,
    tasks::{Coordination, Inquiry, Reading, Standing, Stating, Task},
    watches::Watches,
};
use prost::Message;
use quillmark_ledger::{Answer, Attempt, Leftover, Role, Step, Work};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Op, Refusal, Reply, Request, Transact, op::Kind, refusal::Reason};

/// Whether a request is a `Transact`, a `Statement` or a step, which no replica takes from anyone else.
pub fn is_for_manager(request: &Request) -> bool {
    matches!(
        request.ops[..],
        [Op { kind: Some(Kind::Transact(_) | Kind::Statement(_) | Kind::Step(_)) }]
    )
}

/// One node's transactions. `T` is whatever it takes to answer a request.
pub struct Manager<T> {
    last_owner: u64,
    desk: Desk<T>,
}

struct Desk<T> {
    name: u64,
    jobs: Jobs<T>,
    gates: Gates<T>,
    watches: Watches,
}

impl<T> Manager<T> {
    /// `name` must differ from that of every other process, so draw it at random.
    pub fn new(name: u64) -> Manager<T> {
        let (jobs, gates, watches) = Default::default();
        Manager { last_owner: 0, desk: Desk { name, jobs, gates, watches } }
    }

    /// Handles `events`, and returns when it wants a turn even if no more come.
    pub fn turn(
        &mut self,
        events: impl IntoIterator<Item = Event<T>>,
        outside: &Surroundings<'_, T>,
        actions: &mut Vec<Action<T>>,
    ) -> Option<Moment> {
        let Manager { last_owner, desk } = self;
        let turn = &mut Turn { outside, actions, last_owner };
        events.into_iter().for_each(|event| desk.handle(event, turn));
        while let Some(group) = desk.gates.timers.take_due(outside.now) {
            for passage in desk.gates.tend(group, turn) {
                desk.leave_replica(passage, Refusal::held(true).into(), turn);
            }
        }
        desk.watches.ring(turn);
        desk.gates.timers.next().into_iter().chain(desk.watches.timers.next()).min()
    }

    /// How many transactions, statements and leftovers it is seeing to.
    pub fn tasks(&self) -> usize {
        self.desk.jobs.len()
    }

    /// The groups that this node leads or has led, and whose intents have outlasted several inquiries, ascending.
    pub fn stuck_groups(&self) -> impl ExactSizeIterator<Item = GroupId> {
        self.desk.watches.stuck.iter().copied()
    }

    /// Whether it holds nothing at all.
    pub fn is_idle(&self) -> bool {
        let Desk { jobs, gates, watches, .. } = &self.desk;
        jobs.is_idle() && gates.is_idle() && watches.is_idle()
    }
}

impl<T> Desk<T> {
    fn handle(&mut self, event: Event<T>, turn: &mut Turn<'_, T>) {
        match event {
            Event::Request { group, request, ticket } => self.take(group, request, ticket, turn),
            Event::Held { group, request, ticket } => {
                let passage = Passage::new(group, request, None, Asker::Outside(ticket));
                self.leave_replica(passage, Refusal::held(false).into(), turn);
            }
            Event::Reply { token, reply } => {
                turn.outside.clock.hear(reply.time);
                match self.gates.take(token) {
                    Some(passage) => self.leave_replica(passage, reply, turn),
                    None => self.hear(token, reply, turn),
                }
            }
            Event::Progress { group, unfinished, time } => {
                if unfinished.has_released {
                    self.gates.note_progress(group, turn);
                }
                self.watches.note(group, unfinished, time, turn.outside.now);
            }
        }
    }

    fn take(&mut self, group: GroupId, mut request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        let (request_bytes, deadline) = (request.encoded_len(), request.deadline_unix_micros);
        let is_task = |op: &mut Op| matches!(op.kind, Some(Kind::Transact(_) | Kind::Statement(_)));
        let Some(op) = request.ops.pop_if(is_task) else {
            return self.pass_on(group, request, ticket, turn);
        };
        if deadline <= turn.outside.unix_micros || (turn.outside.is_withdrawn)(&ticket) {
            return turn.reply(Some(ticket), Refusal::new(Reason::Expired, ""));
        }
        let parts = match &op.kind {
            Some(Kind::Transact(transact)) => Part::all(transact, turn),
            _ => vec![Part { group, legs: <_>::default() }],
        };
        let weight = Weight { request_bytes, groups: parts.iter().map(|it| it.group).collect() };
        if let Some(refusal) = self.jobs.objection(&weight) {
            return turn.reply(Some(ticket), refusal);
        }
        let id = request.request_id[..].try_into().unwrap_or_default();
        let attempt = Attempt { born: turn.ledger_time(), id, coordinator: self.name };
        let (owner, writes) = (turn.new_owner(), op.writes());
        let task = match op.kind {
            Some(Kind::Transact(transact)) if writes => {
                return self.begin_write(
                    (attempt, transact, deadline, ticket),
                    (parts, weight),
                    turn,
                );
            }
            Some(Kind::Transact(it)) => {
                Task::Reading(Reading::begin((attempt, it, deadline, ticket), parts, owner, turn))
            }
            Some(Kind::Statement(it)) => {
                Task::Stating(Stating::begin((group, request, it, ticket), owner, turn))
            }
            _ => unreachable!("no other kind is a task"),
        };
        self.jobs.insert(owner, Job { task, group, attempt, weight });
    }

    /// Takes a step, or a write to a group that is shut.
    fn pass_on(&mut self, group: GroupId, mut request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        let step = Step::of(&request);
        if let Some(step) = &step {
            turn.outside.clock.hear(step.time());
            // However late it is, and whatever its sender's clock shows.
            request.deadline_unix_micros =
                turn.outside.unix_micros + STEP_TIMEOUT.as_micros() as u64;
        }
        if let Some(Step::Release(reader)) = step {
            self.gates.release(group, reader, turn);
            return turn.reply(Some(ticket), Answer::Ended.at(0));
        }
        self.gates.enter(Passage::new(group, request, step.as_ref(), Asker::Outside(ticket)), turn);
    }

    fn begin_write(
        &mut self,
        (attempt, transact, deadline, ticket): (Attempt, Transact, u64, T),
        (parts, weight): (Vec<Part>, Weight),
        turn: &mut Turn<'_, T>,
    ) {
        let accounts = transact.legs.iter().filter(|leg| leg.writes()).count() as u32;
        let (group, own) = (parts[0].group, parts[0].mask());
        let work = Work { attempt, deadline, transact, own, accounts };
        let (step, asker) = if parts.len() == 1 {
            (Step::Run(work), Asker::Outside(ticket))
        } else {
            let owner = turn.new_owner();
            let (coordination, prepare) = Coordination::begin((work, parts, ticket), owner, turn);
            self.jobs.insert(
                owner,
                Job { task: Task::Coordination(coordination), group, attempt, weight },
            );
            let followed = self.watches.take_followed(group, turn.outside.now);
            (Step::Prepare(prepare, followed), Asker::Task(Token { owner, part: 0 }))
        };
        let request = Request { deadline_unix_micros: deadline, ..request_for(&step) };
        self.gates.enter(Passage::new(group, request, Some(&step), asker), turn);
    }

    fn take_up(&mut self, group: GroupId, leftover: Leftover, turn: &mut Turn<'_, T>) {
        let Leftover { attempt, role, votes } = leftover;
        if !self.jobs.wants(group, attempt) {
            return;
        }
        let owner = turn.new_owner();
        let task = match role {
            Role::Home { others } => {
                let others = others.iter().map(|account| turn.group_of(account));
                let groups = [group].into_iter().chain(others).collect();
                Task::Coordination(Coordination::succeed((attempt, groups, votes), owner, turn))
            }
            Role::Away { home, place } => {
                let home = turn.group_of(&home);
                Task::Inquiry(Inquiry { group, attempt, place }.begin(home, owner, turn))
            }
        };
        self.jobs.insert(owner, Job { task, group, attempt, weight: Weight::default() });
    }

    fn leave_replica(&mut self, passage: Passage<T>, reply: Reply, turn: &mut Turn<'_, T>) {
        match self.gates.hear(passage, &reply, turn) {
            Some(Asker::Outside(ticket)) => turn.reply(Some(ticket), reply),
            Some(Asker::Task(token)) => self.hear(token, reply, turn),
            None => {}
        }
    }

    fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) {
        if let Some((group, leftovers)) = self.watches.hear(token, &reply, turn) {
            leftovers.into_iter().for_each(|leftover| self.take_up(group, leftover, turn));
        }
        let Some(&mut Job { ref mut task, group, attempt, .. }) = self.jobs.get_mut(token.owner)
        else {
            return;
        };
        match task.hear(token, reply, turn) {
            Standing::Waiting => return,
            Standing::Asking(request) => {
                let (step, asker) = (Step::of(&request), Asker::Task(token));
                return self.gates.enter(Passage::new(group, request, step.as_ref(), asker), turn);
            }
            Standing::Followed => self.watches.note_followed(group, attempt, turn.outside.now),
            Standing::Over => {}
        }
        self.jobs.remove(token.owner);
    }
}
