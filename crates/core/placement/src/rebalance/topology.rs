//! How loaded and how linked the nodes are, and so where a replica fits best.

use crate::{
    Refused, Span,
    map::{
        copyset::Copyset,
        edit::{MapEdit, wanted_on},
        totals::{Share, is_arriving},
        zones::Zones,
    },
    rebalance::{
        projected_usage::Sizes,
        tally::{Tallies, Tally},
    },
};
use quillmark_model::{Assignment, NodeId, ReplicaId};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

/// The rebalancer sends a node nothing that would put more groups than this on their way to it.
pub const MAX_ARRIVING: u64 = 4000;
/// Making two nodes peers is worth avoiding for this much imbalance, in percent of a node's share.
const LINK_PERCENT: u64 = 5;

/// The data nodes that stay, as they will be once every move that is planned so far is done.
pub(crate) struct Topology<'a> {
    pub(crate) map_edit: &'a MapEdit<'a>,
    pub(crate) zones: Zones,
    pub(crate) nodes: Tallies,
    pub(crate) sizes: Sizes,
    /// A node's even share of the replicas.
    share: u64,
    /// For the groups placed alike: the last node chosen, and how many more it should take.
    streaks: BTreeMap<(Vec<ReplicaId>, NodeId), (NodeId, u64)>,
}

/// What it costs to put a node together with some others.
pub(crate) struct Fit {
    /// How well they are spread over zones.
    pub(crate) spread: usize,
    /// By how many peers the best linked of them would newly be over the limit.
    pub(crate) excess: usize,
    /// The node's replicas, plus a charge for each new link.
    pub(crate) hot_load: u64,
}

