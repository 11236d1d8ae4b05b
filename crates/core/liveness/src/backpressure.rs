//! Whether the state store keeps up with the log, as judged by its own node.

use crate::SLOW_FACTOR;
use quillmark_model::{Backpressure, Moment};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

/// In an ordinary bulk load, large writes wait about this long for one flush.
const FLUSH_ALLOWANCE: Duration = Duration::from_secs(3);
/// By now such writes may hold every thread that applies, though there is room for small ones.
const FLUSH_LIMIT: Duration = Duration::from_secs(10);
/// No working disk takes this long over one read.
const READ_ALLOWANCE: Duration = Duration::from_secs(3);
const READ_LIMIT: Duration = Duration::from_secs(10);
/// A longer gap between reports means that this node was not running, and nor were its reads.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Reports come at least with each heartbeat, so the samples cover about 5 s. Shorter reads cannot be timed.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(90);
const SAMPLES: usize = 50;
/// Neighbours wait for a node by what it says of its disk, and slower reads must not lengthen that
/// wait.
const SLOWEST_READ: Duration = Duration::from_millis(500);

/// Tells one read from all others: its thread, and its number there.
type ReadId = (usize, u64);

/// The state of the local state store.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct StoreReport {
    /// The number of the flush that large writes must wait for, if they must.
    pub awaited_flush: Option<u64>,
    /// Whether small writes must wait for it too.
    pub is_buffer_full: bool,
    /// Whether compaction is so far behind that flushes will soon have to wait for it.
    pub is_overrun: bool,
    /// The reads that are waiting for the disk.
    pub reads: Vec<ReadId>,
}

/// How long the oldest read under way had waited, over the last few seconds. A sound disk has zeros.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct ReadTimes {
    /// The median, by which a node judges itself.
    pub(crate) usual: Duration,
    /// What its neighbours compare theirs with, so that none seems slow merely for reading more.
    pub(crate) longest: Duration,
    /// Whether one is taking longer than on any working disk. Both times are then zero.
    pub(crate) is_overdue: bool,
}

/// Turns reports into a [`Backpressure`]. A full buffer alone is usual under a bulk load, so it
/// goes by time.
#[derive(Debug, Default)]
pub struct BackpressureGauge {
    awaited: Option<(u64, Moment)>,
    /// How long each has been waiting.
    reads: BTreeMap<ReadId, Duration>,
    observed_at: Moment,
    /// How long the oldest had been waiting, the latest first.
    samples: VecDeque<Duration>,
    sampled_at: Moment,
}

impl BackpressureGauge {
    /// Takes in the latest report.
    pub fn observe(&mut self, report: StoreReport, now: Moment) -> Backpressure {
        let known = |flush| self.awaited.filter(|it| it.0 == flush).unwrap_or((flush, now));
        self.awaited = report.awaited_flush.map(known);
        let waited = self.awaited.map_or(Duration::ZERO, |(_, since)| now - since);
        let is_late = waited > FLUSH_ALLOWANCE;
        let read = self.longest_read(&report.reads, now);
        self.sample(read, now);
        if read > READ_LIMIT || waited > FLUSH_LIMIT || is_late && report.is_buffer_full {
            Backpressure::Stalled
        } else if report.is_overrun {
            Backpressure::Overrun
        } else if is_late {
            Backpressure::Late
        } else if read > READ_ALLOWANCE {
            Backpressure::SlowToRead
        } else {
            Backpressure::None
        }
    }

    /// How slow reads have been.
    pub fn read_times(&self) -> ReadTimes {
        let notable = self.samples.iter().filter(|&&it| it * SLOW_FACTOR >= SAMPLE_INTERVAL);
        let mut waits = Vec::from_iter(notable.copied());
        waits.sort_unstable_by(|one, other| other.cmp(one));
        let usual = waits.get(SAMPLES / 2).filter(|&&it| it >= SAMPLE_INTERVAL);
        let [usual, longest] = [usual, waits.first()].map(|it| it.copied().unwrap_or_default());
        let is_overdue = self.reads.values().any(|&it| it > READ_ALLOWANCE);
        ReadTimes { usual, longest, is_overdue }
    }

