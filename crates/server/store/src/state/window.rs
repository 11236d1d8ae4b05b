//! A stretch of a snapshot, read ahead into memory.
//!
//! Each read of the store begins with a seek in every run, and no cache serves those of a snapshot.
//! An iterator that stayed open would spare them, but a slow reader's would keep old files on the disk.

use super::{chunk::make_room, merge::Visit};
use rocksdb::Error;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Window {
    /// It holds all keys in this range.
    range: Range<Vec<u8>>,
    bytes: Vec<u8>,
    /// Where each key begins, where its value does, and where that ends.
    places: Vec<[usize; 3]>,
}

impl Window {
    /// Reads about `max_bytes` from the start of `range`, which `walk` must go through.
    pub(super) fn read(
        mut range: Range<Vec<u8>>,
        max_bytes: usize,
        walk: impl FnOnce(Visit) -> Result<bool, Error>,
    ) -> Result<Window, Error> {
        let (mut bytes, mut places) = (Vec::new(), Vec::<[usize; 3]>::new());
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
