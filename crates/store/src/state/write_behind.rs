//! Takes RocksDB's writes off the threads that answer clients.
//!
//! Concurrent writers in RocksDB form a group and wake each other several times for each write, so
//! one descheduled thread stalls them all. Here a write only joins a batch, which a thread of its
//! own commits a moment later. A read waits only if its own group is in such a batch.

use parking_lot::{Condvar, Mutex};
use quillmark_model::GroupId;
use rocksdb::WriteBatch;
use std::{
    mem,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

/// One thread cannot fill the memtable as fast as a node at its peak can apply.
pub(super) const LANES: usize = 2;
/// How long a batch grows if nobody waits for it.
const LINGER: Duration = Duration::from_millis(1);
/// Writers wait beyond this, which happens only while RocksDB stalls.
const BATCH_BYTES: usize = 16 << 20;
/// Groups that share a slot may wait for each other's batches, which is harmless and rare.
const SLOTS: usize = 1 << 15;

pub(super) struct WriteBehind([Lane; LANES]);

struct Lane {
    open: Mutex<Open>,
    work: Condvar,
    progress: Condvar,
    /// The number of the last batch committed.
    committed: AtomicU64,
    /// By slot, the number of the last batch that a group wrote to.
    latest: Box<[AtomicU64]>,
}

#[derive(Default)]
struct Open {
    batch: WriteBatch,
    /// How many batches came before it.
    earlier: u64,
    awaited: bool,
    closed: bool,
}

impl WriteBehind {
    pub(super) fn new() -> WriteBehind {
        WriteBehind(std::array::from_fn(|_| Lane {
            open: Mutex::default(),
            work: Condvar::new(),
            progress: Condvar::new(),
            committed: AtomicU64::new(0),
            latest: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(),
        }))
    }

    /// Queues changes to `group`, which will be committed together.
    pub(super) fn write(&self, group: GroupId, changes: &[(Vec<u8>, Option<&[u8]>)]) {
        let (lane, latest) = self.place(group);
        let mut open = lane.open.lock();
        lane.progress
            .wait_while(&mut open, |open| open.batch.size_in_bytes() > BATCH_BYTES && !open.closed);
        if open.batch.is_empty() {
            lane.work.notify_one();
        }
        for (key, value) in changes {
            match value {
                Some(value) => open.batch.put(key, value),
                None => open.batch.delete(key),
            }
        }
        latest.store(open.earlier + 1, Ordering::Release);
    }

    /// Returns once everything queued for `group` can be read.
    pub(super) fn settle(&self, group: GroupId) {
        let (lane, latest) = self.place(group);
        lane.await_batch(latest.load(Ordering::Acquire));
    }

    /// Returns once everything queued so far can be read.
    pub(super) fn settle_all(&self) {
        for lane in &self.0 {
            let open = lane.open.lock();
            let last = open.earlier + u64::from(!open.batch.is_empty());
            drop(open);
            lane.await_batch(last);
        }
    }

    /// Commits the next batch of one lane. Returns `None` once closed.
    pub(super) fn commit_next(&self, lane: usize, commit: impl FnOnce(WriteBatch)) -> Option<()> {
        let lane = &self.0[lane];
        let mut open = lane.open.lock();
        lane.work.wait_while(&mut open, |open| open.batch.is_empty() && !open.closed);
        lane.work.wait_while_for(&mut open, |open| !open.awaited && !open.closed, LINGER);
        if open.closed {
            return None;
        }
        let batch = mem::take(&mut open.batch);
        (open.earlier, open.awaited) = (open.earlier + 1, false);
        let number = open.earlier;
        drop(open);
        commit(batch);
        let _open = lane.open.lock();
        lane.committed.store(number, Ordering::Release);
        lane.progress.notify_all();
        Some(())
    }

    /// Drops whatever is queued, as a crash would.
    pub(super) fn close(&self) {
        for lane in &self.0 {
            lane.open.lock().closed = true;
            lane.work.notify_all();
            lane.progress.notify_all();
        }
    }

    fn place(&self, group: GroupId) -> (&Lane, &AtomicU64) {
        let hash = (group.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize;
        let lane = &self.0[hash / SLOTS % LANES];
        (lane, &lane.latest[hash % SLOTS])
    }
}

impl Lane {
    fn await_batch(&self, number: u64) {
        let is_committed = || self.committed.load(Ordering::Acquire) >= number;
        if is_committed() {
            return;
        }
        let mut open = self.open.lock();
        if number > open.earlier {
            open.awaited = true;
            self.work.notify_one();
        }
        self.progress.wait_while(&mut open, |open| !is_committed() && !open.closed);
    }
}
