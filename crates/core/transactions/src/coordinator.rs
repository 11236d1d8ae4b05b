//! The transaction coordinator's event loop. It hands each event to the task, latch or detector
//! that it is for.

mod intake;
mod progress;

pub use intake::LastAgentPolicy;

use crate::{
    Caller,
    abort_checks::AbortChecks,
    interface::{Action, Event, LATE_AFTER, Surroundings, Token, Turn},
    jobs::{Job, Jobs, Weight},
    latches::{Asker, Latches, Waiter},
    orphans::{Found, OrphanDetector},
    read_memory::ReadMemory,
    standing::{self, Read, Readers},
    tasks::{OutcomeLookupTask, StatusQuery, Task, TaskState, TwoPhaseCommit},
    vote_latency::VoteLatencies,
    windows::{Arrival, Windows},
};
use quillmark_ledger::{Answer, Attempt, Role, Step, is_plain_read};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Op, Refusal, Reply, Request, op::Kind, reply::Outcome};
use std::time::Duration;

/// Whether a request is a `Transact`, a `Statement` or a step, which no replica takes from anyone else.
pub fn is_for_coordinator(request: &Request) -> bool {
    matches!(
        request.ops[..],
        [Op { kind: Some(Kind::Transact(_) | Kind::Statement(_) | Kind::Step(_)) }]
    )
}

/// One node's transactions. `T` is whatever it takes to answer a request.
pub struct TransactionCoordinator<T> {
    last_owner: u64,
    vote_latencies: VoteLatencies,
    patience: Duration,
    state: CoordinatorState<T>,
}

struct CoordinatorState<T> {
    name: u64,
    last_agent: LastAgentPolicy,
    jobs: Jobs<T>,
    windows: Windows<T>,
    /// The groups in whose windows a place has been left during this turn.
    vacated: Vec<GroupId>,
    read_memory: ReadMemory,
    latches: Latches<T>,
    orphans: OrphanDetector,
    abort_checks: AbortChecks,
    standing: standing::SilentHolders,
    readers: Readers<T>,
}

impl<T> TransactionCoordinator<T> {
    /// `name` must differ from that of every other process, so draw it at random.
    pub fn new(name: u64, last_agent: LastAgentPolicy) -> TransactionCoordinator<T> {
        let (jobs, windows, vacated, read_memory, latches, orphans, abort_checks) =
            Default::default();
        let standing = Default::default();
        let state = CoordinatorState {
            name,
            last_agent,
            jobs,
            windows,
            vacated,
            read_memory,
            latches,
            orphans,
            abort_checks,
            standing,
            readers: Readers::new(name),
        };
        TransactionCoordinator {
            last_owner: 0,
            vote_latencies: VoteLatencies::default(),
            patience: LATE_AFTER,
            state,
        }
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
        let &mut TransactionCoordinator {
            ref mut last_owner,
            ref mut vote_latencies,
            patience,
            ref mut state,
        } = self;
        let may_wait = state.jobs.may_wait();
        let turn = &mut Turn { outside, actions, last_owner, vote_latencies, patience, may_wait };
        for event in events {
            state.handle(event, turn);
            state.follow_readers(turn);
            state.fill_room(turn);
        }
        state.readers.ring(turn);
        state.follow_readers(turn);
        while let Some(group) = state.latches.timers.take_due(outside.now) {
            for waiter in state.latches.tend(group, state.blocked_for(group, outside.now), turn) {
                state.leave_replica(waiter, Refusal::held(true).into(), turn);
            }
        }
        state.orphans.ring(turn);
        state.standing.ring(turn);
        state.inspect_tasks(turn);
        state.windows.ring(turn);
        state.fill_room(turn);
        let others = [state.latches.reads.fill_room(turn), state.jobs.timer(outside.now)];
        let timers = [
            &state.latches.timers,
            &state.orphans.timers,
            &state.windows.timers,
            &state.standing.timers,
            &state.readers.timers,
        ];
        timers.into_iter().map(|it| it.next()).chain(others).flatten().min()
    }

