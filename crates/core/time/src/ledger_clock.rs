//! A node's ledger time.

use crate::{LedgerTime, WallTime};
use quillmark_model::{BootId, Horizon, Moment, NodeId};
use std::{
    collections::BTreeMap,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

/// How far a caller may be ahead of the present, since clocks that agree may differ by so much.
const LEEWAY_NANOS: u64 = 1_000_000_000;
/// How far callers may push ledger time in a second while it is further ahead. It then rises by one for each write.
const CREEP_NANOS: u64 = 1_000_000;
/// Times beyond this are left for the work that has begun.
const END: u64 = u64::MAX - (1 << 40);

/// A counter that never falls. It follows the present, and rises to any time that the node hears of.
///
/// It is not stored. A node that starts hears the times of its logs and copies, those of its vote floors,
/// and the ceiling that it has stored.
#[derive(Debug, Default)]
pub struct LedgerClock {
    time: AtomicU64,
    map_version: AtomicU64,
    kept_after: AtomicU64,
    /// What callers may push it to, and the second of the monotonic clock from which that is worked out again.
    creep_limit: AtomicU64,
    creep_due: AtomicU64,
    /// The greatest time in the heartbeats of each neighbour's latest boot.
    shown: Mutex<BTreeMap<NodeId, (BootId, LedgerTime)>>,
}

impl LedgerClock {
    /// A time that is later than any that this has given or heard.
    #[inline]
    pub fn next(&self, present: Option<WallTime>) -> LedgerTime {
        self.take(1, present)
    }

    /// The first of `count` such times in a row.
    #[inline]
    pub fn take(&self, count: u64, present: Option<WallTime>) -> LedgerTime {
        let LedgerTime(least) = present.unwrap_or_default().as_date();
        let after = |last: u64| last.saturating_add(1).max(least);
        let last = self.time.update(SeqCst, SeqCst, |last| after(last).saturating_add(count - 1));
        LedgerTime(after(last))
    }

    /// Rises to a time that a caller names, and returns whether it has. That is only if it is nearly there.
    #[must_use]
    pub fn accept(&self, time: LedgerTime, present: Option<WallTime>, now: Moment) -> bool {
        let (own, second) = (self.time.load(SeqCst), now.0 / 1_000_000);
        if self.creep_due.fetch_max(second + 1, SeqCst) <= second {
            raise(&self.creep_limit, own.saturating_add(CREEP_NANOS));
        }
        let of_day = present.unwrap_or_default().as_date().0.saturating_add(LEEWAY_NANOS);
        let is_near = time.0 <= own.max(of_day).max(self.creep_limit.load(SeqCst));
        if is_near {
            self.hear(time);
        }
        is_near
    }

    /// Whether too few times are left for any new write.
    #[inline]
    pub fn is_spent(&self) -> bool {
        self.time.load(SeqCst) >= END
    }

    /// Rises to `time`, which must come from a disk, from a node's link, or from a node that this one has called.
    #[inline]
    pub fn hear(&self, time: impl Into<LedgerTime>) {
        raise(&self.time, time.into().0);
    }

    /// The same for the time in a neighbour's heartbeat.
    pub fn hear_from(&self, node: NodeId, boot: BootId, time: LedgerTime) {
        self.hear(time);
        let mut shown = self.shown();
        let latest = shown.entry(node).or_insert((boot, time));
        *latest = (boot, time).max(*latest);
    }

    /// A time that the latest boot of `node` is known to have reached.
    pub fn shown_by(&self, node: NodeId) -> LedgerTime {
        self.shown().get(&node).map(|&(_, time)| time).unwrap_or_default()
    }

    fn shown(&self) -> MutexGuard<'_, BTreeMap<NodeId, (BootId, LedgerTime)>> {
        self.shown.lock().expect("nothing panics")
    }

    /// The same for all that is in `horizon`.
    #[inline]
    pub fn hear_of(&self, horizon: Horizon) {
        raise(&self.time, horizon.time);
        raise(&self.map_version, horizon.map_version);
        raise(&self.kept_after, horizon.kept_after);
    }

    /// The same for the time of a change that has expired.
    #[inline]
    pub fn hear_of_loss(&self, kept_after: u64) {
        raise(&self.kept_after, kept_after);
    }

    /// The latest that it has given or heard.
    pub fn horizon(&self) -> Horizon {
        Horizon {
            time: self.time.load(SeqCst),
            map_version: self.map_version.load(SeqCst),
            kept_after: self.kept_after.load(SeqCst),
        }
    }
}

/// It looks first, since all workers share the counter and it is usually ahead.
#[inline]
fn raise(counter: &AtomicU64, to: u64) {
    if counter.load(SeqCst) < to {
        counter.fetch_max(to, SeqCst);
    }
}
