//! Deletes copies that are no longer wanted, on threads of its own.
//!
//! The queue is durable: a copy is listed as garbage in the very write that retires it. Once that is
//! flushed, the files that hold its keys are dropped or rewritten without them, for many copies at
//! a time. Only then is it taken off the list. One that a damaged file may still hold is *stuck*,
//! and is tried again. One whose files hold mostly other data is left `lingering`.

use super::{
    Key, READ, Records, State,
    garbage::{Garbage, Reason},
};
use crate::{
    OpenError,
    error::OrFatal,
    signal::{self, Signal},
};
use quillmark_model::{CopyId, GroupId};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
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

#[derive(Default)]
pub(super) struct Cleanup {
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
}

/// Keeps a copy from being purged, and its expired history from being dropped.
pub(super) struct Pin(State, u64);

impl Cleanup {
    pub(super) fn new(delay: Duration) -> Cleanup {
        Cleanup { delay, ..Cleanup::default() }
    }

    pub(super) fn close(&self) {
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
}

impl State {
    /// How many copies are neither durably deleted, nor left to linger.
    pub fn cleanups_pending(&self) -> usize {
        self.0.cleanup.pending.load(Relaxed)
    }

    /// Whether the disk may hold keys of a copy that is not current.
    pub fn is_listed(&self, group: GroupId, copy: CopyId) -> bool {
        self.read::<Garbage>(Key::Garbage(group, copy)).or_fatal(READ).is_some()
    }

    /// Queues a staged copy for cleanup. It must never have been installed, nor be named in the log.
    pub fn discard(&self, group: GroupId, copy: CopyId) {
        // A copy that nothing was written to, or that has been installed, is not on the list.
        let key = Key::Garbage(group, copy);
        let Some(mut garbage) = self.read::<Garbage>(key).or_fatal(READ) else { return };
        // This is flushed before the purge begins, so no restart resumes a copy that has lost keys.
        if let Reason::Unfinished(_) = garbage.reason {
            garbage.reason = Reason::Unused;
            self.commit(group, [super::setting(key, &garbage)]);
        }
        self.0.cleanup.push(garbage);
    }

    /// Queues every listed copy, except those to `keep` and those that can be resumed.
    pub(crate) fn resume_cleanup(
        &self,
        keep: impl Fn(GroupId, CopyId) -> bool,
    ) -> Result<(), OpenError> {
        self.read_all(Records::Garbage, |_, garbage: Garbage| match garbage {
            Garbage { group, copy, .. } if keep(group, copy) => {}
            Garbage { group, copy, reason: Reason::Unfinished(progress) } => {
                self.0.arrivals.left_over.lock().push((group, copy, progress));
            }
            garbage => self.dispose_of(garbage),
        })?;
        self.drop_copies(&BTreeSet::new());
        Ok(())
    }

    /// Queues or shelves a copy that is listed already.
    pub(super) fn dispose_of(&self, garbage: Garbage) {
        match garbage.reason {
            Reason::Shelved(shelved) => self.0.legacy.shelve(garbage.group, *shelved),
            Reason::Lingering(leftover) => self.0.lingering.add(garbage, leftover),
            _ => self.0.cleanup.push(garbage),
        }
    }

    pub(super) fn pin(&self, number: u64) -> Pin {
        self.0.compaction.filters.pins.lock().push(number);
        Pin(self.clone(), number)
    }

    pub(super) fn start_cleanup(&self) -> impl Iterator<Item = JoinHandle<()>> {
        let (state, mut purger) = (self.clone(), Purger { stuck: Vec::new(), retry: FIRST_RETRY });
        let purging =
            signal::repeat_nicely("cleanup", NICENESS, move || state.purge_next(&mut purger));
        let prepare = |_| {
            let state = self.clone();
            signal::repeat_nicely("cleanup", NICENESS, move || state.prepare_next())
        };
        (0..THREADS).map(prepare).chain([purging])
    }

    /// Waits for a copy, and sees that it becomes ready. `None` once closed.
    fn prepare_next(&self) -> Option<()> {
        let cleanup = &self.0.cleanup;
        let garbage = cleanup.queue.wait(|queue| !queue.is_empty())?.pop_front()?;
        if garbage.reason == Reason::Removed {
            cleanup.stop.pause(cleanup.delay)?;
        }
        let (state, is_last) = (self.clone(), cleanup.queue.lock().is_empty());
        self.after_flush(
            if is_last { LAST_FLUSH_TIMEOUT } else { BUSY_FLUSH_TIMEOUT },
            move || {
                let cleanup = &state.0.cleanup;
                cleanup.ready.lock().push(garbage);
                cleanup.unready.fetch_sub(1, Relaxed);
                cleanup.ready.notify();
            },
        );
        Some(())
    }

    /// Waits for some copies to be ready, and deletes them. `None` once closed.
    fn purge_next(&self, purger: &mut Purger) -> Option<()> {
        let cleanup = &self.0.cleanup;
        if cleanup.ready.wait_for(purger.retry, |ready| !ready.is_empty())?.is_empty() {
            let is_retry = !purger.stuck.is_empty() || self.has_damaged_file();
            purger.retry = if is_retry { LAST_RETRY.min(2 * purger.retry) } else { FIRST_RETRY };
            let is_due = is_retry || self.is_lingering_over();
            return if is_due { self.purge_batch(Vec::new(), purger) } else { Some(()) };
        }
        let began = Instant::now();
        while {
            cleanup.stop.pause(POLL_INTERVAL)?;
            let is_wave = cleanup.unready.load(Relaxed) > 0 && began.elapsed() < WAVE_TIMEOUT;
            is_wave && !self.room().is_short()
        } {}
        let is_free = |garbage: &mut Garbage| {
            !self.0.compaction.filters.pins.lock().contains(&garbage.number())
        };
        let batch: Vec<_> = cleanup.ready.lock().extract_if(.., is_free).collect();
        if batch.is_empty() {
            return Some(());
        }
        self.purge_batch(batch, purger)
    }

    /// Deletes `batch` and the copies that were stuck, and takes those that are gone off the list.
    fn purge_batch(&self, mut batch: Vec<Garbage>, purger: &mut Purger) -> Option<()> {
        let numbers = |copies: &[Garbage]| BTreeSet::from_iter(copies.iter().map(Garbage::number));
        let unwanted = &numbers(&batch) | &numbers(&purger.stuck);
        let (put_off, resumed) = self.put_off(&mut batch, &unwanted)?;
        self.0.cleanup.pending.fetch_add(resumed, Relaxed);
        self.finish_after_flush(put_off);
        let stuck = self.purge(&numbers(&batch), &numbers(&purger.stuck))?;
        batch.append(&mut purger.stuck);
        purger.stuck.extend(batch.extract_if(.., |it| stuck.contains(&it.number())));
        for &Garbage { group, copy, .. } in &batch {
            self.delete(Key::Garbage(group, copy));
        }
        self.finish_after_flush(batch.len());
        Some(())
    }

    /// So many copies are no longer pending, once what has been written of them is durable.
    fn finish_after_flush(&self, copies: usize) {
        if copies > 0 {
            let state = self.clone();
            self.after_flush(LAST_FLUSH_TIMEOUT, move || {
                state.0.cleanup.pending.fetch_sub(copies, Relaxed);
            });
        }
    }
}

impl Pin {
    pub(super) fn number(&self) -> u64 {
        self.1
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut pins = self.0.0.compaction.filters.pins.lock();
        let place = pins.iter().position(|&number| number == self.1).expect("it was pinned");
        pins.swap_remove(place);
    }
}
