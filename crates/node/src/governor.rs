//! Takes bandwidth from hot groups, snapshots and compaction while quiet requests are slow. While
//! compaction is so far behind that they soon would be, it takes it from the first two.
//!
//! Fixed limits suit one machine. On a slower one, or beside a compaction, the same limits would
//! fill the disk and the cores, and no queue discipline helps a quiet write then.

use crate::Node;
use quillmark_model::Moment;
use quillmark_proto::StageWait;
use quillmark_telemetry::{Stage, Telemetry};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(90);
/// Leaves room under the promised 10 ms for the way to the client and back.
const SLOW_MICROS: u64 = 7_000;
const TOLERATED_SLOW: f64 = 0.01;
/// Fewer requests than this say nothing about a percentile.
const FEWEST_SAMPLES: u64 = 200;
/// Heavy work is slowed, never stopped: something else may be the cause.
const LEAST_SHARE: f64 = 0.3;
const STEP: f64 = 0.02;
/// One stall must not take everything away.
const MOST_STEPS_DOWN: f64 = 3.0;

pub(crate) struct Governor {
    share: f64,
    /// The counts at the last adjustment.
    seen: Counts,
    looks_since: u32,
    looked_at: Moment,
}

/// The fractions of their limits that heavy work may have.
struct Shares {
    /// For hot groups and snapshots.
    writing: f64,
    /// For compaction, which has to work off what those write.
    merging: f64,
}

#[derive(Default, Clone, Copy)]
struct Counts {
    all: u64,
    slow: u64,
}

impl Governor {
    pub(crate) fn new() -> Governor {
        Governor {
            share: 1.0,
            seen: Counts::default(),
            looks_since: 0,
            looked_at: Moment::default(),
        }
    }

    /// Call it at least ten times a second.
    pub(crate) fn govern(&mut self, node: &Node) {
        let now = node.clock.now();
        if now - self.looked_at < INTERVAL {
            return;
        }
        self.looked_at = now;
        let Shares { writing, merging } =
            self.look(&node.metrics.telemetry, node.state.is_behind());
        node.budget.set_backlog_share(writing);
        node.snapshots.set_share(writing);
        node.state.set_merging_share(merging);
        node.metrics.heavy_share.set((writing * 100.0) as u64);
    }

    fn look(&mut self, telemetry: &Telemetry, store_is_behind: bool) -> Shares {
        let share = self.adjust(Counts::of(&telemetry.stage(Stage::Total, false)));
        Shares { writing: if store_is_behind { LEAST_SHARE } else { share }, merging: share }
    }

    fn adjust(&mut self, now: Counts) -> f64 {
        let (all, slow) = (now.all - self.seen.all, now.slow - self.seen.slow);
        self.looks_since += 1;
        let steps = match all {
            FEWEST_SAMPLES.. => 1.0 - slow as f64 / all as f64 / TOLERATED_SLOW,
            _ if self.looks_since < 10 => return self.share,
            _ => 10.0,
        };
        (self.seen, self.looks_since) = (now, 0);
        self.share = (self.share + STEP * steps.max(-MOST_STEPS_DOWN)).clamp(LEAST_SHARE, 1.0);
        self.share
    }
}

impl Counts {
    fn of(waits: &StageWait) -> Counts {
        let buckets = || waits.bounds_micros.iter().zip(&waits.counts);
        // A bucket's bound is up to an eighth above its least value.
        let slow = buckets().filter(|&(&bound, _)| bound > SLOW_MICROS + SLOW_MICROS / 16);
        Counts {
            all: buckets().map(|(_, count)| count).sum(),
            slow: slow.map(|(_, count)| count).sum(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_work_yields_while_quiet_requests_are_slow_and_only_then() {
        let (mut governor, mut counts) = (Governor::new(), Counts::default());
        let mut after = |looks: u32, all: u64, slow: u64| {
            let look = |_| {
                counts = Counts { all: counts.all + all, slow: counts.slow + slow };
                governor.adjust(counts)
            };
            (0..looks).map(look).collect::<Vec<_>>().pop().unwrap()
        };
        assert_eq!(after(50, 1000, 5), 1.0);
        assert!(after(1, 1000, 1000) > 0.9, "one stall costs little");
        assert_eq!(after(50, 1000, 50), LEAST_SHARE);
        assert_eq!(after(50, 1000, 0), 1.0);
        assert_eq!(after(50, 1000, 50), LEAST_SHARE);
        assert_eq!(after(50, 0, 0), 1.0, "with nobody to protect, nothing is withheld");
    }

    #[test]
    fn heavy_writes_yield_to_compaction_while_the_store_is_behind() {
        let Shares { writing, merging } = Governor::new().look(&Telemetry::new(), true);
        assert_eq!((writing, merging), (LEAST_SHARE, 1.0));
    }
}
