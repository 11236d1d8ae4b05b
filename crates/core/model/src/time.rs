//! Time as a value, so that decisions never read a clock.

use crate::MapVersion;
use serde::{Deserialize, Serialize};
use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// How far ahead of its ledger time a node stores its timestamp bound, below which no later
/// incarnation begins.
pub const TIMESTAMP_BOUND_LEAD: Duration = Duration::from_secs(1);

/// If ledger time leads a clock by more than this, one of the two is wrong.
pub const FAR_AHEAD: Duration = Duration::from_secs(60);

/// Microseconds on a node's monotonic clock. Moments of different nodes do not compare.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

/// The latest ledger time, map version and expired change that a node has observed.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestObserved {
    /// A ledger time.
    pub time: u64,
    /// A version of the map, which the node need not have. A group's membership can name it.
    pub map_version: MapVersion,
    /// The time of a change that has expired.
    pub kept_after: u64,
}

impl LatestObserved {
    /// The nearest that is as far as both.
    pub fn max(self, other: LatestObserved) -> LatestObserved {
        let map_version = self.map_version.max(other.map_version);
        LatestObserved {
            time: self.time.max(other.time),
            map_version,
            kept_after: self.kept_after.max(other.kept_after),
        }
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    #[inline]
    fn add(self, duration: Duration) -> Moment {
        Moment(self.0 + duration.as_micros() as u64)
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    #[inline]
    fn sub(self, earlier: Moment) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
