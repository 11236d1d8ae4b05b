//! Divides the store's cache among the numbers in `balances`, the filters in the `sieve`, and RocksDB's blocks.
//!
//! Each takes what it needs of what those before it leave. A posting needs its balance, which takes as much as the
//! filters of ten entries, and most accounts have more. Where the blocks of numbers would not all fit, few
//! of them are let in, or they would push out the indexes.

pub(crate) mod balances;
pub(crate) mod sieve;

use super::keys::Table;
use balances::Balances;
use rocksdb::{Cache, ReadOptions};
use sieve::Sieve;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Roughly what a number takes in a cached block.
const NUMBER_BYTES: u64 = 56;
/// One read in this many fills the cache. That soon brings in the blocks that are used most.
const ADMISSION_INTERVAL: u32 = 16;

pub(super) struct Caches {
    pub(super) balances: Balances,
    pub(super) sieve: Sieve,
    pub(super) blocks: BlockCache,
}

pub(super) struct BlockCache {
    /// For all three.
    capacity: usize,
    blocks: Cache,
    block_bytes: AtomicUsize,
    is_crowded: AtomicBool,
    filling: ReadOptions,
    passing: ReadOptions,
}

impl BlockCache {
    pub(super) fn new(capacity: usize) -> BlockCache {
        // The other kind takes a lock for each lookup.
        let (blocks, block_bytes) = (Cache::new_hyper_clock_cache(capacity, 0), capacity.into());
        let (is_crowded, filling) = Default::default();
        BlockCache { capacity, blocks, block_bytes, is_crowded, filling, passing: uncached() }
    }

    pub(super) fn raw(&self) -> Cache {
        self.blocks.clone()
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

impl Caches {
    pub(super) fn new(capacity: usize) -> Caches {
        // The most that numbers may take.
        let balances = Balances::within(capacity / 8 * 5);
        Caches { balances, sieve: Sieve::default(), blocks: BlockCache::new(capacity) }
    }

    /// The most that filters may take now.
    pub(super) fn share_of_filters(&self) -> usize {
        (self.blocks.capacity - self.balances.bytes()) / 16 * 15
    }

    /// Gives the blocks what is left. It must follow any growth of the others.
    pub(super) fn fit_blocks(&self) {
        let (blocks, filter_bytes) =
            (&self.blocks, self.sieve.bytes().min(self.share_of_filters()));
        let bytes = blocks.capacity.saturating_sub(self.balances.bytes() + filter_bytes);
        blocks.block_bytes.store(bytes, Relaxed);
        blocks.raw().set_capacity(bytes);
    }
}

/// For reads that would only push useful blocks out of the cache.
pub(super) fn uncached() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}
