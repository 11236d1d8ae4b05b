//! A timer for waits of microseconds. Tokio's own rounds up to whole milliseconds.

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use std::{
    io,
    os::fd::OwnedFd,
    time::{Duration, Instant},
};
use tokio::io::{Interest, unix::AsyncFd};

/// It takes a descriptor only once it is used.
#[derive(Default)]
pub(super) struct Alarm(Option<AsyncFd<OwnedFd>>);

impl Alarm {
    pub(super) async fn sleep(&mut self, wait: Duration) -> io::Result<()> {
        assert!(!wait.is_zero(), "to a timerfd, zero means never");
        let deadline = Instant::now() + wait;
        let timer = match &mut self.0 {
            Some(timer) => timer,
            unused => {
                let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
                let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
                #[allow(
                    deprecated,
                    reason = "it is unsound only for descriptors that are not owned"
                )]
                let timer = AsyncFd::with_interest(timer, Interest::READABLE)?;
                unused.insert(timer)
            }
        };
        let it_value = wait.try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(timer.get_ref(), TimerfdTimerFlags::empty(), &once)?;
        // Setting the timer clears its count, so it is never read. A sleep that was cancelled can
        // still leave readiness behind, hence the clock.
        while Instant::now() < deadline {
            timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}
