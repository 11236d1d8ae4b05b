//! Finds the slot that belongs to a key. Nothing is ever removed, and no slot ever moves.
//!
//! What a sender waits for is memory. So the slots lie side by side in chunks, and a small hash table,
//! which is read without a lock, gives their places. That lets the processor fetch many at once.

use crate::slot::{Slot, SlotId};
use dashmap::DashMap;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use std::sync::{
    OnceLock,
    atomic::{
        AtomicU64,
        Ordering::{Acquire, Release},
    },
};

/// Few enough that making a chunk pauses a sender for well under a millisecond.
const SLOTS_PER_CHUNK: usize = if cfg!(test) { 2 } else { 512 };
/// Room for 16 million groups.
const CHUNKS: usize = if cfg!(test) { 512 } else { 1 << 15 };
/// Enough that growing one shard of the overflow pauses its users for only microseconds.
const SHARDS: usize = 256;
/// A key that finds this many entries taken goes to the overflow.
const PROBES: usize = 8;
const CACHE_LINE_BYTES: usize = 64;

type Chunk<S, M> = Box<[Slot<S, M>]>;

pub(crate) struct Table<S, M> {
    /// Each is zero, or has a key in its high half and one more than its slot's place in the low.
    entries: Box<[AtomicU64]>,
    /// The keys that have no entry, because they are too large or found no room.
    overflow: DashMap<u64, SlotId, FxBuildHasher>,
    chunks: Box<[OnceLock<Chunk<S, M>>]>,
    /// How many slots are in use. Its lock is held while a key is added.
    used: Mutex<SlotId>,
}

impl<S, M> Table<S, M> {
    /// It is slower for keys beyond `expected_keys`.
    pub(crate) fn new(expected_keys: usize) -> Table<S, M> {
        Table {
            entries: (0..expected_keys * 3 / 2 + PROBES).map(|_| 0.into()).collect(),
            overflow: DashMap::with_hasher_and_shard_amount(FxBuildHasher, SHARDS),
            chunks: (0..CHUNKS).map(|_| OnceLock::new()).collect(),
            used: Mutex::new(0),
        }
    }

    pub(crate) fn slot(&self, id: SlotId) -> &Slot<S, M> {
        let chunk = self.chunks[id as usize / SLOTS_PER_CHUNK].get();
        &chunk.expect("a slot is made before its place is given out")[id as usize % SLOTS_PER_CHUNK]
    }

    pub(crate) fn find(&self, key: u64) -> Option<SlotId> {
        self.in_entries(key).or_else(|| self.in_overflow(key))
    }

    pub(crate) fn find_or_add(&self, key: u64) -> SlotId {
        self.find(key).unwrap_or_else(|| self.add(key))
    }

    /// Begins to bring the key's entry into the processor's cache.
    pub(crate) fn prefetch_entry(&self, key: u64) {
        prefetch_lines(&self.entries_of(key)[0]);
    }

    /// The same for what `part` picks of its slot.
    pub(crate) fn prefetch_slot<P>(&self, key: u64, part: impl Fn(&Slot<S, M>) -> &P) {
        self.in_entries(key).inspect(|&id| prefetch_lines(part(self.slot(id))));
    }

    #[cold]
    fn add(&self, key: u64) -> SlotId {
        let mut used = self.used.lock();
        if let Some(id) = self.find(key) {
            return id;
        }
        let id = *used;
        *used += 1;
        let chunk = self.chunks.get(id as usize / SLOTS_PER_CHUNK).expect("groups are bounded");
        chunk.get_or_init(|| (0..SLOTS_PER_CHUNK).map(|_| Slot::default()).collect());
        self.slot(id).set_key(key);
        match self.entries_of(key).iter().find(|entry| entry.load(Acquire) == 0) {
            Some(entry) if key <= u32::MAX.into() => {
                entry.store(key << 32 | u64::from(id + 1), Release)
            }
            _ => _ = self.overflow.insert(key, id),
        }
        id
    }

    #[cold]
    fn in_overflow(&self, key: u64) -> Option<SlotId> {
        self.overflow.get(&key).map(|id| *id)
    }

    fn in_entries(&self, key: u64) -> Option<SlotId> {
        let entries = self.entries_of(key).iter().map(|entry| entry.load(Acquire));
        let own = entries.take_while(|&entry| entry != 0).find(|entry| entry >> 32 == key)?;
        Some(own as SlotId - 1)
    }

    fn entries_of(&self, key: u64) -> &[AtomicU64] {
        &self.entries[spread(key, self.entries.len() - PROBES)..][..PROBES]
    }
}

/// A number under `count`. Multiplying by 2^64 over the golden ratio spreads runs of keys evenly.
pub(crate) fn spread(key: u64, count: usize) -> usize {
    ((u128::from(key.wrapping_mul(0x9e37_79b9_7f4a_7c15)) * count as u128) >> 64) as usize
}

/// Asks for `value`, and for what lies just before it, where an `Arc` keeps its counts.
pub fn prefetch<T: ?Sized>(value: &T) {
    const COUNTS_BYTES: usize = 16;
    let start = std::ptr::from_ref(value).cast::<i8>().wrapping_sub(COUNTS_BYTES);
    prefetch_from(start, size_of_val(value) + COUNTS_BYTES);
}

/// Asks for `value` alone.
pub(crate) fn prefetch_lines<T>(value: &T) {
    prefetch_from(std::ptr::from_ref(value).cast(), size_of::<T>());
}

/// Asks for `bytes` from `start` on, which need not be valid.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable, portable prefetch")]
#[inline]
pub fn prefetch_from(start: *const i8, bytes: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    let before = start.addr() % CACHE_LINE_BYTES;
    let start = start.wrapping_sub(before);
    for offset in (0..bytes.wrapping_add(before)).step_by(CACHE_LINE_BYTES) {
        // SAFETY: every x86-64 processor has the instruction, and it faults on no address.
        unsafe { _mm_prefetch(start.wrapping_add(offset), _MM_HINT_T0) };
    }
}

/// Does nothing on this processor.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_from(_: *const i8, _: usize) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_found_whether_or_not_they_have_an_entry() {
        // The locks in a test's slots are loom's.
        loom::model(|| {
            let table = Table::<(), ()>::new(100);
            let keys = || [u64::MAX, 1 << 32].into_iter().chain(0..1_000);
            let ids = Vec::from_iter(keys().map(|key| table.find_or_add(key)));
            keys().for_each(|key| table.prefetch_slot(key, |slot| slot));
            assert!(keys().map(|key| table.find_or_add(key)).eq(ids.iter().copied()));
            assert!(ids.iter().map(|&id| table.slot(id).key()).eq(keys()));
            assert!((0..100).all(|key| table.in_entries(key).is_some()));
            assert!(table.find(1_000).is_none());
        });
    }
}
