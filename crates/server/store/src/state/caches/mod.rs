//! Divides the store's cache among the numbers in `balances`, the filters in the `filter_index`,
//! and RocksDB's blocks.
//!
//! Each takes what it needs of what those before it leave. A posting needs its balance, which takes as much as the
//! filters of ten entries, and most accounts have more. Where the blocks of numbers would not all fit, few
//! of them are let in, or they would push out the indexes.
//!
//! If the filters and indexes do not fit, every lookup reads the disk several times. So for those the store borrows
//! memory that the rest of the node is not using. Numbers stay within its own share, since they never give any back.

pub(crate) mod balances;
pub(crate) mod filter_index;

use super::keys::Table;
use balances::Balances;
use filter_index::FilterIndex;
use rocksdb::{Cache, ReadOptions};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// Roughly what a number takes in a cached block.
const NUMBER_BYTES: u64 = 56;
/// One read in this many fills the cache. That soon brings in the blocks that are used most.
const ADMISSION_INTERVAL: u32 = 16;
/// Indexes stay in the block cache if it is so many times their size, however many other blocks pass through.
const BLOCKS_OVER_INDEXES: usize = 2;
/// The filters are reviewed once a loan has grown by one part in so many of the store's own share.
const REVIEWED_PART: usize = 32;

pub(super) struct Caches {
    pub(super) balances: Balances,
    pub(super) filter_index: FilterIndex,
    pub(super) blocks: BlockCache,
    /// The store's own share, for all three.
    capacity: usize,
    /// What it may take beyond that, and what it could when the filters were last reviewed.
    loan: AtomicUsize,
    reviewed_loan: AtomicUsize,
}

/// The memory that the caches have or need beyond the store's own share, in bytes.
#[derive(Debug, Clone, Copy)]
pub struct Borrowed {
    /// What they hold beyond it.
    pub held: u64,
    /// The least loan with which all filters stay in memory.
    pub wanted_by_filters: u64,
}

pub(super) struct BlockCache {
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
        BlockCache { blocks, block_bytes, is_crowded, filling, passing: uncached() }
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
        let (balances, blocks) = (Balances::within(capacity / 8 * 7), BlockCache::new(capacity));
        let (filter_index, loan, reviewed_loan) = Default::default();
        Caches { balances, filter_index, blocks, capacity, loan, reviewed_loan }
    }

    /// What filters can count on, since it cannot be called in.
    fn own_share_of_filters(&self) -> usize {
        (self.capacity - self.balances.bytes()) / 16 * 15
    }

    /// The most that filters may take now.
    pub(super) fn share_of_filters(&self) -> usize {
        (self.capacity + self.loan.load(Relaxed) - self.balances.bytes()) / 16 * 15
    }

    /// Gives the blocks what is left. It must follow any growth of the others.
    pub(super) fn fit_blocks(&self) {
        let others = self.balances.bytes() + self.filter_index.bytes().min(self.share_of_filters());
        let most = self.capacity + self.loan.load(Relaxed);
        let bytes =
            (others + self.wanted_by_blocks()).clamp(self.capacity, most).saturating_sub(others);
        self.blocks.block_bytes.store(bytes, Relaxed);
        self.blocks.raw().set_capacity(bytes);
    }

    /// `None` if the store's own share is enough, and nothing is lent.
    pub(super) fn borrowed(&self) -> Option<Borrowed> {
        let wanted =
            self.balances.bytes() + self.filter_index.wanted_bytes() + self.wanted_by_blocks();
        let held =
            || self.balances.bytes() + self.filter_index.bytes() + self.blocks.blocks.get_usage();
        // This undoes `share_of_filters`, and leaves room for the filters of the next files.
        let least = self.balances.bytes() + self.filter_index.wanted_bytes() / 8 * 9;
        (wanted > self.capacity || self.loan.load(Relaxed) > 0).then(|| Borrowed {
            held: held().saturating_sub(self.capacity) as u64,
            wanted_by_filters: least.saturating_sub(self.capacity) as u64,
        })
    }

    /// Only one thread may call it. It never waits.
    pub(super) fn set_loan(&self, bytes: usize) {
        self.loan.store(bytes, Relaxed);
        self.fit_blocks();
        let reviewed = self.reviewed_loan.fetch_min(bytes, Relaxed);
        let has_grown = bytes > reviewed + self.capacity / REVIEWED_PART;
        let (held, wanted) = (self.filter_index.bytes(), self.filter_index.wanted_bytes());
        if held > self.share_of_filters() || has_grown && held < wanted {
            self.reviewed_loan.store(bytes, Relaxed);
            self.filter_index.call_for_review();
        }
    }

    fn wanted_by_blocks(&self) -> usize {
        BLOCKS_OVER_INDEXES * self.filter_index.index_bytes()
    }
}

/// For reads that would only push useful blocks out of the cache.
pub(super) fn uncached() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}
