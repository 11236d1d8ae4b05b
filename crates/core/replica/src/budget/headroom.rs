//! How much more a node's disk can take, with everything counted that is already on its way there.
//!
//! An entry in the log must be applied, whatever room is left by then, and again at every start. So
//! each is counted before it enters the log, on followers as on leaders, at the most that it may store.
//!
//! Only an expiry gives room back, and only the end of an intent frees what is reserved for it. So each has
//! some of its own beneath the headroom. What is reserved keeps a leader from beginning more, and keeps out no
//! other leader's entry: the step that would free it may lie behind that one.

use crossbeam_utils::CachePadded;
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
    /// What was unapplied then, and all that have been taken since.
    owed_bytes: CachePadded<AtomicU64>,
    /// What intents may come to store. The entries that commit them are small.
    reserved_bytes: AtomicU64,
    /// How much of that is about to be stored beneath the headroom.
    committing_bytes: AtomicU64,
    /// What this node has asked full disks to store, in all the groups that cannot commit without one.
    asked_bytes: AtomicU64,
    /// What is left for entries without which their groups can commit nothing, not even an expiry.
    for_blocking: AtomicU64,
    /// What is left for the steps of expiries.
    for_expiry: AtomicU64,
    /// What is left for the steps that end intents, for what those store, and for all that is owed.
    for_ending: AtomicU64,
}

impl Default for Headroom {
    fn default() -> Headroom {
        let (owed_bytes, reserved_bytes, committing_bytes) = Default::default();
        let (asked_bytes, for_blocking, for_expiry) = Default::default();
        Headroom {
            free_bytes: u64::MAX.into(),
            owed_bytes,
            reserved_bytes,
            committing_bytes,
            asked_bytes,
            for_blocking,
            for_expiry,
            for_ending: u64::MAX.into(),
        }
    }
}

impl Headroom {
    pub(crate) fn measure(&self, free_bytes: u64, unapplied_bytes: usize) {
        self.free_bytes.store(free_bytes, Relaxed);
        self.owed_bytes.store(unapplied_bytes as u64, Relaxed);
    }

    /// `passing_bytes` will be stored without this node taking more. Only they may keep out an entry that holds its group up.
    pub(crate) fn measure_beneath(&self, rooms: [u64; 3], passing_bytes: usize) {
        let [for_blocking, for_expiry, for_ending] = rooms;
        let committing = self.committing_bytes.load(Relaxed);
        self.for_blocking.store(for_blocking.saturating_sub(passing_bytes as u64), Relaxed);
        self.for_expiry.store(for_expiry, Relaxed);
        self.for_ending.store(for_ending.saturating_sub(committing), Relaxed);
    }

    /// Changes what one copy's intents have reserved. What they give up may be stored, and so is owed.
    pub(crate) fn reserve(&self, before: u32, after: u32) {
        if after < before {
            self.owed_bytes.fetch_add((before - after).into(), Relaxed);
        }
        resize(&self.reserved_bytes, before, after);
    }

    /// Changes how much of that [`Headroom::take_for_ending`] has let in. It counts until it is changed again.
    pub(crate) fn resize_committing(&self, before: u32, after: u32) {
        resize(&self.committing_bytes, before, after);
    }

    /// Counts `bytes` that full disks are asked to store, unless that would make more than `most`.
    pub(crate) fn ask(&self, bytes: u32, most: usize) -> bool {
        let add = |asked: u64| Some(asked + u64::from(bytes)).filter(|&it| it <= most as u64);
        self.asked_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    pub(crate) fn resize_asked(&self, before: u32, after: u32) {
        resize(&self.asked_bytes, before, after);
    }

    /// Whether a leader that commits so much still leaves room to follow another's commit.
    pub(crate) fn may_lead_commit(&self, bytes: u32) -> bool {
        let committing = self.committing_bytes.load(Relaxed);
        committing == 0 || committing + 2 * u64::from(bytes) <= self.for_ending.load(Relaxed)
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
        take_from(&self.for_blocking, bytes, 0)
    }

    /// The same for one step of an expiry.
    pub(crate) fn take_for_expiry(&self) -> bool {
        take_from(&self.for_expiry, EXPIRY_BYTES, 0)
    }

    /// The same for the end of an intent.
    pub(crate) fn take_for_ending(&self, bytes: usize) -> bool {
        take_from(&self.for_ending, bytes, self.owed_bytes.load(Relaxed))
    }

    /// Counts `bytes`, if they fit beside all that is reserved.
    pub(crate) fn take(&self, bytes: usize, claim: Claim) -> bool {
        self.take_beside(self.reserved_bytes(), bytes, claim)
    }

    /// Counts `bytes`, if they fit beside `reserved` ones.
    pub(crate) fn take_beside(&self, reserved: u64, bytes: usize, claim: Claim) -> bool {
        let limit = self.free_bytes.load(Relaxed) / claim as u64;
        let add = |owed: u64| Some(owed + bytes as u64).filter(|&owed| owed + reserved <= limit);
        self.owed_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }
}

fn resize(total: &AtomicU64, before: u32, after: u32) {
    total.fetch_add(u64::from(after).wrapping_sub(before.into()), Relaxed);
}

fn take_from(room: &AtomicU64, bytes: usize, owed: u64) -> bool {
    let take = |left: u64| left.checked_sub(bytes as u64).filter(|&left| left >= owed);
    room.fetch_update(Relaxed, Relaxed, take).is_ok()
}
