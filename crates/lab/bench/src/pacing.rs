//! When open-loop requests are due, and a timer precise enough to send them then.

use nix::sys::{
    time::TimeSpec,
    timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags},
};
use std::{
    io,
    os::fd::{AsFd, AsRawFd, RawFd},
    time::{Duration, Instant},
};
use tokio::io::{Interest, unix::AsyncFd};

/// A sender of quiet writes wakes at most once in this long. The wait counts as latency.
pub(crate) const QUIET_INTERVAL: Duration = Duration::from_micros(100);
/// Other senders wake less often, to leave the cores to the nodes.
pub(crate) const COARSE_INTERVAL: Duration = Duration::from_micros(250);

/// The time from one Poisson arrival to the next.
pub(crate) fn next_arrival(per_second: f64) -> Duration {
    Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / per_second)
}

/// Becomes readable at a set time, so that one thread can await it together with its sockets.
/// The timeouts of `epoll` and of Tokio are whole milliseconds.
pub(crate) struct Timer(TimerFd);

impl Timer {
    pub(crate) fn new() -> io::Result<Timer> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        Ok(Timer(TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?))
    }

    /// Registers it with the current Tokio runtime.
    #[expect(unsafe_code, reason = "Tokio has no safe way to await a descriptor")]
    pub(crate) fn into_async(self) -> io::Result<AsyncFd<Timer>> {
        // SAFETY: a timer owns its descriptor, and never closes or replaces it while it lives.
        Ok(unsafe { AsyncFd::register_with_interest(self, Interest::READABLE) }?)
    }

    /// Also forgets the last expiry, so the timer need never be read.
    pub(crate) fn set(&self, at: Instant) -> io::Result<()> {
        // Zero would switch it off.
        let wait = at.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let once = Expiration::OneShot(TimeSpec::from_duration(wait));
        Ok(self.0.set(once, TimerSetTimeFlags::empty())?)
    }
}

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}