impl<'a> Topology<'a> {
    pub(crate) fn of(map_edit: &'a MapEdit<'a>) -> Topology<'a> {
        let staying = map_edit.map.nodes.iter().filter(|(_, record)| record.stays_for_data());
        let stays = |node| map_edit.map.node(node).is_some_and(|record| record.stays_for_data());
        let tally = |node| {
            let mut tally = Tally { open: map_edit.is_open(node), ..Tally::default() };
            if let Some(Share { load, peers, .. }) = map_edit.map.spans.totals().share(node) {
                (tally.replicas, tally.leaders) = (load.replicas, load.leaders);
                let peers = peers.iter().filter(|&(&peer, link)| link.wanted > 0 && stays(peer));
                tally.peers = peers.map(|(&peer, link)| (peer, link.wanted)).collect();
            }
            tally
        };
        let mut nodes: Tallies = staying.map(|(&node, _)| (node, tally(node))).collect();
        for span @ Span { assignment, .. } in map_edit.map.moving_spans() {
            if !map_edit.can_advance(assignment) {
                continue;
            }
            for replica in assignment.wanted.iter().filter(|&&id| is_arriving(assignment, id)) {
                nodes.entry(replica.node()).and_modify(|tally| tally.arriving += span.count());
            }
        }
        let mut topology = Topology::resume(map_edit, nodes);
        topology.sizes.weigh(&mut topology.nodes, &map_edit.map, map_edit.conditions);
        topology
    }

    /// Goes on from an earlier topology, whose edits must be the only ones made since.
    pub(crate) fn resume(map_edit: &'a MapEdit<'a>, nodes: Tallies) -> Topology<'a> {
        let share =
            map_edit.map.groups() * map_edit.map.replicas() as u64 / nodes.len().max(1) as u64;
        let (zones, sizes) =
            (Zones::of(&map_edit.map.nodes), Sizes::of(&map_edit.map, map_edit.conditions));
        Topology { map_edit, zones, nodes, sizes, share, streaks: BTreeMap::new() }
    }

    /// How many groups to move at a time: few enough to steer by, and enough to keep spans long.
    pub(crate) fn piece(&self) -> u64 {
        (self.share / 64).clamp(1, MAX_ARRIVING / 2)
    }

    /// The most peers that a node should have: room to double what it was bootstrapped with.
    pub(crate) fn peer_limit(&self) -> usize {
        self.map_edit.map.bootstrap.peers * 2
    }

    /// `node` must be one that stays.
    pub(crate) fn fit(&self, node: NodeId, others: Copyset) -> Fit {
        let tally = &self.nodes[&node];
        let (mut links, mut most_peers) = (0, 0);
        for other in others.iter().filter(|other| !tally.peers.contains_key(other)) {
            if let Some(other) = self.nodes.get(other) {
                links += 1;
                most_peers = most_peers.max(other.peers.len() + 1).max(tally.peers.len() + links);
            }
        }
        Fit {
            spread: self.zones.spread(others.with(node)),
            excess: most_peers.saturating_sub(self.peer_limit()),
            hot_load: tally.replicas + links as u64 * (self.share * LINK_PERCENT / 100).max(1),
        }
    }

    /// The best node to replace `from`. It is down, drained or short of room only if all of them are.
    pub(crate) fn successor(&self, span: &Span, from: NodeId) -> Option<NodeId> {
        let bytes = self.sizes.bytes(span.clone().take_front(self.piece()).groups);
        self.best_of(self.nodes.keys().copied(), span, from, bytes)
    }

    /// The same among `candidates`, which must be nodes that stay, for replicas that take `bytes`.
    pub(crate) fn best_of(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        span: &Span,
        from: NodeId,
        bytes: u64,
    ) -> Option<NodeId> {
        let others = Copyset::of(&span.assignment).without(from);
        // The node that is left has to talk to its successors too, until the moves are done.
        let giver = self.nodes.get(&from).into_iter();
        let contacts: BTreeSet<_> =
            giver.flat_map(|giver| giver.peers.keys().chain(&giver.successors)).collect();
        let giver_has_room = contacts.len() < self.peer_limit();
        candidates.filter(|&node| self.map_edit.admits(&span.assignment, node)).min_by_key(
            |&node| {
                let (tally, Fit { spread, excess, hot_load }) =
                    (&self.nodes[&node], self.fit(node, others));
                let strains_giver = !giver_has_room && !contacts.contains(&node);
                let unfit = (!tally.open, !tally.takes(bytes), !self.is_prudent(node, others));
                let load = (tally.pressure(), hot_load, node);
                let doubts = (span.pins.contains(&node), self.map_edit.is_hindered(node, others));
                (unfit, Reverse(spread), excess, doubts, strains_giver, load)
            },
        )
    }

    /// The successor, if it can be given a replica now.
    pub(crate) fn open_successor(&self, span: &Span, from: NodeId) -> Option<NodeId> {
        self.successor(span, from).filter(|to| self.nodes[to].open)
    }

    /// Whether `node`, which must be one that stays, gives a group no second provisional replica.
    /// Once it has twice its share it is no better than one that does, since the last few nodes
    /// whose disks are not provisional would otherwise be given every group.
    fn is_prudent(&self, node: NodeId, others: Copyset) -> bool {
        !others.into_iter().any(|other| self.map_edit.is_provisional(other))
            || !self.map_edit.is_provisional(node)
                && self.nodes[&node].replicas <= 2 * self.share.max(1)
    }

    /// Whether `span` can leave `from` for a node that is open and prudent.
    pub(crate) fn has_sound_successor(&self, span: &Span, from: NodeId) -> bool {
        let others = Copyset::of(&span.assignment).without(from);
        self.open_successor(span, from).is_some_and(|to| self.is_prudent(to, others))
    }

    /// A node that `span` is leaving, and that it could go back to in place of `from` without
    /// gaining a second provisional replica.
    pub(crate) fn sound_way_back(&self, span: &Span, from: NodeId) -> Option<NodeId> {
        let others = Copyset::of(&span.assignment).without(from);
        let back = self.map_edit.cancellable(&span.assignment);
        back.filter(|&back| self.map_edit.provisional_beside(back, others).is_none())
    }

    /// Sends a move that is under way to an open node in place of `from`, or else cancels it.
    /// Returns no edit if neither is possible.
    pub(crate) fn redirect(&mut self, span: &Span, from: NodeId) -> Vec<Span> {
        let others = Copyset::of(&span.assignment).without(from);
        let successor = self.open_successor(span, from);
        let back = match successor {
            Some(to) if self.is_prudent(to, others) => None,
            Some(_) => self.sound_way_back(span, from),
            None => self.map_edit.cancellable(&span.assignment),
        };
        match back {
            Some(back) => vec![self.transfer(span.clone(), from, back)],
            None if successor.is_none() => Vec::new(),
            None => self.scatter(span.clone(), from, self.piece()).unwrap_or_default(),
        }
    }

    /// Moves all of `span` off `from`, choosing the successor afresh every `piece` groups.
    pub(crate) fn scatter(
        &mut self,
        mut span: Span,
        from: NodeId,
        piece: u64,
    ) -> Result<Vec<Span>, Refused> {
        let alike = (span.assignment.replicas().collect(), from);
        let (mut to, mut left) = self.streaks.remove(&alike).unwrap_or_default();
        let mut edits = Vec::new();
        while span.count() > 0 {
            if left == 0 {
                to = self.successor(&span, from).ok_or(Refused::NowhereToPut(span.groups.start))?;
                left = piece;
            }
            let front = span.take_front(left.max(self.map_edit.map.block_groups()));
            left = left.saturating_sub(front.count());
            edits.push(self.transfer(front, from, to));
        }
        self.streaks.insert(alike, (to, left));
        Ok(edits)
    }

    /// The edit that moves `span` from one node to another, taken into account.
    pub(crate) fn transfer(&mut self, span: Span, from: NodeId, to: NodeId) -> Span {
        let assignment = self.map_edit.replacing(&span.assignment, from, to);
        if let Some(giver) = self.nodes.get_mut(&from) {
            giver.successors.insert(to);
        }
        self.reassign(span, assignment)
    }

    /// The edit that gives `span` a new assignment, taken into account.
    pub(crate) fn reassign(&mut self, span: Span, assignment: Assignment) -> Span {
        self.count(&span.assignment, -(span.count() as i64));
        self.count(&assignment, span.count() as i64);
        for node in BTreeSet::from_iter(
            Copyset::of(&span.assignment).into_iter().chain(Copyset::of(&assignment)),
        ) {
            let fill = self.nodes.get_mut(&node).and_then(|tally| tally.fill.as_mut());
            match (fill, wanted_on(&span.assignment, node), wanted_on(&assignment, node)) {
                (Some(fill), None, _) => fill.take(span.groups.clone(), &self.sizes),
                (Some(fill), _, None) => fill.give(span.groups.clone()),
                _ => {}
            }
        }
        Span { assignment, ..span }
    }

    fn count(&mut self, assignment: &Assignment, groups: i64) {
        let add = |count: &mut u64| *count = count.strict_add_signed(groups);
        let advancing = assignment.moving.is_some() && self.map_edit.can_advance(assignment);
        let staying = Copyset::of(assignment).into_iter();
        let staying: Copyset = staying.filter(|node| self.nodes.contains_key(node)).collect();
        for (rank, &replica) in assignment.wanted.iter().enumerate() {
            let Some(tally) = self.nodes.get_mut(&replica.node()) else { continue };
            add(&mut tally.replicas);
            if rank == 0 {
                add(&mut tally.leaders);
            }
            if advancing && is_arriving(assignment, replica) {
                add(&mut tally.arriving);
            }
            for peer in staying.into_iter().filter(|&peer| peer != replica.node()) {
                let shared = tally.peers.entry(peer).or_default();
                add(shared);
                if *shared == 0 {
                    tally.peers.remove(&peer);
                }
            }
        }
    }
}
