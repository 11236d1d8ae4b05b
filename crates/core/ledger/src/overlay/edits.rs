//! The keys that the present entry has read or changed. Each is hashed and looked up once.

use super::{Run, Span};
use crate::{
    ContentChecksum,
    content_checksum::{hash_key, weigh},
    pool::{FreeList, Reusable},
};
use hashbrown::HashTable;
use quillmark_model::{ChangeRef, PackedChanges};
use std::{cmp::Ordering, ops::Range, thread::LocalKey};

/// Beyond this, the values that were read are dropped, and read again if need be.
const MAX_READ_BYTES: usize = 128 << 10;
/// So few keys are searched more quickly without a table.
const UNHASHED_KEYS: usize = 8;

/// Names one of those keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Slot(usize);

/// A state that the edits can be rolled back to.
#[derive(Clone, Copy)]
pub(crate) struct Savepoint(usize);

#[derive(Default)]
pub(crate) struct Edits {
    /// Keys, and the values that were set.
    own: Vec<u8>,
    /// The values that were read.
    read: Vec<u8>,
    keys: Vec<Key>,
    /// A Bloom filter of those, in which each has one bit. It spares most searches for a key that is new.
    seen: u64,
    /// Finds all but the first few.
    table: HashTable<u32>,
    /// What each change replaced.
    undo: Vec<(Slot, Value, Option<u64>)>,
    /// Each with the first bytes of its key, which nearly always decide their order.
    changed: Vec<(u64, Slot)>,
}

struct Key {
    bytes: Range<usize>,
    hash: u64,
    value: Value,
    /// What it added to the sums before the entry, if it has been changed.
    old_weight: Option<u64>,
}

/// Where a value is.
#[derive(Clone, Copy)]
pub(crate) enum Value {
    Unknown,
    Missing,
    Own(usize, usize),
    /// It is good until [`Edits::release`].
    Read(usize, usize),
}

