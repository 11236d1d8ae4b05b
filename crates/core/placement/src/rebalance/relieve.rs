//! Moving replicas off disks that are filling up.
//!
//! A disk that takes them stays much emptier than the donor was, so none can ever move back. Every
//! disk that grows thus ends with a share that suits its size, and they all fill together.

use super::{candidates::Candidates, evict::Eviction, step::Step};
use crate::{map::copyset::Copyset, rebalance::projected_usage::ProjectedUsage};
use quillmark_model::NodeId;
use std::collections::BTreeSet;

impl Step<'_> {
    /// If it `is_urgent`, only the disks that are about to refuse writes. Any disk below its limit
    /// will do for those, and neither pins, the number of peers nor a third zone stand in the way.
    pub(super) fn relieve(&mut self, is_urgent: bool) {
        let takers = Candidates::of(&self.topology);
        let givers = self.givers(&takers, is_urgent);
        if givers.is_empty() {
            return;
        }
        let mut evictions = self.evictions(|span| {
            let may_leave = |node: &NodeId| {
                givers.contains(node)
                    && (is_urgent || !span.pins.contains(node))
                    && self.is_at_rest(span)
            };
            Copyset::from_iter(Copyset::of(&span.assignment).into_iter().filter(may_leave))
        });
        // One large account can spare thousands of other groups their move.
        evictions.sort_by_key(|eviction| !eviction.is_large);
        self.carry_off(evictions, |step, eviction| step.relief(eviction, &takers, is_urgent));
    }

    /// The nodes that have something to give up, and may find a place for it.
    fn givers(&self, takers: &Candidates, is_urgent: bool) -> BTreeSet<NodeId> {
        let gives = |node: NodeId, fill: &ProjectedUsage| {
            !self.topology.map_edit.is_down(node)
                && fill.surplus(true, is_urgent) > 0
                && takers
                    .emptiest()
                    .is_some_and(|to| self.room_to_relieve(to, fill, is_urgent).is_some())
        };
        let nodes = self.topology.nodes.iter();
        let givers =
            nodes.filter(|(node, it)| it.fill.as_ref().is_some_and(|it| gives(**node, it)));
        givers.map(|(&node, _)| node).collect()
    }

    fn room_to_relieve(
        &self,
        node: NodeId,
        giver: &ProjectedUsage,
        is_urgent: bool,
    ) -> Option<u64> {
        let taker = &self.topology.nodes[&node];
        let fill = taker.fill.as_ref().filter(|_| !is_urgent);
        fill.map_or(Some(taker.room()), |fill| fill.room_to_relieve(giver))
    }

    /// Where some of `eviction` should go, and how many of its groups at most.
    fn relief(
        &self,
        eviction: &Eviction,
        takers: &Candidates,
        is_urgent: bool,
    ) -> Option<(NodeId, u64)> {
        let (topology, span, from) = (&self.topology, eviction.spans.last()?, eviction.from);
        let giver = topology.nodes[&from].fill.as_ref()?;
        let surplus = Some(giver.surplus(eviction.is_large, is_urgent)).filter(|&it| it > 0)?;
        let copyset = Copyset::of(&span.assignment);
        let others = copyset.without(from);
        // Three nodes in two zones have a spread of three, and five in three zones have at least five.
        let enough = if is_urgent { copyset.len() } else { usize::MAX };
        let spread = topology.zones.spread(copyset).min(enough);
        let count_for =
            |to| self.room_to_relieve(to, giver, is_urgent).unwrap_or(0) / eviction.group_bytes;
        let suits = |&to: &NodeId| {
            let is_harmless = || {
                !span.pins.contains(&to)
                    && topology.fit(to, others).excess <= topology.peer_limit() / 2
            };
            let fill = topology.nodes[&to].fill.as_ref().filter(|_| eviction.is_large);
            count_for(to) > 0
                && fill.is_none_or(|it| it.suits_large(eviction.group_bytes))
                && topology.map_edit.provisional_beside(to, others).is_none()
                && (is_urgent || is_harmless())
        };
        let candidates = takers.among(
            |to| topology.zones.spread(others.with(to)) >= spread,
            |to| self.room_to_relieve(to, giver, is_urgent).is_some(),
        );
        let to = topology.best_of(candidates.filter(suits), span, from, eviction.group_bytes)?;
        Some((to, surplus.min(count_for(to))))
    }
}
