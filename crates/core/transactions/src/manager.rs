//! Hands each event to the task, gate or watch that it is for.

mod intake;

pub use intake::Thrift;

use crate::{
    Caller,
    gates::{Asker, Gates, Passage},
    interface::{Action, Event, STEP_TIMEOUT, Surroundings, Token, Turn},
    jobs::{Job, Jobs, Weight},
    tasks::{Coordination, Inquiry, Standing, Task, Tracing},
    watches::{Found, Watches},
    windows::Windows,
};
use quillmark_ledger::{Answer, Role, Step};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Op, Refusal, Reply, Request, op::Kind};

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
    thrift: Thrift,
    jobs: Jobs<T>,
    windows: Windows<T>,
    gates: Gates<T>,
    watches: Watches,
}

impl<T> Manager<T> {
    /// `name` must differ from that of every other process, so draw it at random.
    pub fn new(name: u64, thrift: Thrift) -> Manager<T> {
        let (jobs, windows, gates, watches) = Default::default();
        Manager { last_owner: 0, desk: Desk { name, thrift, jobs, windows, gates, watches } }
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
        desk.windows.ring(turn);
        desk.jobs.ring(turn);
        let timers = [&desk.gates.timers, &desk.watches.timers, &desk.windows.timers];
        timers.into_iter().filter_map(|it| it.next()).chain(desk.jobs.inspect_at).min()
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
        let Desk { jobs, windows, gates, watches, .. } = &self.desk;
        jobs.is_idle() && windows.is_idle() && gates.is_idle() && watches.is_idle()
    }
}

impl<T> Desk<T> {
    fn handle(&mut self, event: Event<T>, turn: &mut Turn<'_, T>) {
        match event {
            Event::Request { group, request, ticket } => {
                self.take((group, request, ticket), turn.outside.now, turn)
            }
            Event::Held { group, request, ticket } => {
                let passage =
                    Passage::new(group, request, None, Asker::Outside(Caller::new(ticket)));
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
        let asker = Asker::Outside(Caller::new(ticket));
        self.gates.enter(Passage::new(group, request, step.as_ref(), asker), turn);
    }

    fn take_up(&mut self, group: GroupId, (leftover, traces): Found, turn: &mut Turn<'_, T>) {
        let attempt = leftover.attempt;
        if !self.jobs.wants(group, attempt) {
            return;
        }
        let owner = turn.new_owner();
        let task = match &leftover.role {
            _ if let Some(traces) = traces => {
                Task::Tracing(Tracing::begin((group, leftover, traces), owner, turn))
            }
            Role::Home { others } => {
                let others = others.iter().map(|account| turn.group_of(account));
                let groups = [group].into_iter().chain(others).collect();
                Task::Coordination(Coordination::succeed(
                    (attempt, groups, leftover.votes),
                    owner,
                    turn,
                ))
            }
            &Role::Away { ref home, place } => {
                let home = turn.group_of(home);
                Task::Inquiry(Inquiry { group, attempt, place }.begin(home, owner, turn))
            }
        };
        self.jobs.insert(owner, Job { task, group, attempt, weight: Weight::default() });
    }

    fn leave_replica(&mut self, passage: Passage<T>, reply: Reply, turn: &mut Turn<'_, T>) {
        match self.gates.hear(passage, &reply, turn) {
            Some(Asker::Outside(caller)) => turn.reply(caller.take(), reply),
            Some(Asker::Task(token, _)) => self.hear(token, reply, turn),
            None => {}
        }
    }

    fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) {
        if let Some((group, leftovers)) = self.watches.hear(token, &reply, turn) {
            leftovers.into_iter().for_each(|leftover| self.take_up(group, leftover, turn));
        }
        let Some(job) = self.jobs.get_mut(token.owner) else { return };
        let standing = job.task.hear(token, reply, turn);
        self.go_on(token.owner, standing, turn);
    }

    fn go_on(&mut self, owner: u64, standing: Standing, turn: &mut Turn<'_, T>) {
        let &mut Job { ref task, group, attempt, .. } =
            self.jobs.get_mut(owner).expect("it is under way");
        let (now, asker) = (turn.outside.now, Asker::Task(Token { owner, part: 0 }, task.caller()));
        let (has_windows, has_committed) =
            (matches!(task, Task::Coordination(_)), matches!(standing, Standing::Followed));
        match standing {
            Standing::Waiting => return,
            Standing::Asking(request) => {
                let step = Step::of(&request);
                return self.gates.enter(Passage::new(group, request, step.as_ref(), asker), turn);
            }
            Standing::Preparing(prepare, votes) => {
                let followed = self.watches.take_followed(group, now);
                let step = match votes {
                    Some(votes) => Step::Conclude(*prepare, followed, votes),
                    None => Step::Prepare(*prepare, followed),
                };
                return self.begin_at_home(group, &step, asker, turn);
            }
            Standing::Followed => self.watches.note_followed(group, attempt, now),
            Standing::Over => {}
        }
        let groups = self.jobs.remove(owner).groups;
        let groups = if has_windows { &groups[..] } else { &[] };
        groups.iter().for_each(|&group| self.windows.end(group, has_committed));
        for &group in groups {
            while let Some((request, arrived)) = self.windows.next(group, now) {
                self.take(request, arrived, turn);
            }
        }
    }
}
