//! RocksDB's files as of their last change, read without RocksDB's mutex.
//!
//! After any change to the files, a thread's next lookup takes that mutex. RocksDB holds it while it goes
//! through all its files, which takes milliseconds on a full node. So workers look in a *version* that is held
//! here. That shows all that a lookup would: nothing is written to the memtable, and the version is renewed
//! before the buffer lets go of a flush, or a staged copy is called durable.

#![expect(unsafe_code, reason = "it calls, and is called by, version.cc")]

use crate::state::file::File;
use bytes::Bytes;
use librocksdb_sys as sys;
use parking_lot::Mutex;
use rocksdb::{AsRawPtr, DB};
use std::{
    ffi::{c_int, c_void},
    mem, slice,
    sync::Arc,
    thread,
    time::Duration,
};

const READER_POLL: Duration = Duration::from_micros(200);

/// The version that was current at the last renewal.
pub(crate) struct Latest(Mutex<Arc<Version>>);

struct Version {
    database: Arc<DB>,
    raw: *mut c_void,
}

// SAFETY: a version never changes, and RocksDB itself reads and releases one on any thread.
unsafe impl Send for Version {}
// SAFETY: as above.
unsafe impl Sync for Version {}

#[repr(C)]
#[derive(Clone, Copy)]
struct RawBytes(*const u8, usize);

#[repr(C)]
struct RawFile {
    number: u64,
    level: c_int,
    first: RawBytes,
    last: RawBytes,
    bytes: u64,
    entries: u64,
    deletions: u64,
}

unsafe extern "C" {
    fn quillmark_hold_version(database: *mut sys::rocksdb_t) -> *mut c_void;
    fn quillmark_release_version(database: *mut sys::rocksdb_t, version: *mut c_void);
    fn quillmark_list_files(
        version: *mut c_void,
        files: *mut c_void,
        add: unsafe extern "C" fn(*mut c_void, &RawFile),
    );
    fn quillmark_get_cached(
        version: *mut c_void,
        key: RawBytes,
        found: *mut c_void,
        keep: unsafe extern "C" fn(*mut c_void, RawBytes),
    ) -> bool;
}

impl Latest {
    pub(super) fn new(database: &Arc<DB>) -> Latest {
        Latest(Mutex::new(Version::hold(database)))
    }

    /// Takes the current version, and returns its files. Calls must not overlap. May block.
    pub(crate) fn renew(&self, database: &Arc<DB>) -> Vec<File> {
        let (newer, mut files) = (Version::hold(database), Vec::<File>::new());
        // SAFETY: the version is held, and `add_file` is given what it expects.
        unsafe { quillmark_list_files(newer.raw, (&raw mut files).cast(), add_file) };
        let mut older = mem::replace(&mut *self.0.lock(), newer);
        // Releasing it takes the mutex, so that must not be left to a reader.
        while let Err(shared) = Arc::try_unwrap(older) {
            older = shared;
            thread::sleep(READER_POLL);
        }
        files
    }

    /// The value of an encoded key. `None` if that needs the disk.
    pub(crate) fn get_cached(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let (version, mut found) = (Arc::clone(&self.0.lock()), None::<Bytes>);
        let key = RawBytes(key.as_ptr(), key.len());
        // SAFETY: the version is held, the key outlives the call, and `keep` is given what it expects.
        unsafe { quillmark_get_cached(version.raw, key, (&raw mut found).cast(), keep) }
            .then_some(found)
    }
}

impl Version {
    fn hold(database: &Arc<DB>) -> Arc<Version> {
        // SAFETY: the database is open, and stays so for as long as the version is held.
        let raw = unsafe { quillmark_hold_version(database.as_raw_ptr()) };
        Arc::new(Version { database: Arc::clone(database), raw })
    }
}

impl Drop for Version {
    fn drop(&mut self) {
        // SAFETY: nothing else releases it.
        unsafe { quillmark_release_version(self.database.as_raw_ptr(), self.raw) }
    }
}

impl RawBytes {
    /// # Safety
    ///
    /// They must be alive.
    unsafe fn to_vec(self) -> Vec<u8> {
        // SAFETY: the caller has promised it.
        if self.1 == 0 {
            Vec::new()
        } else {
            unsafe { slice::from_raw_parts(self.0, self.1) }.into()
        }
    }
}

unsafe extern "C" fn add_file(files: *mut c_void, file: &RawFile) {
    let &RawFile { number, level, first, last, bytes, entries, deletions } = file;
    let name = format!("/{number:06}.sst");
    // SAFETY: `renew` has passed its list, and the keys live as long as the version.
    unsafe {
        let (first, last) = (first.to_vec(), last.to_vec());
        let file = File { name, level, first, last, bytes, entries, deletions };
        (*files.cast::<Vec<File>>()).push(file);
    }
}

unsafe extern "C" fn keep(found: *mut c_void, value: RawBytes) {
    // SAFETY: `get_cached` has passed its own variable, and the value lives as long as this call.
    unsafe { *found.cast::<Option<Bytes>>() = Some(value.to_vec().into()) }
}