    fn sample(&mut self, read: Duration, now: Moment) {
        if read > READ_ALLOWANCE {
            // A read that hangs says nothing of how long the others take.
            self.samples.clear();
        } else if now - self.sampled_at >= SAMPLE_INTERVAL {
            self.sampled_at = now;
            self.samples.truncate(SAMPLES - 1);
            self.samples.push_front(read.min(SLOWEST_READ));
        }
    }

    fn longest_read(&mut self, reads: &[ReadId], now: Moment) -> Duration {
        let gap = (now - mem::replace(&mut self.observed_at, now)).min(LONGEST_GAP);
        let waited = |read| self.reads.get(read).map_or(Duration::ZERO, |&it| it + gap);
        self.reads = reads.iter().map(|read| (*read, waited(read))).collect();
        self.reads.values().copied().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::eligibility::{Condition, DiskReport};

    #[test]
    fn one_read_that_hangs_stalls_a_store_but_neither_many_reads_nor_a_pause_do() {
        let mut gauge = BackpressureGauge::default();
        let mut at = |tenth: u64, reads: &[ReadId]| {
            let report = StoreReport { reads: reads.to_vec(), ..<_>::default() };
            gauge.observe(report, Moment(tenth * 100_000))
        };
        assert!((0..200).all(|tenth| at(tenth, &[(0, tenth / 20)]) == Backpressure::None));
        assert_eq!(at(999, &[(0, 9)]), Backpressure::None);
        let strains = Vec::from_iter((1000..1102).map(|tenth| at(tenth, &[(0, tenth), (1, 1)])));
        let expected = [Backpressure::None, Backpressure::SlowToRead, Backpressure::Stalled];
        assert_eq!([strains[30], strains[31], strains[101]], expected);
        assert_eq!(at(1102, &[]), Backpressure::None);
    }

    #[test]
    fn reads_are_usually_slow_only_if_slow_ones_fill_most_of_the_time() {
        // One read after another, each of so many milliseconds, for so long.
        let worst = |each: u64, lasting: u64| {
            let mut gauge = BackpressureGauge::default();
            let at = |millis: u64| {
                let reads = Vec::from_iter((millis < lasting).then_some((0, millis / each)));
                gauge.observe(StoreReport { reads, ..<_>::default() }, Moment(millis * 1000));
                gauge.read_times().usual
            };
            (0..20_000).step_by(10).map(at).max().unwrap()
        };
        assert!(worst(500, 20_000) > SAMPLE_INTERVAL);
        assert_eq!(worst(2_000, 20_000), SLOWEST_READ);
        let (cold_cache, one_hiccup) = (worst(40, 20_000), worst(2_000, 2_000));
        assert_eq!([cold_cache, one_hiccup], [Duration::ZERO; 2]);
    }

    #[test]
    fn a_disk_stays_slow_to_read_however_long_each_read_takes() {
        for each in [2_000, 3_200, 4_000, 10_500, 45_000] {
            let (mut gauge, mut condition) = (BackpressureGauge::default(), Condition::new());
            for millis in (0..130_000).step_by(100) {
                let now = Moment(millis * 1000);
                let reads = Vec::from_iter((millis < 100_000).then_some((0, millis / each)));
                gauge.observe(StoreReport { reads, ..<_>::default() }, now);
                let disk = DiskReport { reads: gauge.read_times(), ..<_>::default() };
                condition.observe(disk, Some(Duration::from_millis(1)), now);
                if (5_000..100_000).contains(&millis) {
                    assert!(condition.is_slow_to_read(now), "reads of {each} ms, at {millis}");
                }
            }
            assert!(!condition.is_slow_to_read(Moment(130_000_000)));
        }
    }

    #[test]
    fn a_store_has_stalled_only_if_one_flush_keeps_its_writers_waiting() {
        let mut gauge = BackpressureGauge::default();
        let mut at = |second: u64, flush, is_buffer_full| {
            let report =
                StoreReport { awaited_flush: Some(flush), is_buffer_full, ..<_>::default() };
            gauge.observe(report, Moment(second * 1_000_000))
        };
        assert!((0..20).all(|second| at(second, second / 2, true) == Backpressure::None));
        assert_eq!(
            [at(22, 9, false), at(22, 9, true)],
            [Backpressure::Late, Backpressure::Stalled]
        );
        assert_eq!(
            [at(29, 9, false), at(29, 10, true)],
            [Backpressure::Stalled, Backpressure::None]
        );
    }
}
