//! Time in one word, which takes less room and less arithmetic than an [`Instant`].

use std::{
    num::NonZeroU64,
    ops::{Add, Sub},
    time::{Duration, Instant},
};

/// Nanoseconds on a router's clock, which begins at 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Time(NonZeroU64);

/// Converts between the system's monotonic clock and [`Time`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn start() -> Clock {
        Clock(Instant::now())
    }

    pub(crate) fn now(self) -> Time {
        self.time(Instant::now())
    }

    pub(crate) fn time(self, instant: Instant) -> Time {
        Time::START + instant.saturating_duration_since(self.0)
    }

    pub(crate) fn instant(self, time: Time) -> Instant {
        self.0 + (time - Time::START)
    }
}

impl Time {
    pub(crate) const START: Time = Time(NonZeroU64::MIN);

    /// The start of the period that it falls in, where periods follow each other from [`Time::START`].
    pub(crate) fn round_down(self, period: Duration) -> Time {
        let since_start = self.0.get() - 1;
        Time(Time::START.0.saturating_add(since_start - since_start % nanos(period)))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(nanos(duration)))
    }
}

/// Zero if `earlier` is later.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.get().saturating_sub(earlier.0.get()))
    }
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}