    /// How many transactions, statements and orphans it is seeing to.
    pub fn tasks(&self) -> usize {
        self.state.jobs.len() + self.state.standing.recoveries()
    }

    /// How many recoveries of standing prepares it has begun since the last call.
    pub fn take_recoveries(&mut self) -> u64 {
        std::mem::take(&mut self.state.standing.begun)
    }

    /// The groups that this node leads or has led, and whose intents have outlasted several status
    /// queries, ascending.
    pub fn stuck_groups(&self) -> impl ExactSizeIterator<Item = GroupId> {
        let CoordinatorState { orphans, standing, .. } = &self.state;
        Vec::from_iter(orphans.stuck.union(&standing.stuck).copied()).into_iter()
    }

    /// Whether it holds nothing at all.
    pub fn is_idle(&self) -> bool {
        let CoordinatorState {
            jobs,
            windows,
            read_memory,
            latches,
            orphans,
            standing,
            readers,
            ..
        } = &self.state;
        jobs.is_idle()
            && read_memory.is_idle()
            && windows.is_idle()
            && latches.is_idle()
            && orphans.is_idle()
            && standing.is_idle()
            && readers.is_idle()
    }
}

impl<T> CoordinatorState<T> {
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
                match self.latches.take(token) {
                    Some(waiter) => self.leave_replica(waiter, reply, turn),
                    None if self.readers.awaits(token) => self.readers.hear(token, reply, turn),
                    None => self.hear(token, reply, turn),
                }
            }
            Event::Progress { group, unfinished, time } => {
                if unfinished.has_released {
                    self.latches.note_progress(group, turn);
                }
                self.orphans.note(group, unfinished, time, turn.outside.now);
                self.standing.note(group, unfinished.standing_from, turn.outside.now);
                self.readers.note_progress(group, unfinished, turn);
            }
            Event::Wake => {}
        }
    }

    fn hold(&mut self, group: GroupId, request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        let waiter = Waiter::new(group, request, None, Asker::Outside(Caller::new(ticket)));
        self.leave_replica(waiter, Refusal::held(false).into(), turn);
    }

    /// Whether a pause could serve a request that is held. It is in vain if the prepares are stuck, or must end anyway.
    fn may_pause_for(&self, group: GroupId, request: &Request, turn: &Turn<'_, T>) -> bool {
        is_plain_read(request)
            && self.standing.has_prepares(group)
            && self.blocked_for(group, turn.outside.now).is_zero()
            && !self.latches.needs_end(group)
    }

    fn follow_readers(&mut self, turn: &mut Turn<'_, T>) {
        for (group, account) in std::mem::take(&mut self.readers.account_latches) {
            self.latches.latch_account(group, account, turn);
        }
        for Read { group, request, ticket, .. } in std::mem::take(&mut self.readers.given_up) {
            self.hold(group, request, ticket, turn);
        }
    }

    /// For how long the group has had an intent or a standing prepare that nobody is known to be ending.
    fn blocked_for(&self, group: GroupId, now: Moment) -> Duration {
        self.orphans.blocked_for(group, now).max(self.standing.blocked_for(group, now))
    }

    /// Takes a step, or a write to a group that is shut.
    fn pass_on(&mut self, group: GroupId, request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        let step = Step::of(&request);
        if let Some(step) = &step {
            turn.outside.clock.observe(step.time());
        }
        if let Some(Step::QueryStatus(attempt)) = step
            && self.is_under_way(group, attempt, turn)
        {
            return turn.reply(Some(ticket), Refusal::held(false));
        }
        if let Some(Step::Release(reader)) = step {
            self.latches.release(group, reader, turn);
            return turn.reply(Some(ticket), Answer::Ended.at(0));
        }
        let caller = Caller::new(ticket);
        let mut waiter = Waiter::new(group, request, step.as_ref(), Asker::Outside(caller.clone()));
        if self.latches.has_no_room_for(&waiter, turn) {
            return turn.reply(caller.take(), Refusal::busy(20_000));
        }
        waiter.lacks_deadline = step.is_some();
        self.latches.enter(waiter, turn);
    }

    /// Whether this node has begun an attempt in its `home`, and will end it unaided. A status
    /// query would cost an entry, and bar others that are only slow. But one that waits at the
    /// home's latch must not keep its other groups' keys.
    fn is_under_way(&self, home: GroupId, attempt: Attempt, turn: &Turn<'_, T>) -> bool {
        let Some(Task::TwoPhaseCommit(it)) = self.jobs.task_for(home, attempt) else {
            return false;
        };
        it.is_under_way(turn) && !self.latches.detains(home, attempt)
    }

    fn take_up(&mut self, group: GroupId, (orphan, lookups): Found, turn: &mut Turn<'_, T>) {
        let attempt = orphan.attempt;
        if self.is_under_way(group, attempt, turn) {
            self.orphans.note_under_way(group, attempt);
        }
        if !self.jobs.wants(group, attempt) {
            return;
        }
        let owner = turn.new_owner();
        let task =
            match &orphan.role {
                _ if let Some(lookups) = lookups => Task::OutcomeLookupTask(
                    OutcomeLookupTask::begin((group, orphan, lookups), owner, turn),
                ),
                Role::Home { others } => {
                    let others = others.iter().map(|account| turn.group_of(account));
                    let groups = [group].into_iter().chain(others).collect();
                    Task::TwoPhaseCommit(TwoPhaseCommit::recover(
                        (attempt, groups, orphan.votes),
                        owner,
                        turn,
                    ))
                }
                &Role::Away { ref home, place } => {
                    let home = turn.group_of(home);
                    let status_query = StatusQuery { group, attempt, place, vote: orphan.votes[0] };
                    Task::StatusQuery(status_query.begin(home, owner, turn))
                }
            };
        self.jobs.insert(owner, Job { task, group, attempt, weight: Weight::default() });
    }

    fn leave_replica(&mut self, waiter: Waiter<T>, reply: Reply, turn: &mut Turn<'_, T>) {
        let reply = waiter.explain(reply, turn.outside.unix_micros);
        let took = turn.outside.now - waiter.submitted_at;
        let blocked_for = self.blocked_for(waiter.group, turn.outside.now);
        let reply = self.latches.add_demand(&waiter, reply, blocked_for, turn);
        match self.latches.hear(waiter, &reply, blocked_for, turn) {
            Some(Asker::Outside(caller)) => turn.reply(caller.take(), reply),
            Some(Asker::Task(token, _)) => {
                if let Some(Job { task: Task::TwoPhaseCommit(it), .. }) =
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
        if let Some((group, orphans)) = self.orphans.hear(token, &reply, turn) {
            orphans.into_iter().for_each(|orphan| self.take_up(group, orphan, turn));
        }
        for (owner, is_proved) in self.abort_checks.hear(token, &reply, turn) {
            let attempt = self.jobs.get_mut(owner).expect("it awaits this").attempt;
            let abort = is_proved.then(|| turn.own_request_for(&Step::Resolve(attempt, None)));
            self.go_on(owner, abort.map_or(TaskState::Over, TaskState::Asking), turn);
        }
        if token.part > 0 && matches!(reply.outcome, Some(Outcome::Aborted(_))) {
            reply = self.jobs.admit_failure(token.owner, reply);
        }
        let Some(job) = self.jobs.get_mut(token.owner) else { return };
        if matches!(job.task, Task::StatusQuery(_)) && reply.is_held() {
            self.orphans.note_under_way(job.group, job.attempt);
        }
        let standing = job.task.hear(token, reply, turn);
        self.go_on(token.owner, standing, turn);
    }
}
