//! Bounds the replies that all `Pipeline` streams together have not sent yet.
//!
//! Refusing new replies would punish whoever asks next, while clients that never read kept the
//! memory. So it is taken back from the streams that have gone unread for longest.

use parking_lot::Mutex;
use quillmark_telemetry::{Counter, Gauge, Telemetry};
use std::{sync::Weak, time::Instant};

/// A stream's unsent replies.
pub(crate) trait Holder: Send + Sync {
    /// Since when replies have waited without any leaving. `None` if there are none.
    fn unread_since(&self) -> Option<Instant>;

    /// Drops them, and ends the stream.
    fn abandon(&self);
}

pub(crate) struct Unsent {
    /// Each holder keeps its part of this up to date.
    pub(crate) bytes: Gauge,
    pub(crate) limit: u64,
    abandoned: Counter,
    holders: Mutex<Vec<Weak<dyn Holder>>>,
}

impl Unsent {
    pub(crate) fn new(limit: u64, telemetry: &Telemetry) -> Unsent {
        Unsent {
            limit,
            bytes: telemetry.gauge("unsent_reply_bytes", "Replies waiting for clients to read"),
            abandoned: telemetry
                .counter("pipelines_abandoned_total", "Ended to free their unread replies"),
            holders: Mutex::default(),
        }
    }

    pub(crate) fn watch(&self, holder: Weak<dyn Holder>) {
        let mut holders = self.holders.lock();
        holders.retain(|holder| holder.strong_count() > 0);
        holders.push(holder);
    }

    /// Call this after adding bytes, with no holder locked.
    pub(crate) fn enforce_limit(&self) {
        if self.bytes.get() <= self.limit {
            return;
        }
        // Whoever has the lock is already seeing to it, or the next reply will.
        let Some(holders) = self.holders.try_lock() else { return };
        let open = holders.iter().filter_map(Weak::upgrade);
        let mut unread: Vec<_> = open.filter_map(|it| Some((it.unread_since()?, it))).collect();
        unread.sort_unstable_by_key(|(since, _)| *since);
        // Enough is freed at once that the search of all streams is rare.
        let relieved = self.limit / 4 * 3;
        for (_, holder) in unread.iter().take_while(|_| self.bytes.get() > relieved) {
            holder.abandon();
            self.abandoned.add(1);
        }
    }
}
