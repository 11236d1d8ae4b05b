//! Runs entries and reads against a group's ledger.

use super::{
    Audience, Outcome, Outcomes, Task,
    outcomes::{Checksum, Checksums},
};
use crate::{
    Budget,
    consensus::{decode_membership, memory_of},
};
use prost::Message;
use quillmark_ledger::{Batch, Ledger};
use quillmark_model::{Applied, Data, EntryKind, GroupId, Position};
use quillmark_proto::{Refusal, Reply, refusal::Reason};
use std::mem;

/// Replies up to this size were paid for on the way in.
pub(super) const PREPAID_REPLY_BYTES: usize = 4 << 10;
/// Replies count against no share of memory until they are passed on, so no more than this gathers.
const GATHERED_REPLY_BYTES: usize = 1 << 20;

/// What a run of tasks works with.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub(super) group: GroupId,
    pub(super) data: &'a dyn Data,
    pub(super) budget: &'a Budget,
    /// The clock for the deadlines of reads.
    pub(super) unix_micros: &'a dyn Fn() -> u64,
}

/// What a run of tasks means for the next sweep.
pub(super) struct Sweep {
    /// Whether it held an entry without requests, which ends any earlier plan.
    pub(super) has_passed: bool,
    pub(super) after: Option<u64>,
    pub(super) backdate: Option<u64>,
}

/// The answer to a write that is committed, but whose outcome this copy cannot tell.
fn unknown_outcome() -> Refusal {
    Refusal::new(Reason::OutcomeUnknown, "the leader's copy is damaged")
}

/// Ends an entry or reads without the copy. A proposer gives up by itself, once it hears of the damage.
pub(super) fn pass_over<T>(task: Task<T>, budget: &Budget) -> Vec<(T, Reply)> {
    match task {
        Task::Apply { entry, audience, .. } => {
            budget.finish_applying(memory_of(&entry));
            let Audience::Callers(tickets) = audience else { return Vec::new() };
            tickets.into_iter().flatten().map(|it| (it, unknown_outcome().into())).collect()
        }
        Task::Read(reads) => {
            reads.into_iter().map(|(_, it)| (it, Refusal::not_leader(0).into())).collect()
        }
        _ => unreachable!("only entries and reads use the copy"),
    }
}

/// Runs entries and reads against one open ledger, and writes the store once. If a task finds
/// the copy condemned, it passes over the rest and writes nothing. An entry comes with its batch,
/// if that has been decoded already.
pub(super) fn run_together<T>(
    Context { group, data, budget, unix_micros }: Context<'_>,
    applied: &mut Applied,
    mut ledger: Ledger<'_>,
    checksums: &mut Checksums,
    tasks: impl Iterator<Item = (Task<T>, Option<Batch>)>,
    emit: &mut dyn FnMut(Outcome<T>),
) -> Sweep {
    let (before, copy) = (applied.position, applied.copy);
    let is_condemned = || data.is_condemned(group, copy);
    let (mut has_passed, mut unsent_bytes) = (false, 0);
    let (mut replies, mut reply_bytes, mut passed_on_bytes) = (Vec::new(), 0, 0);
    let mut answer = |ticket: T, reply: Reply, failure: fn() -> Refusal| {
        let reply = if is_condemned() { failure().into() } else { reply };
        reply_bytes += reply.encoded_len();
        replies.push((ticket, reply));
        (reply_bytes - passed_on_bytes > GATHERED_REPLY_BYTES).then(|| {
            passed_on_bytes = reply_bytes;
            Outcome::Replies(mem::take(&mut replies))
        })
    };
    for (task, decoded) in tasks {
        match task {
            _ if is_condemned() => emit(Outcome::Replies(pass_over(task, budget))),
            Task::Apply { index, entry, audience } => {
                let is_proposer = matches!(audience, Audience::Proposer);
                let tickets = if let Audience::Callers(it) = audience { it } else { Vec::new() };
                assert_eq!(index, applied.position.index + 1, "group {group} skipped an entry");
                applied.position = Position { index, term: entry.term };
                budget.finish_applying(memory_of(&entry));
                if entry.kind == EntryKind::Membership {
                    applied.membership = decode_membership(&entry.data);
                    continue;
                }
                let Some(batch) = decoded.or_else(|| Batch::from_bytes(entry.data)) else {
                    // The copy cannot go on without it, and a snapshot takes the place of both.
                    data.note_malformed(group, "an entry of its log");
                    let answers = tickets.into_iter().flatten();
                    emit(Outcome::Replies(
                        answers.map(|it| (it, unknown_outcome().into())).collect(),
                    ));
                    continue;
                };
                has_passed |= batch.requests.is_empty();
                let (mut tickets, mut requests) = (tickets.into_iter(), batch.requests.iter());
                let mut checksum = Checksum::new(applied.position);
                let mut held = is_proposer.then(|| Box::new(Outcomes::new(applied.position)));
                ledger.apply(&batch, |result| {
                    let request = requests.next().expect("each result is of a request");
                    checksum.add(&result);
                    if let Some(held) = &mut held {
                        unsent_bytes += held.push(request, result, budget);
                        return;
                    }
                    let Some(Some(ticket)) = tickets.next() else { return };
                    let outcome = match result {
                        Ok(reply) => answer(ticket, reply, unknown_outcome),
                        // It may have run on the sound copies.
                        Err(_) if is_condemned() => {
                            answer(ticket, Reply::default(), unknown_outcome)
                        }
                        Err(oversized) => {
                            unsent_bytes += oversized.reply_bytes;
                            Some(Outcome::Oversized(Box::new(request.clone()), oversized, ticket))
                        }
                    };
                    outcome.into_iter().for_each(&mut *emit);
                });
                match held {
                    _ if batch.requests.is_empty() || is_condemned() => {}
                    Some(mut held) => {
                        (held.checksum, *checksums) = (checksum.sum, Checksums::default());
                        emit(Outcome::Applied(held));
                    }
                    None => checksums.remember(index, checksum.sum),
                }
            }
            Task::Read(reads) => {
                for (request, ticket) in reads {
                    // Those before it may have waited long for the disk.
                    let reply = match request.deadline_unix_micros <= unix_micros() {
                        true => Refusal::new(Reason::Expired, "").into(),
                        false => ledger.read(&request),
                    };
                    let gathered = answer(ticket, reply, || Refusal::not_leader(0));
                    gathered.into_iter().for_each(&mut *emit);
                }
            }
            _ => unreachable!("only entries and reads run together"),
        }
    }
    if !replies.is_empty() {
        emit(Outcome::Replies(replies));
    }
    if reply_bytes + unsent_bytes > PREPAID_REPLY_BYTES {
        emit(Outcome::Charge(reply_bytes + unsent_bytes));
    }
    let sweep = Sweep { has_passed, after: ledger.sweep_after(), backdate: ledger.backdate() };
    if is_condemned() {
        emit(Outcome::Unreadable(applied.replica));
    } else if applied.position != before {
        let (summary, changes) = ledger.close();
        applied.summary = summary;
        data.write(group, applied, &changes);
    }
    sweep
}
