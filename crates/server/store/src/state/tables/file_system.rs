//! Has RocksDB overwrite [`Spares`] in place of making new tables, and leave its old tables to them.
//!
//! That takes a `FileSystem` of our own, which is in `file_system.cc`. It decides nothing.

#![expect(unsafe_code, reason = "it calls, and is called by, file_system.cc")]

use super::spares::{Spares, Ticket};
use librocksdb_sys as sys;
use rocksdb::Env;
use std::{
    ffi::{CStr, OsStr, c_char},
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::Arc,
};

#[repr(C)]
struct Hooks {
    owner: *const Spares,
    take_spare: unsafe extern "C" fn(&Spares, *const c_char, *mut Ticket) -> bool,
    note_write: extern "C" fn(&Spares, usize),
    trim: unsafe extern "C" fn(&Spares, *const c_char, u64),
    note_overwritten: extern "C" fn(&Spares, Ticket),
    keep: unsafe extern "C" fn(&Spares, *const c_char) -> bool,
    release: unsafe extern "C" fn(*const Spares),
}

unsafe extern "C" {
    #[expect(improper_ctypes, reason = "the owner is only passed back")]
    fn quillmark_create_environment(hooks: &Hooks) -> *mut sys::rocksdb_env_t;
}

/// For the options of everything that writes or deletes tables.
pub(super) fn environment(spares: Arc<Spares>) -> Env {
    let owner = Arc::into_raw(spares);
    let hooks = Hooks { owner, take_spare, note_write, trim, note_overwritten, keep, release };
    // SAFETY: the environment is new. It copies the hooks, and releases the owner once, at its end.
    unsafe { Env::from_raw(quillmark_create_environment(&hooks)) }
}

/// # Safety
///
/// `text` must end in a zero, and outlive the path.
unsafe fn path<'a>(text: *const c_char) -> &'a Path {
    // SAFETY: the caller has promised it.
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(text) }.to_bytes()))
}

unsafe extern "C" fn take_spare(spares: &Spares, table: *const c_char, out: *mut Ticket) -> bool {
    // SAFETY: both outlive this call.
    unsafe { spares.take(path(table)).inspect(|&ticket| out.write(ticket)).is_some() }
}

extern "C" fn note_write(spares: &Spares, bytes: usize) {
    spares.note_write(bytes as u64);
}

unsafe extern "C" fn trim(spares: &Spares, table: *const c_char, bytes: u64) {
    // SAFETY: the name outlives this call.
    spares.trim(unsafe { path(table) }, bytes);
}

extern "C" fn note_overwritten(spares: &Spares, ticket: Ticket) {
    spares.note_gone(ticket);
}

unsafe extern "C" fn keep(spares: &Spares, table: *const c_char) -> bool {
    // SAFETY: the name outlives this call.
    spares.keep(unsafe { path(table) })
}

unsafe extern "C" fn release(spares: *const Spares) {
    // SAFETY: it came from `Arc::into_raw`, and is not used again.
    drop(unsafe { Arc::from_raw(spares) });
}
