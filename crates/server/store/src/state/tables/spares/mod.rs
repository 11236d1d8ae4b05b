//! Keeps the files of deleted tables as *spares*, which new tables overwrite.
//!
//! On a disk that is mounted with `discard`, freeing blocks holds up the log's syncs far more than
//! writing them does. So the store recycles its tables, as RocksDB can recycle its own log. A spare is
//! freed only if no table has wanted it in time, and then a little at a time, by the `reclaimer`.
//!
//! No crash can show a spare's old bytes. RocksDB deletes a table only after its manifest has durably
//! dropped it. It lists a new one only after that has been cut to its size, and it and its name are synced.

mod forecast;
mod pool;
mod reclaimer;

pub(crate) use forecast::{Job, Writer};
pub(super) use pool::Ticket;

use super::{budget::DISCARD_COST, compaction::pace::Pace};
use crate::files::{REQUEST_BYTES, names};
use crate::ownership::SPARE;
use crate::signal::Signal;
use crate::space::monitor::SpaceMonitor;
use forecast::Forecasts;
use pool::Pool;
use quillmark_recorder::{Bulk, note_bulk};
use quillmark_telemetry::Counter;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Between the steps that cut a spare down to its new table, which a flush may be waiting for.
const TRIM_PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Spares {
    directory: PathBuf,
    shared: Signal<Shared>,
    pub(crate) forecasts: Forecasts,
    space: Arc<SpaceMonitor>,
    pace: Arc<Pace>,
    /// See [`Options::idle_spare_lifetime`](crate::Options::idle_spare_lifetime).
    idle_lifetime: Duration,
    /// The index of the log's last batch, which tells whether the log is busy.
    batch: AtomicU64,
    pub(crate) counts: Counts,
}

#[derive(Default)]
struct Shared {
    pool: Pool,
    /// Until the store has passed its checks, a deleted table is simply unlinked.
    has_started: bool,
    /// Tables that were obsolete at the last erasure, and that a reader still had open.
    erased_tables: BTreeSet<String>,
}

/// Bytes since the start.
#[derive(Default)]
pub(crate) struct Counts {
    pub(crate) written: Counter,
    pub(crate) reused: Counter,
    pub(crate) freed: Counter,
}

impl Spares {
    pub(super) fn new(
        directory: &Path,
        space: Arc<SpaceMonitor>,
        pace: Arc<Pace>,
        idle_lifetime: Duration,
    ) -> Spares {
        let (directory, (shared, forecasts, batch, counts)) = (directory.into(), <_>::default());
        Spares { directory, shared, forecasts, space, pace, idle_lifetime, batch, counts }
    }

    /// Takes over the spares of the last incarnation, and begins to keep new ones.
    pub(crate) fn resume(&self) -> io::Result<()> {
        for name in names(&self.directory)?.into_iter().filter(|it| it.starts_with(SPARE)) {
            let bytes = fs::metadata(self.directory.join(&name))?.len();
            self.change(|pool| pool.add(name, bytes, false, Instant::now()));
        }
        self.shared.lock().has_started = true;
        Ok(())
    }

    pub(super) fn close(&self) {
        self.shared.close();
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.shared.lock().pool.bytes()
    }

    pub(crate) fn note_log_batch(&self, index: u64) {
        self.batch.store(index, Relaxed);
    }

    /// Makes a spare of an obsolete table, and says whether it has. If not, it is to be unlinked.
    pub(super) fn keep(&self, table: &Path) -> bool {
        let table_name = table.file_name().unwrap_or_default().to_string_lossy();
        let mut shared = self.shared.lock();
        let is_erased = shared.erased_tables.remove(&*table_name);
        if !shared.has_started || !self.space.has_room_for_spares() {
            return false;
        }
        drop(shared);
        let Some(bytes) = size_if_unshared(table) else { return false };
        let name = format!("{SPARE}{:016x}", rand::random::<u64>());
        if fs::rename(table, self.directory.join(&name)).is_err() {
            return false;
        }
        self.change(|pool| pool.add(name, bytes, is_erased, Instant::now()));
        true
    }

    /// Gives a spare the name of the table that this thread is about to write, if one fits.
    /// [`Spares::note_gone`] must follow once that is written.
    pub(super) fn take(&self, table: &Path) -> Option<Ticket> {
        let spare = self.change(|pool| pool.take_fitting(forecast::next_table_bytes()))?;
        let path = self.directory.join(&spare.name);
        if size_if_unshared(&path).is_some() && fs::rename(&path, table).is_ok() {
            self.counts.reused.add(spare.bytes);
            return Some(spare.ticket);
        }
        _ = fs::remove_file(path);
        self.note_gone(spare.ticket);
        None
    }

    pub(super) fn note_write(&self, bytes: u64) {
        forecast::note_written(bytes);
        self.counts.written.add(bytes);
        note_bulk(Bulk::Write, bytes);
        self.pace.charge(bytes);
    }

    /// Frees in steps what a table of `bytes` leaves of its spare. RocksDB takes the last step, and
    /// reports any failure.
    pub(super) fn trim(&self, table: &Path, bytes: u64) {
        let Ok(file) = File::options().write(true).open(table) else { return };
        _ = self.shrink(&file, bytes, || self.shared.pause(TRIM_PAUSE));
    }

    pub(super) fn note_gone(&self, ticket: Ticket) {
        self.change(|pool| pool.note_gone(ticket));
    }

    /// Waits until the bytes of all tables that were deleted so far are gone. A table that is not `live`
    /// but still being read is freed as soon as that ends. `None` once closed.
    pub(crate) fn erase(&self, live: impl FnOnce() -> BTreeSet<String>) -> Option<()> {
        let (all, live) = (names(&self.directory).unwrap_or_default(), live());
        let obsolete = all.into_iter().filter(|it| it.ends_with(".sst") && !live.contains(it));
        let mut shared = self.shared.lock();
        shared.erased_tables = obsolete.collect();
        shared.pool.erase();
        drop(shared);
        self.shared.wait(|it| it.pool.is_erased()).map(drop)
    }

    /// Frees all of `file` beyond `bytes`, one request at a time, for as long as `pause` returns.
    fn shrink(&self, file: &File, bytes: u64, pause: impl Fn() -> Option<()>) -> io::Result<()> {
        let (mut left, step) = (file.metadata()?.len(), REQUEST_BYTES as u64);
        while left > bytes {
            // To end within a block, the kernel would read that block and write it again.
            let next = ((left - 1) / step * step).max(bytes);
            self.counts.freed.add(left - next);
            note_bulk(Bulk::Discard, left - next);
            self.pace.charge(DISCARD_COST * (left - next));
            left = next;
            if left > bytes {
                file.set_len(left)?;
                let Some(()) = pause() else { break };
            }
        }
        Ok(())
    }

    fn change<T>(&self, edit: impl FnOnce(&mut Pool) -> T) -> T {
        let pool = &mut self.shared.lock().pool;
        let outcome = edit(pool);
        self.space.note_spares(pool.bytes());
        self.shared.notify();
        outcome
    }
}

/// `None` if the file has another name, in someone's copy say. Changing it would destroy that one too.
fn size_if_unshared(path: &Path) -> Option<u64> {
    fs::symlink_metadata(path).ok().filter(|it| it.is_file() && it.nlink() == 1).map(|it| it.len())
}
