//! Separates a disk's lasting usage from its short peaks.
//!
//! Compactions, the log and the spool take room for some seconds, and give it back. On a small disk
//! that is a tenth of it. Replicas must not move for that, but it must fit beside the data.

use crate::Space;
use quillmark_model::Moment;
use std::time::Duration;

/// A measurement counts for between one and two of these.
const PERIOD: Duration = Duration::from_secs(10);

/// The least and the most that a disk's data and its free space have lately come to together.
#[derive(Debug, Default)]
pub struct UsageRange {
    /// Of this period, and of the one before.
    ranges: [Option<(u64, u64)>; 2],
    period_ends: Moment,
}

impl UsageRange {
    /// Takes in `space`, as it is `now`. Returns it as it has lately been at best, and at worst.
    /// A disk that is full is taken as it is.
    pub fn observe(&mut self, space: Space, now: Moment) -> [Space; 2] {
        if now >= self.period_ends {
            (self.ranges, self.period_ends) = ([None, self.ranges[0]], now + PERIOD);
        }
        let whole = space.data_bytes.saturating_add(space.free_bytes);
        let widen = |(least, most): (u64, u64), (low, high)| (least.min(low), most.max(high));
        self.ranges[0] = Some(self.ranges[0].into_iter().fold((whole, whole), widen));
        let (least, most) = self.ranges.into_iter().flatten().fold((whole, whole), widen);
        // What is more than the reserve has another cause, such as another program.
        let most = most.min(whole.saturating_add(space.reserve_bytes));
        let least = least.max(whole.saturating_sub(space.reserve_bytes));
        [most, least].map(|lately| {
            let free_bytes =
                if space.is_full { whole } else { lately }.saturating_sub(space.data_bytes);
            Space { free_bytes, ..space.clone() }
        })
    }
}
