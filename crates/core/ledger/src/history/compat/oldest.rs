//! What one copy shows of the [beginning](super::beginning) of history.

use crate::{
    Head, Scanner,
    history::{CutReader, page, time_of},
    keys::{self, Account},
    summary::Summary,
    weight_of,
};
use quillmark_model::{Applied, section::HISTORY};
use quillmark_proto::{Cut, limits::RESTORE_ACCOUNT};

/// Versions 0.2 and 0.3 date their batches so far behind the clock.
const LAG_MICROS: u64 = 1_000_000;

/// When a batch with this date was proposed, in Unix nanoseconds.
pub(in crate::history) fn proposed_at(unix_micros: u64) -> u64 {
    unix_micros.saturating_add(LAG_MICROS).saturating_mul(1_000)
}

/// The head of a copy that has had a write.
#[derive(Debug, Clone, Copy)]
pub struct UsedHead {
    pub(in crate::history) head: Head,
    /// When the last write or load ran, in Unix nanoseconds.
    pub(in crate::history) written: u64,
    pub(in crate::history) is_restored: bool,
    /// A restore's checkpoint makes no change either.
    pub(in crate::history) may_hold_bookmark: bool,
}

impl UsedHead {
    /// `None` if the head is bad, or has had no write. `has_restore_account` says whether that falls in its group.
    pub fn of(applied: &Applied, has_restore_account: bool) -> Option<UsedHead> {
        let summary = Summary::decode(&applied.summary).filter(|it| it.version != 0)?;
        Some(UsedHead {
            head: Head::of(applied)?,
            written: proposed_at(summary.changed_unix_micros),
            is_restored: summary.restore_epoch != 0,
            may_hold_bookmark: has_restore_account,
        })
    }

    /// No page of the copy ends by this time.
    pub fn before_changes(&self) -> u64 {
        if self.head.bounds.last_change == 0 { u64::MAX } else { self.head.bounds.bare_through.all }
    }

    pub(in crate::history) fn has_changes(&self) -> bool {
        self.head.has_changed_after(0)
    }

    /// A restore also sends loads that hold nothing.
    pub(in crate::history) fn has_only_older_data(&self) -> bool {
        let has_data = !self.is_restored || self.head.sums.contents() != 0;
        !self.has_changes() && (!self.head.is_whole() || has_data && !self.may_hold_bookmark)
    }

    /// Whether an account that has lost no change had a key before its first, and how many bytes it took to tell.
    pub(in crate::history) fn find_older_key(
        &self,
        scan: Scanner<'_>,
        limit: usize,
    ) -> (bool, usize) {
        let mut head = Head { final_through: u64::MAX, ..self.head };
        head.bounds.kept_after = 0;
        let cut = Cut { time: 1, history_after: Some(0), ..Cut::default() };
        // A copy that an operator has accepted may hold a key that damage made.
        let reader =
            CutReader::new(head, cut).ok().filter(|_| !head.is_loading && head.adoptions <= 1);
        let Some(mut reader) = reader else { return (false, 0) };
        let (mut has_cutoff, mut is_found, mut sum) = (Vec::new(), false, 0_u64);
        let bytes = reader.read(scan, limit, &mut |account, key, value| {
            sum = sum.wrapping_add(weight_of(account, key, value));
            // No other record of history is that old, and it comes before its account's keys.
            if key.is_empty() {
                account.clone_into(&mut has_cutoff);
            }
            is_found |= account != has_cutoff && account != RESTORE_ACCOUNT.as_bytes();
        });
        let is_believed =
            if reader.is_at_end() { reader.surplus(sum) == Some(0) } else { self.is_restored };
        (is_found && is_believed, bytes)
    }
}

/// The earliest change in any account's first page, and how many bytes were read.
pub(in crate::history) fn first_change(scan: Scanner<'_>, limit: usize) -> (Option<u64>, usize) {
    let (mut next, mut first, mut bytes) = (Some(vec![HISTORY]), None::<u64>, 0);
    while let Some(start) = next.take().filter(|_| bytes < limit) {
        scan(&start, &[HISTORY + 1], &mut |key, value| {
            bytes += key.len() + value.len();
            let Some((account, suffix)) = keys::split(key) else { return false };
            let Some(page) = time_of(suffix).and_then(|time| page::decode(time, value)) else {
                return true;
            };
            first = page.changes.iter().map(|it| it.label.time).chain(first).min();
            // A damaged key could lead backwards.
            next = Some(page::key(Account::new(account), u64::MAX)).filter(|it| **it > *key);
            false
        });
    }
    (first, bytes)
}
