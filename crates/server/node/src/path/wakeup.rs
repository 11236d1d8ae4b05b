//! How other threads call the poller.

use std::sync::atomic::{
    AtomicBool,
    Ordering::{AcqRel, Acquire},
};
use tokio::sync::Notify;

/// Ringing it costs no system call unless the poller is idle.
#[derive(Default)]
pub(crate) struct Wakeup {
    rung: Notify,
    /// Whether the log or the links have been given something since the poller last flushed them.
    has_output: AtomicBool,
}

impl Wakeup {
    /// Groups are ready.
    pub(crate) fn ring(&self) {
        self.rung.notify_one();
    }

    /// Something has been queued for the log or the links.
    pub(crate) fn ring_for_output(&self) {
        if !self.has_output.swap(true, AcqRel) {
            self.ring();
        }
    }
}

/// The poller's side.
impl Wakeup {
    /// It may also end for a ring that has been attended to already.
    pub(super) async fn rung(&self) {
        self.rung.notified().await;
    }

    pub(super) fn has_output(&self) -> bool {
        self.has_output.load(Acquire)
    }

    /// Must come before each flush.
    pub(super) fn clear_output(&self) {
        self.has_output.swap(false, AcqRel);
    }
}
