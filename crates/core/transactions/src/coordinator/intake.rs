//! Whether a request is begun now, and how.

use super::CoordinatorState;
use crate::{
    Caller,
    interface::{Turn, request_for},
    jobs::{Job, Weight, overloaded},
    latches::{Asker, Waiter},
    parts::Part,
    tasks::{MultiRead, StatementTask, Task, TaskState, TwoPhaseCommit},
    windows::Arrival,
};
use prost::Message;
use quillmark_ledger::{Attempt, Step, Work};
use quillmark_model::GroupId;
use quillmark_proto::{Op, Refusal, Request, limits::are_balanced, op::Kind, refusal::Reason};

/// When a transaction's home is asked last. That spares it one entry in two, and costs the client a second round.
/// It pays on a busy node, if the other legs share their entries with many.
#[derive(Debug, Clone, Copy)]
pub struct LastAgentPolicy {
    /// The node has at least so many tasks.
    pub tasks: usize,
    /// At least so many of them have a leg in each of the other groups.
    pub sharers: u32,
}

impl Default for LastAgentPolicy {
    /// That takes about 4,000 payments a second on one node.
    fn default() -> LastAgentPolicy {
        LastAgentPolicy { tasks: 96, sharers: 2 }
    }
}

impl<T> CoordinatorState<T> {
    pub(super) fn take(&mut self, arrival: Arrival<T>, turn: &mut Turn<'_, T>) {
        let Arrival { group, mut request, ticket, since, repeat } = arrival;
        let is_repeat = repeat.is_some();
        let mut parts = match &request.ops[..] {
            [Op { kind: Some(Kind::Transact(transact)) }] => Part::all(transact, turn),
            [Op { kind: Some(Kind::Statement(_)) }] => vec![Part { group, legs: <_>::default() }],
            _ => return self.pass_on(group, request, ticket, turn),
        };
        let (now, deadline, writes) =
            (turn.outside.now, request.deadline_unix_micros, request.writes());
        if deadline <= turn.outside.unix_micros || (turn.outside.is_withdrawn)(&ticket) {
            let refusal =
                if is_repeat { Refusal::busy(10_000) } else { Refusal::new(Reason::Expired, "") };
            return turn.reply(Some(ticket), refusal);
        }
        if let Some(full) = parts.iter().find(|it| writes && self.windows.is_full(it.group, now)) {
            return self.windows.hold(
                full.group,
                Arrival { group, request, ticket, since, repeat },
                turn,
            );
        }
        // If the request must go to another node, it should meet no intents of its own there.
        let is_home_first = is_repeat || !(turn.outside.is_led)(group);
        let covered =
            if writes && !is_home_first { put_covered_last(&mut parts, &request, turn) } else { 0 };
        let groups = parts.iter().map(|it| it.group).collect();
        let mut weight =
            Weight { request_bytes: request.encoded_len(), groups, ..Weight::default() };
        if let Some(refusal) = self.jobs.objection(&weight) {
            return turn.reply(Some(ticket), refusal);
        }
        weight.request = (writes && parts.len() > 1).then(|| request.clone());
        let id = request.request_id[..].try_into().unwrap_or_default();
        let attempt = Attempt { born: turn.ledger_time(), id, coordinator: self.name };
        let (owner, mut standing) = (turn.new_owner(), TaskState::Waiting);
        let task = match request.ops.pop().and_then(|op| op.kind) {
            Some(Kind::Transact(transact)) if writes => {
                assert!(are_balanced(&transact.legs), "a currency does not sum to zero");
                let shared_out: u32 = parts.iter().map(|it| u32::from(it.mask())).sum();
                assert_eq!(
                    shared_out + 1,
                    1 << transact.legs.len(),
                    "each leg must go to one group"
                );
                let accounts = transact.legs.iter().filter(|leg| leg.writes()).count() as u32;
                let work = Work {
                    attempt,
                    deadline,
                    transact: transact.into(),
                    own: parts[0].mask(),
                    accounts,
                };
                if parts.len() == 1 {
                    return self.begin_at_home(
                        group,
                        &Step::Run(work),
                        Asker::Outside(Caller::new(ticket)),
                        turn,
                    );
                }
                let is_shared =
                    |it: &Part| self.windows.open_in(it.group) >= self.last_agent.sharers;
                let asks_home_last = covered > 0
                    || self.jobs.len() >= self.last_agent.tasks && parts[1..].iter().all(is_shared);
                let mut two_phase_commit =
                    TwoPhaseCommit::begin((work, parts, ticket), covered, repeat);
                if !is_home_first {
                    two_phase_commit.ask_others(owner, turn);
                }
                if is_home_first || !asks_home_last {
                    standing = two_phase_commit.ask_home(now);
                }
                Task::TwoPhaseCommit(two_phase_commit)
            }
            Some(Kind::Transact(_))
                if self
                    .read_memory
                    .is_crowded(parts.iter().any(|it| (turn.outside.is_stopped)(it.group))) =>
            {
                return turn.reply(Some(ticket), overloaded());
            }
            Some(Kind::Transact(it)) => {
                let reading = MultiRead::new((attempt, it, deadline, ticket), parts);
                standing = reading.wanting_room();
                Task::MultiRead(reading)
            }
            Some(Kind::Statement(it)) => {
                let has_prepares = self.standing.has_prepares(group);
                Task::StatementTask(StatementTask::begin(
                    (group, request, it, ticket),
                    has_prepares,
                    owner,
                    turn,
                ))
            }
            _ => unreachable!("no other kind is a task"),
        };
        self.jobs.insert(owner, Job { task, group, attempt, weight });
        self.go_on(owner, standing, turn);
    }

    /// Unlike any other step, this is proposed only here, only once, and only by the request's deadline.
    pub(super) fn begin_at_home(
        &mut self,
        group: GroupId,
        step: &Step,
        asker: Asker<T>,
        turn: &mut Turn<'_, T>,
    ) {
        let deadline_unix_micros = step.work().expect("it begins work").deadline;
        let request = Request { deadline_unix_micros, ..request_for(step) };
        self.latches.enter(Waiter::new(group, request, Some(step), asker), turn);
    }
}

/// Moves the parts that are wholly under this node's standing prepares to the end, and returns how many they are.
///
/// If that is all but the home, the holder has just tried the payment and handed it back. So none counts then.
fn put_covered_last<T>(parts: &mut [Part], request: &Request, turn: &Turn<'_, T>) -> usize {
    let ([home, others @ ..], [Op { kind: Some(Kind::Transact(transact)) }]) =
        (parts, &request.ops[..])
    else {
        return 0;
    };
    if others.len() < 2 {
        return 0;
    }
    let legs = (turn.outside.covered)(home.group, &transact.legs);
    let is_covered = |it: &Part| it.mask() & !legs == 0;
    others.sort_by_key(is_covered);
    others.iter().filter(|it| is_covered(it)).count() % others.len()
}
