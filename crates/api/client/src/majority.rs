//! Counts the replicas that have synced a write, for the experiment with three hops.

use quillmark_proto::{Notice, Reply};
use std::sync::atomic::AtomicU64;

/// How many writes this process has completed at a majority, before their leaders' replies.
pub static COMPLETED_EARLY: AtomicU64 = AtomicU64::new(0);

/// Enough for a few copies of a request.
const MAX_NOTICES: usize = 16;

#[derive(Default)]
pub(crate) struct Majority(Vec<Notice>);

impl Majority {
    /// Returns the tentative result, once most of the voters that came with it have synced its entry.
    pub(crate) fn hear(&mut self, notice: Notice) -> Option<Reply> {
        let entry = (notice.term, notice.index);
        if self.0.len() < MAX_NOTICES {
            self.0.push(notice);
        }
        let heard = || self.0.iter().filter(|it| (it.term, it.index) == entry);
        let Notice { tentative, voters, .. } = heard().find(|it| it.tentative.is_some())?;
        let synced = voters.iter().filter(|&&voter| heard().any(|it| it.synced_by == voter));
        (synced.count() * 2 > voters.len()).then(|| tentative.clone())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distinct_voters_that_synced_the_same_entry_count() {
        let synced = |synced_by, term| Notice { synced_by, term, ..Notice::default() };
        let tentative = Some(Reply::default());
        let result = Notice { tentative: tentative.clone(), voters: vec![1, 2, 3], ..synced(0, 7) };
        let mut majority = Majority::default();
        for notice in [synced(2, 7), result, synced(2, 7), synced(4, 7), synced(3, 8)] {
            assert_eq!(majority.hear(notice), None);
        }
        assert_eq!(majority.hear(synced(1, 7)), tentative);
    }
}
