//! How much more a node's disk can take, with everything counted that is already on its way there.
//!
//! An entry in the log must be applied, whatever room is left by then, and again at every start. So
//! each is counted before it enters the log, on followers as on leaders, at the most that it may store.
//!
//! Only expiry gives room back, so it has some of its own beneath the headroom.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The cutoffs of as many accounts as one step of an expiry takes, with the longest names.
const EXPIRY_BYTES: usize = 160 << 10;

/// Who wants room. Each may fill only one part in so many of it.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Claim {
    /// Another leader's entry that mostly moves values. They take room only in a table and in history.
    Move = 2,
    /// Its other entries. Each may take room in the log, in a checkpoint, in a table and in history.
    Follow = 4,
    /// A write that frees space, or a small one on its own. Leaders get less than followers, or
    /// nodes that were full of their own entries would wait for each other for ever.
    Modest = 5,
    /// Any other write.
    Grow = 10,
}

#[derive(Debug)]
pub(crate) struct Headroom {
    /// As last measured.
    free_bytes: AtomicU64,
    /// What was unapplied or reserved then, and all that have been taken since.
    owed_bytes: AtomicU64,
    /// What intents may come to store. The entries that end them are small, and cannot be refused.
    reserved_bytes: AtomicU64,
    /// What is left for entries without which their groups can commit nothing, not even an expiry.
    for_blocking: AtomicU64,
    /// What is left for the steps of expiries.
    for_expiry: AtomicU64,
}

impl Default for Headroom {
    fn default() -> Headroom {
        let (owed_bytes, reserved_bytes, for_blocking, for_expiry) = Default::default();
        Headroom {
            free_bytes: u64::MAX.into(),
            owed_bytes,
            reserved_bytes,
            for_blocking,
            for_expiry,
        }
    }
}

impl Headroom {
    pub(crate) fn measure(&self, free_bytes: u64, unapplied_bytes: usize) {
        self.free_bytes.store(free_bytes, Relaxed);
        self.owed_bytes.store(unapplied_bytes as u64 + self.reserved_bytes.load(Relaxed), Relaxed);
    }

    pub(crate) fn measure_beneath(&self, for_blocking: u64, for_expiry: u64) {
        self.for_blocking.store(for_blocking, Relaxed);
        self.for_expiry.store(for_expiry, Relaxed);
    }

    /// Changes what one copy's intents have reserved. Until the next measurement, their own entries count for that.
    pub(crate) fn reserve(&self, before: u32, after: u32) {
        self.reserved_bytes.fetch_add(u64::from(after).wrapping_sub(before.into()), Relaxed);
    }

    pub(crate) fn reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }

    pub(crate) fn is_gone(&self) -> bool {
        self.free_bytes.load(Relaxed) == 0
    }

    /// Whether `bytes` would not fit even alone.
    pub(crate) fn is_too_small_for(&self, bytes: usize, claim: Claim) -> bool {
        self.free_bytes.load(Relaxed) / (claim as u64) < bytes as u64
    }

    /// Counts entries that hold their group up, if they fit beneath the headroom.
    pub(crate) fn take_for_blocking(&self, bytes: usize) -> bool {
        take_from(&self.for_blocking, bytes)
    }

    /// The same for one step of an expiry.
    pub(crate) fn take_for_expiry(&self) -> bool {
        take_from(&self.for_expiry, EXPIRY_BYTES)
    }

    /// Counts `bytes`, if they fit.
    pub(crate) fn take(&self, bytes: usize, claim: Claim) -> bool {
        let limit = self.free_bytes.load(Relaxed) / claim as u64;
        let add = |owed: u64| Some(owed + bytes as u64).filter(|&owed| owed <= limit);
        self.owed_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }
}

fn take_from(room: &AtomicU64, bytes: usize) -> bool {
    room.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes as u64)).is_ok()
}
