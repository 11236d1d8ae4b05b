//! How other threads call the pollers.

use super::poller::MAX_POLLERS;
use std::{
    cell::Cell,
    sync::atomic::{
        AtomicBool,
        Ordering::{AcqRel, Acquire},
    },
};
use tokio::sync::Notify;

thread_local! {
    static WILL_FLUSH: Cell<bool> = const { Cell::new(false) };
}

/// Ringing it costs no system call unless that poller is idle.
#[derive(Default)]
pub(crate) struct Wakeup {
    rung: [Notify; MAX_POLLERS],
    /// Whether the log or the links have been given something that a poller has yet to flush.
    has_output: AtomicBool,
}

/// Runs `work`, whose output the caller will flush, so that no poller is woken for that.
pub(super) fn flushing_own_output(work: impl FnOnce()) {
    WILL_FLUSH.set(true);
    work();
    WILL_FLUSH.set(false);
}

impl Wakeup {
    /// Groups are ready.
    pub(crate) fn ring(&self, poller: usize) {
        self.rung[poller].notify_one();
    }

    /// Something has been queued for the log or the links.
    pub(crate) fn ring_for_output(&self) {
        if !WILL_FLUSH.get() && !self.has_output.swap(true, AcqRel) {
            self.ring(0);
        }
    }
}

/// The pollers' side.
impl Wakeup {
    /// It may also end for a ring that has been attended to already.
    pub(super) async fn rung(&self, poller: usize) {
        self.rung[poller].notified().await;
    }

    pub(super) fn has_output(&self) -> bool {
        self.has_output.load(Acquire)
    }

    /// Must come before each flush.
    pub(super) fn clear_output(&self) {
        if self.has_output() {
            self.has_output.swap(false, AcqRel);
        }
    }
}
