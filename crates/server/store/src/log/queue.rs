//! Which jobs go into the next sync, when it begins, and on which thread.

use super::Job;
use super::batch::USUAL_BYTES;
use super::sync_jobs::SyncJobs;
use crate::state::Callback;
use quillmark_model::Urgency;
use rustc_hash::FxHashSet;
use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

/// Quiet jobs wait for every byte in their sync, so the others get only this much of one.
const HOT_BYTES_PER_SYNC: usize = 256 << 10;
/// Whoever submits a write of up to this size encodes it, while it is in that core's cache.
/// A larger one would keep the queue locked for too long, and is left to the log's threads.
const SMALL_BYTES: usize = 4 << 10;
/// How long lazy jobs wait for a sync to ride on.
const LAZY_WAIT: Duration = Duration::from_millis(5);

/// One of the log's threads.
pub(super) type Syncer = usize;

pub(super) struct Waiting<T> {
    pub(super) job: Job<T>,
    pub(super) submitted: Instant,
}

/// The jobs that are not yet durable.
pub(super) struct Queue<T> {
    /// The first jobs of the next sync.
    filling: SyncJobs<T>,
    /// Those that came later, and are not encoded yet.
    waiting: Vec<Waiting<T>>,
    /// Whether a flush would call for a sync.
    has_eager: bool,
    /// Whether a sync should begin as soon as it may.
    is_urgent: bool,
    /// When the lazy jobs go, flushed or not.
    lazy_deadline: Option<Instant>,
    /// When the oldest job of each sync under way was submitted.
    syncing: VecDeque<Instant>,
    /// When the last sync ended.
    synced_at: Instant,
    /// The last batch that was begun.
    index: u64,
    /// While a sync is under way, no other begins before this. Unless they are evenly spread, they
    /// soon all begin together and are as good as one.
    not_before: Instant,
    /// The last of them begins the next sync. So only one is woken for it, and one that ran lately.
    idle: Vec<Syncer>,
    /// Whether that one knows that a sync is wanted.
    is_called: bool,
    pub(super) is_closed: bool,
}

/// What an idle thread is to do.
pub(super) enum Next {
    Begin,
    SleepUntil(Instant),
    Sleep,
}

impl<T> Queue<T> {
    /// For a log that ends at batch `index`.
    pub(super) fn new(index: u64) -> Queue<T> {
        Queue {
            filling: SyncJobs::default(),
            waiting: Vec::new(),
            has_eager: false,
            is_urgent: false,
            lazy_deadline: None,
            syncing: VecDeque::new(),
            synced_at: Instant::now(),
            index,
            not_before: Instant::now(),
            idle: Vec::new(),
            is_called: false,
            is_closed: false,
        }
    }

    /// Takes `jobs`. Returns whom to wake.
    pub(super) fn push(
        &mut self,
        jobs: impl IntoIterator<Item = Job<T>>,
        submitted: Instant,
    ) -> Option<Syncer> {
        for job in jobs {
            match job.urgency {
                Urgency::Lazy => _ = self.lazy_deadline.get_or_insert(submitted + LAZY_WAIT),
                Urgency::Quiet | Urgency::Hot => self.has_eager = true,
            }
            let has_room = self.filling.bytes + 2 * SMALL_BYTES <= USUAL_BYTES;
            if self.waiting.is_empty() && has_room && job.write.cost() <= SMALL_BYTES {
                self.filling.push(job, submitted);
            } else {
                self.waiting.push(Waiting { job, submitted });
            }
        }
        // A thread that is syncing will see to lazy jobs when it has finished.
        if self.syncing.is_empty() && !self.is_called { self.call() } else { None }
    }

    /// Calls for a sync, if anyone waits for one. Returns whom to wake.
    pub(super) fn flush(&mut self) -> Option<Syncer> {
        let is_news = self.has_eager && !mem::replace(&mut self.is_urgent, true);
        if is_news { self.call() } else { None }
    }

    /// Calls for a sync, even one without jobs. Returns whom to wake.
    pub(super) fn call_after_sync(&mut self, then: Callback) -> Option<Syncer> {
        self.filling.callbacks.push(then);
        self.has_eager = true;
        self.flush()
    }

    /// Whom to wake, if a sync is wanted.
    pub(super) fn call(&mut self) -> Option<Syncer> {
        let called = self.idle.last().filter(|_| self.is_urgent || self.lazy_deadline.is_some());
        self.is_called = called.is_some();
        called.copied()
    }

    /// Notes that `syncer` is free. It leaves the next sync to one that is already waiting to begin it.
    pub(super) fn rest(&mut self, syncer: Syncer) {
        self.idle.insert(self.idle.len() - usize::from(self.is_called), syncer);
    }

    pub(super) fn next(&mut self, syncer: Syncer, now: Instant) -> Next {
        let wanted = if self.is_urgent { Some(now) } else { self.lazy_deadline };
        let allowed = if self.syncing.is_empty() { now } else { self.not_before };
        match wanted.map(|wanted| wanted.max(allowed)) {
            Some(due) if due <= now => Next::Begin,
            Some(due) if self.idle.last() == Some(&syncer) => {
                self.is_called = true;
                Next::SleepUntil(due)
            }
            _ => Next::Sleep,
        }
    }

    /// Fixes the jobs of the next sync: those that it swaps into the empty `jobs`, and then those
    /// that it returns, with the batch's index.
    pub(super) fn begin_sync(
        &mut self,
        syncer: Syncer,
        jobs: &mut SyncJobs<T>,
        next_not_before: Instant,
    ) -> (u64, Vec<Waiting<T>>) {
        mem::swap(jobs, &mut self.filling);
        let mut room = HOT_BYTES_PER_SYNC.saturating_sub(jobs.hot_bytes);
        let mut held_back = FxHashSet::default();
        let goes = |Waiting { job, .. }: &mut Waiting<T>| {
            let is_quiet = job.urgency == Urgency::Quiet;
            if held_back.contains(&job.write.owner()) || (!is_quiet && room == 0) {
                held_back.insert(job.write.owner());
                return false;
            }
            room = room.saturating_sub(if is_quiet { 0 } else { job.write.cost() });
            true
        };
        let taken: Vec<_> = self.waiting.extract_if(.., goes).collect();
        (self.is_urgent, self.has_eager) = (!self.waiting.is_empty(), false);
        (self.lazy_deadline, self.not_before, self.is_called) = (None, next_not_before, false);
        self.idle.retain(|&other| other != syncer);
        let oldest = jobs.oldest().or(taken.first().map(|waiting| waiting.submitted));
        self.syncing.push_back(oldest.unwrap_or_else(Instant::now));
        self.index += 1;
        (self.index, taken)
    }

    /// Ends the oldest sync.
    pub(super) fn end_sync(&mut self) {
        self.syncing.pop_front();
        self.synced_at = Instant::now();
    }

    /// Since when some job has waited with no sync ending. One that is held back for others' sake shows no stall.
    pub(super) fn oldest_unsynced(&self) -> Option<Instant> {
        let waiting = self.waiting.first().map(|waiting| waiting.submitted);
        let oldest = self.syncing.front().copied().or(self.filling.oldest()).or(waiting)?;
        Some(oldest.max(self.synced_at))
    }
}

#[cfg(test)]
mod tests;
