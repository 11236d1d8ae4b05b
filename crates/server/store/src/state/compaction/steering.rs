//! Lets a compaction that is under way pass over copies unread, or stop.
//!
//! RocksDB lets a filter do both, but not through its C interface. So `steering.cc` wraps the filter,
//! and asks here about each value first.

#![expect(unsafe_code, reason = "it calls, and is called by, steering.cc")]

use crate::{
    room::RoomWatch,
    state::keys::{COPY_PREFIX_BYTES, number_in},
};
use librocksdb_sys as sys;
use rocksdb::{AsRawPtr, Options};
use std::{cell::RefCell, collections::BTreeSet, slice, sync::Arc};

thread_local! {
    /// RocksDB runs a compaction on the thread that asks for it, and passes nothing of ours along.
    static STEERING: RefCell<Option<Steering>> = const { RefCell::new(None) };
}

/// What one compaction goes by.
pub(super) struct Steering {
    /// The numbers of the copies to drop without reading them, since they may hold a bad block.
    pub(super) skipped: Arc<BTreeSet<u64>>,
    pub(super) room: Arc<RoomWatch>,
    /// It stops if less than this is free.
    pub(super) floor_bytes: u64,
    pub(super) has_stopped: bool,
}

#[repr(C)]
struct Course {
    turn: Turn,
    skip_until: [u8; COPY_PREFIX_BYTES],
}

#[repr(u8)]
enum Turn {
    #[expect(dead_code, reason = "steering.cc begins with it")]
    GoOn,
    Skip,
    Stop,
}

unsafe extern "C" {
    fn quillmark_steer_compactions(
        options: *mut sys::rocksdb_options_t,
        steer: unsafe extern "C" fn(*const u8, usize, &mut Course),
    );
}

/// The options must already have their filter.
pub(in crate::state) fn allow_steering(options: &mut Options) {
    // SAFETY: the options are alive, and nothing else is using them.
    unsafe { quillmark_steer_compactions(options.as_raw_ptr(), steer) }
}

impl Steering {
    /// Runs a compaction, and also returns whether it was stopped. It has then failed, and changed nothing.
    pub(super) fn run<T>(self, compact: impl FnOnce() -> T) -> (T, bool) {
        STEERING.set(Some(self));
        let outcome = compact();
        (outcome, STEERING.take().is_some_and(|it| it.has_stopped))
    }

    fn steer(&mut self, key: &[u8], course: &mut Course) {
        if self.room.free_bytes() < self.floor_bytes {
            (self.has_stopped, course.turn) = (true, Turn::Stop);
        } else if let Some(number) = number_in(key).filter(|it| self.skipped.contains(it)) {
            // Straight past its neighbours too, since one block may hold the ends of both.
            let next = (number..).find(|it| !self.skipped.contains(it)).expect("some are not");
            course.skip_until[0] = key[0];
            course.skip_until[1..].copy_from_slice(&next.to_be_bytes());
            course.turn = Turn::Skip;
        }
    }
}

unsafe extern "C" fn steer(key: *const u8, key_bytes: usize, course: &mut Course) {
    // SAFETY: RocksDB keeps the key until its filter returns.
    let key = unsafe { slice::from_raw_parts(key, key_bytes) };
    STEERING.with_borrow_mut(|steering| steering.as_mut().map(|it| it.steer(key, course)));
}
