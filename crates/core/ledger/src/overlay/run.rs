//! The changes of a draft, packed as a store takes them.

use super::{
    Span,
    filter::{Filter, MIN_CHANGES},
};
use quillmark_model::{ChangeRef, PackedChanges, Visit};

/// Changes that ascend by key, and can be searched.
#[derive(Default)]
pub(crate) struct Run {
    bytes: Vec<u8>,
    starts: Vec<u32>,
    filter: Filter,
}

impl Run {
    /// Makes room in an empty one for changes with these `hashes` of keys, which take `size` when packed.
    #[inline]
    pub(super) fn prepare(&mut self, size: usize, hashes: impl ExactSizeIterator<Item = u64>) {
        assert!(u32::try_from(size).is_ok(), "no draft is that large");
        self.bytes.reserve_exact(size);
        self.starts.reserve_exact(hashes.len());
        if hashes.len() >= MIN_CHANGES {
            self.filter = Filter::of(hashes);
        }
    }

    /// Adds the next of them.
    #[inline]
    pub(super) fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.starts.push(self.bytes.len() as u32);
        PackedChanges::push(&mut self.bytes, key, value);
    }

    /// Returns roughly the memory that it holds.
    pub(crate) fn clear(&mut self) -> usize {
        self.bytes.clear();
        self.starts.clear();
        self.filter = Filter::default();
        self.bytes.capacity()
    }

    pub(crate) fn visit_room(&self, visit: &impl Visit) {
        visit.visit_room(&self.bytes, self.bytes.capacity());
        visit.visit_room(&self.starts, 1);
    }

    pub(crate) fn packed(&self) -> PackedChanges<'_> {
        PackedChanges::new(&self.bytes)
    }

    #[inline]
    pub(super) fn may_contain(&self, hash: u64) -> bool {
        self.filter.may_contain(hash)
    }

    /// What it makes of `key`, if anything.
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let place = self.starts.binary_search_by_key(&key, |&start| self.at(start).0).ok()?;
        Some(self.at(self.starts[place]).1)
    }

    /// The changes in a span, ascending.
    pub(super) fn within(
        &self,
        span: Span<'_>,
    ) -> impl DoubleEndedIterator<Item = ChangeRef<'_>> + ExactSizeIterator {
        let first_from = |bound: &[u8]| self.starts.partition_point(|&it| self.at(it).0 < bound);
        let starts = self.starts.get(first_from(span.start)..first_from(span.end));
        starts.unwrap_or_default().iter().map(|&start| self.at(start))
    }

    fn at(&self, start: u32) -> ChangeRef<'_> {
        PackedChanges::split_first(&self.bytes[start as usize..]).expect("a change starts there").0
    }
}
