//! The keys that one write changes in one account.

use crate::numbers;
use std::ops::Range;

/// What a write does to one key.
#[derive(Clone, Copy)]
pub(crate) struct KeyChange<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) before: Option<&'a [u8]>,
    pub(crate) after: Option<&'a [u8]>,
    pub(crate) added: Added,
}

/// What a write adds to a key, if that is all that it does to it.
#[derive(Clone, Copy)]
pub(crate) enum Added {
    /// It does something else too, or the sum is beyond 64 bits.
    Unknown,
    One(i64),
    Several(i64),
}

impl Added {
    pub(crate) fn one(self) -> Option<i64> {
        if let Added::One(delta) = self { Some(delta) } else { None }
    }

    pub(crate) fn several(self) -> Option<i64> {
        if let Added::Several(sum) = self { Some(sum) } else { None }
    }
}

#[derive(Default)]
pub(crate) struct ChangedKeys {
    bytes: Vec<u8>,
    /// Ascending.
    keys: Vec<Place>,
    replaced_bytes: usize,
    /// Replaced values beyond this are only counted.
    max_replaced_bytes: usize,
    /// Whether several adds to a key are recorded with their sum. Before release 0.4 they were not.
    pub(crate) sums_adds: bool,
}

struct Place {
    key: Range<usize>,
    before: Option<Range<usize>>,
    after: Option<Range<usize>>,
    added: Added,
    has_only_adds: bool,
}

impl ChangedKeys {
    /// Begins that of another write. If it replaces more than this, it cannot be recorded.
    #[inline]
    pub(crate) fn begin(&mut self, max_replaced_bytes: usize) {
        self.clear();
        self.max_replaced_bytes = max_replaced_bytes;
    }

    /// Adds what the next operation does.
    pub(crate) fn note(&mut self, KeyChange { key, before, after, added }: KeyChange<'_>) {
        let (value, after) = (after, after.map(|it| self.keep(it)));
        let is_add = !matches!(added, Added::Unknown);
        match self.keys.binary_search_by_key(&key, |it| &self.bytes[it.key.clone()]) {
            Ok(at) => {
                let place = &mut self.keys[at];
                place.has_only_adds &= is_add && self.sums_adds;
                let first = place.before.clone().map(|it| &self.bytes[it]);
                let sum = || numbers::parse(value)?.checked_sub(numbers::parse(first)?);
                let sum = place.has_only_adds.then(sum).flatten();
                (place.after, place.added) = (after, sum.map_or(Added::Unknown, Added::Several));
            }
            Err(at) => {
                self.replaced_bytes += before.map_or(0, <[u8]>::len);
                let before = before.filter(|_| self.is_whole());
                let (key, before) = (self.keep(key), before.map(|it| self.keep(it)));
                self.keys.insert(at, Place { key, before, after, added, has_only_adds: is_add });
            }
        }
    }

    /// The size of the values that it has replaced, which history must store.
    pub(crate) fn replaced_bytes(&self) -> usize {
        self.replaced_bytes
    }

    /// Returns roughly the memory that it holds.
    #[inline]
    pub(crate) fn clear(&mut self) -> usize {
        self.bytes.clear();
        self.keys.clear();
        self.replaced_bytes = 0;
        self.bytes.capacity()
    }

    #[inline]
    pub(super) fn keys(&self) -> impl ExactSizeIterator<Item = KeyChange<'_>> {
        assert!(self.is_whole(), "a write beyond its allowance is being recorded");
        let at = |range: &Range<usize>| &self.bytes[range.clone()];
        self.keys.iter().map(move |it| KeyChange {
            key: at(&it.key),
            before: it.before.as_ref().map(at),
            after: it.after.as_ref().map(at),
            added: it.added,
        })
    }

    #[inline]
    fn is_whole(&self) -> bool {
        self.replaced_bytes <= self.max_replaced_bytes
    }

    #[inline]
    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}
