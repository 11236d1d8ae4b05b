//! Lets compaction go only as fast as it must.
//!
//! Left alone it runs in bursts, at whatever limit it is given, on the disk that the log syncs to.
//! A low limit would not do either: a node that is taking in groups needs ten times what a calm one
//! does. So the pace follows the number of sorted runs that wait to be merged.
//!
//! RocksDB's own limit cannot be changed once it is open. But it shows every value that it merges to
//! a filter, and ours keeps them all and takes its time.

use super::{READ, State};
use crate::{
    error::OrFatal,
    signal::{self, Signal},
};
use rocksdb::{
    compaction_filter::{CompactionFilter, Decision},
    compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory},
};
use std::{
    ffi::CStr,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

const POLL: Duration = Duration::from_millis(250);
const STEP_BYTES: usize = 128 << 10;
/// The pace with few runs, and how many more runs double it.
const LEAST_BYTES_PER_SECOND: f64 = 24e6;
const FEW_RUNS: u32 = 12;
const RUNS_PER_DOUBLING: f64 = 5.0;
/// The pace is by then no limit.
const MANY_RUNS: u32 = 48;
/// Every posting probes each run. At this weight of runs, heavy work must give way, and soon all
/// large writes, before RocksDB would slow all writes alike.
const BEHIND_WEIGHT: u32 = 48;
const SWAMPED_WEIGHT: u32 = 60;

/// What all compactions share.
#[derive(Default)]
pub(super) struct Merging {
    runs: AtomicU32,
    /// Those of them that compactions have taken up.
    taken: AtomicU32,
    /// How much of the pace is being withheld, in hundredths.
    withheld: AtomicU32,
    /// When the next step may start.
    next: Signal<Option<Instant>>,
}

impl Merging {
    pub(super) fn close(&self) {
        self.next.close();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.next.is_closed()
    }

    pub(super) fn runs(&self) -> u32 {
        self.runs.load(Relaxed)
    }

    /// A run that waits counts twice. A large compaction may hold its runs for minutes, and that
    /// alone is no sign of trouble.
    fn weighed_runs(&self) -> u32 {
        self.runs() + self.runs().saturating_sub(self.taken.load(Relaxed))
    }

    /// How long merging `bytes` should take at present.
    fn time_for(&self, bytes: u64) -> Duration {
        let excess = self.runs().clamp(FEW_RUNS, MANY_RUNS) - FEW_RUNS;
        let haste = (f64::from(excess) / RUNS_PER_DOUBLING).exp2();
        let share = f64::from(100 - self.withheld.load(Relaxed)) / 100.0;
        Duration::from_secs_f64(bytes as f64 / (LEAST_BYTES_PER_SECOND * haste * share))
    }

    fn spend(&self, bytes: usize) {
        self.next.take_turn(self.time_for(bytes as u64));
    }
}

impl State {
    /// Whether compaction had fallen behind at the last look. It never waits.
    pub fn is_behind(&self) -> bool {
        self.0.merging.weighed_runs() >= BEHIND_WEIGHT
    }

    /// Whether it had fallen further still.
    pub fn is_swamped(&self) -> bool {
        self.0.merging.weighed_runs() >= SWAMPED_WEIGHT
    }

    /// Lets compaction have only this fraction of the pace that it would choose.
    pub fn set_merging_share(&self, share: f64) {
        self.0.merging.withheld.store(100 - ((share * 100.0) as u32).clamp(1, 100), Relaxed);
    }

    pub(super) fn start_counting_runs(&self) -> JoinHandle<()> {
        let state = self.clone();
        signal::repeat("merging", move || {
            let levels = state.0.database.property_value("rocksdb.levelstats").or_fatal(READ);
            let (merging, runs) = (&state.0.merging, count_runs(&levels.unwrap_or_default()));
            let taken = state.property("rocksdb.num-running-compaction-sorted-runs") as u32;
            merging.runs.store(runs, Relaxed);
            merging.taken.store(taken, Relaxed);
            merging.next.pause(POLL)
        })
    }
}

/// Reads a table of levels and their files. Each file of level 0 is a run, as is each other level.
fn count_runs(levels: &str) -> u32 {
    let runs = |line: &str| {
        let mut numbers = line.split_whitespace().map(|word| word.parse::<u32>().ok());
        let (level, files) = (numbers.next()??, numbers.next()??);
        Some(if level == 0 { files } else { files.min(1) })
    };
    levels.lines().filter_map(runs).sum()
}

/// Holds one compaction to the shared pace, and is the pattern for more of its kind.
pub(super) struct Brake {
    merging: Arc<Merging>,
    unpaid_bytes: usize,
}

impl Brake {
    pub(super) fn new(merging: Arc<Merging>) -> Brake {
        Brake { merging, unpaid_bytes: 0 }
    }
}

impl CompactionFilter for Brake {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.unpaid_bytes += key.len() + value.len();
        if self.unpaid_bytes >= STEP_BYTES {
            self.merging.spend(mem::take(&mut self.unpaid_bytes));
        }
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        c"brake"
    }
}

impl CompactionFilterFactory for Brake {
    type Filter = Brake;

    fn create(&mut self, _: CompactionFilterContext) -> Brake {
        Brake::new(Arc::clone(&self.merging))
    }

    fn name(&self) -> &CStr {
        c"brakes"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_counted_from_the_table_of_levels() {
        let levels = "Level Files Size(MB)\n-----\n  0   3  120\n  1   0   0\n  2  40  640\n";
        assert_eq!(count_runs(levels), 4);
    }

    #[test]
    fn the_pace_rises_with_the_runs_but_only_so_far() {
        let time_with = |runs| Merging { runs: AtomicU32::new(runs), ..Merging::default() };
        let [none, few, more, many, flood] = [0, FEW_RUNS, FEW_RUNS + 5, MANY_RUNS, 999]
            .map(|runs| time_with(runs).time_for(24_000_000));
        assert_eq!([none, few, more * 2], [Duration::from_secs(1); 3]);
        assert!(many < more && many == flood);
    }
}
