//! One log for all groups: a queue, threads that sync it, and the files underneath.

mod commit;
mod disk;
mod inspection;
mod job;
mod lane;
mod panics;
mod queue;
mod receipt;
mod spares;
mod stream;
mod writer;

pub(crate) use commit::Commit;
pub use job::{Job, Write};
pub(crate) use stream::Stream;
pub(crate) use writer::Writer;

use crate::signal::Signal;
use disk::Faults;
use queue::Queue;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

/// The log's owner. It is called on the log's threads, so every microsecond here delays later jobs.
pub trait Sink<T>: Send + Sync + 'static {
    /// These jobs are durable. Those of one group, and all values, come in the order submitted.
    fn synced(&self, done: Vec<T>);
}

/// How well the log's disk is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Health {
    /// How long the oldest unfinished job has waited. Zero if there is none.
    pub oldest_unsynced: Duration,
    /// The median of the last few syncs.
    pub recent_sync: Duration,
}

/// A handle on the running log.
pub struct Log<T> {
    shared: Arc<Shared<T>>,
}

struct Shared<T> {
    queue: Signal<Queue<T>>,
    faults: Arc<Faults>,
    queued_bytes: AtomicUsize,
    recent_sync_micros: AtomicU64,
}

impl<T> Log<T> {
    /// A [`queue`](Self::queue) and a [`flush`](Self::flush).
    pub fn submit(&self, jobs: Vec<Job<T>>) {
        self.queue(jobs);
        self.flush();
    }

    /// Begins a sync as soon as a lane is free, unless all that is queued is lazy. It never blocks.
    pub fn flush(&self) {
        let must_wake = self.shared.queue.lock().flush();
        if must_wake {
            self.shared.queue.notify();
        }
    }

    /// Queues `jobs` for the next sync, without blocking. Callers bound the queue by watching
    /// [`Log::queued_bytes`].
    pub fn queue(&self, jobs: Vec<Job<T>>) {
        let bytes = jobs.iter().map(|job| job.write.cost()).sum();
        self.shared.queued_bytes.fetch_add(bytes, Ordering::Relaxed);
        let must_wake = self.shared.queue.lock().push(jobs, Instant::now());
        if must_wake {
            self.shared.queue.notify();
        }
    }

    /// Roughly the size of the jobs that are not yet durable.
    pub fn queued_bytes(&self) -> usize {
        self.shared.queued_bytes.load(Ordering::Relaxed)
    }

    /// How well the disk is doing.
    pub fn health(&self) -> Health {
        let oldest = self.shared.queue.lock().oldest_unsynced();
        let micros = self.shared.recent_sync_micros.load(Ordering::Relaxed);
        Health {
            oldest_unsynced: oldest.map_or(Duration::ZERO, |submitted| submitted.elapsed()),
            recent_sync: Duration::from_micros(micros),
        }
    }

    /// Replaces the delay that is injected into every sync.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.shared.faults.set_delay(delay);
    }

    /// Makes the next sync fail, which stops the process.
    pub fn fail_next_sync(&self) {
        self.shared.faults.fail_next_sync();
    }

    pub(crate) fn close(&self) {
        self.shared.queue.close();
    }
}

impl<T> Clone for Log<T> {
    fn clone(&self) -> Log<T> {
        Log { shared: Arc::clone(&self.shared) }
    }
}
