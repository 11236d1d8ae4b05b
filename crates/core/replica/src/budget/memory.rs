//! Counts the memory that a node's replicas hold, and says what more it has room for.
//!
//! Entries in memory have yet to reach the disk, so the disk's headroom is set from here too.

use super::Budget;
use crossbeam_utils::CachePadded;
use quillmark_proto::limits::VALUE_BYTES;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The memory that one group's log takes.
#[derive(Debug, Default, Clone, Copy, Hash)]
pub(crate) struct LogBytes {
    /// Entries that cannot be dropped, since they are not yet both committed and durable here.
    pub(crate) pending: usize,
    /// Entries that are kept only for members that lag.
    pub(crate) retained: usize,
    /// Those of `pending` that the applier has yet to draft.
    pub(crate) undrafted: usize,
    /// Whether `pending` must wait for a leader or a majority. Such a group takes no more.
    pub(crate) is_stranded: bool,
    /// Whether it is much, and waits only for another node that leads.
    pub(crate) is_followed: bool,
}

impl LogBytes {
    #[inline]
    fn stranded(self) -> usize {
        if self.is_stranded { self.pending } else { 0 }
    }

    #[inline]
    fn followed(self) -> usize {
        if self.is_followed { self.pending } else { 0 }
    }
}

/// Whose large replies are held. Each kind has its own share: a read that finds no room can be sent
/// again, and a write is left with an unknown outcome.
#[derive(Clone, Copy)]
pub(crate) enum Holder {
    Write,
    Read,
}

/// Counts a reply, or a write that has yet to be proposed, against a [`Budget`] until it is
/// dropped.
pub(crate) struct HeldBytes(Arc<AtomicUsize>, usize);

impl Drop for HeldBytes {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// The bytes that are held, by their use.
#[derive(Debug, Default)]
pub(super) struct Memory {
    /// Every write changes these two. They are padded, or each would take the other fields out of
    /// every core's cache.
    pending_bytes: CachePadded<AtomicUsize>,
    retained_bytes: CachePadded<AtomicUsize>,
    stranded_bytes: AtomicUsize,
    undrafted_bytes: AtomicUsize,
    followed_bytes: AtomicUsize,
    /// What the oversized writes in groups' queues will take, once they are proposed.
    promised_bytes: Arc<AtomicUsize>,
    /// What large intents will take as they end.
    intended_bytes: AtomicUsize,
    /// Entries on their way to the store, and reads that wait at appliers.
    applying_bytes: AtomicUsize,
    /// Spooled entries from other nodes that are still in mailboxes.
    arriving_bytes: AtomicUsize,
    /// Large replies that wait for a second copy, by their [`Holder`].
    held_bytes: [Arc<AtomicUsize>; 2],
    index_bytes: AtomicUsize,
}

impl Budget {
    /// Legs up to this size have at least [`Self::ROOM_FOR_SMALL_LEGS`], which no single
    /// transaction fills.
    const SMALL_LEG_BYTES: usize = 4 * VALUE_BYTES;
    const ROOM_FOR_SMALL_LEGS: usize = 24 << 20;

    /// Memory held by entries, in logs and on their way to being applied.
    #[inline]
    pub fn entry_bytes(&self) -> usize {
        self.needed_bytes() + self.memory.retained_bytes.load(Relaxed)
    }

    /// Memory held by entries that cannot be dropped.
    #[inline]
    fn needed_bytes(&self) -> usize {
        self.memory.pending_bytes.load(Relaxed) + self.memory.applying_bytes.load(Relaxed)
    }

    /// Notes that a group's log has changed in size.
    #[inline]
    pub(crate) fn resize_log(&self, before: LogBytes, after: LogBytes) {
        resize(&self.memory.pending_bytes, before.pending, after.pending);
        resize(&self.memory.retained_bytes, before.retained, after.retained);
        resize(&self.memory.stranded_bytes, before.stranded(), after.stranded());
        resize(&self.memory.undrafted_bytes, before.undrafted, after.undrafted);
        resize(&self.memory.followed_bytes, before.followed(), after.followed());
    }

    pub(crate) fn resize_intents(&self, before: usize, after: usize) {
        resize(&self.memory.intended_bytes, before, after);
    }

    #[inline]
    pub(crate) fn resize_index(&self, before: usize, after: usize) {
        resize(&self.memory.index_bytes, before, after);
    }

    /// Memory held by the indexes of outcomes.
    #[inline]
    pub fn index_bytes(&self) -> usize {
        self.memory.index_bytes.load(Relaxed)
    }

