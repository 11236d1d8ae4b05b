//! The transfers of one kind that are owed to one peer, and which goes next.

use quillmark_model::{GroupId, ReplicaId};
use quillmark_replica::{EntriesOrder, SnapshotOrder};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;

/// Streams to one peer, so that one very large group does not hold up all the others. Urgent
/// transfers have as many again, so that they never wait for another kind to end.
const LANES: usize = 3;

type Key = (GroupId, ReplicaId);

/// Catching up never waits behind snapshots.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Snapshots,
    Entries,
}

#[derive(Clone, Copy)]
pub(crate) enum Order {
    Snapshot(SnapshotOrder),
    Entries(EntriesOrder),
}

impl Order {
    pub(super) fn to(self) -> ReplicaId {
        let (Order::Snapshot(SnapshotOrder { to, .. }) | Order::Entries(EntriesOrder { to, .. })) =
            self;
        to
    }

    pub(super) fn term(self) -> u64 {
        match self {
            Order::Snapshot(order) => order.term,
            Order::Entries(order) => order.term,
        }
    }

    pub(super) fn is_urgent(self) -> bool {
        match self {
            Order::Snapshot(order) => order.is_urgent,
            Order::Entries(order) => order.is_urgent,
        }
    }
}

/// For each follower, one order at most waits and one is under way, which bounds it.
#[derive(Default)]
pub(super) struct Outbox {
    waiting: FxHashMap<Key, Order>,
    under_way: FxHashSet<Key>,
    /// By whether they are urgent.
    queues: [Queue; 2],
}

#[derive(Default)]
struct Queue {
    /// One whose order has since moved to the other queue is skipped.
    keys: VecDeque<Key>,
    lanes: usize,
}

impl Outbox {
    /// Replaces any order that still waits for the same follower. Returns whether the caller must
    /// start a lane, which then calls [`Outbox::next`] until that has nothing.
    pub(super) fn push(&mut self, group: GroupId, order: Order) -> bool {
        let (key, is_urgent) = ((group, order.to()), order.is_urgent());
        let replaced = self.waiting.insert(key, order);
        if self.under_way.contains(&key) {
            return false;
        }
        let queue = &mut self.queues[usize::from(is_urgent)];
        if replaced.is_none_or(|old| old.is_urgent() != is_urgent) {
            queue.keys.push_back(key);
        }
        let needs_lane = queue.lanes < LANES;
        queue.lanes += usize::from(needs_lane);
        needs_lane
    }

    /// The caller must [`Outbox::finish`] it.
    pub(super) fn next(&mut self, is_urgent: bool) -> Option<(GroupId, Order)> {
        let queue = &mut self.queues[usize::from(is_urgent)];
        while let Some(key) = queue.keys.pop_front() {
            if self.waiting.get(&key).is_some_and(|order| order.is_urgent() == is_urgent)
                && self.under_way.insert(key)
            {
                return self.waiting.remove(&key).map(|order| (key.0, order));
            }
        }
        queue.lanes -= 1;
        queue.keys.shrink_to_fit();
        self.waiting.shrink_to_fit();
        None
    }

    /// Whether the follower's transfer has become urgent since it began.
    pub(super) fn is_wanted_urgently(&self, group: GroupId, to: ReplicaId) -> bool {
        self.waiting.get(&(group, to)).is_some_and(|order| order.is_urgent())
    }

    /// Returns any order that came for the same follower meanwhile.
    pub(super) fn finish(&mut self, group: GroupId, to: ReplicaId) -> Option<Order> {
        self.under_way.remove(&(group, to));
        self.waiting.remove(&(group, to))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(is_urgent: bool) -> Order {
        let (from, to) = (ReplicaId::new(1, 1), ReplicaId::new(2, 1));
        Order::Snapshot(SnapshotOrder { from, to, term: 1, is_urgent, inherited: 0 })
    }

    #[test]
    fn an_urgent_snapshot_waits_for_no_other_kind_and_is_sent_once() {
        let mut outbox = Outbox::default();
        assert_eq!((0..5).filter(|&group| outbox.push(group, order(false))).count(), LANES);
        assert!(outbox.push(3, order(true)), "it gets a lane of its own");
        let mut drain = |is_urgent| {
            Vec::from_iter(std::iter::from_fn(|| outbox.next(is_urgent)).map(|(group, _)| group))
        };
        assert_eq!([drain(true), drain(false)], [vec![3], vec![0, 1, 2, 4]]);
    }

    #[test]
    fn a_follower_has_one_transfer_at_a_time() {
        let (mut outbox, to) = (Outbox::default(), order(true).to());
        outbox.push(7, order(false));
        assert!(outbox.next(false).is_some() && !outbox.is_wanted_urgently(7, to));
        assert!(!outbox.push(7, order(true)) && outbox.is_wanted_urgently(7, to));
        assert!(outbox.next(false).is_none() && outbox.finish(7, to).is_some());
    }
}
