//! The changes of a draft, packed as a store takes them.

use super::{Span, filter::Filter};
use quillmark_model::{ChangeRef, PackedChanges};
use smallvec::SmallVec;

/// Changes that ascend by key, and can be searched.
pub(crate) struct Run {
    bytes: Vec<u8>,
    starts: SmallVec<[u32; 4]>,
    filter: Filter,
}

impl Run {
    /// `hashes` are those of the keys.
    pub(super) fn of<'a>(
        changes: impl Iterator<Item = ChangeRef<'a>> + Clone,
        hashes: impl ExactSizeIterator<Item = u64>,
    ) -> Run {
        let size = changes.clone().map(|(key, value)| PackedChanges::size_of(key, value)).sum();
        let (mut bytes, mut starts) =
            (Vec::with_capacity(size), SmallVec::with_capacity(hashes.len()));
        for (key, value) in changes {
            starts.push(u32::try_from(bytes.len()).expect("no draft is that large"));
            PackedChanges::push(&mut bytes, key, value);
        }
        Run { bytes, starts, filter: Filter::of(hashes) }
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
