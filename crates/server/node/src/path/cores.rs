//! What a poller does about the cores that the kernel gives it.
//!
//! The kernel looks for a better core when a thread wakes, and a poller that has fallen behind never
//! sleeps. So one that shares its core, with other threads or with interrupts, would stay there at a
//! fraction of its speed for 100 ms or more.

use nix::{
    sched::{sched_getaffinity, sched_getcpu, sched_setaffinity},
    unistd::Pid,
};
use std::{
    fs, thread,
    time::{Duration, Instant},
};

/// Two or three times a usual round.
const LONG_ROUND: Duration = Duration::from_millis(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Cores are short once a poller waits for one for one part in this many of its time.
const TIME_PER_WAIT: u32 = 20;
/// For how long they are then taken to be.
const SHORTAGE: Duration = Duration::from_secs(3);

/// Moves the calling thread off a core on which its rounds are long.
#[derive(Default)]
pub(super) struct Escape {
    long_rounds: u32,
    avoided: Option<usize>,
}

impl Escape {
    pub(super) fn note_round(&mut self, length: Duration) {
        if self.is_due(length) && self.leave_core().is_ok() {
            // It has been put on any other core. Waking puts it on an idle one.
            thread::sleep(Duration::from_micros(1));
        }
    }

    /// After 1, 4, 16 and so on in a row, since in overload they are long on every core.
    fn is_due(&mut self, length: Duration) -> bool {
        self.long_rounds = if length > LONG_ROUND { self.long_rounds.saturating_add(1) } else { 0 };
        self.long_rounds.is_power_of_two() && self.long_rounds.ilog2().is_multiple_of(2)
    }

    /// Avoids the present core in place of the last. It fails if the thread may run on no other.
    fn leave_core(&mut self) -> nix::Result<()> {
        let (this_thread, present) = (Pid::from_raw(0), sched_getcpu()?);
        let mut cores = sched_getaffinity(this_thread)?;
        if let Some(last) = self.avoided
            && sched_getaffinity(Pid::this())?.is_set(last)?
        {
            cores.set(last)?;
        }
        cores.unset(present)?;
        sched_setaffinity(this_thread, &cores)?;
        self.avoided = Some(present);
        Ok(())
    }
}

/// Whether the calling thread has lately had to wait for a core. A second poller then does harm.
pub(super) struct Shortage {
    looked_at: Instant,
    /// By then, in all.
    waited: Duration,
    until: Instant,
}

impl Shortage {
    pub(super) fn new(now: Instant) -> Shortage {
        Shortage { looked_at: now, waited: Duration::ZERO, until: now }
    }

    pub(super) fn is_on(&mut self, now: Instant) -> bool {
        if now - self.looked_at >= LOOK_INTERVAL {
            self.observe(time_waited().unwrap_or(self.waited), now);
        }
        now < self.until
    }

    fn observe(&mut self, waited: Duration, now: Instant) {
        if waited.saturating_sub(self.waited) * TIME_PER_WAIT > now - self.looked_at {
            self.until = now + SHORTAGE;
        }
        (self.looked_at, self.waited) = (now, waited);
    }
}

/// How long this thread has been ready to run without running.
fn time_waited() -> Option<Duration> {
    let counts = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    counts.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_poller_leaves_at_its_first_long_round_and_ever_more_seldom_in_overload() {
        let mut escape = Escape::default();
        for _ in 0..2 {
            assert!(!escape.is_due(LONG_ROUND / 2));
            let moves = (1..=100).filter(|_| escape.is_due(2 * LONG_ROUND));
            assert_eq!(Vec::from_iter(moves), [1, 4, 16, 64]);
        }
    }

    #[test]
    fn a_thread_gives_up_only_the_last_core_that_it_left() {
        let count = || {
            let cores = sched_getaffinity(Pid::from_raw(0)).unwrap();
            (0..nix::sched::CpuSet::count()).filter(|&it| cores.is_set(it).unwrap()).count()
        };
        let leave_often = move || {
            let (mut escape, before) = (Escape::default(), count());
            for _ in 0..5 {
                assert_eq!(escape.leave_core().is_ok(), before > 1);
                assert_ne!(escape.avoided, sched_getcpu().ok());
                assert_eq!(count(), (before - 1).max(1));
            }
        };
        thread::spawn(leave_often).join().unwrap();
    }

    #[test]
    fn cores_are_short_for_a_while_after_a_long_wait_for_one() {
        let (start, millis) = (Instant::now(), Duration::from_millis);
        let mut shortage = Shortage::new(start);
        shortage.observe(millis(2), start + millis(100));
        assert!(!shortage.is_on(start + millis(150)));
        shortage.observe(millis(20), start + millis(200));
        assert!(shortage.is_on(start + millis(250)));
        let later = start + millis(200) + SHORTAGE;
        shortage.observe(millis(21), later);
        assert!(!shortage.is_on(later));
    }
}
