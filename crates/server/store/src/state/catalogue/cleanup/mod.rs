//! Deletes copies that are no longer wanted, on threads of its own.
//!
//! The queue is durable: a copy is listed as garbage in the very write that retires it. Once that is
//! flushed, the files that hold its keys are dropped or rewritten without them, for many copies at
//! a time. Only then is it taken off the list. One that a damaged file may still hold is *stuck*,
//! and is tried again. One whose files hold mostly other data is left `lingering`.
//! That of a removed replica stays listed once it is `purged`, until its entries have been erased too.

mod deadline;
pub(crate) mod lingering;
mod purge;
pub(crate) mod purged;
mod salvage;

use crate::{
    error::OrFatal,
    signal::{self, Signal},
    state::{
        Key, READ,
        engine::Engine,
        garbage::{Garbage, Reason},
    },
};
use lingering::Lingering;
use parking_lot::Mutex;
use purged::Purged;
use quillmark_model::{CopyId, GroupId};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// They sleep out any injected delay. Ten clear 2,000 removals of 400 ms each in 80 s.
const THREADS: usize = 10;
const NICENESS: i32 = 8;
/// How long garbage waits for a flush, while more is queued and once it is not.
const BUSY_FLUSH_TIMEOUT: Duration = Duration::from_secs(20);
const LAST_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// A file may hold parts of many copies, so a purge waits this long for a wave of removals to end.
const WAVE_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A read may fail just once. So a damaged file is tried again, at intervals that double.
const FIRST_RETRY: Duration = Duration::from_secs(5);
const LAST_RETRY: Duration = Duration::from_secs(3600);

/// The copies that are on their way off the disk.
pub struct Cleanup {
    engine: Arc<Engine>,
    pub(crate) lingering: Lingering,
    purged: Mutex<Vec<Purged>>,
    delay: Duration,
    queue: Signal<VecDeque<Garbage>>,
    /// Threads sleep out the delay on this, so that new garbage does not wake them.
    stop: Signal<()>,
    /// Copies that are durably listed, with all their writes flushed.
    ready: Signal<Vec<Garbage>>,
    /// Copies that are not yet ready, and all that are not yet durably deleted.
    unready: AtomicUsize,
    pending: AtomicUsize,
}

/// What the purging thread keeps from one turn to the next.
struct Purger {
    stuck: Vec<Garbage>,
    retry: Duration,
    allowance: deadline::Allowance,
    measured: lingering::Measured,
}

impl Cleanup {
    pub(super) fn new(engine: Arc<Engine>, sizes: &crate::Options) -> Cleanup {
        let (lingering, delay) = (Lingering::new(sizes.max_lingering), sizes.delete_delay);
        let (purged, queue, stop, ready, unready, pending) = Default::default();
        Cleanup { engine, lingering, purged, delay, queue, stop, ready, unready, pending }
    }

    pub(crate) fn close(&self) {
        self.queue.close();
        self.stop.close();
        self.ready.close();
    }

    /// The garbage must already be listed.
    pub(super) fn push(&self, garbage: Garbage) {
        self.pending.fetch_add(1, Relaxed);
        self.unready.fetch_add(1, Relaxed);
        self.queue.lock().push_back(garbage);
        self.queue.notify_one();
    }

    /// How many copies are neither durably deleted, nor left to linger.
    pub fn cleanups_pending(&self) -> usize {
        self.pending.load(Relaxed)
    }

    /// Whether the state store may hold keys of a copy that is not current.
    pub fn is_listed(&self, group: GroupId, copy: CopyId) -> bool {
        let garbage = self.engine.read::<Garbage>(Key::Garbage(group, copy)).or_fatal(READ);
        garbage.is_some_and(|it| !matches!(it.reason, Reason::Lingering(it) if it.last_file == 0))
    }

    /// Queues a staged copy for cleanup. It must never have been installed, nor be named in the log.
    pub fn discard(&self, group: GroupId, copy: CopyId) {
        // A copy that nothing was written to, or that has been installed, is not on the list.
        let key = Key::Garbage(group, copy);
        let Some(mut garbage) = self.engine.read::<Garbage>(key).or_fatal(READ) else { return };
        // This is flushed before the purge begins, so no restart resumes a copy that has lost keys.
        if let Reason::Unfinished(_) = garbage.reason {
            garbage.reason = Reason::Unused;
            self.engine.commit(group, [super::setting(key, &garbage)]);
        }
        self.push(garbage);
    }

