//! A frozen copy as some further entries would leave it. Nothing is stored.

use crate::{
    Answer, Cache, Payment, Scanner, Stack, Step, Work,
    overlay::{Overlay, Span},
};
use bytes::Bytes;
use quillmark_model::{Applied, CopyId, Data, Entry, GroupId, PackedChanges};
use quillmark_proto::{Intent, Reply};
use std::cell::Cell;

/// Drafts the `entries` that follow the head `stored`, up to any that meets damage, and has `read` scan the result.
///
/// Returns the transactions that they commit with no intent of the home's: see [`Step::may_commit_alone`]. They are described as intents are.
pub fn preview(
    (group, stored, scan): (GroupId, &Applied, Scanner<'_>),
    entries: &[Entry],
    read: impl FnOnce(Scanner<'_>),
) -> Vec<Intent> {
    let data = &Frozen { scan, is_unreadable: Cell::new(false) };
    let (mut drafts, mut payments, cache) = (Vec::new(), Vec::new(), &mut Cache::default());
    for (index, entry) in (stored.position.index + 1..).zip(entries) {
        let stack = Stack { data, group, stored, drafts: &drafts, is_careful: false };
        let drafted = stack.open(cache).draft(index, entry, |write, result| {
            if let (Some(step), Ok(reply)) = (write.step().and_then(Step::decode), result)
                && let reply = reply.decode()
                && let Some(work) = committed_by(step, &reply)
            {
                let (request_id, transact) =
                    (work.attempt.id.to_vec().into(), Some(work.transact.into_inner()));
                payments.push(Intent {
                    request_id,
                    vote: reply.time,
                    transact,
                    group,
                    ..Intent::default()
                });
            }
        });
        match drafted {
            Some((draft, _)) if !data.is_unreadable.get() => drafts.push(draft),
            _ => break,
        }
    }
    let overlay = Overlay::new(data, (group, stored.copy), &drafts, false);
    read(&|start, end, visit| overlay.scan_once(Span::ascending(start, end), visit));
    payments
}

fn committed_by(step: Step, reply: &Reply) -> Option<Work> {
    match (step, Answer::of(reply)) {
        (Step::Pay(it), _) if Payment::has_committed(reply) => Some(it.work),
        (Step::Conclude(it, ..), Some(Answer::Committed(_))) => Some(it.work),
        _ => None,
    }
}

/// What a draft finds wrong with it is not held against the copy in the store.
struct Frozen<'a> {
    scan: Scanner<'a>,
    is_unreadable: Cell<bool>,
}

impl Data for Frozen<'_> {
    fn applied(&self, _: GroupId) -> Option<Applied> {
        None
    }

    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        self.get_uncached(group, copy, key)
    }

    fn scan(
        &self,
        _: GroupId,
        _: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        (self.scan)(start, end, visit);
    }

    fn is_unreadable(&self, _: GroupId) -> bool {
        self.is_unreadable.get()
    }

    fn set_unreadable(&self, _: GroupId, is_unreadable: bool) {
        self.is_unreadable.set(is_unreadable);
    }

    fn write_packed(&self, _: GroupId, _: &Applied, _: PackedChanges<'_>) {
        unreachable!("drafting stores nothing")
    }

    fn install(&self, _: GroupId, _: &Applied) {
        unreachable!("drafting stores nothing")
    }

    fn destroy(&self, _: GroupId) {
        unreachable!("drafting stores nothing")
    }
}
