//! How other threads call the poller.

use parking_lot::{Condvar, Mutex};
use std::{
    ops::Range,
    sync::atomic::{
        AtomicBool,
        Ordering::{AcqRel, Acquire},
    },
    time::Instant,
};
use tokio::sync::Notify;

/// Ringing it costs no system call unless the poller is idle.
#[derive(Default)]
pub(crate) struct Wakeup {
    rung: Notify,
    /// Whether the log or the links have been given something since the poller last flushed them.
    has_output: AtomicBool,
    /// While the poller rests, from when a sync may end that.
    may_rise_at: Mutex<Option<Instant>>,
    risen: Condvar,
}

impl Wakeup {
    /// Groups are ready.
    pub(crate) fn ring(&self) {
        self.rung.notify_one();
    }

    /// A sync has ended, which may end the poller's rest.
    pub(crate) fn ring_for_sync(&self) {
        self.ring();
        if self.may_rise_at.lock().is_some_and(|at| at <= Instant::now()) {
            self.risen.notify_one();
        }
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

    /// Sleeps until a sync ends within `time`, or else until that is over.
    pub(super) fn rest(&self, time: Range<Instant>) {
        let mut may_rise_at = self.may_rise_at.lock();
        *may_rise_at = Some(time.start);
        self.risen.wait_until(&mut may_rise_at, time.end);
    }

    pub(super) fn has_output(&self) -> bool {
        self.has_output.load(Acquire)
    }

    /// Must come before each flush.
    pub(super) fn clear_output(&self) {
        self.has_output.swap(false, AcqRel);
    }
}
