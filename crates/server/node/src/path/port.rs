//! How other threads call a lane.

use super::synced::Announcer;
use parking_lot::Mutex;
use quillmark_runtime::AfterSync;
use std::{
    mem,
    sync::atomic::{
        AtomicBool, AtomicU64,
        Ordering::{AcqRel, Acquire, Release},
    },
};
use tokio::sync::Notify;

/// Ringing it costs no system call unless its lane is idle. Aligned, since that lane changes it all the time.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Port {
    rung: Notify,
    /// Whether the log or the links have been given something that this lane has yet to flush.
    has_output: AtomicBool,
    /// Its groups' jobs that are durable, in the order written.
    synced: Mutex<Vec<AfterSync>>,
    has_synced: AtomicBool,
    /// Held by whoever announces those, so that they keep their order. Nobody waits for it.
    pub(super) announcer: Mutex<Announcer>,
    /// The sum of the squares of its recent rounds' lengths, in microseconds.
    pub(super) squared_rounds: AtomicU64,
}

impl Port {
    /// Groups are ready.
    pub(crate) fn ring(&self) {
        self.rung.notify_one();
    }

    /// Something has been queued for the log or the links.
    pub(super) fn ring_for_output(&self) {
        if !self.has_output.swap(true, AcqRel) {
            self.ring();
        }
    }

    /// Hands over jobs that are durable.
    pub(super) fn publish(&self, jobs: impl Iterator<Item = AfterSync>) {
        let mut synced = self.synced.lock();
        synced.extend(jobs);
        self.has_synced.store(true, Release);
    }
}

/// The lane's side.
impl Port {
    /// It may also end for a ring that has been attended to already.
    pub(super) async fn rung(&self) {
        self.rung.notified().await;
    }

    pub(super) fn has_news(&self) -> bool {
        self.has_output.load(Acquire) || self.has_synced()
    }

    pub(super) fn has_synced(&self) -> bool {
        self.has_synced.load(Acquire)
    }

    /// Whether there is output, which the caller must then flush.
    pub(super) fn take_output(&self) -> bool {
        self.has_output.load(Acquire) && self.has_output.swap(false, AcqRel)
    }

    /// Swaps the jobs that are durable into `empty`.
    pub(super) fn take_synced(&self, empty: &mut Vec<AfterSync>) {
        let mut synced = self.synced.lock();
        self.has_synced.store(false, Release);
        mem::swap(&mut *synced, empty);
    }
}
