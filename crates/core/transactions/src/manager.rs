//! Hands each event to the task, gate or watch that it is for.

mod intake;
mod progress;

pub use intake::Thrift;

use crate::{
    Caller,
    confirmations::Confirmations,
    gates::{Asker, Gates, Passage},
    interface::{Action, Event, LATE_AFTER, Surroundings, Token, Turn},
    jobs::{Job, Jobs, Weight},
    paces::Paces,
    results::Results,
    standing::{self, Read, Readers},
    tasks::{Coordination, Inquiry, Standing, Task, Tracing},
    watches::{Found, Watches},
    windows::{Arrival, Windows},
};
use quillmark_ledger::{Answer, Attempt, Role, Step, is_plain_read};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Op, Refusal, Reply, Request, op::Kind, reply::Outcome};
use std::time::Duration;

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
    paces: Paces,
    patience: Duration,
    desk: Desk<T>,
}

struct Desk<T> {
    name: u64,
    thrift: Thrift,
    jobs: Jobs<T>,
    windows: Windows<T>,
    /// The groups in whose windows a place has been left during this turn.
    vacated: Vec<GroupId>,
    results: Results,
    gates: Gates<T>,
    watches: Watches,
    confirmations: Confirmations,
    standing: standing::Watches,
    readers: Readers<T>,
}

impl<T> Manager<T> {
    /// `name` must differ from that of every other process, so draw it at random.
    pub fn new(name: u64, thrift: Thrift) -> Manager<T> {
        let (jobs, windows, vacated, results, gates, watches, confirmations) = Default::default();
        let standing = Default::default();
        let desk = Desk {
            name,
            thrift,
            jobs,
            windows,
            vacated,
            results,
            gates,
            watches,
            confirmations,
            standing,
            readers: Readers::new(name),
        };
        Manager { last_owner: 0, paces: Paces::default(), patience: LATE_AFTER, desk }
    }

    /// Sets how soon a vote may be late, in place of [`LATE_AFTER`]. That bears on no answer, as the simulator checks.
    pub fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    /// Handles `events`, and returns when it wants a turn even if no more come.
    pub fn turn(
        &mut self,
        events: impl IntoIterator<Item = Event<T>>,
        outside: &Surroundings<'_, T>,
        actions: &mut Vec<Action<T>>,
    ) -> Option<Moment> {
        let &mut Manager { ref mut last_owner, ref mut paces, patience, ref mut desk } = self;
        let may_wait = desk.jobs.may_wait();
        let turn = &mut Turn { outside, actions, last_owner, paces, patience, may_wait };
        for event in events {
            desk.handle(event, turn);
            desk.follow_readers(turn);
            desk.fill_room(turn);
        }
        desk.readers.ring(turn);
        desk.follow_readers(turn);
        while let Some(group) = desk.gates.timers.take_due(outside.now) {
            for passage in desk.gates.tend(group, desk.blocked_for(group, outside.now), turn) {
                desk.leave_replica(passage, Refusal::held(true).into(), turn);
            }
        }
        desk.watches.ring(turn);
        desk.standing.ring(turn);
        desk.inspect_tasks(turn);
        desk.windows.ring(turn);
        desk.fill_room(turn);
        let others = [desk.gates.looks.fill_room(turn), desk.jobs.timer(outside.now)];
        let timers = [
            &desk.gates.timers,
            &desk.watches.timers,
            &desk.windows.timers,
            &desk.standing.timers,
            &desk.readers.timers,
        ];
        timers.into_iter().map(|it| it.next()).chain(others).flatten().min()
    }

    /// How many transactions, statements and leftovers it is seeing to.
    pub fn tasks(&self) -> usize {
        self.desk.jobs.len() + self.desk.standing.recoveries()
    }

    /// How many recoveries of standing prepares it has begun since the last call.
    pub fn take_recoveries(&mut self) -> u64 {
        std::mem::take(&mut self.desk.standing.begun)
    }

    /// The groups that this node leads or has led, and whose intents have outlasted several inquiries, ascending.
    pub fn stuck_groups(&self) -> impl ExactSizeIterator<Item = GroupId> {
        let Desk { watches, standing, .. } = &self.desk;
        Vec::from_iter(watches.stuck.union(&standing.stuck).copied()).into_iter()
    }

    /// Whether it holds nothing at all.
    pub fn is_idle(&self) -> bool {
        let Desk { jobs, windows, results, gates, watches, standing, readers, .. } = &self.desk;
        jobs.is_idle()
            && results.is_idle()
            && windows.is_idle()
            && gates.is_idle()
            && watches.is_idle()
            && standing.is_idle()
            && readers.is_idle()
    }
}

impl<T> Desk<T> {
    fn handle(&mut self, event: Event<T>, turn: &mut Turn<'_, T>) {
        match event {
            Event::Request { group, request, ticket } => {
                let since = turn.outside.now;
                self.take(Arrival { group, request, ticket, since, repeat: None }, turn)
            }
            Event::Held { group, request, ticket } if self.may_pause_for(group, &request, turn) => {
                self.readers.take(Read { group, request, ticket, rounds: 0 }, turn);
            }
            Event::Held { group, request, ticket } => self.hold(group, request, ticket, turn),
            Event::Reply { token, reply } => {
                turn.outside.clock.observe(reply.time);
                match self.gates.take(token) {
                    Some(passage) => self.leave_replica(passage, reply, turn),
                    None if self.readers.awaits(token) => self.readers.hear(token, reply, turn),
                    None => self.hear(token, reply, turn),
                }
            }
            Event::Progress { group, unfinished, time } => {
                if unfinished.has_released {
                    self.gates.note_progress(group, turn);
                }
                self.watches.note(group, unfinished, time, turn.outside.now);
                self.standing.note(group, unfinished.standing_from, turn.outside.now);
                self.readers.note_progress(group, unfinished, turn);
            }
            Event::Wake => {}
        }
    }

