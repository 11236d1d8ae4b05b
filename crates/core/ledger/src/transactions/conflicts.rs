//! Whether operations that take no locks must wait for an intent.

use super::{
    Records,
    locks::{Lock, RULES_AND_HOLDS, Use},
    records::{Slot, decode, lock_key, locks_end},
};
use quillmark_proto::{
    Op, OpResult, Scan,
    op::Kind,
    reply::Outcome,
    rules::{BALANCE, RESERVED},
};

/// Whether `outcome` is void, since an intent is in the way of what led to it. `id` is that of a write.
pub(crate) fn is_held(
    (account, ops, id): (&[u8], &[Op], &[u8]),
    outcome: &Outcome,
    copy: &impl Records,
) -> bool {
    let is_locked = |account: &[u8], key: &[u8], mode: Use| {
        let (_, lock) = Slot::read::<Lock>(lock_key(account, key), true, copy);
        lock.is_some_and(|lock| lock.mode.conflicts_with(mode))
    };
    let are_rules_locked = || is_locked(account, RULES_AND_HOLDS, Use::Read);
    let (ran, results) = match outcome {
        Outcome::Done(done) => (ops.len(), Some(&done.results)),
        Outcome::Aborted(aborted) if aborted.is_by_rule() && are_rules_locked() => return true,
        Outcome::Aborted(aborted) => (aborted.ops_that_read(), None),
        Outcome::Refusal(_) => return false,
    };
    let conflicts = |(place, op): (usize, &Op)| match (&op.kind, op.key()) {
        (Some(Kind::Scan(scan)), _) => {
            results.is_some_and(|results| is_scan_held(account, scan, &results[place], copy))
                || results.is_some() && may_find_reserved(scan) && are_rules_locked()
        }
        (Some(Kind::GetAccount(_)), _) => is_locked(account, BALANCE, Use::Read),
        (_, Some(key)) if key.starts_with(RESERVED) && are_rules_locked() => true,
        (_, key) => {
            let mode = if op.writes() && results.is_some() { Use::Write } else { Use::Read };
            key.is_some_and(|key| is_locked(account, key, mode))
        }
    };
    ops.iter().enumerate().take(ran).any(conflicts)
        || !id.is_empty() && is_locked(&[], id, Use::Write)
}

fn may_find_reserved(Scan { start, end, .. }: &Scan) -> bool {
    (**start < *RESERVED || start.starts_with(RESERVED)) && (end.is_empty() || **end > *RESERVED)
}

/// A scan reads the part of its range that it reports on. Of the rest it says only that some key is there.
fn is_scan_held(account: &[u8], scan: &Scan, result: &OpResult, copy: &impl Records) -> bool {
    let start = lock_key(account, &scan.start);
    let end = if scan.end.is_empty() { locks_end(account) } else { lock_key(account, &scan.end) };
    let last = result.entries.last().filter(|_| result.more).map(|it| lock_key(account, &it.key));
    let is_beyond = |key: &[u8], last: &[u8]| if scan.reverse { key < last } else { key > last };
    let mut is_held = false;
    if start < end {
        copy.scan(&start, &end, &mut |key, value| {
            let is_beyond = last.as_ref().is_some_and(|last| is_beyond(key, last));
            let least = if is_beyond { Use::Delete } else { Use::EscrowAdd };
            is_held = decode::<Lock>(value, copy).is_none_or(|lock| lock.mode >= least);
            !is_held
        });
    }
    is_held
}
