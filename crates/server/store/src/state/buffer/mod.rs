//! Writes that have not been flushed, in place of RocksDB's memtable.
//!
//! A memtable is one skip list for all groups, so each search of it misses the processor's cache
//! dozens of times. It keeps every version of a key, and RocksDB stops all writes to it while it
//! takes in a file. Here a few groups share a small table, which keeps only the last version.

mod arena;
mod layer;
mod order;

pub(super) use layer::{Change, in_order};

use crate::signal::Signal;
use layer::Layer;
use parking_lot::{Mutex, MutexGuard};
use quillmark_model::GroupId;
use std::{
    collections::BTreeMap,
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{
            AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

const STRIPES: usize = 1021;
/// A larger buffer is better spent on the writes that arrive during a flush, at the node's peak rate.
const MAX_FLUSH_BYTES: usize = 256 << 20;

/// An encoded key. Its first bytes are repeated in line, and settle most comparisons.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SortKey {
    pub(super) head: u128,
    pub(super) bytes: Box<[u8]>,
}

impl From<Vec<u8>> for SortKey {
    fn from(bytes: Vec<u8>) -> SortKey {
        let (mut head, length) = ([0; 16], bytes.len().min(16));
        head[..length].copy_from_slice(&bytes[..length]);
        SortKey { head: u128::from_be_bytes(head), bytes: bytes.into() }
    }
}

/// `None` is a deletion.
pub(super) type Value = Option<Arc<[u8]>>;
/// A copy of some of the buffer.
pub(super) type Changes = BTreeMap<SortKey, Value>;

pub(super) struct Buffer {
    stripes: Box<[Mutex<Stripe>]>,
    max_bytes: usize,
    active_bytes: AtomicUsize,
    frozen_bytes: AtomicUsize,
    releases: AtomicUsize,
    /// Writers wait here while it is full.
    emptied: Signal<()>,
}

/// The writes of some groups. Whoever holds its lock sees, or makes, whole writes only.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Stripe {
    pub(super) active: Layer,
    /// Older writes, which are being flushed.
    pub(super) frozen: Option<Arc<Layer>>,
    /// How many times it has been frozen.
    pub(super) freezes: u64,
}

impl Buffer {
    pub(super) fn new(max_bytes: usize) -> Buffer {
        let stripes = (0..STRIPES).map(|_| Mutex::default()).collect();
        let (active_bytes, frozen_bytes, releases, emptied) = Default::default();
        Buffer { stripes, max_bytes, active_bytes, frozen_bytes, releases, emptied }
    }

    pub(super) fn close(&self) {
        self.emptied.close();
    }

    pub(super) fn bytes(&self) -> usize {
        self.active_bytes.load(Relaxed) + self.frozen_bytes.load(Relaxed)
    }

    /// It leaves a margin, so that a write which follows at once need not wait.
    pub(super) fn has_room(&self) -> bool {
        self.bytes() < self.max_bytes / 16 * 15
    }

    /// Whether the flush under way can take its time.
    pub(super) fn has_slack(&self) -> bool {
        self.bytes() < self.flush_bytes() / 8 * 9
    }

    pub(super) fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// The room that is then left takes the writes that are made during the flush.
    pub(super) fn needs_flush(&self) -> bool {
        self.active_bytes.load(Relaxed) >= self.flush_bytes()
    }

    pub(super) fn flush_bytes(&self) -> usize {
        (self.max_bytes / 2).min(MAX_FLUSH_BYTES)
    }

    pub(super) fn wait_for_room(&self) {
        if self.bytes() >= self.max_bytes {
            drop(self.emptied.wait(|()| self.has_room()));
        }
    }

    /// Waits while only the last quarter is left, which is for small writes. A flush is then due.
    pub(super) fn spare_reserve(&self) {
        if self.is_in_reserve() {
            drop(self.emptied.wait(|()| !self.is_in_reserve()));
        }
    }

    pub(super) fn is_in_reserve(&self) -> bool {
        self.bytes() >= self.max_bytes / 4 * 3
    }

