//! The steps of ledger time in which a stream catches up.
//!
//! Each stride reads every group that has changes in it. So long ones are cheaper, but a consumer that reconnects
//! loses the one that it was in. They begin short, and grow for as long as their reads find little.

const SHORTEST_NANOS: u64 = 250_000_000;
const GROWTH: u64 = 8;
/// A stride is too short if it has had fewer changes than this, and so many for each group that it has read.
const FEW_CHANGES: u64 = 4_000;
const FEW_FOR_GROUP: u64 = 64;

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
    pub(crate) fn go_on_from(&mut self, watermark: u64) -> bool {
        if watermark < self.goal {
            return false;
        }
        let few = FEW_CHANGES + FEW_FOR_GROUP * self.groups_read;
        let length = match self.changes_read {
            _ if self.groups_read == 0 => 0,
            count if count < few => self.length.saturating_mul(GROWTH),
            count if count > GROWTH * few => self.length / 2,
            _ => self.length,
        };
        let length = length.max(SHORTEST_NANOS);
        *self = Strides { goal: watermark.saturating_add(length), length, ..Strides::default() };
        true
    }
}
