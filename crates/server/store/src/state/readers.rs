//! Keeps the damage in one of RocksDB's files from whatever does not need that part of it.
//!
//! `readers.cc` wraps the reader of each file, which gains four things that RocksDB has no options for.
//!
//! - A file that cannot be opened counts as open, with no entries. Each read of it tries again, and
//!   fails if that does. RocksDB would fail every scan that passes by, before asking whether to skip it.
//! - A scan's filter of tables is also asked about each by its number.
//! - A lookup goes by what the `filter_index` has found, and does not ask the file's filter again.
//! - A rewrite can *salvage* a file: it reads the copies that are wanted, and nothing between them.
//!   Or it can leave out the deletions that hide nothing.

#![expect(unsafe_code, reason = "it calls readers.cc")]

use super::file::File;
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::ptr::null;

/// The count of entries in the properties that only tell a filter a file's number.
const QUESTION: u64 = u64::MAX;

/// What to keep of one file.
pub(super) struct Salvage {
    file: u64,
    table: u8,
    /// The numbers of the copies, ascending.
    wanted: Vec<u64>,
    is_unreadable: Vec<bool>,
}

#[repr(C)]
struct RawSalvage {
    file: u64,
    table: u8,
    wanted: *const u64,
    is_unreadable: *mut bool,
    count: usize,
}

unsafe extern "C" {
    fn quillmark_wrap_tables(options: *mut sys::rocksdb_options_t);
    fn quillmark_set_salvages(first: *const RawSalvage, count: usize);
}

/// The options must already have their factory of tables.
pub(super) fn wrap_tables(options: &mut Options) {
    // SAFETY: the options are alive, and nothing else is using them.
    unsafe { quillmark_wrap_tables(options.as_raw_ptr()) }
}

/// The number of the file that a filter is being asked about, if `properties` tell it.
///
/// # Safety
///
/// They must be alive.
pub(super) unsafe fn number_asked(
    properties: *const sys::rocksdb_table_properties_t,
) -> Option<u64> {
    // SAFETY: the caller has promised it.
    unsafe {
        (sys::rocksdb_table_properties_num_entries(properties) == QUESTION)
            .then(|| sys::rocksdb_table_properties_orig_file_number(properties))
    }
}

impl Salvage {
    pub(super) fn new(file: &File, wanted: Vec<u64>) -> Salvage {
        assert!(wanted.is_sorted_by(|one, next| one < next));
        let is_unreadable = vec![false; wanted.len()];
        Salvage { file: file.number(), table: file.first[0], wanted, is_unreadable }
    }

    /// The wanted copies that could not be read. If there are any, the rewrite has failed.
    pub(super) fn unreadable(&self) -> impl Iterator<Item = u64> {
        self.wanted.iter().zip(&self.is_unreadable).filter(|it| *it.1).map(|it| *it.0)
    }
}

/// Runs `rewrite`. Any compaction on this thread meanwhile sees only what is wanted of these files.
pub(super) fn salvaging<T>(salvages: &mut [Salvage], rewrite: impl FnOnce() -> T) -> T {
    let raw = Vec::from_iter(salvages.iter_mut().map(|it| RawSalvage {
        file: it.file,
        table: it.table,
        wanted: it.wanted.as_ptr(),
        is_unreadable: it.is_unreadable.as_mut_ptr(),
        count: it.wanted.len(),
    }));
    // SAFETY: all that it points to stays until it has been taken back, and is not otherwise used.
    unsafe { quillmark_set_salvages(raw.as_ptr(), raw.len()) };
    let outcome = rewrite();
    // SAFETY: this points to nothing.
    unsafe { quillmark_set_salvages(null(), 0) };
    outcome
}
