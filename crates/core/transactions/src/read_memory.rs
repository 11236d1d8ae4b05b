//! The memory for what reads of several accounts find.
//!
//! A pass is charged for the most that it could find before it asks, and waits its turn for that. One that waits for
//! a late group moves to a second allowance, so that it holds up no other.

use quillmark_proto::limits::{BATCH_BYTES, LEGS};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Each allowance holds the largest pass.
const MAX_BYTES: usize = LEGS * BATCH_BYTES;
const MOST_WAITING: usize = 2_048;

#[derive(Default)]
pub(crate) struct ReadMemory {
    /// By the owners of the reads.
    charges: FxHashMap<u64, Charge>,
    /// Of those that are not late, and of those that are.
    bytes: [usize; 2],
    /// Each with the bytes that it needs.
    waiting: VecDeque<(u64, usize)>,
}

#[derive(Default, Clone, Copy)]
pub(crate) struct Charge {
    pub(crate) bytes: usize,
    pub(crate) is_late: bool,
}

impl ReadMemory {
    pub(crate) fn is_idle(&self) -> bool {
        self.charges.is_empty() && self.waiting.is_empty()
    }

    /// A read that `needs_stopped_group` would keep its charge until it is late, so it may not use the second half.
    pub(crate) fn is_crowded(&self, needs_stopped_group: bool) -> bool {
        let is_half_full = self.bytes[0] >= MAX_BYTES / 2 || !self.waiting.is_empty();
        self.waiting.len() >= MOST_WAITING || needs_stopped_group && is_half_full
    }

    /// A read that `has_begun` goes first, since it may be holding writes back.
    pub(crate) fn queue(&mut self, owner: u64, bytes: usize, has_begun: bool) {
        self.waiting.insert(if has_begun { 0 } else { self.waiting.len() }, (owner, bytes));
    }

    /// A read that there is now room for. It must be charged before the next is asked for.
    pub(crate) fn next(&mut self) -> Option<u64> {
        let room = MAX_BYTES.saturating_sub(self.bytes[0]);
        self.waiting.pop_front_if(|(_, bytes)| *bytes <= room).map(|(owner, _)| owner)
    }

    /// Replaces a read's charge. Returns false, and leaves it none, if that does not fit.
    pub(crate) fn charge(&mut self, owner: u64, charge: Charge) -> bool {
        if let Some(old) = self.charges.remove(&owner) {
            self.bytes[usize::from(old.is_late)] -= old.bytes;
        }
        let taken = &mut self.bytes[usize::from(charge.is_late)];
        let fits = *taken + charge.bytes <= MAX_BYTES;
        if fits && charge.bytes > 0 {
            *taken += charge.bytes;
            self.charges.insert(owner, charge);
        }
        fits
    }
}
