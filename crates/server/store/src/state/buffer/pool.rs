//! Chunks whose pages have been touched. A new one would cost its writer a page fault for every few postings.

use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MIN_CHUNK_BYTES: usize = 1 << 10;
pub(super) const MAX_CHUNK_BYTES: usize = 16 << 10;

pub(super) struct Pool {
    chunk_bytes: usize,
    spare: Mutex<Vec<Vec<u8>>>,
    /// Since it was last stocked.
    taken: AtomicUsize,
}

impl Pool {
    /// Its chunks are about this size, or less.
    pub(super) fn new(chunk_bytes: usize) -> Pool {
        let chunk_bytes = 1 << chunk_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).ilog2();
        Pool { chunk_bytes, spare: Mutex::default(), taken: AtomicUsize::default() }
    }

    pub(super) fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// An empty chunk. It never waits.
    pub(super) fn take(&self) -> Vec<u8> {
        self.taken.fetch_add(1, Relaxed);
        let spare = self.spare.try_lock().and_then(|mut spare| spare.pop());
        let mut chunk = spare.unwrap_or_else(|| Vec::with_capacity(self.chunk_bytes));
        chunk.clear();
        chunk
    }

    pub(super) fn give_back(&self, mut chunks: Vec<Vec<u8>>) {
        self.spare.lock().append(&mut chunks);
    }

    /// Makes ready twice as many as have been taken since the last time, but no more than `max_bytes`.
    pub(super) fn stock(&self, max_bytes: usize) {
        let wanted = (2 * self.taken.swap(0, Relaxed)).min(max_bytes / self.chunk_bytes);
        let lacking = wanted.saturating_sub(self.spare.lock().len());
        self.give_back((0..lacking).map(|_| vec![1; self.chunk_bytes]).collect());
    }

    /// Frees chunks until it holds no more than `max_bytes`.
    pub(super) fn trim(&self, max_bytes: usize) {
        let mut spare = self.spare.lock();
        let kept = spare.len().min(max_bytes / self.chunk_bytes);
        let _freed_without_the_lock = spare.split_off(kept);
        drop(spare);
    }
}
