//! The transfers of one kind that are owed to one peer, and which goes next.

use quillmark_model::{GroupId, NodeId, ReplicaId};
use quillmark_replica::{EntriesOrder, SnapshotOrder};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// Streams to one peer, so that one very large group does not hold up all the others. Urgent
/// transfers have as many again, so that they never wait for another kind to end.
const CHANNELS: usize = 3;

/// An order for no more entries than this is a quiet group's, or the end of a hot one's.
const FEW_ENTRIES: u64 = 64;

type Key = (GroupId, ReplicaId);

/// Catching up never waits behind snapshots, nor that of quiet groups behind that of hot ones.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Snapshots,
    ManyEntries,
    FewEntries,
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

    /// The peer and the kind whose outbox it goes in.
    pub(super) fn outbox(self) -> (NodeId, Kind) {
        let kind = match self {
            Order::Snapshot(_) => Kind::Snapshots,
            Order::Entries(it) if it.is_probe || it.committed <= it.after + FEW_ENTRIES => {
                Kind::FewEntries
            }
            Order::Entries(_) => Kind::ManyEntries,
        };
        (self.to().node(), kind)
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

    fn rank(self) -> Rank {
        match self {
            _ if self.is_urgent() => Rank::Urgent,
            Order::Snapshot(order) if order.is_move => Rank::Move,
            _ => Rank::Ordinary,
        }
    }
}

/// Which queue an order waits in. The last two share their channels.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rank {
    Urgent,
    Ordinary,
    /// A group that is short of a voter's copy must not wait for a wave of moves.
    Move,
}

/// For each follower, one order at most waits and one is under way, which bounds it.
#[derive(Default)]
pub(super) struct Outbox {
    waiting: FxHashMap<Key, Order>,
    under_way: FxHashMap<Key, Rank>,
    /// By rank, each key with the number of its arrival. One whose order has since moved to another
    /// queue is skipped.
    queues: [VecDeque<(u64, Key)>; 3],
    arrivals: u64,
    /// By whether they are urgent.
    channels: [usize; 2],
}

impl Outbox {
    /// Replaces any order that still waits for the same follower. Returns whether the caller must
    /// start a channel, which then calls [`Outbox::next`] until that has nothing.
    pub(super) fn push(&mut self, group: GroupId, order: Order) -> bool {
        let (key, rank) = ((group, order.to()), order.rank());
        let replaced = self.waiting.insert(key, order);
        if self.under_way.contains_key(&key) {
            return false;
        }
        if replaced.is_none_or(|old| old.rank() != rank) {
            self.arrivals += 1;
            self.queues[rank as usize].push_back((self.arrivals, key));
        }
        let channels = &mut self.channels[usize::from(order.is_urgent())];
        let needs_channel = *channels < CHANNELS;
        *channels += usize::from(needs_channel);
        needs_channel
    }

    /// The caller must [`Outbox::finish`] it. If there is none, its channel has ended.
    pub(super) fn next(&mut self, is_urgent: bool) -> Option<(GroupId, Order)> {
        self.another(is_urgent).or_else(|| {
            self.channels[usize::from(is_urgent)] -= 1;
            self.queues.iter_mut().filter(|it| it.is_empty()).for_each(VecDeque::shrink_to_fit);
            self.waiting.shrink_to_fit();
            None
        })
    }

    /// The same for a channel that has an order already, and so goes on.
    pub(super) fn another(&mut self, is_urgent: bool) -> Option<(GroupId, Order)> {
        while let rank = self.next_rank(is_urgent)
            && let Some((_, key)) = self.queues[rank as usize].pop_front()
        {
            if self.waiting.get(&key).is_some_and(|order| order.rank() == rank)
                && !self.under_way.contains_key(&key)
            {
                self.under_way.insert(key, rank);
                return self.waiting.remove(&key).map(|order| (key.0, order));
            }
        }
        None
    }

    /// Other orders overtake moves in all channels but one, so that even those that fail again and again
    /// cannot stop them. A move overtakes nothing.
    fn next_rank(&self, is_urgent: bool) -> Rank {
        let first = |rank: Rank| self.queues[rank as usize].front().map(|it| it.0);
        let is_moving = || self.under_way.values().any(|&it| it == Rank::Move);
        match (first(Rank::Ordinary), first(Rank::Move)) {
            _ if is_urgent => Rank::Urgent,
            (Some(other), Some(a_move)) if a_move < other && !is_moving() => Rank::Move,
            (Some(_), _) => Rank::Ordinary,
            (None, _) => Rank::Move,
        }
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
        Order::Snapshot(SnapshotOrder {
            from,
            to,
            leader: from,
            term: 1,
            is_urgent,
            is_move: false,
        })
    }

    #[test]
    fn an_urgent_snapshot_waits_for_no_other_kind_and_is_sent_once() {
        let mut outbox = Outbox::default();
        assert_eq!((0..5).filter(|&group| outbox.push(group, order(false))).count(), CHANNELS);
        assert!(outbox.push(3, order(true)), "it gets a channel of its own");
        let mut drain = |is_urgent| {
            Vec::from_iter(std::iter::from_fn(|| outbox.next(is_urgent)).map(|(group, _)| group))
        };
        assert_eq!([drain(true), drain(false)], [vec![3], vec![0, 1, 2, 4]]);
    }

    #[test]
    fn probes_and_short_transfers_of_entries_do_not_queue_with_long_ones() {
        let Order::Snapshot(SnapshotOrder { from, to, term, is_urgent, .. }) = order(false) else {
            unreachable!()
        };
        let outbox = |is_probe, committed| {
            let (after, settled) = (1_000, 0);
            let order =
                EntriesOrder { from, to, term, is_urgent, after, is_probe, committed, settled };
            Order::Entries(order).outbox()
        };
        assert!(outbox(true, 9_000) == outbox(false, 1_003));
        assert!(outbox(false, 9_000) != outbox(false, 1_003));
    }

    fn a_move() -> Order {
        let Order::Snapshot(order) = order(false) else { unreachable!() };
        Order::Snapshot(SnapshotOrder { is_move: true, ..order })
    }

    /// The groups of the next `count` orders, which stay under way.
    fn take(outbox: &mut Outbox, count: usize) -> Vec<GroupId> {
        (0..count).map(|_| outbox.next(false).unwrap().0).collect()
    }

    #[test]
    fn voters_overtake_moves_in_all_channels_but_one_and_get_no_more_channels() {
        let (mut outbox, to) = (Outbox::default(), a_move().to());
        assert_eq!((0..4).filter(|&group| outbox.push(group, a_move())).count(), CHANNELS);
        assert!((10..14).all(|group| !outbox.push(group, order(false))));
        assert_eq!(take(&mut outbox, CHANNELS), [0, 10, 11]);
        for (ended, next) in [(10, 12), (0, 1), (11, 13), (12, 2), (13, 3)] {
            outbox.finish(ended, to);
            assert_eq!(take(&mut outbox, 1), [next]);
        }
    }

    #[test]
    fn a_move_overtakes_no_voter() {
        let mut outbox = Outbox::default();
        (10..13).for_each(|group| _ = outbox.push(group, order(false)));
        outbox.push(0, a_move());
        assert_eq!(take(&mut outbox, CHANNELS), [10, 11, 12]);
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
