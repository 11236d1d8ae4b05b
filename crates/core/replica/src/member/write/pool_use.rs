//! Predicts whether a group's next request will need the apply pool, so that only such requests are
//! refused while the pool is backed up.
//!
//! Reads and writes are told apart, since a statement reads the disk where the same group's writes do not.

/// A filter's mistake sends one write to the disk now and then, which says nothing of the next.
const COLD_DRAFTS: u8 = 2;

#[derive(Default, Hash)]
pub(crate) struct PoolUse {
    was_read_cold: bool,
    /// The latest drafts in a row that have needed the pool.
    cold_drafts: u8,
}

impl PoolUse {
    #[inline]
    pub(crate) fn note_read(&mut self, needs_pool: bool) {
        self.was_read_cold = needs_pool;
    }

    #[inline]
    pub(crate) fn note_draft(&mut self, needs_pool: bool) {
        self.cold_drafts = if needs_pool { COLD_DRAFTS.min(self.cold_drafts + 1) } else { 0 };
    }

    /// Whether the next request will probably need it, given whether that `writes`.
    #[inline]
    pub(crate) fn is_likely(&self, writes: impl FnOnce() -> bool) -> bool {
        self.cold_drafts == COLD_DRAFTS || self.was_read_cold && !writes()
    }
}
