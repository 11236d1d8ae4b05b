//! Which of the waiting jobs go into the next sync.

use super::Job;
use crate::state::Callback;
use quillmark_model::Urgency;
use rustc_hash::FxHashSet;
use std::{collections::VecDeque, mem, time::Instant};

/// Quiet jobs wait for every byte in their sync, so the others get only this much of one.
const HOT_BYTES_PER_SYNC: usize = 256 << 10;

pub(super) struct Waiting<T> {
    pub(super) job: Job<T>,
    pub(super) submitted: Instant,
}

/// The jobs that are not yet durable.
pub(super) struct Queue<T> {
    waiting: Vec<Waiting<T>>,
    /// Those who want a commit, whatever else is in it.
    callbacks: Vec<Callback>,
    /// Whether a sync should start as soon as it can, because `waiting` has been flushed.
    urgent: bool,
    /// Whether some of `waiting` will go after a short wait, flushed or not.
    has_lazy: bool,
    /// When the oldest job of each sync under way was submitted.
    syncing: VecDeque<Instant>,
}

impl<T> Default for Queue<T> {
    fn default() -> Queue<T> {
        let (waiting, callbacks, syncing) = Default::default();
        Queue { waiting, callbacks, urgent: false, has_lazy: false, syncing }
    }
}

impl<T> Queue<T> {
    /// Returns whether the writer may need waking.
    pub(super) fn push(&mut self, jobs: Vec<Job<T>>, submitted: Instant) -> bool {
        let is_first_lazy = !self.has_lazy && jobs.iter().any(|job| job.urgency == Urgency::Lazy);
        self.has_lazy |= is_first_lazy;
        self.waiting.extend(jobs.into_iter().map(|job| Waiting { job, submitted }));
        is_first_lazy
    }

    /// Calls for a sync, if anyone waits for one. Returns whether the writer may need waking.
    pub(super) fn flush(&mut self) -> bool {
        let is_wanted = |waiting: &Waiting<T>| waiting.job.urgency != Urgency::Lazy;
        let is_news = !self.urgent && self.waiting.iter().any(is_wanted);
        self.urgent |= is_news;
        is_news
    }

    /// Calls for a sync, even one without jobs. The writer needs waking.
    pub(super) fn call_after_sync(&mut self, then: Callback) {
        self.callbacks.push(then);
        self.urgent = true;
    }

    /// Fixes the jobs of the next sync, and whom it calls back.
    pub(super) fn begin_sync(&mut self) -> (Vec<Waiting<T>>, Vec<Callback>) {
        let mut room = HOT_BYTES_PER_SYNC;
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
        (self.urgent, self.has_lazy) = (!self.waiting.is_empty(), false);
        self.syncing.push_back(taken.first().map_or_else(Instant::now, |it| it.submitted));
        (taken, mem::take(&mut self.callbacks))
    }

    /// Ends the oldest sync. Returns whether it was the only one.
    pub(super) fn end_sync(&mut self) -> bool {
        self.syncing.pop_front();
        self.is_idle()
    }

    /// Whether no sync is under way.
    pub(super) fn is_idle(&self) -> bool {
        self.syncing.is_empty()
    }

    pub(super) fn needs_sync(&self) -> bool {
        self.urgent || self.has_lazy
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.urgent
    }

    pub(super) fn oldest_unsynced(&self) -> Option<Instant> {
        self.syncing.front().copied().or(self.waiting.first().map(|waiting| waiting.submitted))
    }
}
