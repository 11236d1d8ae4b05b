//! An experiment: the client, and not the leader, counts an entry's majority.
//!
//! The leader tells the client what a write will return if its entry commits. Each replica tells it
//! when it has synced that entry, in the entry's own term. The usual reply follows regardless.

use crate::{Io, appliers::MAX_SMALL_TASK_COST};
use prost::Message;
use quillmark_ledger::Batch;
use quillmark_model::{EntryKind, LogRecord, Position};
use quillmark_proto::{Notice, Request};
use quillmark_replica::Proposed;

const MAX_TENTATIVE_BYTES: usize = 512;

/// A notice, and the listener that it is for.
pub type Addressed = (u64, Notice);

/// Sends the results that these entries will have, where that needs no waiting.
pub(crate) fn foretell(io: &impl Io, proposed: impl Iterator<Item = Proposed>) {
    let mut notices = Vec::new();
    for Proposed { group, position, batch, voters } in proposed {
        let voters: Vec<u64> = voters.iter().map(|voter| voter.0).collect();
        io.with_idle_applier(group, |applier, data| {
            let replies = applier.rehearse(group, position.index, &batch, data);
            for (request, reply) in batch.requests.iter().zip(replies) {
                let is_fit =
                    reply.refusal().is_none() && reply.encoded_len() <= MAX_TENTATIVE_BYTES;
                if request.listener != 0 && is_fit {
                    let (tentative, voters) = (Some(reply), voters.clone());
                    let notice = Notice { tentative, voters, ..about(request, position) };
                    notices.push((request.listener, notice));
                }
            }
        });
    }
    io.notify(notices);
}

/// What clients may be told once `record` is durable.
pub(crate) fn once_synced(record: &LogRecord) -> Vec<Addressed> {
    let LogRecord::Tail(tail) = record else { return Vec::new() };
    let mut notices = Vec::new();
    for (index, entry) in (tail.first_index..).zip(&tail.entries) {
        // An entry of an earlier term may be on a majority, and still be overwritten.
        if entry.term == tail.hard_state.term
            && entry.kind == EntryKind::Requests
            && entry.data.len() <= MAX_SMALL_TASK_COST
        {
            let (position, synced_by) = (Position { index, term: entry.term }, tail.replica.0);
            let requests = Batch::from_bytes(entry.data.clone()).requests;
            let awaited = requests.iter().filter(|request| request.listener != 0);
            notices.extend(
                awaited.map(|it| (it.listener, Notice { synced_by, ..about(it, position) })),
            );
        }
    }
    notices
}

fn about(request: &Request, Position { index, term }: Position) -> Notice {
    Notice { tag: request.tag, term, index, ..Notice::default() }
}
