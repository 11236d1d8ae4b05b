//! The steps of ledger time in which a stream catches up.
//!
//! Each stride reads every group that has changes in it. So long ones are cheaper, but a consumer that reconnects
//! loses the one that it was in. The first is short, and shows how long one must be to find enough.

const SHORTEST_NANOS: u64 = 250_000_000;
/// Beyond this length they grow by steps, since a quiet spell says little of what follows.
const LONGEST_LEAP_NANOS: u64 = 256_000_000_000;
const GROWTH: u64 = 8;
/// A stride should have this many changes, and so many more for each group that is behind.
const CHANGES: u64 = 4_000;
const CHANGES_FOR_GROUP: u64 = 32;

#[derive(Default)]
pub(crate) struct Strides {
    /// Where the present one ends.
    pub(crate) goal: u64,
    length: u64,
    pub(crate) groups_read: u64,
    pub(crate) changes_read: u64,
}

impl Strides {
    /// Begins the next, if the watermark has reached the goal.
    pub(crate) fn go_on_from(&mut self, watermark: u64, groups_behind: usize) -> bool {
        if watermark < self.goal {
            return false;
        }
        let wanted = CHANGES + CHANGES_FOR_GROUP * groups_behind as u64;
        let fitting = (self.length / self.changes_read.max(1)).saturating_mul(wanted);
        let longest = self.length.saturating_mul(GROWTH).max(LONGEST_LEAP_NANOS);
        let length = if self.groups_read == 0 { 0 } else { fitting }.clamp(SHORTEST_NANOS, longest);
        *self = Strides { goal: watermark.saturating_add(length), length, ..Strides::default() };
        true
    }
}
