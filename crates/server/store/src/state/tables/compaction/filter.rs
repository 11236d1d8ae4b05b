//! What RocksDB calls for each value that it compacts. It drops removed copies and expired history, and keeps the pace.

use super::expiry::is_known_to_have_expired;
use super::pace::Pace;
use crate::state::keys::{COPY_PREFIX_BYTES, Table, number_in};
use parking_lot::Mutex;
use quillmark_model::Cutoffs;
use rocksdb::{
    compaction_filter::{CompactionFilter, Decision},
    compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory},
};
use std::{collections::BTreeSet, ffi::CStr, mem, sync::Arc, time::Instant};

const SLICE_BYTES: usize = 128 << 10;

/// What the filters of all compactions share.
#[derive(Default, Clone)]
pub(crate) struct Filters {
    pub(in crate::state) pace: Arc<Pace>,
    unwanted: Arc<Mutex<Arc<BTreeSet<u64>>>>,
    /// The numbers of the copies that snapshots are reading, once for each.
    pub(in crate::state) pins: Arc<Mutex<Vec<u64>>>,
}

pub(crate) struct Filter {
    pace: Arc<Pace>,
    unwanted: Arc<BTreeSet<u64>>,
    /// RocksDB would drop even what their snapshots see. Any later snapshot sees this compaction's cutoffs.
    pinned: Vec<u64>,
    /// Of the copy with this number.
    cutoffs: (u64, Cutoffs),
    slice_bytes: usize,
    slice_began: Instant,
}

impl Filters {
    /// Makes the compactions that begin from now on drop the copies with these numbers.
    pub(in crate::state) fn drop_copies(&self, numbers: Arc<BTreeSet<u64>>) {
        *self.unwanted.lock() = numbers;
    }

    fn unwanted(&self) -> Arc<BTreeSet<u64>> {
        Arc::clone(&self.unwanted.lock())
    }
}

impl Filter {
    fn has_expired(&mut self, number: u64, key: &[u8], value: &[u8]) -> bool {
        if self.cutoffs.0 != number {
            self.cutoffs = (number, Cutoffs::default());
        }
        let has_expired = self.cutoffs.1.has_expired(&key[COPY_PREFIX_BYTES..], value);
        (has_expired || is_known_to_have_expired(key)) && !self.pinned.contains(&number)
    }
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.slice_bytes += key.len() + value.len();
        if self.slice_bytes >= SLICE_BYTES {
            self.pace.spend(mem::take(&mut self.slice_bytes), self.slice_began);
            self.slice_began = Instant::now();
        }
        match number_in(key) {
            Some(number) if self.unwanted.contains(&number) => Decision::Remove,
            Some(number)
                if key[0] == Table::History as u8 && self.has_expired(number, key, value) =>
            {
                Decision::Remove
            }
            _ => Decision::Keep,
        }
    }

    fn name(&self) -> &CStr {
        c"filter"
    }
}

impl CompactionFilterFactory for Filters {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        let (pace, unwanted) = (Arc::clone(&self.pace), self.unwanted());
        let (pinned, cutoffs) = (self.pins.lock().clone(), Default::default());
        Filter { pace, unwanted, pinned, cutoffs, slice_bytes: 0, slice_began: Instant::now() }
    }

    fn name(&self) -> &CStr {
        c"filters"
    }
}
