//! A stretch of a snapshot, read ahead into memory.
//!
//! Each read of the store begins with a seek in every run, and no cache serves those of a snapshot.
//! An iterator that stayed open would spare them, but a slow reader's would keep old files on the disk.

use crate::{
    error::Unreadable,
    state::{
        changes::{Changes, SortKey},
        chunk::make_room,
        merge::Visit,
    },
};
use std::ops::Range;

/// Where a key begins, where its value does, and where that ends.
type Place = [usize; 3];

#[derive(Default)]
pub(super) struct Window {
    /// It holds all keys in this range.
    range: Range<Vec<u8>>,
    bytes: Vec<u8>,
    places: Vec<Place>,
}

/// Where a window of `max_bytes` from the start of `range` must end, if only `changes` were to fill it.
///
/// RocksDB's iterator must be stopped there. It passes over keys that are deleted, or newer than the
/// snapshot, until it finds one to show. That may be the whole rest of the copy, for every window.
pub(super) fn furthest_end<'a>(
    range: Range<&'a [u8]>,
    max_bytes: usize,
    changes: &'a Changes,
) -> &'a [u8] {
    let [start, end] = [range.start, range.end].map(|key| SortKey::from(key.to_vec()));
    let mut bytes = 0;
    for (key, value) in changes.range(start..end) {
        if bytes >= max_bytes {
            return &key.bytes;
        }
        bytes += key.bytes.len() + value.as_deref().map_or(0, <[u8]>::len) + size_of::<Place>();
    }
    range.end
}

impl Window {
    /// Reads about `max_bytes` from the start of `range`, which `walk` must go through.
    pub(super) fn read(
        mut range: Range<Vec<u8>>,
        max_bytes: usize,
        walk: impl FnOnce(Visit) -> Result<bool, Unreadable>,
    ) -> Result<Window, Unreadable> {
        let (mut bytes, mut places) = (Vec::new(), Vec::<Place>::new());
        walk(&mut |key, value| {
            if bytes.len() + size_of_val(&places[..]) >= max_bytes {
                range.end = key.to_vec();
                return false;
            }
            let start = bytes.len();
            make_room(&mut bytes, start + key.len() + value.len(), max_bytes);
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
            places.push([start, start + key.len(), bytes.len()]);
            true
        })?;
        Ok(Window { range, bytes, places })
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.places[..])
    }

    pub(super) fn covers(&self, key: &Vec<u8>) -> bool {
        self.range.contains(key)
    }

    /// The first key that it does not cover.
    pub(super) fn end(&self) -> &[u8] {
        &self.range.end
    }

    /// Shows `visit` what it has of `range`. Returns whether it took all of that.
    pub(super) fn show(&self, range: Range<&[u8]>, visit: Visit) -> bool {
        let place =
            |key| self.places.partition_point(|&[start, end, _]| &self.bytes[start..end] < key);
        self.places[place(range.start)..place(range.end)].iter().all(|&[start, middle, end]| {
            visit(&self.bytes[start..middle], &self.bytes[middle..end])
        })
    }
}
