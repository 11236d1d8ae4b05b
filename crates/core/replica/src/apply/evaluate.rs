//! Evaluates an entry, or some reads, on the stored data and the drafts above it.

use super::{Answer, Beside, DraftOrder, Drafted, ReadResult, Reading};
use crate::{Budget, budget::Holder};
use prost::Message;
use quillmark_ledger::{Cache, Draft, Pooled, Stack};
use quillmark_model::Position;
use quillmark_proto::RequestBatch;

/// A reading ends once its replies pass this, and the leader asks for the rest when it has told those.
const READING_BYTES: usize = 1 << 20;

/// Whether the caller may wait for the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Memory,
    Disk,
}

/// There is no draft if the entry is malformed, and the copy is then marked as unreadable.
/// Nor is there one if it is beyond `reach`.
pub(super) fn draft(
    stack: Stack<'_>,
    cache: &mut Cache,
    order: &DraftOrder,
    reach: Reach,
    budget: &Budget,
) -> Option<(Pooled<Draft>, Pooled<Drafted>)> {
    let &DraftOrder { index, ref entry, generation, is_careful, is_awaited, beside } = order;
    let mut desk = Stack { is_careful: is_careful || stack.is_careful, ..stack }.open(cache);
    if reach == Reach::Memory {
        desk.stay_in_memory();
    }
    if (is_awaited || beside == Beside::Replication) && budget.poll_state.wants_recent_changes() {
        desk.gather_recent_changes();
    }
    let mut drafted = Pooled::<Drafted>::default();
    let (it, position) = (&mut *drafted, Position { index, term: entry.term });
    let draft = desk.draft_into(position, entry, &mut it.findings, &mut |write, result| {
        if is_awaited {
            it.answers.push_write(write, result, budget);
        }
    })?;
    if is_awaited {
        it.answers.bytes += it.findings.discarded_bytes;
    }
    (it.replica, it.index, it.generation, it.beside) =
        (draft.applied.replica, index, generation, beside);
    Some((draft, drafted))
}

/// On the leader, each read's deadline is judged by `unix_micros` just before it would run. A follower
/// judges none, since its clock may be wrong. `None` if the reads are beyond `reach`.
pub(super) fn read(
    stack: Stack<'_>,
    reading: &Reading,
    reach: Reach,
    budget: &Budget,
    unix_micros: &dyn Fn() -> u64,
) -> Option<ReadResult> {
    let &Reading { question, position, is_careful, ref requests } = reading;
    let mut read_result = ReadResult::without_result(question);
    let count = position.index.checked_sub(stack.stored.position.index);
    let drafts = count.and_then(|count| stack.drafts.get(..count as usize));
    let requests = RequestBatch::decode(requests.clone()).ok().map(|batch| batch.requests);
    let (Some(drafts), Some(requests)) = (drafts, requests) else { return Some(read_result) };
    let stack = Stack { drafts, is_careful: is_careful || stack.is_careful, ..stack };
    if stack.head().position != position || requests.iter().any(|request| request.writes()) {
        return Some(read_result);
    }
    let mut cache = Cache::default();
    let mut desk = stack.open(&mut cache);
    if reach == Reach::Memory {
        desk.stay_in_memory();
    }
    let is_own = question.leader == stack.stored.replica;
    for (place, request) in requests.iter().enumerate() {
        let ReadResult { checksums, answers, .. } = &mut read_result;
        if answers.bytes > READING_BYTES {
            break;
        }
        let skipped = match answers.each.last() {
            Some(Answer::Dropped) => Some(Answer::Dropped),
            // Those before it may have waited long for the disk.
            _ => {
                (is_own && request.deadline_unix_micros <= unix_micros()).then_some(Answer::Expired)
            }
        };
        if let Some(answer) = skipped {
            checksums.push(None);
            answers.each.push(answer);
            continue;
        }
        desk.read_ahead(&requests[place..]);
        let (reply, checksum) = desk.read(request)?;
        checksums.push(Some(checksum));
        match is_own {
            true => answers.push(reply, Holder::Read, budget),
            false => answers.bytes += reply.bytes(),
        }
    }
    Some(read_result)
}
