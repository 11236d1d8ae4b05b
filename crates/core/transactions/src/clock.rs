//! A node's ledger time.

use quillmark_ledger::{Command, Head};
use quillmark_model::{Applied, Horizon, LogRecord, Moment};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const NANOS_PER_MICRO: u64 = 1_000;
/// How far a caller may be ahead of the time of day, since clocks that agree may differ by so much.
const LEEWAY_NANOS: u64 = 1_000_000_000;
/// How far callers may push ledger time in a second while it is further ahead. It then rises by one for each write.
const CREEP_NANOS: u64 = 1_000_000;
/// Times beyond this are left for the work that has begun.
const END: u64 = u64::MAX - (1 << 40);

/// A counter that never falls. It follows the time of day, and rises to any time that the node hears of.
///
/// It is not stored. A node that starts hears the times of its logs and copies, those of its vote floors,
/// and the ceiling that it has stored.
#[derive(Debug, Default)]
pub struct Clock {
    time: AtomicU64,
    map_version: AtomicU64,
    kept_after: AtomicU64,
    /// What callers may push it to, and the second of the monotonic clock from which that is worked out again.
    creep_limit: AtomicU64,
    creep_due: AtomicU64,
}

impl Clock {
    /// A time that is later than any that this has given or heard.
    pub fn next(&self, steady_unix_micros: u64) -> u64 {
        self.take(1, steady_unix_micros)
    }

    /// The first of `count` such times in a row.
    pub fn take(&self, count: u64, steady_unix_micros: u64) -> u64 {
        let least = steady_unix_micros.saturating_mul(NANOS_PER_MICRO);
        let after = |last: u64| last.saturating_add(1).max(least);
        after(self.time.update(SeqCst, SeqCst, |last| after(last).saturating_add(count - 1)))
    }

    /// Rises to a time that a caller names, and returns whether it has. That is only if it is nearly there.
    #[must_use]
    pub fn accept(&self, time: u64, steady_unix_micros: u64, now: Moment) -> bool {
        let (own, second) = (self.time.load(SeqCst), now.0 / 1_000_000);
        if self.creep_due.fetch_max(second + 1, SeqCst) <= second {
            raise(&self.creep_limit, own.saturating_add(CREEP_NANOS));
        }
        let of_day =
            steady_unix_micros.saturating_mul(NANOS_PER_MICRO).saturating_add(LEEWAY_NANOS);
        let is_near = time <= own.max(of_day).max(self.creep_limit.load(SeqCst));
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
    pub fn hear(&self, time: u64) {
        raise(&self.time, time);
    }

    /// The same for all that is in `horizon`.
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

    /// The same for a record of the log. That must be done before anyone is told that this node has it.
    pub fn hear_record(&self, record: &LogRecord) {
        if let LogRecord::Tail(tail) = record {
            tail.restore.iter().for_each(|head| self.hear_head(head));
            tail.entries.iter().for_each(|entry| self.hear_of(Command::horizon_of(entry)));
        }
    }

    /// The same for a copy's head, unless that is bad.
    pub fn hear_head(&self, applied: &Applied) {
        if let Some(Head { time, extent, .. }) = Head::of(applied) {
            self.hear_of(Horizon {
                time,
                map_version: applied.membership.epoch,
                kept_after: extent.kept_after,
            });
        }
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
