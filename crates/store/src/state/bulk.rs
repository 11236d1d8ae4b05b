//! Background writes that stay out of the way of applies.

use super::{Key, State, encode};
use rocksdb::WriteBatch;
use serde::Serialize;
use std::{mem, thread, time::Duration};

/// Applies wait for the batch being written whenever memtables change, so batches are small.
const MOST_KEYS: usize = 128;
const MOST_BYTES: usize = 64 << 10;
/// With this many memtables waiting to be flushed, the rest are left for applies.
const MOST_UNFLUSHED: u64 = 2;
const BACK_OFF: Duration = Duration::from_millis(10);

/// Many writes, in order but not atomic.
pub(crate) struct Bulk<'a> {
    state: &'a State,
    batch: WriteBatch,
    /// Whether it waits while flushes or compactions are behind.
    yields: bool,
}

impl<'a> Bulk<'a> {
    pub(crate) fn new(state: &'a State) -> Bulk<'a> {
        Bulk { state, batch: WriteBatch::default(), yields: false }
    }

    /// For work that nothing urgent waits for. A checkpoint is not such work: the log does.
    pub(super) fn yielding(state: &'a State) -> Bulk<'a> {
        Bulk { yields: true, ..Bulk::new(state) }
    }

    pub(crate) fn set(&mut self, key: Key, value: &impl Serialize) {
        self.put(key, &encode(value));
    }

    pub(super) fn put(&mut self, key: Key, value: &[u8]) {
        self.batch.put(key.encode(), value);
        self.write_if_full();
    }

    pub(crate) fn delete(&mut self, key: &[u8]) {
        self.batch.delete(key);
        self.write_if_full();
    }

    pub(crate) fn finish(self) {
        if !self.batch.is_empty() {
            self.state.commit(self.batch);
        }
    }

    fn write_if_full(&mut self) {
        if self.batch.len() < MOST_KEYS && self.batch.size_in_bytes() < MOST_BYTES {
            return;
        }
        self.state.commit(mem::take(&mut self.batch));
        while self.yields
            && (self.state.property("rocksdb.num-immutable-mem-table") >= MOST_UNFLUSHED
                || self.state.is_behind())
            && self.state.property("rocksdb.background-errors") == 0
            && !self.state.0.merging.is_closed()
        {
            thread::sleep(BACK_OFF);
        }
    }
}
