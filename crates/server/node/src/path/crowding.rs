//! How short of cores a lane is: the part of its busy time in which it is ready to run, and has no core.
//!
//! While cores are idle, more rounds and more lanes shorten a write's waits. Once they are short, both only
//! take time from each other. It is the kernel's pressure stall figure, for one thread. A CPU limit shows in it too.

use quillmark_recorder::{ThreadClock, ThreadTimes};
use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// How often the kernel is asked.
const INTERVAL: Duration = Duration::from_millis(20);
/// What an interval's times still count for after the next, so that they are mostly forgotten in 200 ms.
const KEPT: f64 = 0.85;

/// Below this a machine has idle cores, and beyond it none.
const CROWDED: Range<f64> = 0.08..0.3;

/// How short of cores a machine is at this `crowding`, from 0 to 1.
pub(super) fn shortage(crowding: f64) -> f64 {
    ((crowding - CROWDED.start) / (CROWDED.end - CROWDED.start)).clamp(0.0, 1.0)
}

/// Must stay on the thread that made it.
pub(super) struct Crowding {
    clock: ThreadClock,
    read: (Instant, ThreadTimes),
    recent: Recent,
}

#[derive(Default)]
struct Recent {
    running: f64,
    queued: f64,
}

impl Crowding {
    pub(super) fn new() -> Crowding {
        let clock = ThreadClock::open();
        Crowding { read: (Instant::now(), clock.read()), clock, recent: Recent::default() }
    }

    /// From 0 to 1.
    pub(super) fn at(&mut self, now: Instant) -> f64 {
        let (at, before) = self.read;
        if now >= at + INTERVAL {
            let times = self.clock.read();
            self.recent.add(times.running - before.running, times.queued - before.queued);
            self.read = (now, times);
        }
        self.recent.part_queued()
    }
}

impl Recent {
    fn add(&mut self, running: i64, queued: i64) {
        self.running = self.running * KEPT + running.max(0) as f64;
        self.queued = self.queued * KEPT + queued.max(0) as f64;
    }

    fn part_queued(&self) -> f64 {
        self.queued / (self.queued + self.running + 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_lasting_shortage_of_cores_and_hardly_one_wait() {
        let mut recent = Recent::default();
        assert_eq!(recent.part_queued(), 0.0);
        let mut after = |intervals, running, queued| {
            (0..intervals).for_each(|_| recent.add(running, queued));
            recent.part_queued()
        };
        assert!((0.39..0.41).contains(&after(30, 12_000, 8_000)));
        assert!(after(30, 16_000, 0) < 0.01);
        assert!(after(1, 16_000, 4_000) < 0.05);
    }
}
