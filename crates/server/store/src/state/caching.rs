//! Divides the store's cache among the numbers in `balances`, the filters in the `sieve`, and RocksDB's blocks.
//!
//! The blocks get what the others leave. Where those of numbers would not all fit, few of them are let in, or
//! they would push out the indexes.

use super::keys::Table;
use rocksdb::{Cache, ReadOptions};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Roughly what a number takes in a cached block.
const NUMBER_BYTES: u64 = 56;
/// One read in this many fills the cache. That soon brings in the blocks that are used most.
const ADMISSION_INTERVAL: u32 = 16;

pub(super) struct Caching {
    /// For blocks and filters together.
    capacity: usize,
    blocks: Cache,
    block_bytes: AtomicUsize,
    is_crowded: AtomicBool,
    filling: ReadOptions,
    passing: ReadOptions,
}

impl Caching {
    pub(super) fn new(capacity: usize) -> Caching {
        // The other kind takes a lock for each lookup.
        let (blocks, block_bytes) = (Cache::new_hyper_clock_cache(capacity, 0), capacity.into());
        let (is_crowded, filling) = Default::default();
        Caching { capacity, blocks, block_bytes, is_crowded, filling, passing: uncached() }
    }

    pub(super) fn blocks(&self) -> Cache {
        self.blocks.clone()
    }

    /// The most that filters may take. They spare far more reads than blocks do.
    pub(super) fn share_of_filters(&self) -> usize {
        self.capacity / 8 * 7
    }

    /// Leaves the blocks what `filter_bytes` do.
    pub(super) fn make_room(&self, filter_bytes: usize) {
        let bytes = self.capacity - filter_bytes.min(self.share_of_filters());
        self.block_bytes.store(bytes, Relaxed);
        self.blocks().set_capacity(bytes);
    }

    /// Takes in how many numbers the files have.
    pub(super) fn observe(&self, numbers: u64) {
        let is_crowded = numbers * NUMBER_BYTES > self.block_bytes.load(Relaxed) as u64;
        self.is_crowded.store(is_crowded, Relaxed);
    }

    /// How to look up a key in `table`.
    pub(super) fn options(&self, table: Table) -> &ReadOptions {
        let is_rationed = table == Table::Numbers && self.is_crowded.load(Relaxed);
        match is_rationed && !rand::random_ratio(1, ADMISSION_INTERVAL) {
            true => &self.passing,
            false => &self.filling,
        }
    }
}

/// A third of the cache. With 45 entries to an account, its balance takes about half as much as their filters.
pub(super) fn share_of_balances(cache_bytes: usize) -> usize {
    cache_bytes / 3
}

/// For reads that would only push useful blocks out of the cache.
pub(super) fn uncached() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}
