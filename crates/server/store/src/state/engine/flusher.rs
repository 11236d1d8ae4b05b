//! Moves the buffer's writes into RocksDB, as seldom as memory and those who wait allow.

use super::Engine;
use super::cross_check::stamp;
use super::progress::Progress;
use crate::{
    error::OrFatal,
    signal::{self, Signal},
    state::{
        Key,
        buffer::Share,
        keys::{COPY_PREFIX_BYTES, Table},
        tables::{backoff::AWAITED_SHARE, ingest::Ingestion, spares::Writer},
    },
};
use quillmark_model::Cutoffs;
use std::{
    mem,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

const FLUSH: &str = "flush the state store";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pace of a flush while it is ahead of the new writes.
const BYTES_PER_SECOND: f64 = 64e6;
const SLICE_KEYS: usize = 1024;
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// After so long a flush gives less way to slow syncs, since cleanup and others may wait for it.
const MAX_YIELDING: Duration = Duration::from_secs(8);
/// This much is flushed as soon as writes pause, when that disturbs nobody.
const IDLE_FLUSH_BYTES: usize = 8 << 20;
/// Any write may have replaced a large value, so none waits more than so many times as long as a deletion.
const PATIENCE: u32 = 4;

#[derive(Default)]
pub(crate) struct Flusher {
    waiters: Signal<Waiters>,
    /// The log's growth since a flush last began, or was called for on its account.
    logged_bytes: AtomicUsize,
    /// Whether an entry or a number has been deleted since a flush was last called for on that account.
    has_deletion: AtomicBool,
    deletion_timeout: Duration,
    /// Whether the flush under way has one.
    has_cutoff: AtomicBool,
    /// Whether any has had one since that was last asked.
    has_expired: AtomicBool,
    /// The threads that are writing a flush, and share its pace.
    writers: AtomicU32,
}

#[derive(Default)]
struct Waiters {
    /// The earliest of theirs.
    deadline: Option<Instant>,
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
}

impl Waiters {
    fn hasten(&mut self, deadline: Instant) {
        self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
    }
}

impl Flusher {
    pub(super) fn new(deletion_timeout: Duration) -> Flusher {
        Flusher { deletion_timeout, ..Flusher::default() }
    }

    /// Until it is flushed, a deletion frees nothing, and every scan that passes it pays for it.
    pub(crate) fn note_deletion(&self) {
        if !self.has_deletion.load(Relaxed) {
            self.has_deletion.store(true, Relaxed);
        }
    }

    pub(crate) fn close(&self) {
        self.waiters.close();
    }

    pub(crate) fn wake(&self) {
        let _waiters = self.waiters.lock();
        self.waiters.notify();
    }

    /// The same without the lock. If that is missed, the next write makes up for it, or the next poll.
    pub(crate) fn nudge(&self) {
        self.waiters.notify();
    }
}

impl Engine {
    /// Calls `then` once all earlier writes are durable, forcing a flush after `timeout`.
    pub fn after_flush(&self, timeout: Duration, then: impl FnOnce() + Send + 'static) {
        let (mut waiters, deadline) = (self.flusher.waiters.lock(), Instant::now() + timeout);
        waiters.hasten(deadline);
        waiters.callbacks.push(Box::new(then));
        self.flusher.waiters.notify();
    }

    /// Flushes once the log has grown by as much as the buffer holds. A start keeps in memory all that
    /// was applied since the last flush, and writes that overwrite each other hardly fill the buffer.
    pub(crate) fn note_logged(&self, bytes: usize) {
        let logged = &self.flusher.logged_bytes;
        if logged.fetch_add(bytes, Relaxed) + bytes >= self.buffer.max_bytes() {
            logged.store(0, Relaxed);
            self.after_flush(Duration::ZERO, || ());
        }
    }

    /// Whether the buffer is about to be flushed for its size. It never waits.
    pub(crate) fn is_near_flush(&self) -> bool {
        self.buffer.is_near_flush()
    }

    /// The number of the flush that large writes must wait for, if they must. It never waits.
    pub fn awaited_flush(&self) -> Option<u64> {
        self.buffer.is_in_reserve().then(|| self.flushed() + 1)
    }

    /// Whether an expiry of history has been flushed since the last call.
    pub(crate) fn take_expiry(&self) -> bool {
        self.flusher.has_expired.swap(false, Relaxed)
    }

    /// Waiters may hold handles on the state store, which would keep it open for ever.
    pub(crate) fn abandon_waiters(&self) {
        let waiters = mem::take(&mut *self.flusher.waiters.lock());
        drop(waiters);
    }

    pub(crate) fn start_flusher(self: &Arc<Self>) -> JoinHandle<()> {
        let engine = self.clone();
        signal::repeat("flusher", move || engine.flush_if_due())
    }

    fn flush_if_due(&self) -> Option<()> {
        let (signal, buffer) = (&self.flusher.waiters, &self.buffer);
        if self.flusher.has_deletion.swap(false, Relaxed) {
            let due = Instant::now() + self.flusher.deletion_timeout;
            signal.lock().hasten(due);
        } else if buffer.bytes() > 0 {
            signal.lock().hasten(Instant::now() + PATIENCE * self.flusher.deletion_timeout);
        }
        let deadline = signal.lock().deadline;
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        let timeout = left.unwrap_or(POLL_INTERVAL).min(POLL_INTERVAL);
        let (since, bytes_before) = (Instant::now(), buffer.bytes());
        let mut waiters =
            signal.wait_for(timeout, |it| it.deadline != deadline || buffer.needs_flush())?;
        let is_idle = since.elapsed() >= POLL_INTERVAL && buffer.bytes() == bytes_before;
        let is_due = buffer.needs_flush()
            || waiters.deadline.is_some_and(|deadline| deadline <= Instant::now())
            || (is_idle && bytes_before >= IDLE_FLUSH_BYTES)
            // Deletions free nothing until they are flushed.
            || (self.tables.disk_space().is_full && buffer.bytes() > 0);
        if is_due {
            let Waiters { callbacks, .. } = mem::take(&mut *waiters);
            drop(waiters);
            self.tables.compaction.wait_for_levels()?;
            self.flush();
            callbacks.into_iter().for_each(|then| then());
        } else {
            drop(waiters);
            if is_idle { buffer.free_spare_memory() } else { buffer.stock_spare_memory() }
        }
        Some(())
    }

    /// Only one may be under way.
    pub(crate) fn flush(&self) {
        let (buffer, stamp_key) = (&self.buffer, Key::Generation.encode());
        // This only keeps the stamp's place, since a stamp must be made after all that it covers.
        self.delete(Key::Generation);
        self.flusher.logged_bytes.store(0, Relaxed);
        let frozen = buffer.freeze();
        let stamp = stamp(self.synced());
        let write =
            |share, progress: &mut _| self.write_share(share, progress, (&stamp_key, &stamp));
        let [meta, garbage, entries, numbers, outcomes, past] = frozen.shares();
        // At the peak rate one thread could not keep up. Entries and history are each about a third of the work.
        let files = thread::scope(|scope| {
            let helpers = [entries, past].map(|share| {
                let helper = thread::Builder::new().name("flusher".into());
                let mut progress = Progress::of(share.bytes());
                helper.spawn_scoped(scope, move || write(share, &mut progress)).or_fatal(FLUSH)
            });
            let own = [meta, garbage, numbers, outcomes];
            let mut progress = Progress::of(own.iter().map(Share::bytes).sum());
            let [meta, garbage, numbers, outcomes] = own.map(|share| write(share, &mut progress));
            let [entries, past] =
                helpers.map(|it| it.join().expect("files are written, or the node stops"));
            [meta, garbage, entries, numbers, outcomes, past].concat()
        });
        let mut ingestion = Ingestion::new(&self.tables, &self.tables.flush_options, FLUSH);
        ingestion.append(files);
        ingestion.commit();
        buffer.release(frozen);
        if self.flusher.has_cutoff.swap(false, Relaxed) {
            self.tables.compaction.expiry.call_for_round();
            self.flusher.has_expired.store(true, Relaxed);
        }
    }

    /// Returns the files, which are synced.
    fn write_share(
        &self,
        share: Share<'_>,
        progress: &mut Progress,
        (stamp_key, stamp): (&[u8], &[u8]),
    ) -> Vec<PathBuf> {
        let options = match share.table {
            Table::History => &self.tables.history_options,
            _ => &self.tables.flush_options,
        };
        let mut ingestion = Ingestion::new(&self.tables, options, FLUSH);
        let mut balances =
            (share.table == Table::Numbers).then(|| self.tables.caches.balances.updates());
        let bytes = share.bytes();
        progress.begin_table(bytes);
        ingestion.add_run((Writer::Flush, share.table), bytes, |ingestion| {
            self.drain_at_pace(share, progress, |key, value| {
                balances.iter_mut().for_each(|balances| balances.set(key, value));
                if key[0] == Table::History as u8 && Cutoffs::is_cutoff(&key[COPY_PREFIX_BYTES..]) {
                    self.flusher.has_cutoff.store(true, Relaxed);
                }
                ingestion.add(key, if key == stamp_key { Some(stamp) } else { value });
            });
        });
        ingestion.into_files()
    }

    fn drain_at_pace(
        &self,
        share: Share<'_>,
        progress: &mut Progress,
        mut add: impl FnMut(&[u8], Option<&[u8]>),
    ) {
        let (buffer, table) = (&self.buffer, share.table as u8);
        let (mut began, mut keys, mut bytes) = (Instant::now(), 0, 0);
        let writers = &self.flusher.writers;
        writers.fetch_add(1, Relaxed);
        share.drain(|key, value| {
            add(key, value);
            (keys, bytes) = (keys + 1, bytes + key.len() + value.map_or(0, <[u8]>::len));
            if keys == SLICE_KEYS {
                self.tables.compaction.note_flushed(table, bytes);
                buffer.limit_spare_memory();
                progress.advance(bytes);
                let due = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
                self.pause_flush(began, due.min(MAX_PAUSE) * writers.load(Relaxed), progress);
                (began, keys, bytes) = (Instant::now(), 0, 0);
            }
        });
        writers.fetch_sub(1, Relaxed);
        if keys > 0 {
            self.tables.compaction.note_flushed(table, bytes);
        }
    }

    /// Lets a slice that `began` then take its `usual` time, or longer while syncs are slow, unless the flush falls behind.
    fn pause_flush(&self, began: Instant, usual: Duration, progress: &Progress) {
        loop {
            let share = self.tables.share_beside_syncs().max(least_share(began - progress.began));
            match usual.div_f64(share).checked_sub(began.elapsed()) {
                Some(rest) if progress.is_ahead_of(self.buffer.filled_part(1.0 - share)) => {
                    thread::sleep(rest.min(MAX_PAUSE));
                }
                _ => return,
            }
        }
    }
}

/// The part of its pace that a flush of this `age` keeps, however slow the log's syncs are.
fn least_share(age: Duration) -> f64 {
    if age < MAX_YIELDING { 0.0 } else { AWAITED_SHARE }
}