impl Edits {
    /// The slot of the key that `write` appends.
    #[inline]
    pub(crate) fn slot(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Slot {
        let start = self.own.len();
        write(&mut self.own);
        self.slot_from(start)
    }

    fn slot_from(&mut self, start: usize) -> Slot {
        let hash = hash_key(&self.own[start..]);
        if let Some(slot) = self.find(&self.own[start..], hash) {
            self.own.truncate(start);
            return slot;
        }
        let (place, bytes) = (self.keys.len(), start..self.own.len());
        self.seen |= bit_of(hash);
        self.keys.push(Key { bytes, hash, value: Value::Unknown, old_weight: None });
        if place >= UNHASHED_KEYS {
            self.table.insert_unique(hash, place as u32, |&it| self.keys[it as usize].hash);
        }
        Slot(place)
    }

    #[inline]
    pub(super) fn find(&self, key: &[u8], hash: u64) -> Option<Slot> {
        if self.seen & bit_of(hash) == 0 { None } else { self.search(key, hash) }
    }

    #[inline(never)]
    fn search(&self, key: &[u8], hash: u64) -> Option<Slot> {
        let is_it = |it: &Key| it.hash == hash && self.own[it.bytes.clone()] == *key;
        let table = Some(&self.table).filter(|it| !it.is_empty());
        let hashed = || table?.find(hash, |&it| is_it(&self.keys[it as usize])).copied();
        let first = self.keys.iter().take(UNHASHED_KEYS).position(is_it);
        first.or_else(|| Some(hashed()? as usize)).map(Slot)
    }

    #[inline]
    pub(crate) fn key(&self, slot: Slot) -> &[u8] {
        &self.own[self.keys[slot.0].bytes.clone()]
    }

    #[inline]
    pub(crate) fn place_of(&self, slot: Slot) -> Value {
        self.keys[slot.0].value
    }

    #[inline]
    pub(crate) fn bytes_at(&self, value: Value) -> Option<&[u8]> {
        match value {
            Value::Unknown => unreachable!("a key is read before it is used"),
            Value::Missing => None,
            Value::Own(start, end) => Some(&self.own[start..end]),
            Value::Read(start, end) => Some(&self.read[start..end]),
        }
    }

    /// What a key holds, which must have been read or set.
    #[inline]
    pub(crate) fn value(&self, slot: Slot) -> Option<&[u8]> {
        self.bytes_at(self.place_of(slot))
    }

    /// Unless its value is known, has `read` append that, given the key and its hash, and say if there is one.
    #[inline]
    pub(crate) fn load(&mut self, slot: Slot, read: impl FnOnce(&[u8], u64, &mut Vec<u8>) -> bool) {
        let (key, start) = (&mut self.keys[slot.0], self.read.len());
        if matches!(key.value, Value::Unknown) {
            let is_found = read(&self.own[key.bytes.clone()], key.hash, &mut self.read);
            key.value = if is_found { Value::Read(start, self.read.len()) } else { Value::Missing };
        }
    }

    /// Changes a key that has been read or set.
    #[inline]
    pub(crate) fn set(&mut self, slot: Slot, value: Option<&[u8]>) {
        let old_weight = self.keys[slot.0].old_weight.unwrap_or_else(|| self.weight(slot));
        self.overwrite(slot, old_weight, value);
    }

    /// Changes a key without reading it, given what it adds to the sums. That is 0 if it is missing.
    #[inline(always)]
    pub(crate) fn overwrite(&mut self, slot: Slot, weight: u64, value: Option<&[u8]>) {
        let (key, start) = (&mut self.keys[slot.0], self.own.len());
        self.undo.push((slot, key.value, key.old_weight));
        key.old_weight.get_or_insert(weight);
        key.value = value.map_or(Value::Missing, |value| {
            self.own.extend_from_slice(value);
            Value::Own(start, self.own.len())
        });
    }

    #[inline]
    pub(crate) fn savepoint(&self) -> Savepoint {
        Savepoint(self.undo.len())
    }

    pub(crate) fn roll_back(&mut self, to: Savepoint) {
        for (slot, value, old_weight) in self.undo.drain(to.0..).rev() {
            let key = &mut self.keys[slot.0];
            (key.value, key.old_weight) = (value, old_weight);
        }
    }

    /// Drops the values that were read, if they take much memory.
    #[inline]
    pub(crate) fn release(&mut self) {
        if self.read.len() > MAX_READ_BYTES {
            self.drop_read_values();
        }
    }

    #[cold]
    fn drop_read_values(&mut self) {
        self.read.clear();
        let replaced = self.undo.iter_mut().map(|it| &mut it.1);
        let values = self.keys.iter_mut().map(|it| &mut it.value).chain(replaced);
        values.filter(|it| matches!(it, Value::Read(..))).for_each(|it| *it = Value::Unknown);
    }

    /// The changes in a span, ascending.
    pub(super) fn within(&self, span: Span<'_>) -> Vec<ChangeRef<'_>> {
        let changed = self.keys.iter().filter(|it| it.old_weight.is_some());
        let changes = changed.map(|it| (&self.own[it.bytes.clone()], self.bytes_at(it.value)));
        let mut within: Vec<_> =
            changes.filter(|it| (span.start..span.end).contains(&it.0)).collect();
        within.sort_unstable_by_key(|it| it.0);
        within
    }

    /// Packs the changes into `run`, and adds what they make of the sums to `sums`.
    pub(crate) fn finish(&mut self, sums: &mut ContentChecksum, run: &mut Run) {
        let (mut changed, mut size) = (std::mem::take(&mut self.changed), 0);
        for (at, it) in self.keys.iter().enumerate() {
            let Some(old_weight) = it.old_weight else { continue };
            let (key, value) = (&self.own[it.bytes.clone()], self.bytes_at(it.value));
            if old_weight != 0 || value.is_some() {
                let weight = value.map_or(0, |value| weigh(it.hash, value));
                sums.add_weight(key, weight.wrapping_sub(old_weight));
                size += PackedChanges::size_of(key, value);
                changed.push((front_of(key), Slot(at)));
            }
        }
        changed.sort_unstable_by(|one, other| {
            one.0.cmp(&other.0).then_with(|| self.compare_keys(one.1, other.1))
        });
        run.prepare(size, changed.iter().map(|(_, slot)| self.keys[slot.0].hash));
        for &(_, slot) in &changed {
            run.push(self.key(slot), self.value(slot));
        }
        changed.clear();
        self.changed = changed;
    }

    #[inline(never)]
    fn compare_keys(&self, one: Slot, other: Slot) -> Ordering {
        self.key(one).cmp(self.key(other))
    }

    #[inline]
    fn weight(&self, slot: Slot) -> u64 {
        self.value(slot).map_or(0, |value| weigh(self.keys[slot.0].hash, value))
    }
}

#[inline]
fn bit_of(hash: u64) -> u64 {
    1 << (hash % 64)
}

/// A number that sorts as the first eight bytes of `key` do.
#[inline]
fn front_of(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

impl Reusable for Edits {
    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<Edits> = const { FreeList::empty() });
        &FREE_LIST
    }

    #[inline]
    fn clear(&mut self) -> usize {
        self.own.clear();
        self.read.clear();
        self.keys.clear();
        self.seen = 0;
        self.table.clear();
        self.undo.clear();
        let slots = self.keys.capacity() + self.undo.capacity();
        self.own.capacity() + self.read.capacity() + slots * size_of::<Key>()
    }
}