    pub(crate) fn start_cleanup(self: &Arc<Self>) -> impl Iterator<Item = JoinHandle<()>> {
        let (cleanup, mut purger) = (
            self.clone(),
            Purger {
                stuck: Vec::new(),
                retry: FIRST_RETRY,
                allowance: <_>::default(),
                measured: <_>::default(),
            },
        );
        let purging =
            signal::repeat_nicely("cleanup", NICENESS, move || cleanup.purge_next(&mut purger));
        let prepare = |_| {
            let cleanup = self.clone();
            signal::repeat_nicely("cleanup", NICENESS, move || cleanup.prepare_next())
        };
        (0..THREADS).map(prepare).chain([purging])
    }

    /// Waits for a copy, and sees that it becomes ready. `None` once closed.
    fn prepare_next(self: &Arc<Self>) -> Option<()> {
        let garbage = self.queue.wait(|queue| !queue.is_empty())?.pop_front()?;
        if garbage.reason == Reason::Removed {
            self.stop.pause(self.delay)?;
        }
        let (cleanup, is_last) = (self.clone(), self.queue.lock().is_empty());
        self.engine.after_flush(
            if is_last { LAST_FLUSH_TIMEOUT } else { BUSY_FLUSH_TIMEOUT },
            move || {
                cleanup.ready.lock().push(garbage);
                cleanup.unready.fetch_sub(1, Relaxed);
                cleanup.ready.notify();
            },
        );
        Some(())
    }

    /// Waits for some copies to be ready, and deletes them. `None` once closed.
    fn purge_next(self: &Arc<Self>, purger: &mut Purger) -> Option<()> {
        self.purge_by_deadline(&mut purger.allowance)?;
        self.measure_lingering(&mut purger.measured);
        if self.ready.wait_for(purger.retry, |ready| !ready.is_empty())?.is_empty() {
            let is_retry = !purger.stuck.is_empty() || self.engine.tables.has_damaged_file();
            let has_retried = self.engine.tables.retry_damaged_records()?;
            purger.retry = if is_retry || has_retried {
                LAST_RETRY.min(2 * purger.retry)
            } else {
                FIRST_RETRY
            };
            let is_due = is_retry || self.is_lingering_over();
            return if is_due { self.purge_batch(Vec::new(), purger) } else { Some(()) };
        }
        let began = Instant::now();
        while {
            self.stop.pause(POLL_INTERVAL)?;
            let is_wave = self.unready.load(Relaxed) > 0 && began.elapsed() < WAVE_TIMEOUT;
            is_wave && !self.engine.tables.disk_space().is_short()
        } {}
        let is_free = |garbage: &mut Garbage| {
            !self.engine.tables.compaction.filters.pins.lock().contains(&garbage.number())
        };
        let batch: Vec<_> = self.ready.lock().extract_if(.., is_free).collect();
        if batch.is_empty() {
            return Some(());
        }
        self.purge_batch(batch, purger)
    }

    /// Deletes `batch` and the copies that were stuck, and takes those that are gone off the list.
    fn purge_batch(self: &Arc<Self>, mut batch: Vec<Garbage>, purger: &mut Purger) -> Option<()> {
        let numbers = |copies: &[Garbage]| BTreeSet::from_iter(copies.iter().map(Garbage::number));
        let unwanted = &numbers(&batch) | &numbers(&purger.stuck);
        let (put_off, resumed) = self.put_off(&mut batch, &unwanted)?;
        self.pending.fetch_add(resumed, Relaxed);
        self.finish_after_flush(put_off);
        let stuck = self.purge(&numbers(&batch), &numbers(&purger.stuck))?;
        batch.append(&mut purger.stuck);
        purger.stuck.extend(batch.extract_if(.., |it| stuck.contains(&it.number())));
        for garbage in &batch {
            match garbage.reason {
                Reason::Removed | Reason::Lingering(_) => self.await_erasure(garbage),
                _ => self.engine.delete(Key::Garbage(garbage.group, garbage.copy)),
            }
        }
        self.finish_after_flush(batch.len());
        Some(())
    }

    /// So many copies are no longer pending, once what has been written of them is durable.
    fn finish_after_flush(self: &Arc<Self>, copies: usize) {
        if copies > 0 {
            let cleanup = self.clone();
            self.engine.after_flush(LAST_FLUSH_TIMEOUT, move || {
                cleanup.pending.fetch_sub(copies, Relaxed);
            });
        }
    }
}
