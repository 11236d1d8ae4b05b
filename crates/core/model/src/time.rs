//! Time as a value, so that decisions never read a clock.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// How long a step ahead of the time of day must last before groups forget outcomes by it.
pub const STEP_PROBATION: Duration = Duration::from_secs(60);

/// Microseconds on a node's monotonic clock. Moments of different nodes do not compare.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0 + duration.as_micros() as u64)
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Moment) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
