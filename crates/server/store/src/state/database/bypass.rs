//! Scans that keep out of files which cannot hold their range.
//!
//! RocksDB's iterator reads a block of every run, even one that lies far outside its bounds. So a
//! bad block at either end of a file, or a bad footer, would fail the scans of any number of copies that
//! have no key in it. A scan that fails is therefore taken up again by a [`Bypass`], which skips such files.
//! It knows them by their first and last keys, and by their filters, which name the copies that they hold.

#![expect(unsafe_code, reason = "the Rust crate's iterator cannot be given a filter of tables")]

use super::{Database, cursor::RawCursor};
use crate::state::{
    file::File,
    keys::{COPY_PREFIX_BYTES, number_in},
    merge::{Cursor, Direction, Pair},
    readers::number_asked,
};
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, DBAccess};
use rustc_hash::FxHashSet;
use std::{ffi::c_void, ops::Range, ptr::null, sync::Arc};

/// The numbers of files.
type Skipped = FxHashSet<u64>;

/// A snapshot of RocksDB that a bypass can read.
pub(crate) struct Moment(Arc<Database>, *const sys::rocksdb_snapshot_t);

// SAFETY: a snapshot never changes, and any thread may read or release it.
unsafe impl Send for Moment {}
unsafe impl Sync for Moment {}

impl Moment {
    pub(crate) fn now(database: &Arc<Database>) -> Moment {
        // SAFETY: the database is kept open for as long as the snapshot.
        Moment(database.clone(), unsafe { database.db.create_snapshot() })
    }
}

impl Drop for Moment {
    fn drop(&mut self) {
        // SAFETY: nothing else releases it.
        unsafe { self.0.db.release_snapshot(self.1) }
    }
}

pub(crate) struct Bypass<'a> {
    cursor: RawCursor<'a>,
    /// The cursor points to these, and so is dropped first.
    _skipped: Box<Skipped>,
}

impl<'a> Bypass<'a> {
    /// Starts at the end of `range` that `direction` leads away from.
    pub(super) fn open(
        database: &'a Database,
        moment: Option<&'a Moment>,
        range: Range<&'a [u8]>,
        direction: Direction,
    ) -> Option<Bypass<'a>> {
        let is_needed = |file: &File| *file.first < *range.end && *file.last >= *range.start;
        let skipped = others(database, is_needed)?;
        Some(Bypass::new(database, moment, range, direction, skipped))
    }

    /// Starts at the beginning of `file`, and keeps out of all others.
    pub(super) fn within(database: &'a Database, file: &'a File) -> Option<Bypass<'a>> {
        let skipped = others(database, |it| it.name == file.name)?;
        Some(Bypass::new(
            database,
            None,
            &file.first[..]..&[u8::MAX],
            Direction::Ascending,
            skipped,
        ))
    }

    fn new(
        database: &'a Database,
        moment: Option<&'a Moment>,
        range: Range<&'a [u8]>,
        direction: Direction,
        skipped: Skipped,
    ) -> Bypass<'a> {
        let is_within_copy = is_within_copy(&range, direction);
        let skipped = Box::new(skipped);
        let numbers = (&raw const *skipped).cast_mut().cast();
        // SAFETY: the bypass keeps or borrows all that the options point to.
        let cursor = unsafe {
            RawCursor::open(range, direction, |options| {
                sys::rocksdb_readoptions_set_table_filter(options, numbers, None, Some(is_wanted));
                sys::rocksdb_readoptions_set_total_order_seek(options, 0);
                sys::rocksdb_readoptions_set_prefix_same_as_start(options, is_within_copy.into());
                sys::rocksdb_readoptions_set_snapshot(options, moment.map_or(null(), |it| it.1));
                sys::rocksdb_create_iterator(database.db.as_raw_ptr(), options)
            })
        };
        Bypass { cursor, _skipped: skipped }
    }
}

/// Whether all of `range` is in the copy of the key that a scan first seeks: its start, or else its end.
fn is_within_copy(&Range { start, end }: &Range<&[u8]>, direction: Direction) -> bool {
    let (Some(first), Some(last)) = (number_in(start), number_in(end)) else { return false };
    let ends_with_copy = last == first + 1 && end.len() == COPY_PREFIX_BYTES;
    start[0] == end[0]
        && (first == last || ends_with_copy && matches!(direction, Direction::Ascending))
}

/// The present files that are not needed. Any that comes later is read.
fn others(database: &Database, is_needed: impl Fn(&File) -> bool) -> Option<Skipped> {
    let files = database.db.live_files().ok()?.into_iter().map(File::from);
    Some(files.filter(|file| !is_needed(file)).map(|file| file.number()).collect())
}

unsafe extern "C" fn is_wanted(
    skipped: *mut c_void,
    table: *const sys::rocksdb_table_properties_t,
) -> u8 {
    // SAFETY: the set outlives the iterator, and the properties outlive this call.
    let (skipped, number) = unsafe { (&*skipped.cast::<Skipped>(), number_asked(table)) };
    number.is_none_or(|number| !skipped.contains(&number)).into()
}

impl Cursor for Bypass<'_> {
    type Error = String;

    fn item(&self) -> Result<Option<Pair<'_>>, String> {
        self.cursor.item()
    }

    fn advance(&mut self, direction: Direction) {
        self.cursor.advance(direction);
    }
}
