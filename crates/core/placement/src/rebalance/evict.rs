//! Moving replicas that cannot stay where they are.

use super::{pool::take_groups, step::Step};
use crate::{
    NodeState, Span,
    quorum::has_majority,
    survey::{others, trio},
};
use quillmark_model::NodeId;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

/// Why a replica cannot stay.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// Its node was given up on.
    Repair,
    Retiring,
    /// It shares a zone with another of its group, though there are zones enough.
    SharedZone,
}

/// Spans that are to leave one node, and that any other node suits equally.
struct Eviction {
    from: NodeId,
    spans: Vec<Span>,
}

impl Eviction {
    fn count(&self) -> u64 {
        self.spans.iter().map(Span::count).sum()
    }
}

impl Step<'_> {
    /// Takes a piece from each eviction in turn, largest first. They then run out together, and
    /// the last pieces still have the whole choice of nodes.
    pub(super) fn evict(&mut self, reason: Reason) {
        let mut queue = self.evictions(reason);
        while let Some(mut eviction) = queue.pop_front().filter(|_| self.choices_left > 0) {
            let Some(sample) = eviction.spans.last() else { continue };
            let count = eviction.count().min(self.survey.piece());
            let to = self.destination(sample, eviction.from, reason);
            let Some(to) = to.filter(|&to| self.claim_room(to, count)) else { continue };
            for span in take_groups(&mut eviction.spans, count, |_| true) {
                self.edits.push(self.survey.transfer(span, eviction.from, to));
            }
            queue.push_back(eviction);
        }
    }

    fn evictions(&self, reason: Reason) -> VecDeque<Eviction> {
        let survey = &self.survey;
        let zones = survey.draft.map.best_spread(&survey.zones);
        let mut alike: BTreeMap<_, Vec<Span>> = BTreeMap::new();
        for span in survey.draft.map.spans() {
            if let Some(from) = self.evicted(span, reason, zones) {
                let key = (from, trio(&span.assignment), &span.assignment.leaving, &span.pins);
                alike.entry(key).or_default().push(span.clone());
            }
        }
        let mut evictions: Vec<_> =
            alike.into_iter().map(|((from, ..), spans)| Eviction { from, spans }).collect();
        evictions.sort_by_cached_key(|eviction| Reverse(eviction.count()));
        evictions.into()
    }

    /// The node that `span` has to leave for `reason`, if the move could be carried out.
    fn evicted(&self, span: &Span, reason: Reason, zones: usize) -> Option<NodeId> {
        let (draft, assignment) = (self.survey.draft, &span.assignment);
        let missing = assignment.wanted.iter().find(|&&id| draft.map.needs_repair(id));
        let retiring = |&node: &NodeId| draft.standing(node) == Ok(NodeState::Retiring);
        let node = match reason {
            Reason::Repair => missing.map(|id| id.node()),
            _ if missing.is_some() || assignment.moving.is_some() => None,
            Reason::Retiring => trio(assignment).into_iter().find(retiring),
            Reason::SharedZone => self.crowding(span, zones),
        };
        // A group that has lost its majority for good moves once an operator has revived it.
        let counts = |id| draft.is_sound(id) || draft.map.is_destroyed(id);
        node.filter(|_| {
            has_majority(assignment, counts) && assignment.replicas().any(|id| draft.is_sound(id))
        })
    }

    /// If `span` is in fewer than `zones` zones, the node to leave in the crowded one.
    fn crowding(&self, span: &Span, zones: usize) -> Option<NodeId> {
        let (survey, trio) = (&self.survey, trio(&span.assignment));
        if survey.zones.spread(trio) >= zones {
            return None;
        }
        let zone = |node| survey.zones.zone(node);
        trio.into_iter()
            .filter(|&node| {
                others(trio, node).map(zone).contains(&zone(node)) && !span.pins.contains(&node)
            })
            .max_by_key(|node| survey.nodes.get(node).map(|tally| tally.replicas))
    }

    fn destination(&self, span: &Span, from: NodeId, reason: Reason) -> Option<NodeId> {
        let (survey, trio) = (&self.survey, trio(&span.assignment));
        let to = survey.open_successor(span, from)?;
        let spreads = survey.fit(to, others(trio, from)).spread > survey.zones.spread(trio)
            && survey.draft.provisional_beside(to, others(trio, from)).is_none();
        (reason != Reason::SharedZone || spreads && !span.pins.contains(&to)).then_some(to)
    }
}
