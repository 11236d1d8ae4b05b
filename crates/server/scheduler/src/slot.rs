//! All that the scheduler keeps for one group, in one piece of memory.

use crate::{mailbox::Mailbox, sync::Mutex};
use std::sync::atomic::{
    AtomicBool, AtomicU32, AtomicU64,
    Ordering::{AcqRel, Acquire, Relaxed, Release},
};

/// The place of a [`Slot`] in its table. Queues and timers hold this, and no counted reference.
pub(crate) type SlotId = u32;

#[repr(C, align(64))]
pub(crate) struct Slot<S, M> {
    pub(crate) head: Head<M>,
    key: AtomicU64,
    pub(crate) state: Mutex<Option<S>>,
}

/// What a sender touches, which lies in two lines of the cache.
pub(crate) struct Head<M> {
    /// Never held during a turn, so a sender never waits for one.
    mailbox: Mutex<Mailbox<M>>,
    pub(crate) affinity: Affinity,
    /// What [`Mailbox::is_idle`] said after the last change.
    is_idle: AtomicBool,
}

impl<S, M> Default for Slot<S, M> {
    fn default() -> Slot<S, M> {
        let mailbox = Mutex::new(Mailbox::new());
        let head = Head { mailbox, affinity: Affinity::default(), is_idle: true.into() };
        Slot { head, key: 0.into(), state: Mutex::new(None) }
    }
}

impl<S, M> Slot<S, M> {
    pub(crate) fn key(&self) -> u64 {
        self.key.load(Relaxed)
    }

    /// Must come before the slot can be found.
    pub(crate) fn set_key(&self, key: u64) {
        self.key.store(key, Relaxed);
    }
}

impl<M> Head<M> {
    pub(crate) fn change<R>(&self, change: impl FnOnce(&mut Mailbox<M>) -> R) -> R {
        let mut mailbox = self.mailbox.lock();
        let outcome = change(&mut mailbox);
        self.is_idle.store(mailbox.is_idle(), Release);
        outcome
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.is_idle.load(Acquire)
    }
}

/// The lane that a group belongs to for now, in the low byte, and how many pins hold it there.
#[derive(Default)]
pub(crate) struct Affinity(AtomicU32);

const PIN: u32 = 1 << u8::BITS;

impl Affinity {
    pub(crate) fn lane(&self) -> u8 {
        self.0.load(Acquire) as u8
    }

    /// Does nothing while it is pinned.
    pub(crate) fn move_to(&self, lane: u8) {
        let before = self.0.load(Relaxed);
        if before < PIN && before != u32::from(lane) {
            _ = self.0.compare_exchange(before, lane.into(), AcqRel, Relaxed);
        }
    }

    pub(crate) fn pin(&self) -> u8 {
        self.0.fetch_add(PIN, AcqRel) as u8
    }

    pub(crate) fn unpin(&self) {
        assert!(self.0.fetch_sub(PIN, AcqRel) >= PIN, "a group was unpinned twice");
    }
}
