//! What the buffer takes, and how its keys are named.

use crate::state::keys::{COPY_PREFIX_BYTES, Table, number_in};
use quillmark_model::PackedChanges;
use std::{
    ops::{Range, RangeInclusive},
    sync::LazyLock,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Changes to one group, [packed](PackedChanges). Of two to one key, the later counts.
#[derive(Clone, Copy, Default)]
pub(in crate::state) struct Write<'a> {
    /// The number of the copy that `data` is for.
    pub(in crate::state) copy: u64,
    pub(in crate::state) data: &'a [u8],
    /// The store's own, by their encoded keys.
    pub(in crate::state) records: &'a [u8],
}

/// What a key is within.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::state) enum Space {
    Records,
    Copy(u64),
}

/// Some keys within one copy.
#[derive(Clone, Copy)]
pub(in crate::state) struct Span<'a> {
    pub(super) copy: u64,
    start: &'a [u8],
    end: Option<&'a [u8]>,
}

impl<'a> Write<'a> {
    pub(super) fn bytes(self) -> usize {
        self.data.len() + self.records.len()
    }

    /// In the order in which they are stored.
    pub(super) fn parts(self) -> [(Space, PackedChanges<'a>); 2] {
        let (data, records) = (PackedChanges::new(self.data), PackedChanges::new(self.records));
        [(Space::Copy(self.copy), data), (Space::Records, records)]
    }
}

impl Space {
    /// The space of an encoded key, and the key within that.
    pub(super) fn of(key: &[u8]) -> (Space, &[u8]) {
        match number_in(key) {
            Some(number) => (Space::Copy(number), &key[COPY_PREFIX_BYTES..]),
            None => (Space::Records, key),
        }
    }
}

impl<'a> Span<'a> {
    pub(in crate::state) fn whole(copy: u64) -> Span<'a> {
        Span { copy, start: &[], end: None }
    }

    /// The keys between two encoded ones, which must be of one table and one copy.
    pub(super) fn between(Range { start, end }: Range<&'a [u8]>) -> Span<'a> {
        let table = Table::DATA.into_iter().find(|&table| table as u8 == start[0]);
        let (table, copy) = table.zip(number_in(start)).expect("it is within a copy");
        let (start, end) = (&start[COPY_PREFIX_BYTES..], &end[COPY_PREFIX_BYTES..]);
        let (least, limit) = table.bounds();
        Span { copy, start: start.max(least), end: Some(limit.map_or(end, |it| end.min(it))) }
    }

    /// No key within it has a [prefix](prefix_of) outside these.
    pub(super) fn prefixes(self) -> RangeInclusive<u64> {
        prefix_of(self.start)..=self.end.map_or(u64::MAX, prefix_of)
    }

    pub(super) fn begins_after(self, key: &[u8]) -> bool {
        key < self.start
    }

    pub(super) fn ends_after(self, key: &[u8]) -> bool {
        self.end.is_none_or(|end| key < end)
    }

    pub(super) fn contains(self, key: &[u8]) -> bool {
        !self.begins_after(key) && self.ends_after(key)
    }
}

/// Seeded, since clients choose the keys.
pub(super) fn hash(key: &[u8]) -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(rand::random);
    xxh3_64_with_seed(key, *SEED)
}

/// The first eight bytes of a key, filled up with zeros. A greater key never has a smaller one.
pub(super) fn prefix_of(key: &[u8]) -> u64 {
    let (mut bytes, length) = ([0; 8], key.len().min(8));
    bytes[..length].copy_from_slice(&key[..length]);
    u64::from_be_bytes(bytes)
}
