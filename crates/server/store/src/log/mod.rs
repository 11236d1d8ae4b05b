//! One log for all groups: a queue, threads that sync it, and the files underneath.

pub(crate) mod backlog;
mod batch;
mod block;
mod compat;
mod disk;
mod job;
#[cfg(test)]
mod power_cuts;
mod queue;
mod reader;
mod records;
mod ring;
mod stream;
mod sync_jobs;
mod synced_marker;
mod writer;

pub(crate) use batch::BatchInfo;
pub(crate) use compat::EarlierLog;
pub use job::{Job, Write};
pub(crate) use reader::Synced;
pub(crate) use records::{Outline, Record};
pub(crate) use stream::Stream;
pub(crate) use writer::Writer;

use backlog::Backlog;
use parking_lot::{Condvar, Mutex};
use queue::{Queue, Syncer};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};
use stream::Faults;

/// The log's owner. It is called on the log's threads, so every microsecond here delays later jobs.
pub trait Sink<T>: Send + Sync + 'static {
    /// These jobs are durable. Those of one group, and all values, come in the order submitted.
    /// Whatever it leaves in `done` is dropped.
    fn synced(&self, done: &mut Vec<T>);
}

/// How well the log's disk is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Health {
    /// How long the oldest unfinished job has waited since the last sync ended. Zero if there is none.
    pub oldest_unsynced: Duration,
    /// The median of the last few syncs.
    pub recent_sync: Duration,
}

/// A handle on the running log.
pub struct Log<T> {
    shared: Arc<Shared<T>>,
}

struct Shared<T> {
    queue: Mutex<Queue<T>>,
    /// Each thread sleeps on its own.
    bells: Vec<Condvar>,
    faults: Arc<Faults>,
    backlog: Arc<Backlog>,
    queued_bytes: AtomicUsize,
    recent_sync_micros: AtomicU64,
}

impl<T> Shared<T> {
    /// Changes the queue, and wakes whom that calls for once it is unlocked.
    fn change(&self, change: impl FnOnce(&mut Queue<T>) -> Option<Syncer>) {
        let called = change(&mut self.queue.lock());
        self.wake(called);
    }

    fn wake(&self, called: Option<Syncer>) {
        if let Some(syncer) = called {
            self.bells[syncer].notify_one();
        }
    }

    fn recent_sync(&self) -> Duration {
        Duration::from_micros(self.recent_sync_micros.load(Ordering::Relaxed))
    }
}

impl<T> Log<T> {
    /// A [`queue`](Self::queue) and a [`flush`](Self::flush).
    pub fn submit(&self, jobs: Vec<Job<T>>) {
        self.queue(jobs);
        self.flush();
    }

    /// Begins a sync as soon as a thread is free, unless all that is queued is lazy. It never blocks.
    pub fn flush(&self) {
        self.shared.change(Queue::flush);
    }

    /// Queues `jobs` for the next sync, without blocking. Callers bound the queue by watching
    /// [`Log::queued_bytes`]. The iterator runs while the queue is locked, so it must be quick.
    pub fn queue(&self, jobs: impl IntoIterator<Item = Job<T>>) {
        let (now, mut bytes) = (Instant::now(), 0);
        self.shared.change(|queue| {
            let called = queue.push(jobs.into_iter().inspect(|job| bytes += job.write.cost()), now);
            self.shared.queued_bytes.fetch_add(bytes, Ordering::Relaxed);
            called
        });
    }

    /// Roughly the size of the jobs that are not yet durable.
    pub fn queued_bytes(&self) -> usize {
        self.shared.queued_bytes.load(Ordering::Relaxed)
    }

    /// Whether so much waits for the checkpointer that large writes would soon make the log wait too.
    pub fn is_checkpointer_behind(&self) -> bool {
        self.shared.backlog.is_half_full()
    }

    /// How well the disk is doing.
    pub fn health(&self) -> Health {
        let oldest = self.shared.queue.lock().oldest_unsynced();
        Health {
            oldest_unsynced: oldest.map_or(Duration::ZERO, |submitted| submitted.elapsed()),
            recent_sync: self.shared.recent_sync(),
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
        self.shared.queue.lock().is_closed = true;
        self.shared.bells.iter().for_each(|bell| _ = bell.notify_one());
    }
}

impl<T> Clone for Log<T> {
    fn clone(&self) -> Log<T> {
        Log { shared: Arc::clone(&self.shared) }
    }
}