    /// Counts spooled entries until their [`Input::Spooled`](crate::Input::Spooled) has been read.
    pub fn begin_arriving(&self, bytes: usize) {
        self.memory.arriving_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn finish_arriving(&self, bytes: usize) {
        self.memory.arriving_bytes.fetch_sub(bytes, Relaxed);
    }

    #[inline]
    pub(crate) fn begin_applying(&self, bytes: usize) {
        self.memory.applying_bytes.fetch_add(bytes, Relaxed);
    }

    #[inline]
    pub(crate) fn finish_applying(&self, bytes: usize) {
        self.memory.applying_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Counts a large reply that must wait for a second copy, unless such replies take too much
    /// already.
    pub(crate) fn hold_reply(&self, holder: Holder, bytes: usize) -> Option<HeldBytes> {
        let count = &self.memory.held_bytes[holder as usize];
        let before = count.fetch_add(bytes, Relaxed);
        let held = HeldBytes(count.clone(), bytes);
        (before <= self.limits.entry_bytes / 2).then_some(held)
    }

    #[inline]
    pub(crate) fn may_retain(&self) -> bool {
        self.entry_bytes() < self.limits.retained_bytes
    }

    /// A group that sleeps drops nothing when memory runs short, so what it keeps comes on top.
    pub(crate) fn may_retain_asleep(&self) -> bool {
        self.memory.retained_bytes.load(Relaxed) <= self.limits.entry_bytes / 8
    }

    pub(crate) fn may_retain_for_catch_up(&self) -> bool {
        self.entry_bytes() < self.limits.entry_bytes
    }

    /// Whether to refuse requests. Retained entries never count: they can go to the spool.
    pub(crate) fn is_exhausted(&self) -> bool {
        !self.is_within(0, self.limits.entry_bytes)
    }

    /// Whether held replies, the entries that cannot be dropped and `more` take less than `limit`.
    /// Stranded ones may stay for any time, so they count for only so much. But each further loss
    /// of a majority can add to them, so what they take beyond one and a half times the memory for
    /// entries counts again.
    fn is_within(&self, more: usize, limit: usize) -> bool {
        let most = self.limits.entry_bytes.saturating_add(self.limits.entry_bytes / 2);
        let excused =
            self.memory.stranded_bytes.load(Relaxed).min(most).saturating_sub(limit - limit / 8);
        (self.needed_bytes() + self.reply_bytes()).saturating_sub(excused) + more < limit
    }

    /// Memory held by large replies that wait for a second copy.
    pub fn reply_bytes(&self) -> usize {
        self.memory.held_bytes.iter().map(|it| it.load(Relaxed)).sum()
    }

    /// Counts an oversized write, if there is room for one. What it stores is copied several times
    /// on its way.
    ///
    /// A leg's values move only as its intent ends, which cannot be refused, so the intents count
    /// against it.
    pub(crate) fn promise(&self, bytes: usize, is_leg: bool) -> Option<HeldBytes> {
        let before = self.memory.promised_bytes.fetch_add(bytes, Relaxed);
        let held = HeldBytes(self.memory.promised_bytes.clone(), bytes);
        let (mut more, mut limit) = (before, self.room_for_oversized());
        if is_leg {
            more += self.memory.intended_bytes.load(Relaxed);
            if bytes <= Self::SMALL_LEG_BYTES {
                limit = limit.max(Self::ROOM_FOR_SMALL_LEGS);
            }
        }
        self.is_within(more, limit).then_some(held)
    }

    /// The same for an entry of another leader. This node's own do not count, as below.
    #[inline]
    pub(crate) fn may_follow_oversized(&self) -> bool {
        self.memory.followed_bytes.load(Relaxed) < self.room_for_oversized()
    }

    /// Counts a leg that has the [priority reservation](crate::budget::wait_queue).
    pub(crate) fn promise_anyway(&self, bytes: usize) -> HeldBytes {
        self.memory.promised_bytes.fetch_add(bytes, Relaxed);
        HeldBytes(self.memory.promised_bytes.clone(), bytes)
    }

    #[inline]
    fn room_for_oversized(&self) -> usize {
        self.limits.entry_bytes / 4
    }

    /// Whether to ignore other leaders' entries for now. Only memory that frees itself may count:
    /// nodes full of uncommitted entries would otherwise wait for each other for ever.
    #[inline]
    pub(crate) fn is_behind_with_applying(&self) -> bool {
        self.backlog_bytes() > self.room_for_applying()
    }

    /// Whether to take spooled entries from other nodes. They must leave room for new ones.
    /// A small transfer has twice as much, so that those of hot groups cannot keep it waiting.
    pub fn has_room_for_catch_up(&self, is_small: bool) -> bool {
        let bytes = self.backlog_bytes() + self.memory.arriving_bytes.load(Relaxed);
        bytes <= (self.room_for_applying() / 4).min(4 << 20) * (1 + usize::from(is_small))
    }

    #[inline]
    fn backlog_bytes(&self) -> usize {
        self.memory.undrafted_bytes.load(Relaxed) + self.memory.applying_bytes.load(Relaxed)
    }

    #[inline]
    fn room_for_applying(&self) -> usize {
        self.limits.entry_bytes.saturating_sub(self.limits.retained_bytes)
    }

    /// Says how much more the disk can take. Entries count against that until it is said again.
    pub fn set_disk_headroom(&self, bytes: u64) {
        self.disk.measure(bytes, self.needed_bytes());
    }

    /// The same for the entries that may go further: those that hold their groups up, expiries, and
    /// ends of intents.
    pub fn set_last_disk_room(&self, rooms: [u64; 3]) {
        let passing_bytes =
            self.memory.followed_bytes.load(Relaxed) + self.memory.applying_bytes.load(Relaxed);
        self.disk.measure_beneath(rooms, passing_bytes);
    }

    /// What the intents in this node's copies may yet come to store.
    pub fn reserved_disk_bytes(&self) -> u64 {
        self.disk.reserved_bytes()
    }
}

#[inline]
fn resize(total: &AtomicUsize, before: usize, after: usize) {
    if after != before {
        total.fetch_add(after.wrapping_sub(before), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    #[test]
    fn groups_that_lose_their_majorities_one_after_another_take_bounded_memory() {
        let budget = Budget::new(Limits { entry_bytes: 64_000, ..Limits::default() });
        let stranded = LogBytes { pending: 1_000, is_stranded: true, ..LogBytes::default() };
        for _ in (0..1_000).take_while(|_| !budget.is_exhausted()) {
            budget.resize_log(LogBytes::default(), stranded);
        }
        assert_eq!(budget.entry_bytes(), 96_000 + 8_000);
    }
}
