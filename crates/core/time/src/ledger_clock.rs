//! A node's ledger time: a hybrid logical clock, kept as one counter of nanoseconds.

use crate::{LedgerTime, WallTime};
use quillmark_model::{IncarnationId, LatestObserved, Moment, NodeId};
use std::{
    collections::BTreeMap,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

/// How far a caller may be ahead of the write time, since clocks that agree may differ by so much.
const LEEWAY_NANOS: u64 = 1_000_000_000;
/// How far callers may push ledger time in a second while it is further ahead. It then rises by one for each write.
const CREEP_NANOS: u64 = 1_000_000;
/// Times beyond this are left for the work that has begun.
const END: u64 = u64::MAX - (1 << 40);

/// A counter that never falls. It follows the write time, and rises to any time that the node
/// observes.
///
/// It is not stored. A node that starts observes the times of its logs and copies, those of its
/// peer log positions, and the timestamp bound that it has stored.
#[derive(Debug, Default)]
pub struct LedgerClock {
    time: AtomicU64,
    map_version: AtomicU64,
    kept_after: AtomicU64,
    /// What callers may push it to, and the second of the monotonic clock from which that is worked out again.
    creep_limit: AtomicU64,
    creep_due: AtomicU64,
    /// The greatest time in the heartbeats of each neighbour's latest incarnation.
    reported: Mutex<BTreeMap<NodeId, (IncarnationId, LedgerTime)>>,
}

impl LedgerClock {
    /// A time that is later than any that this has assigned or observed.
    #[inline]
    pub fn next(&self, write_time: Option<WallTime>) -> LedgerTime {
        self.take(1, write_time)
    }

    /// The first of `count` such times in a row.
    #[inline]
    pub fn take(&self, count: u64, write_time: Option<WallTime>) -> LedgerTime {
        let LedgerTime(least) = write_time.unwrap_or_default().as_date();
        let after = |last: u64| last.saturating_add(1).max(least);
        let last = self.time.update(SeqCst, SeqCst, |last| after(last).saturating_add(count - 1));
        LedgerTime(after(last))
    }

    /// Rises to a time that a caller names, and returns whether it has. That is only if it is nearly there.
    #[must_use]
    pub fn accept(&self, time: LedgerTime, write_time: Option<WallTime>, now: Moment) -> bool {
        let (own, second) = (self.time.load(SeqCst), now.0 / 1_000_000);
        if self.creep_due.fetch_max(second + 1, SeqCst) <= second {
            raise(&self.creep_limit, own.saturating_add(CREEP_NANOS));
        }
        let of_day = write_time.unwrap_or_default().as_date().0.saturating_add(LEEWAY_NANOS);
        let is_near = time.0 <= own.max(of_day).max(self.creep_limit.load(SeqCst));
        if is_near {
            self.observe(time);
        }
        is_near
    }

    /// Whether too few times are left for any new write.
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.time.load(SeqCst) >= END
    }

    /// Rises to `time`, which must come from a disk, from a node's link, or from a node that this one has called.
    #[inline]
    pub fn observe(&self, time: impl Into<LedgerTime>) {
        raise(&self.time, time.into().0);
    }

    /// The same for the time in a neighbour's heartbeat.
    pub fn observe_from(&self, node: NodeId, incarnation: IncarnationId, time: LedgerTime) {
        self.observe(time);
        let mut reported = self.reported();
        let latest = reported.entry(node).or_insert((incarnation, time));
        *latest = (incarnation, time).max(*latest);
    }

    /// A time that the latest incarnation of `node` is known to have reached.
    pub fn reported_by(&self, node: NodeId) -> LedgerTime {
        self.reported().get(&node).map(|&(_, time)| time).unwrap_or_default()
    }

    fn reported(&self) -> MutexGuard<'_, BTreeMap<NodeId, (IncarnationId, LedgerTime)>> {
        self.reported.lock().expect("nothing panics")
    }

    /// The same for all that is in `latest_observed`.
    #[inline]
    pub fn observe_all(&self, latest_observed: LatestObserved) {
        raise(&self.time, latest_observed.time);
        raise(&self.map_version, latest_observed.map_version);
        raise(&self.kept_after, latest_observed.kept_after);
    }

    /// The same for the time of a change that has expired.
    #[inline]
    pub fn observe_expiry(&self, kept_after: u64) {
        raise(&self.kept_after, kept_after);
    }

    /// The latest that it has assigned or observed.
    pub fn latest_observed(&self) -> LatestObserved {
        LatestObserved {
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
