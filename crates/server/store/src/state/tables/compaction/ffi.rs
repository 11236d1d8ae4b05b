//! What compaction needs of RocksDB, and its Rust crate does not wrap.

use crate::state::database::table_writer::checked;
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, DB};
use std::{
    collections::BTreeMap,
    ffi::{CStr, CString},
    ptr::null_mut,
};

/// Merges the named files, and any that lie beneath them down to `level`, into files of
/// `file_bytes` at that level. It runs on the calling thread.
#[expect(unsafe_code, reason = "the Rust crate has no safe way to name the files of a compaction")]
pub(super) fn compact_files<'a>(
    database: &DB,
    names: impl Iterator<Item = &'a str>,
    level: i32,
    file_bytes: u64,
) -> Result<(), String> {
    let names: Vec<_> = names.map(|name| CString::new(name).expect("a name has no zero")).collect();
    let pointers: Vec<_> = names.iter().map(|name| name.as_ptr()).collect();
    // SAFETY: the database and the names outlive the call, which allows null for each output but
    // the error. The options are freed once, after their last use.
    checked(|error| unsafe {
        let options = sys::rocksdb_compaction_options_create();
        sys::rocksdb_compaction_options_set_output_file_size_limit(options, file_bytes);
        sys::rocksdb_compact_files(
            database.as_raw_ptr(),
            options,
            pointers.as_ptr(),
            pointers.len(),
            level,
            0,
            null_mut(),
            null_mut(),
            null_mut(),
            error,
        );
        sys::rocksdb_compaction_options_destroy(options);
    })
}

/// The lowest and highest sequence number in each file, by name.
#[expect(unsafe_code, reason = "the Rust crate leaves them out of its list of files")]
pub(super) fn sequence_numbers(database: &DB) -> BTreeMap<String, (u64, u64)> {
    // SAFETY: the list is read within its length, and freed after its last use.
    unsafe {
        let files = sys::rocksdb_livefiles(database.as_raw_ptr());
        let describe = |index| {
            let name = CStr::from_ptr(sys::rocksdb_livefiles_name(files, index));
            let lowest = sys::rocksdb_livefiles_smallest_seqno(files, index);
            let highest = sys::rocksdb_livefiles_largest_seqno(files, index);
            (name.to_string_lossy().into_owned(), (lowest, highest))
        };
        let numbers = (0..sys::rocksdb_livefiles_count(files)).map(describe).collect();
        sys::rocksdb_livefiles_destroy(files);
        numbers
    }
}
