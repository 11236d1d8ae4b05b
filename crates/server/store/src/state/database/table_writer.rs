//! Writes one sorted file. The Rust crate's writer cannot be told how to use the disk.

#![expect(unsafe_code, reason = "the Rust crate hides the file options of its writer")]

use crate::files::REQUEST_BYTES;
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::{
    ffi::{CStr, CString, c_char},
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr::null_mut,
};

pub(crate) struct TableWriter(*mut sys::rocksdb_sstfilewriter_t);

impl TableWriter {
    pub(crate) fn create(
        path: &Path,
        options: &Options,
        is_direct: bool,
    ) -> Result<TableWriter, String> {
        let path = CString::new(path.as_os_str().as_bytes()).map_err(|error| error.to_string())?;
        // SAFETY: the writer copies both kinds of options, and the path outlives the call.
        unsafe {
            let files = sys::rocksdb_envoptions_create();
            sys::rocksdb_envoptions_set_use_direct_writes(files, is_direct.into());
            sys::rocksdb_envoptions_set_writable_file_max_buffer_size(files, REQUEST_BYTES as _);
            sys::rocksdb_envoptions_set_bytes_per_sync(files, REQUEST_BYTES as _);
            sys::rocksdb_envoptions_set_strict_bytes_per_sync(files, 1);
            sys::rocksdb_envoptions_set_allow_fallocate(files, 0);
            let writer =
                TableWriter(sys::rocksdb_sstfilewriter_create(files, options.as_raw_ptr()));
            sys::rocksdb_envoptions_destroy(files);
            checked(|error| sys::rocksdb_sstfilewriter_open(writer.0, path.as_ptr(), error))?;
            Ok(writer)
        }
    }

    /// Adds a value, or a deletion. Keys must ascend.
    pub(crate) fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), String> {
        let (key, key_bytes) = (key.as_ptr().cast(), key.len());
        // SAFETY: the writer is alive, and copies what it is given.
        checked(|error| unsafe {
            match value {
                Some(value) => {
                    let (value, bytes) = (value.as_ptr().cast(), value.len());
                    sys::rocksdb_sstfilewriter_put(self.0, key, key_bytes, value, bytes, error)
                }
                None => sys::rocksdb_sstfilewriter_delete(self.0, key, key_bytes, error),
            }
        })
    }

    pub(crate) fn file_bytes(&self) -> u64 {
        let mut bytes = 0;
        // SAFETY: the writer is alive.
        unsafe { sys::rocksdb_sstfilewriter_file_size(self.0, &raw mut bytes) };
        bytes
    }

    /// Ends the file, and syncs it.
    pub(crate) fn finish(self) -> Result<(), String> {
        // SAFETY: the writer is alive.
        checked(|error| unsafe { sys::rocksdb_sstfilewriter_finish(self.0, error) })
    }
}

impl Drop for TableWriter {
    fn drop(&mut self) {
        // SAFETY: nothing else frees it.
        unsafe { sys::rocksdb_sstfilewriter_destroy(self.0) }
    }
}

/// Makes a call that reports failure by allocating a message.
pub(crate) fn checked(call: impl FnOnce(*mut *mut c_char)) -> Result<(), String> {
    let mut error = null_mut();
    call(&raw mut error);
    if error.is_null() {
        return Ok(());
    }
    // SAFETY: RocksDB has left a string there, which is ours to free.
    unsafe {
        let message = CStr::from_ptr(error).to_string_lossy().into_owned();
        sys::rocksdb_free(error.cast());
        Err(message)
    }
}
