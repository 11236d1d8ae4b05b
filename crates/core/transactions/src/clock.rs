//! A node's ledger time.

use quillmark_ledger::{Command, Head};
use quillmark_model::{Applied, Horizon, LogRecord};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const NANOS_PER_MICRO: u64 = 1_000;

/// A counter that never falls. It follows the time of day, and rises to any time that the node hears of.
///
/// It is not stored. A node that starts hears the times of its logs and copies, those of its vote floors,
/// and the ceiling that it has stored for the feed.
#[derive(Debug, Default)]
pub struct Clock {
    time: AtomicU64,
    map_version: AtomicU64,
    kept_after: AtomicU64,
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

    /// Rises to `time`.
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
