//! Lets a compaction that is under way stop.
//!
//! RocksDB lets a filter do that, but not through its C interface. So `steering.cc` wraps the filter,
//! and asks here before each value.

#![expect(unsafe_code, reason = "it calls, and is called by, steering.cc")]

use crate::space::watch::RoomWatch;
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::{cell::RefCell, sync::Arc};

thread_local! {
    /// RocksDB runs a compaction on the thread that asks for it, and passes nothing of ours along.
    static STEERING: RefCell<Option<Steering>> = const { RefCell::new(None) };
}

/// What one compaction goes by.
pub(super) struct Steering {
    pub(super) room: Arc<RoomWatch>,
    /// It stops if less than this is free.
    pub(super) floor_bytes: u64,
    pub(super) has_stopped: bool,
}

unsafe extern "C" {
    fn quillmark_steer_compactions(
        options: *mut sys::rocksdb_options_t,
        must_stop: extern "C" fn() -> bool,
    );
}

/// The options must already have their filter.
pub(in crate::state) fn allow_steering(options: &mut Options) {
    // SAFETY: the options are alive, and nothing else is using them.
    unsafe { quillmark_steer_compactions(options.as_raw_ptr(), must_stop) }
}

impl Steering {
    /// Runs a compaction, and also returns whether it was stopped. It has then failed, and changed nothing.
    pub(super) fn run<T>(self, compact: impl FnOnce() -> T) -> (T, bool) {
        STEERING.set(Some(self));
        let outcome = compact();
        (outcome, STEERING.take().is_some_and(|it| it.has_stopped))
    }
}

extern "C" fn must_stop() -> bool {
    STEERING.with_borrow_mut(|steering| {
        steering.as_mut().is_some_and(|it| {
            it.has_stopped |= it.room.free_bytes() < it.floor_bytes;
            it.has_stopped
        })
    })
}
