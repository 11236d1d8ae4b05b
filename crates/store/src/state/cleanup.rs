//! Deletes copies that are no longer wanted, slowly and on threads of its own.
//!
//! The queue is durable: a copy is listed as garbage in the very write that retires it, and taken
//! off the list after its last key. Keys are deleted one by one, because range deletions slow
//! every read until they are compacted away.

use super::{Bulk, Key, READ, State, Table, encode, keys::end_of_copy, uncached};
use crate::{OpenError, error::OrFatal, signal::Signal};
use quillmark_model::{CopyId, GroupId};
use rocksdb::WriteBatch;
use serde::{Deserialize, Serialize};
use std::{
    collections::VecDeque,
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

/// They mostly sleep. Ten clear 2,000 removals of 400 ms each in 80 s.
pub(super) const THREADS: usize = 10;
const KEYS_PER_STEP: usize = 256;
/// Between the steps of all threads together: about 100,000 keys a second.
const PAUSE_PER_KEY: Duration = Duration::from_micros(10);
/// How long finished work waits for a flush, while there is more to do and once there is not.
const BUSY_PATIENCE: Duration = Duration::from_secs(20);
const LAST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Reason {
    /// Its replica was removed.
    Removed,
    /// It was never installed, or a snapshot has replaced it.
    Unused,
}

pub(super) struct Garbage {
    pub(super) group: GroupId,
    pub(super) copy: CopyId,
    pub(super) reason: Reason,
}

pub(super) struct Cleanup {
    queue: Signal<VecDeque<Garbage>>,
    /// When the next step may start. Threads sleep on this, so new garbage does not wake them.
    pace: Signal<Option<Instant>>,
    delay: Duration,
    /// Copies queued or being deleted.
    undeleted: AtomicUsize,
    /// Those, and the deleted ones that wait for a flush.
    pending: AtomicUsize,
}

impl Cleanup {
    pub(super) fn new(delay: Duration) -> Cleanup {
        let (queue, pace, undeleted, pending) = Default::default();
        Cleanup { queue, pace, delay, undeleted, pending }
    }

    pub(super) fn close(&self) {
        self.queue.close();
        self.pace.close();
    }

    fn push(&self, garbage: Garbage) {
        self.pending.fetch_add(1, Ordering::Relaxed);
        self.undeleted.fetch_add(1, Ordering::Relaxed);
        self.queue.lock().push_back(garbage);
        self.queue.notify_one();
    }
}

impl State {
    /// How many copies are not yet durably deleted.
    pub fn cleanups_pending(&self) -> usize {
        self.0.cleanup.pending.load(Ordering::Relaxed)
    }

    /// Queues a staged copy for cleanup. It must never have been installed, nor be named in the log.
    pub fn discard(&self, group: GroupId, copy: CopyId) {
        // A copy that nothing was written to, or that has been installed, is not on the list.
        if let Some(reason) = self.read(Key::Garbage(group, copy)).or_fatal(READ) {
            self.0.cleanup.push(Garbage { group, copy, reason });
        }
    }

    /// Queues every listed copy, except those to `keep`.
    pub(crate) fn resume_cleanup(
        &self,
        keep: impl Fn(GroupId, CopyId) -> bool,
    ) -> Result<(), OpenError> {
        self.read_table(Table::Garbage, |key, reason| {
            let (group, copy) = (Key::group(key), Key::copy(key));
            if !keep(group, copy) {
                self.0.cleanup.push(Garbage { group, copy, reason });
            }
        })
    }

    pub(super) fn commit_with_garbage(&self, mut batch: WriteBatch, garbage: Garbage) {
        batch.put(Key::Garbage(garbage.group, garbage.copy).encode(), encode(&garbage.reason));
        self.commit(batch);
        self.0.cleanup.push(garbage);
    }

    /// Waits for a copy, and deletes it. `None` once closed.
    pub(super) fn clean_next(&self) -> Option<()> {
        let cleanup = &self.0.cleanup;
        let garbage = cleanup.queue.wait(|queue| !queue.is_empty())?.pop_front()?;
        if garbage.reason == Reason::Removed {
            cleanup.pace.pause(cleanup.delay)?;
        }
        self.delete_copy(garbage.group, garbage.copy)?;
        let is_last = cleanup.undeleted.fetch_sub(1, Ordering::Relaxed) == 1;
        let state = self.clone();
        self.after_flush(if is_last { LAST_PATIENCE } else { BUSY_PATIENCE }, move || {
            state.0.cleanup.pending.fetch_sub(1, Ordering::Relaxed);
        });
        Some(())
    }

    fn delete_copy(&self, group: GroupId, copy: CopyId) -> Option<()> {
        let mut bulk = Bulk::yielding(self);
        let mut next = Some(Key::Data(group, copy, &[]).encode());
        while let Some(start) = next.take() {
            let mut keys = Vec::new();
            let collect = |key: &[u8], _: &[u8]| {
                keys.push(key.to_vec());
                keys.len() <= KEYS_PER_STEP
            };
            self.walk(uncached(), start, end_of_copy(group, copy), collect).or_fatal(READ);
            if keys.len() > KEYS_PER_STEP {
                next = keys.pop();
            }
            // The seek is charged too, so that a flood of empty copies is paced as well.
            self.0.cleanup.pace.take_turn(PAUSE_PER_KEY * (keys.len() as u32 + 16))?;
            keys.iter().for_each(|key| bulk.delete(key));
        }
        bulk.delete(&Key::Garbage(group, copy).encode());
        bulk.finish();
        Some(())
    }
}
