//! Makes flushes and merges give way while the log's syncs are slow.
//!
//! A disk may take bulk writes quickly until a cache of its own is full, and then make every request wait behind
//! them. No fixed pace suits both states. Like the kernel's writeback throttling, this cuts the pace when the
//! requests that matter miss their latency. It differs in that each slow sync counts by how late it was.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// A sync is late once it has taken twice the usual time, and this much more.
const MARGIN: Duration = Duration::from_millis(2);
/// The log may be late for one part in so many of the time, which is well within a p99.
const TOLERATED_PART: u32 = 250;
/// So much lateness beyond that costs nothing, and each time as much again halves the pace.
const HALVING: Duration = Duration::from_millis(3);
/// From the least pace, the whole one is back after under 4 s.
const MAX_HALVINGS: u32 = 4;
/// The usual time rises by this part of itself in each second of slower syncs, so a disk that stays slow is excused.
const RISE_PER_SECOND: f64 = 0.1;
/// It falls by this part of the difference at each quicker sync.
const FALL: f64 = 0.05;
/// Work that something waits for keeps this part of its pace. With all of it, it would fill a slow disk by itself.
pub(crate) const AWAITED_SHARE: f64 = 0.25;

#[derive(Default)]
pub(super) struct Backoff(Mutex<Option<Syncs>>);

struct Syncs {
    /// About the time of the quickest few.
    usual: Duration,
    /// When the last one ended.
    ended: Instant,
    /// The time for which some sync has been late, less what is tolerated: a leaky bucket.
    lateness: Duration,
}

impl Backoff {
    /// Takes in a sync that took this `time`, and has just ended.
    pub(super) fn note_sync(&self, time: Duration, now: Instant) {
        let mut syncs = self.0.lock();
        let syncs =
            syncs.get_or_insert(Syncs { usual: time, ended: now, lateness: Duration::ZERO });
        // Syncs overlap, and one stall counts once.
        let since_last = now.saturating_duration_since(syncs.ended);
        let late = time.saturating_sub(2 * syncs.usual + MARGIN).min(since_last);
        syncs.lateness = (syncs.lateness_at(now) + late).min(HALVING * (MAX_HALVINGS + 1));
        syncs.usual = match syncs.usual.checked_sub(time) {
            Some(quicker) => syncs.usual - quicker.mul_f64(FALL),
            None => time.min(syncs.usual.mul_f64(1.0 + RISE_PER_SECOND * since_last.as_secs_f64())),
        };
        syncs.ended = syncs.ended.max(now);
    }

    /// The part of its pace that work which can wait should have.
    pub(super) fn share(&self, now: Instant) -> f64 {
        let lateness = self.0.lock().as_ref().map_or(Duration::ZERO, |it| it.lateness_at(now));
        (-lateness.saturating_sub(HALVING).div_duration_f64(HALVING)).exp2()
    }
}

impl Syncs {
    fn lateness_at(&self, now: Instant) -> Duration {
        self.lateness.saturating_sub(now.saturating_duration_since(self.ended) / TOLERATED_PART)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: f64 = 1.0 / (1 << MAX_HALVINGS) as f64;

    /// A disk whose syncs follow each other.
    struct Disk(Backoff, Instant);

    impl Disk {
        fn new() -> Disk {
            let mut disk = Disk(Backoff::default(), Instant::now());
            disk.run(100, |_, _| 1.0);
            disk
        }

        /// Each sync's milliseconds follow from its number and the share. Returns the part that took over 10.
        fn run(&mut self, syncs: u32, millis: impl Fn(u32, f64) -> f64) -> f64 {
            let slow = (0..syncs).filter(|&number| {
                let time = Duration::from_secs_f64(millis(number, self.share()) / 1e3);
                self.1 += time;
                self.0.note_sync(time, self.1);
                time > Duration::from_millis(10)
            });
            slow.count() as f64 / f64::from(syncs)
        }

        fn share(&self) -> f64 {
            self.0.share(self.1)
        }
    }

    #[test]
    fn a_usual_tail_costs_nothing() {
        let mut disk = Disk::new();
        disk.run(20_000, |number, share| {
            assert_eq!(share, 1.0);
            [1.0, 3.0, 6.0][usize::from(number % 10 == 0) + usize::from(number % 1_000 == 0)]
        });
    }

    #[test]
    fn a_slow_spell_takes_the_pace_at_once_and_it_returns_within_seconds() {
        let mut disk = Disk::new();
        disk.run(2, |_, _| 12.0);
        assert_eq!(disk.share(), LEAST);
        assert_eq!(disk.0.share(disk.1 + Duration::from_secs(3)), 1.0);
    }

    #[test]
    fn a_disk_that_stalls_above_some_pace_is_kept_near_that_pace() {
        let (mut disk, mut sum) = (Disk::new(), 0.0);
        for _ in 0..100 {
            let slow =
                disk.run(300, |it, share| if share > 0.5 && it % 10 == 0 { 12.0 } else { 1.0 });
            assert!(slow < 0.01);
            sum += disk.share();
        }
        assert!(sum / 100.0 > 0.2, "{sum}");
    }

    #[test]
    fn a_disk_that_stays_slow_whatever_the_pace_gets_it_back() {
        let mut disk = Disk::new();
        disk.run(100, |_, _| 20.0);
        assert_eq!(disk.share(), LEAST);
        disk.run(1_500, |_, _| 20.0);
        assert_eq!(disk.share(), 1.0);
    }

    #[test]
    fn syncs_that_overlap_one_stall_count_it_once() {
        let shares = [1, 4].map(|syncs| {
            let (disk, time) = (Disk::new(), Duration::from_millis(10));
            (0..syncs).for_each(|_| disk.0.note_sync(time, disk.1 + time));
            disk.0.share(disk.1 + time)
        });
        assert!(shares[0] < 1.0 && shares[0] == shares[1]);
    }
}
