//! Keeps the filters of entries in the block cache when the numbers do not fit beside them.
//!
//! On a full node, any one part of a filter is probed only every few seconds. The blocks of numbers
//! that are read meanwhile would push it out. So few of those are let in. The numbers
//! that fit are kept by themselves, in `balances`.

use super::keys::{TABLES, Table};
use rocksdb::ReadOptions;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Roughly what an entry's filter, and a number, take in the cache.
const FILTER_BYTES: u64 = 2;
const NUMBER_BYTES: u64 = 56;
const FULL_FILTER_BYTES: usize = 5 << 30;
const FIRST_BALANCE_BYTES: usize = 800 << 20;
/// One read in this many fills the cache. That soon brings in the blocks that are used most.
const ADMISSION_INTERVAL: u32 = 16;

pub(super) struct Caching {
    capacity: u64,
    is_crowded: AtomicBool,
    filling: ReadOptions,
    passing: ReadOptions,
}

impl Caching {
    pub(super) fn new(capacity: usize) -> Caching {
        let (is_crowded, filling) = Default::default();
        Caching { capacity: capacity as u64, is_crowded, filling, passing: uncached() }
    }

    /// Takes in how many keys each table has.
    pub(super) fn observe(&self, keys: [u64; TABLES]) {
        let wanted = keys[Table::Entries as usize] * FILTER_BYTES
            + keys[Table::Numbers as usize] * NUMBER_BYTES;
        self.is_crowded.store(wanted > self.capacity, Relaxed);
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

/// A third of the cache. But filters spare more reads, so a full node's come before all but the first balances.
pub(super) fn share_of_balances(cache_bytes: usize) -> usize {
    (cache_bytes / 3).min(cache_bytes.saturating_sub(FULL_FILTER_BYTES).max(FIRST_BALANCE_BYTES))
}

/// For reads that would only push useful blocks out of the cache.
pub(super) fn uncached() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}
