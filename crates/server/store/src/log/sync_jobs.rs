//! The jobs of one sync.

use super::Job;
use super::batch::LogBatch;
use crate::state::Callback;
use quillmark_model::Urgency;
use quillmark_telemetry::{Stage, Telemetry};
use std::time::{Duration, Instant};

pub(super) struct SyncJobs<T> {
    pub(super) batch: LogBatch,
    /// What to do once it is durable.
    pub(super) done: Vec<T>,
    /// Those who want a batch, whatever else is in it.
    pub(super) callbacks: Vec<Callback>,
    /// The cost of its writes, and of those that are not quiet.
    pub(super) bytes: usize,
    pub(super) hot_bytes: usize,
    arrivals: Vec<Arrival>,
}

/// Jobs that were submitted together.
struct Arrival {
    at: Instant,
    quiet: u64,
    hot: u64,
}

impl<T> Default for SyncJobs<T> {
    fn default() -> SyncJobs<T> {
        let (batch, done, callbacks, bytes, hot_bytes, arrivals) = Default::default();
        SyncJobs { batch, done, callbacks, bytes, hot_bytes, arrivals }
    }
}

impl<T> SyncJobs<T> {
    pub(super) fn push(&mut self, Job { write, urgency, then }: Job<T>, submitted: Instant) {
        self.batch.push(&write);
        self.done.push(then);
        let cost = write.cost();
        self.bytes += cost;
        self.hot_bytes += if urgency == Urgency::Quiet { 0 } else { cost };
        let (quiet, hot) = ((urgency == Urgency::Quiet).into(), (urgency == Urgency::Hot).into());
        match self.arrivals.last_mut().filter(|arrival| arrival.at == submitted) {
            Some(last) => (last.quiet, last.hot) = (last.quiet + quiet, last.hot + hot),
            None => self.arrivals.push(Arrival { at: submitted, quiet, hot }),
        }
    }

    /// When its first job was submitted.
    pub(super) fn oldest(&self) -> Option<Instant> {
        self.arrivals.first().map(|arrival| arrival.at)
    }

    /// The same for its quiet jobs. The others may have been left to wait on purpose.
    pub(super) fn oldest_quiet(&self) -> Option<Instant> {
        self.arrivals.iter().find(|arrival| arrival.quiet > 0).map(|arrival| arrival.at)
    }

    /// Records how long its jobs waited until they were `durable`, and how long its sync took.
    pub(super) fn report(&self, telemetry: &Telemetry, durable: Instant, sync_time: Duration) {
        for arrival in &self.arrivals {
            for (is_hot, count) in [(false, arrival.quiet), (true, arrival.hot)] {
                if count > 0 {
                    telemetry.record_many(Stage::Log, is_hot, durable - arrival.at, count);
                }
            }
        }
        let any_quiet = self.arrivals.iter().any(|arrival| arrival.quiet > 0);
        telemetry.record(Stage::Sync, !any_quiet, sync_time);
    }

    /// Empties it, and keeps its memory.
    pub(super) fn clear(&mut self) {
        self.batch.clear();
        self.done.clear();
        self.arrivals.clear();
        (self.bytes, self.hot_bytes) = (0, 0);
    }
}
