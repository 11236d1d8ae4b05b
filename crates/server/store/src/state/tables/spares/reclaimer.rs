//! Frees the spares that no table has wanted, a little at a time.
//!
//! Unlinking a file frees all its blocks at once, and on a disk mounted with `discard` that holds
//! up every sync for about a millisecond per megabyte. So a spare is first shrunk step by step.

use super::{
    Spares,
    pool::{Limits, Spare},
    size_if_unshared,
};
use crate::signal;
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::JoinHandle,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While the log is busy. It bounds how long deleted data stays in a spare.
const BUSY_LIFETIME: Duration = Duration::from_secs(600);
/// The log is busy if it makes more batches than this in so long.
const QUIET_BATCHES: u64 = 100;
const QUIET_INTERVAL: Duration = Duration::from_secs(1);
/// Freeing gets its pace once more for each such amount beyond the limit.
const HASTENING_BYTES: u64 = 384 << 20;

/// Tells whether the log is busy.
struct Activity {
    batch: u64,
    since: Instant,
    is_busy: bool,
}

impl Activity {
    fn observe(&mut self, batch: u64, now: Instant) {
        let is_busy = batch.abs_diff(self.batch) > QUIET_BATCHES;
        if is_busy || now - self.since >= QUIET_INTERVAL {
            *self = Activity { batch, since: now, is_busy };
        }
    }
}

impl Spares {
    pub(in crate::state::tables) fn start_reclaimer(self: &Arc<Self>) -> JoinHandle<()> {
        let spares = self.clone();
        let mut log = Activity { batch: 0, since: Instant::now(), is_busy: false };
        signal::repeat("reclaimer", move || spares.reclaim_next(&mut log))
    }

    /// `None` once closed.
    fn reclaim_next(&self, log: &mut Activity) -> Option<()> {
        drop(self.shared.wait(|it| !it.pool.is_empty())?);
        let now = Instant::now();
        log.observe(self.batch.load(Relaxed), now);
        let age = self.idle_lifetime.max(if log.is_busy { BUSY_LIFETIME } else { Duration::ZERO });
        let limits = Limits { bytes: self.space.max_spares_bytes(), age };
        let Some(spare) = self.change(|pool| pool.take_unwanted(limits, now)) else {
            return self.shared.pause(POLL_INTERVAL);
        };
        let excess = self.bytes().saturating_sub(limits.bytes);
        // With a quiet log there is hardly a sync to hold up.
        let haste = (1 + excess / HASTENING_BYTES) as u32 * if log.is_busy { 1 } else { 8 };
        match self.free(&spare, haste) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(%error, "could not delete an old table");
            }
            _ => {}
        }
        // If it was cut short, the next incarnation finds the rest.
        (!self.shared.is_closed()).then(|| self.note_gone(spare.ticket))
    }

    fn free(&self, spare: &Spare, haste: u32) -> io::Result<()> {
        let path = self.directory.join(&spare.name);
        // A full disk would stop the node, which is worse than any slow sync.
        let is_gentle = || self.space.has_room_for_spares().then_some(());
        let pause = || is_gentle().and_then(|()| self.shared.pause(self.pace.wait() / haste));
        if size_if_unshared(&path).is_some() && pause().is_some() {
            _ = File::options().write(true).open(&path).and_then(|it| self.shrink(&it, 0, pause));
        }
        if self.shared.is_closed() { Ok(()) } else { fs::remove_file(path) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_is_busy_until_a_whole_interval_has_had_few_commits() {
        let began = Instant::now();
        let mut log = Activity { batch: 0, since: began, is_busy: false };
        let seen = [(50, 100), (150, 200), (160, 900), (170, 1200), (400, 1300)].map(|it| {
            log.observe(it.0, began + Duration::from_millis(it.1));
            log.is_busy
        });
        assert_eq!(seen, [false, true, true, false, true]);
    }
}
