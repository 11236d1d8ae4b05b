//! What the answers to one try come to, and at which entry to try next.

use bytes::Bytes;
use quillmark_proto::Digest;
use std::collections::BTreeMap;

/// What the copies that are in service have said, when asked to be read at `index`.
pub(super) struct Answers {
    pub(super) index: u64,
    pub(super) digests: BTreeMap<u32, Digest>,
}

impl Answers {
    pub(super) fn sums(&self) -> BTreeMap<u32, Bytes> {
        let is_read = |it: &Digest| it.index == self.index && !it.checksum.is_empty();
        let read = self.digests.iter().filter(|it| is_read(it.1));
        read.map(|(&node, it)| (node, it.checksum.clone())).collect()
    }

    pub(super) fn is_vouched_for(&self, own: u32) -> bool {
        let sums = self.sums();
        sums.iter().any(|(&node, sum)| node != own && sums.get(&own) == Some(sum))
    }

    /// Whether a copy had passed the entry, or did not reach it.
    pub(super) fn has_miss(&self) -> bool {
        self.digests.values().any(|it| it.index != self.index)
    }

    pub(super) fn furthest(&self) -> u64 {
        self.digests.values().map(|it| it.index).max().unwrap_or(self.index)
    }
}

/// Chooses the entry.
#[derive(Default)]
pub(super) struct Aim {
    index: u64,
    /// How far ahead of the copy that was read.
    lead: u64,
}

impl Aim {
    /// That copy is at `standing`. If it has not reached the last entry chosen, the group has slowed down.
    pub(super) fn next(&mut self, standing: u64) -> u64 {
        if standing < self.index {
            self.lead = 0;
        }
        self.index = standing + self.lead;
        self.index
    }

    /// Aims further ahead, if the `furthest` copy had passed the entry.
    pub(super) fn correct(&mut self, furthest: u64) {
        if furthest > self.index {
            self.lead = 2 * (self.lead + furthest - self.index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each copy's index and checksum, on nodes from 1, when asked for entry 7.
    fn answers(copies: &[(u64, &'static str)]) -> Answers {
        let digest = |&(index, sum): &(u64, &'static str)| Digest {
            index,
            checksum: sum.into(),
            ..<_>::default()
        };
        Answers { index: 7, digests: (1..).zip(copies.iter().map(digest)).collect() }
    }

    #[test]
    fn only_another_copy_that_was_read_at_the_same_entry_vouches_for_one() {
        assert!(answers(&[(7, "a"), (7, "b"), (7, "a")]).is_vouched_for(1));
        for other in [(7, "b"), (8, "a"), (7, "")] {
            assert!(!answers(&[(7, "a"), other]).is_vouched_for(1));
        }
        assert!(!answers(&[(7, ""), (7, "")]).is_vouched_for(1));
    }

    #[test]
    fn the_aim_runs_ahead_of_a_busy_group_whatever_lags_and_returns_to_one_that_rests() {
        let mut aim = Aim::default();
        assert_eq!(aim.next(7), 7);
        aim.correct(9);
        assert_eq!(aim.next(10), 14);
        aim.correct(2);
        assert_eq!(aim.next(20), 24);
        assert_eq!(aim.next(21), 21);
    }
}
