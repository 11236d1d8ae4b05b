//! Ends the process as soon as a write to RocksDB's manifest fails.
//!
//! A record whose sync has failed may be in the file all the same. Left to go on, RocksDB would
//! unlink the tables that the record adds, and the next start would find them missing.

#![expect(unsafe_code, reason = "the Rust crate has no event listeners")]

use crate::{error::fatal, state::database::table_writer::checked};
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::{ffi::c_void, ptr::null_mut};

/// `kManifestWrite` and `kManifestWriteNoWAL`, of RocksDB's `BackgroundErrorReason`.
const MANIFEST_REASONS: [u32; 2] = [4, 6];

pub(super) fn stop_if_manifest_fails(options: &mut Options) {
    // SAFETY: no callback uses its state, and the options take over the listener. RocksDB calls
    // each callback without looking whether there is one, so all are given.
    unsafe {
        let listener = sys::rocksdb_eventlistener_create(
            null_mut(),
            Some(forget),
            Some(ignore_job),
            Some(ignore_job),
            Some(ignore_job),
            Some(ignore_job),
            Some(ignore),
            Some(ignore),
            Some(ignore_job),
            Some(on_error),
            Some(ignore),
            Some(ignore),
        );
        sys::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
    }
}

unsafe extern "C" fn on_error(_: *mut c_void, reason: u32, status: *mut sys::rocksdb_status_ptr_t) {
    if MANIFEST_REASONS.contains(&reason) {
        // SAFETY: the status lives as long as this call.
        let outcome = checked(|error| unsafe { sys::rocksdb_status_ptr_get_error(status, error) });
        fatal("write the state store's manifest", outcome.err().unwrap_or_default());
    }
}

extern "C" fn forget(_: *mut c_void) {}

extern "C" fn ignore<T>(_: *mut c_void, _: *const T) {}

extern "C" fn ignore_job<T>(_: *mut c_void, _: *mut sys::rocksdb_t, _: *const T) {}
