//! Moving replicas that cannot stay where they are.

use super::{candidates::Candidates, pool::take_groups, step::Step};
use crate::{
    NodeState, Span,
    map::{copyset::Copyset, quorum::has_majority},
};
use quillmark_model::{GroupId, NodeId};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

/// Why a replica cannot stay.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// Its node was declared dead.
    Repair,
    Retiring,
    /// It shares a zone with another of its group, though there are zones enough.
    SharedZone,
}

/// Spans that are to leave one node, and that any other node suits equally.
pub(super) struct Eviction {
    pub(super) from: NodeId,
    pub(super) spans: Vec<Span>,
    /// Whether they are one group with a large account.
    pub(super) is_large: bool,
    /// What each of their groups takes.
    pub(super) group_bytes: u64,
}

impl Eviction {
    fn count(&self) -> u64 {
        self.spans.iter().map(Span::count).sum()
    }
}

impl<'a> Step<'a> {
    /// Moves what has to leave for `reason`, as far as other disks have room for it.
    pub(super) fn evict(&mut self, reason: Reason) {
        let takers = Candidates::of(&self.topology);
        let best = self.topology.map_edit.map.best_spread(&self.topology.zones);
        let evictions = self.evictions(|span| self.evicted(span, reason, best));
        self.carry_off(evictions, |step, eviction| step.destination(eviction, &takers, reason));
    }

    /// Takes a piece from each eviction in turn. They then run out together, and the last pieces still
    /// have the whole choice of nodes. `place` says where a piece goes, and how many groups it may have.
    pub(super) fn carry_off(
        &mut self,
        evictions: Vec<Eviction>,
        place: impl Fn(&Self, &Eviction) -> Option<(NodeId, u64)>,
    ) {
        let mut queue = VecDeque::from(evictions);
        // A span may be in the evictions of several nodes, and can leave only one at a time.
        let mut givers = BTreeMap::new();
        while let Some(mut eviction) = queue.pop_front().filter(|_| self.choices_left > 0) {
            let Some(copyset) = eviction.spans.last().map(|it| Copyset::of(&it.assignment)) else {
                continue;
            };
            let alike = (
                copyset,
                eviction.spans[0].assignment.leaving.clone(),
                eviction.spans[0].pins.clone(),
            );
            if givers.get(&alike).is_some_and(|&giver| giver != eviction.from) {
                continue;
            }
            let Some((to, most)) = place(self, &eviction) else { continue };
            let count = eviction.count().min(self.topology.piece()).min(most);
            if !self.claim_room(to, count) {
                continue;
            }
            givers.insert(alike, eviction.from);
            for span in take_groups(&mut eviction.spans, count, |_| true) {
                self.edits.push(self.topology.transfer(span, eviction.from, to));
            }
            queue.push_back(eviction);
        }
    }

    /// One for each node that `leavers` names for a span, if the span could move. The largest come first.
    pub(super) fn evictions<I: IntoIterator<Item = NodeId>>(
        &self,
        leavers: impl Fn(&'a Span) -> I,
    ) -> Vec<Eviction> {
        let (map_edit, sizes) = (self.topology.map_edit, &self.topology.sizes);
        let mut alike: BTreeMap<_, Vec<Span>> = BTreeMap::new();
        for span @ Span { assignment, pins, .. } in map_edit.map.spans() {
            for from in leavers(span).into_iter().filter(|_| self.can_move(span)) {
                for (part, is_large) in sizes.sort_out(span) {
                    let large = is_large.then_some(part.groups.start);
                    let key = (from, large, Copyset::of(assignment), &assignment.leaving, pins);
                    alike.entry(key).or_default().push(part);
                }
            }
        }
        let eviction = |((from, large, ..), spans): ((_, Option<GroupId>, _, _, _), _)| Eviction {
            from,
            spans,
            is_large: large.is_some(),
            group_bytes: large.map_or(sizes.ordinary, |group| sizes.bytes(group..group + 1)),
        };
        let mut evictions: Vec<_> = alike.into_iter().map(eviction).collect();
        evictions.sort_by_cached_key(|eviction| Reverse(eviction.count()));
        evictions
    }

    /// A group that has lost its majority for good moves once an operator has revived it.
    fn can_move(&self, Span { assignment, .. }: &Span) -> bool {
        let map_edit = self.topology.map_edit;
        let counts = |id| map_edit.is_sound(id) || map_edit.map.is_destroyed(id);
        has_majority(assignment, counts)
            && assignment.replicas().any(|id| map_edit.is_sound(id))
            && !map_edit.is_divided(assignment)
    }

    /// Whether `span` is not moving, and needs no repair, which would come first.
    pub(super) fn is_at_rest(&self, Span { assignment, .. }: &Span) -> bool {
        let map = &self.topology.map_edit.map;
        assignment.moving.is_none() && !assignment.wanted.iter().any(|&id| map.needs_repair(id))
    }

    /// The node that `span` has to leave for `reason`.
    fn evicted(&self, span: &Span, reason: Reason, best: usize) -> Option<NodeId> {
        let (map_edit, assignment) = (self.topology.map_edit, &span.assignment);
        let retiring = |&node: &NodeId| map_edit.standing(node) == Ok(NodeState::Retiring);
        match reason {
            Reason::Repair => assignment
                .wanted
                .iter()
                .find(|&&id| map_edit.map.needs_repair(id))
                .map(|id| id.node()),
            _ if !self.is_at_rest(span) => None,
            Reason::Retiring => Copyset::of(assignment).into_iter().find(retiring),
            Reason::SharedZone => self.crowding(span, best),
        }
    }

    /// If `span` has less than the `best` spread, the node to leave in the most crowded zone.
    fn crowding(&self, span: &Span, best: usize) -> Option<NodeId> {
        let (topology, copyset) = (&self.topology, Copyset::of(&span.assignment));
        if topology.zones.spread(copyset) >= best {
            return None;
        }
        let company = |node| topology.zones.company(node, &copyset);
        let most = copyset.into_iter().map(company).max()?;
        copyset
            .into_iter()
            .filter(|&node| company(node) == most && !span.was_last_pinned(node))
            .max_by_key(|node| {
                (!span.pins.contains(node), topology.nodes.get(node).map(|tally| tally.replicas))
            })
    }

    /// Where some of `eviction` should go, and how many of its groups there is room for.
    fn destination(
        &self,
        eviction: &Eviction,
        takers: &Candidates,
        reason: Reason,
    ) -> Option<(NodeId, u64)> {
        let (topology, span, from) = (&self.topology, eviction.spans.last()?, eviction.from);
        let copyset = Copyset::of(&span.assignment);
        let others = copyset.without(from);
        let must_spread = reason == Reason::SharedZone;
        let spreads = |to| topology.zones.spread(others.with(to)) > topology.zones.spread(copyset);
        let count_for = |to: NodeId| topology.nodes[&to].room() / eviction.group_bytes;
        let is_harmless = |to| {
            topology.map_edit.provisional_beside(to, others).is_none() && !span.was_last_pinned(to)
        };
        let candidates = takers.among(|to| !must_spread || spreads(to), |_| true);
        let candidates =
            candidates.filter(|&to| count_for(to) > 0 && (!must_spread || is_harmless(to)));
        let to = topology.best_of(candidates, span, from, eviction.group_bytes)?;
        Some((to, count_for(to)))
    }
}
