//! The two kinds of time that nodes share. The third, a [`Moment`](quillmark_model::Moment), never leaves its node.

use serde::{Deserialize, Serialize};
use std::{ops::Sub, time::Duration};

/// Microseconds since 1970, as some clock shows them. It may be wrong, and it may go back.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallTime(pub u64);

/// A place in the order of all writes. It never goes back, and is usually near the nanoseconds since 1970.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerTime(pub u64);

impl WallTime {
    /// The earliest ledger time of a write that is dated by this.
    #[inline]
    pub fn as_date(self) -> LedgerTime {
        LedgerTime(self.0.saturating_mul(1_000))
    }
}

impl Sub<Duration> for WallTime {
    type Output = WallTime;

    /// It stops at 1970.
    fn sub(self, duration: Duration) -> WallTime {
        WallTime(self.0.saturating_sub(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// Messages and stored records hold the bare number.
impl From<u64> for LedgerTime {
    fn from(time: u64) -> LedgerTime {
        LedgerTime(time)
    }
}