    pub(super) fn stripe(&self, group: GroupId) -> MutexGuard<'_, Stripe> {
        self.stripes[(group % STRIPES as u64) as usize].lock()
    }

    /// Makes changes to one group, as one write.
    pub(super) fn write(&self, group: GroupId, change: impl FnOnce(&mut Stripe)) {
        let mut stripe = self.stripe(group);
        let before = stripe.active.bytes();
        change(&mut stripe);
        self.active_bytes.fetch_add(stripe.active.bytes().wrapping_sub(before), Relaxed);
    }

    /// Sets all writes so far apart. Every stripe is locked at once, so that they are exactly those
    /// made before one moment.
    pub(super) fn freeze(&self) -> Vec<Arc<Layer>> {
        let mut frozen: Vec<_> = self.stripes.iter().map(|_| Arc::default()).collect();
        let mut stripes: Vec<_> = self.stripes.iter().map(Mutex::lock).collect();
        self.frozen_bytes.store(self.active_bytes.swap(0, Relaxed), Relaxed);
        for (stripe, changes) in stripes.iter_mut().zip(&mut frozen) {
            mem::swap(&mut stripe.active, Arc::get_mut(changes).expect("it is new"));
            stripe.frozen = Some(Arc::clone(changes));
            stripe.freezes += 1;
        }
        frozen
    }

    /// It rises after RocksDB has taken a flush in, and before any stripe lets go of those writes.
    pub(super) fn releases(&self) -> usize {
        self.releases.load(SeqCst)
    }

    /// Drops what was frozen, which RocksDB must now hold.
    pub(super) fn release(&self, frozen: Vec<Arc<Layer>>) {
        self.releases.fetch_add(1, SeqCst);
        for mut stripe in self.stripes.iter().map(Mutex::lock) {
            stripe.frozen = None;
        }
        drop(frozen);
        let _waiting = self.emptied.lock();
        self.frozen_bytes.store(0, Relaxed);
        self.emptied.notify();
    }
}

impl Stripe {
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.active.get(key).or_else(|| self.frozen.as_ref()?.get(key))
    }

    /// Copies the changes in `range`, though no more than about `limit`. Returns them, and the key
    /// before which they are complete.
    pub(super) fn copy(&self, range: Range<&SortKey>, limit: usize) -> (Changes, SortKey) {
        let firsts = self.layers().flat_map(|it| it.ascending(bytes_of(&range)).take(limit + 1));
        let mut copied = copy_of(firsts);
        let end = copied.keys().nth(limit).unwrap_or(range.end).clone();
        copied.split_off(&end);
        (copied, end)
    }

    /// Like [`Stripe::copy`], but the last changes, and the key from which they are complete.
    pub(super) fn copy_last(&self, range: Range<&SortKey>, limit: usize) -> (Changes, SortKey) {
        let lasts = self.layers().flat_map(|it| it.descending(bytes_of(&range)).take(limit + 1));
        let mut copied = copy_of(lasts);
        let start = copied.keys().nth_back(limit).unwrap_or(range.start).clone();
        (copied.split_off(&start), start)
    }

    pub(super) fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.active.set(key, value);
    }

    /// Deletes a key that is only ever set once. If that was lately, neither is flushed.
    pub(super) fn delete_unique(&mut self, key: &[u8]) {
        self.active.delete_unique(key);
    }

    /// The older first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.frozen.as_deref().into_iter().chain([&self.active])
    }
}

/// Of two changes to one key, the later is kept.
pub(super) fn copy_of<'a>(changes: impl Iterator<Item = (&'a [u8], Value)>) -> Changes {
    let mut copied = Changes::new();
    copied.extend(changes.map(|(key, value)| (key.to_vec().into(), value)));
    copied
}

fn bytes_of<'a>(range: &Range<&'a SortKey>) -> Range<&'a [u8]> {
    &range.start.bytes..&range.end.bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::thread;

    #[test]
    fn small_writes_find_room_while_large_ones_wait_for_a_flush() {
        let buffer = Buffer::new(1 << 20);
        let write = |key: u32, bytes| {
            buffer.wait_for_room();
            buffer.write(1, |stripe| stripe.set(&key.to_be_bytes(), Some(&vec![0; bytes])));
        };
        let mut keys = 0..;
        while !buffer.is_in_reserve() {
            write(keys.next().unwrap(), 16 << 10);
        }
        assert!(buffer.needs_flush());
        let frozen = buffer.freeze();
        thread::scope(|scope| {
            let large = scope.spawn(|| buffer.spare_reserve());
            keys.take(500).for_each(|key| write(key, 200));
            assert!(buffer.has_room() && !large.is_finished());
            buffer.release(frozen);
        });
    }
}
