//! A span of ledger time in which a group made no change.

use crate::{Draft, Head};
use quillmark_model::Applied;
use xxhash_rust::xxh3::xxh3_64;

/// A group's entries up to some point made no change after one time, and its further entries are
/// dated at another time or later. A head shows that only until the group's next change, whereas
/// this stays true for good.
///
/// It is kept in memory, and no second replica confirms it. So it has a checksum, as a head does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IdleSpan {
    last_change: u64,
    next_entry: u64,
    checksum: u32,
}

impl IdleSpan {
    /// The span that the `next` entry ends, if that makes a change. Both must have been agreed on.
    ///
    /// It holds no time if either head is bad, or if earlier changes have yet to be finalized.
    pub fn ended_by(stored: &Applied, next: &Draft) -> Option<IdleSpan> {
        let heads = Head::of(stored).zip(Head::of(&next.applied));
        let Some((before, after)) = heads.filter(|it| !it.0.has_unfinalized) else {
            return Some(IdleSpan::new(u64::MAX, 0));
        };
        let last_change = before.bounds.last_change;
        let next_entry = next.entry_time[0].min(next.entry_time[1]).max(before.time);
        after.has_changed_after(last_change).then(|| IdleSpan::new(last_change, next_entry))
    }

    /// Whether the group has no change that is dated in `(after, through]`, and can never commit a payment that is.
    pub fn covers(self, after: u64, through: u64) -> bool {
        let IdleSpan { last_change, next_entry, .. } = self;
        self == IdleSpan::new(last_change, next_entry)
            && last_change <= after
            && next_entry > through
    }

    fn new(last_change: u64, next_entry: u64) -> IdleSpan {
        let checksum = xxh3_64([last_change, next_entry].map(u64::to_le_bytes).as_flattened());
        IdleSpan { last_change, next_entry, checksum: checksum as u32 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_covers_only_the_times_between_its_ends_and_none_once_it_is_damaged() {
        let span = IdleSpan::new(10, 20);
        assert!(span.covers(10, 19));
        assert!(!span.covers(9, 19) && !span.covers(10, 20));
        assert!(!IdleSpan { next_entry: 28, ..span }.covers(10, 19));
    }
}
