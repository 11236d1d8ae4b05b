//! Cancels a running compaction when the disk is nearly full.
//!
//! RocksDB lets a filter do that, but not through its C interface. So `cancellation.cc` wraps the
//! filter, and asks here before each value.

#![expect(unsafe_code, reason = "it calls, and is called by, cancellation.cc")]

use crate::space::monitor::SpaceMonitor;
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::{cell::RefCell, sync::Arc};

thread_local! {
    /// RocksDB runs a compaction on the thread that asks for it, and passes nothing of ours along.
    static CANCELLATION: RefCell<Option<Cancellation>> = const { RefCell::new(None) };
}

/// When one compaction must stop.
pub(super) struct Cancellation {
    pub(super) room: Arc<SpaceMonitor>,
    /// It stops if less than this is free.
    pub(super) floor_bytes: u64,
    pub(super) has_stopped: bool,
}

unsafe extern "C" {
    fn quillmark_allow_cancellation(
        options: *mut sys::rocksdb_options_t,
        must_stop: extern "C" fn() -> bool,
    );
}

/// The options must already have their filter.
pub(in crate::state) fn allow_cancellation(options: &mut Options) {
    // SAFETY: the options are alive, and nothing else is using them.
    unsafe { quillmark_allow_cancellation(options.as_raw_ptr(), must_stop) }
}

impl Cancellation {
    /// Runs a compaction, and also returns whether it was stopped. It has then failed, and changed nothing.
    pub(super) fn run<T>(self, compact: impl FnOnce() -> T) -> (T, bool) {
        CANCELLATION.set(Some(self));
        let outcome = compact();
        (outcome, CANCELLATION.take().is_some_and(|it| it.has_stopped))
    }
}

extern "C" fn must_stop() -> bool {
    CANCELLATION.with_borrow_mut(|cancellation| {
        cancellation.as_mut().is_some_and(|it| {
            it.has_stopped |= it.room.free_bytes() < it.floor_bytes;
            it.has_stopped
        })
    })
}
