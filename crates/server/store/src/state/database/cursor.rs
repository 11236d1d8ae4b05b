//! An iterator of RocksDB's that the Rust crate cannot make.

#![expect(unsafe_code, reason = "it goes through the C interface")]

use super::table_writer::checked;
use crate::state::{
    disk_reads::watched,
    merge::{Cursor, Direction, Pair},
};
use librocksdb_sys as sys;
use std::{marker::PhantomData, ops::Range, slice};

pub(crate) struct RawCursor<'a> {
    iterator: *mut sys::rocksdb_iterator_t,
    options: *mut sys::rocksdb_readoptions_t,
    bounds: PhantomData<&'a [u8]>,
}

impl<'a> RawCursor<'a> {
    /// Starts at the end of `range` that `direction` leads away from. `create` is given options with those bounds.
    ///
    /// # Safety
    ///
    /// The cursor must not outlive anything else that the iterator points to.
    pub(crate) unsafe fn open(
        Range { start, end }: Range<&'a [u8]>,
        direction: Direction,
        create: impl FnOnce(*mut sys::rocksdb_readoptions_t) -> *mut sys::rocksdb_iterator_t,
    ) -> RawCursor<'a> {
        // SAFETY: the cursor borrows the bounds, and frees the iterator before its options.
        unsafe {
            let options = sys::rocksdb_readoptions_create();
            let (lower, upper) = (start.as_ptr().cast(), end.as_ptr().cast());
            sys::rocksdb_readoptions_set_iterate_lower_bound(options, lower, start.len());
            sys::rocksdb_readoptions_set_iterate_upper_bound(options, upper, end.len());
            sys::rocksdb_readoptions_set_total_order_seek(options, 1);
            let iterator = create(options);
            watched(|| match direction {
                Direction::Ascending => sys::rocksdb_iter_seek(iterator, lower, start.len()),
                Direction::Descending => sys::rocksdb_iter_seek_to_last(iterator),
            });
            RawCursor { iterator, options, bounds: PhantomData }
        }
    }
}

impl Cursor for RawCursor<'_> {
    type Error = String;

    fn item(&self) -> Result<Option<Pair<'_>>, String> {
        // SAFETY: the iterator is alive, and its key and value stay until it is moved.
        unsafe {
            if sys::rocksdb_iter_valid(self.iterator) == 0 {
                checked(|error| sys::rocksdb_iter_get_error(self.iterator, error))?;
                return Ok(None);
            }
            let [key, value] = [sys::rocksdb_iter_key, sys::rocksdb_iter_value].map(|part| {
                let mut bytes = 0;
                let start = part(self.iterator, &raw mut bytes);
                if bytes == 0 { &[][..] } else { slice::from_raw_parts(start.cast(), bytes) }
            });
            Ok(Some((key, value)))
        }
    }

    fn advance(&mut self, direction: Direction) {
        // SAFETY: the iterator is alive, and at an item.
        match direction {
            Direction::Ascending => unsafe { sys::rocksdb_iter_next(self.iterator) },
            Direction::Descending => unsafe { sys::rocksdb_iter_prev(self.iterator) },
        }
    }
}

impl Drop for RawCursor<'_> {
    fn drop(&mut self) {
        // SAFETY: nothing else frees them.
        unsafe {
            sys::rocksdb_iter_destroy(self.iterator);
            sys::rocksdb_readoptions_destroy(self.options);
        }
    }
}