    fn hold(&mut self, group: GroupId, request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        let passage = Passage::new(group, request, None, Asker::Outside(Caller::new(ticket)));
        self.leave_replica(passage, Refusal::held(false).into(), turn);
    }

    /// Whether a pause could serve a request that is held. It is in vain if the prepares are stuck, or must end anyway.
    fn may_pause_for(&self, group: GroupId, request: &Request, turn: &Turn<'_, T>) -> bool {
        is_plain_read(request)
            && self.standing.has_prepares(group)
            && self.blocked_for(group, turn.outside.now).is_zero()
            && !self.gates.needs_end(group)
    }

    fn follow_readers(&mut self, turn: &mut Turn<'_, T>) {
        for (group, account) in std::mem::take(&mut self.readers.bars) {
            self.gates.bar(group, account, turn);
        }
        for Read { group, request, ticket, .. } in std::mem::take(&mut self.readers.given_up) {
            self.hold(group, request, ticket, turn);
        }
    }

    /// For how long the group has had an intent or a standing prepare that nobody is known to be ending.
    fn blocked_for(&self, group: GroupId, now: Moment) -> Duration {
        self.watches.blocked_for(group, now).max(self.standing.blocked_for(group, now))
    }

    /// Takes a step, or a write to a group that is shut.
    fn pass_on(&mut self, group: GroupId, request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        let step = Step::of(&request);
        if let Some(step) = &step {
            turn.outside.clock.observe(step.time());
        }
        if let Some(Step::Inquire(attempt)) = step
            && self.is_under_way(group, attempt, turn)
        {
            return turn.reply(Some(ticket), Refusal::held(false));
        }
        if let Some(Step::Release(reader)) = step {
            self.gates.release(group, reader, turn);
            return turn.reply(Some(ticket), Answer::Ended.at(0));
        }
        let caller = Caller::new(ticket);
        let mut passage =
            Passage::new(group, request, step.as_ref(), Asker::Outside(caller.clone()));
        if self.gates.has_no_room_for(&passage, turn) {
            return turn.reply(caller.take(), Refusal::busy(20_000));
        }
        passage.lacks_deadline = step.is_some();
        self.gates.enter(passage, turn);
    }

    /// Whether this node has begun an attempt in its `home`, and will end it unaided. An inquiry would cost an entry,
    /// and bar others that are only slow. But one that waits at the home's gate must not keep its other groups' keys.
    fn is_under_way(&self, home: GroupId, attempt: Attempt, turn: &Turn<'_, T>) -> bool {
        let Some(Task::Coordination(it)) = self.jobs.task_for(home, attempt) else { return false };
        it.is_under_way(turn) && !self.gates.detains(home, attempt)
    }

    fn take_up(&mut self, group: GroupId, (leftover, traces): Found, turn: &mut Turn<'_, T>) {
        let attempt = leftover.attempt;
        if self.is_under_way(group, attempt, turn) {
            self.watches.note_under_way(group, attempt);
        }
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
                let inquiry = Inquiry { group, attempt, place, vote: leftover.votes[0] };
                Task::Inquiry(inquiry.begin(home, owner, turn))
            }
        };
        self.jobs.insert(owner, Job { task, group, attempt, weight: Weight::default() });
    }

    fn leave_replica(&mut self, passage: Passage<T>, reply: Reply, turn: &mut Turn<'_, T>) {
        let reply = passage.explain(reply, turn.outside.unix_micros);
        let took = turn.outside.now - passage.submitted_at;
        let blocked_for = self.blocked_for(passage.group, turn.outside.now);
        let reply = self.gates.add_demand(&passage, reply, blocked_for, turn);
        match self.gates.hear(passage, &reply, blocked_for, turn) {
            Some(Asker::Outside(caller)) => turn.reply(caller.take(), reply),
            Some(Asker::Task(token, _)) => {
                if let Some(Job { task: Task::Coordination(it), .. }) =
                    self.jobs.get_mut(token.owner)
                {
                    it.note_commit(took);
                }
                self.hear(token, reply, turn)
            }
            None => {}
        }
    }

    fn hear(&mut self, token: Token, mut reply: Reply, turn: &mut Turn<'_, T>) {
        if self.standing.hear(token, &reply, turn) {
            return;
        }
        if let Some((group, leftovers)) = self.watches.hear(token, &reply, turn) {
            leftovers.into_iter().for_each(|leftover| self.take_up(group, leftover, turn));
        }
        for (owner, is_proved) in self.confirmations.hear(token, &reply, turn) {
            let attempt = self.jobs.get_mut(owner).expect("it awaits this").attempt;
            let abort = is_proved.then(|| turn.own_request_for(&Step::Resolve(attempt, None)));
            self.go_on(owner, abort.map_or(Standing::Over, Standing::Asking), turn);
        }
        if token.part > 0 && matches!(reply.outcome, Some(Outcome::Aborted(_))) {
            reply = self.jobs.admit_failure(token.owner, reply);
        }
        let Some(job) = self.jobs.get_mut(token.owner) else { return };
        if matches!(job.task, Task::Inquiry(_)) && reply.is_held() {
            self.watches.note_under_way(job.group, job.attempt);
        }
        let standing = job.task.hear(token, reply, turn);
        self.go_on(token.owner, standing, turn);
    }
}
