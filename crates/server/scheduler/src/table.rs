//! Finds what belongs to a key. Nothing is ever removed.
//!
//! One thread delivers nearly all mail, and what it waits for is memory. So most keys also have a
//! slot that is read without a lock, which lets the processor fetch many of them at once.

use dashmap::DashMap;
use rustc_hash::FxBuildHasher;
use std::sync::{Arc, OnceLock};

/// Enough that growing one shard of the map pauses its users for only microseconds.
const SHARDS: usize = 1024;
/// A key that finds this many slots taken has none.
const PROBES: usize = 4;
const CACHE_LINE_BYTES: usize = 64;

type Slot<T> = OnceLock<(u64, Arc<T>)>;

pub(crate) struct Table<T> {
    all: DashMap<u64, Arc<T>, FxBuildHasher>,
    slots: Box<[Slot<T>]>,
}

impl<T> Table<T> {
    /// It takes any number of keys, but is slower for those beyond `expected_keys`.
    pub(crate) fn new(expected_keys: usize) -> Table<T> {
        Table {
            all: DashMap::with_hasher_and_shard_amount(FxBuildHasher, SHARDS),
            slots: (0..expected_keys * 3 / 2 + PROBES).map(|_| OnceLock::new()).collect(),
        }
    }

    pub(crate) fn find(&self, key: u64) -> Option<Arc<T>> {
        self.in_slot(key).cloned().or_else(|| Some(self.all.get(&key)?.clone()))
    }

    pub(crate) fn find_or_add(&self, key: u64, new: impl FnOnce() -> T) -> Arc<T> {
        self.find(key).unwrap_or_else(|| {
            let value = self.all.entry(key).or_insert_with(|| Arc::new(new())).clone();
            // If two threads race here, the key may take two slots, both with the same value.
            _ = self.slots_of(key).iter().find(|slot| slot.set((key, value.clone())).is_ok());
            value
        })
    }

    /// Begins to bring these keys' values into the processor's cache.
    pub(crate) fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        keys.clone().for_each(|key| prefetch(&self.slots_of(key)[0]));
        keys.filter_map(|key| self.in_slot(key)).for_each(|value| prefetch(&**value));
    }

    fn in_slot(&self, key: u64) -> Option<&Arc<T>> {
        let mut taken = self.slots_of(key).iter().map_while(OnceLock::get);
        taken.find_map(|(holder, value)| (*holder == key).then_some(value))
    }

    fn slots_of(&self, key: u64) -> &[Slot<T>] {
        // Multiplying by 2^64 over the golden ratio spreads runs of keys evenly.
        let fraction = u128::from(key.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        &self.slots[((fraction * (self.slots.len() - PROBES) as u128) >> 64) as usize..][..PROBES]
    }
}

/// Asks for `value`, and for the line before it, where an `Arc` keeps its counts.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable, portable prefetch")]
pub fn prefetch<T: ?Sized>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    let start = std::ptr::from_ref(value).cast::<i8>().wrapping_sub(16);
    for offset in (0..size_of_val(value) + CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
        // SAFETY: every x86-64 processor has the instruction, and it faults on no address.
        unsafe { _mm_prefetch(start.wrapping_add(offset), _MM_HINT_T0) };
    }
}

/// Does nothing on this processor.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch<T: ?Sized>(_: &T) {
    _ = CACHE_LINE_BYTES;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_found_whether_or_not_they_have_a_slot() {
        let table = Table::new(100);
        let keys = || (0..1_000).chain([u64::MAX]);
        keys().for_each(|key| assert_eq!(*table.find_or_add(key, || key), key));
        table.prefetch(keys());
        keys().for_each(|key| assert_eq!(*table.find_or_add(key, || unreachable!()), key));
        assert!((0..100).all(|key| table.in_slot(key).is_some()) && table.find(1_000).is_none());
    }
}
