//! Tombstone compaction: rewrites a file without the deletions that hide nothing.
//!
//! RocksDB drops a deletion only if no deeper file's range includes it. Above a large run that is never so, and
//! a queue's would pile up until the next merge into the bottom. The filters can tell that the jobs are gone.

#![expect(unsafe_code, reason = "it calls, and is called by, tombstones.cc")]

use std::{ffi::c_void, ptr::null, slice};

type Judge<'a> = &'a mut dyn FnMut(&[u8]) -> bool;

#[repr(C)]
struct TombstoneFilter {
    file: u64,
    judge: *mut c_void,
    is_needless: unsafe extern "C" fn(*mut c_void, *const u8, usize) -> bool,
}

unsafe extern "C" {
    fn quillmark_set_tombstone_filter(filter: *const TombstoneFilter);
}

/// Runs `rewrite`, which must compact this file alone. It does not see the deletion of a key that `is_needless`.
pub(super) fn without_tombstones<T>(
    file: u64,
    mut is_needless: Judge,
    rewrite: impl FnOnce() -> T,
) -> T {
    let filter = TombstoneFilter { file, judge: (&raw mut is_needless).cast(), is_needless: ask };
    // SAFETY: all that it points to stays until it has been taken back, and is not otherwise used.
    unsafe { quillmark_set_tombstone_filter(&raw const filter) };
    let outcome = rewrite();
    // SAFETY: this points to nothing.
    unsafe { quillmark_set_tombstone_filter(null()) };
    outcome
}

unsafe extern "C" fn ask(judge: *mut c_void, key: *const u8, bytes: usize) -> bool {
    // SAFETY: `without_tombstones` has passed its own closure, and the key outlives this call.
    unsafe { (*judge.cast::<Judge>())(slice::from_raw_parts(key, bytes)) }
}
