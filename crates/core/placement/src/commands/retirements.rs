//! A group that is short of a copy is repaired before it leaves a node that is being retired.
//!
//! A move replaces all its voters in one step, and one off a retiring node may wait for as long as that
//! node keeps a shelved copy. A repair that joined it would wait too. So the retiring node's replica is
//! called back, and the move becomes a plain repair. The rebalancer then begins the retirement anew.

use crate::{
    NodeState, Span,
    commands::disks::MAX_SPANS_PER_EDIT,
    map::{copyset::Copyset, edit::MapEdit, totals::is_arriving, zones::Zones},
};
use quillmark_model::{Assignment, NodeId, ReplicaId};

impl MapEdit<'_> {
    /// Returns whether there was any such group.
    pub(crate) fn put_off_retirements(&mut self) -> bool {
        if self.map.nodes.values().all(|it| it.standing != NodeState::Retiring) {
            return false;
        }
        let zones = Zones::of(&self.map.nodes);
        let put_off = |span: &Span| {
            let back = self.retiring_from_short_group(&span.assignment)?;
            let spare = self.least_useful(&span.assignment, back, &zones)?;
            Some(Span { assignment: self.replacing(&span.assignment, spare, back), ..span.clone() })
        };
        let edits: Vec<_> =
            self.map.moving_spans().filter_map(put_off).take(MAX_SPANS_PER_EDIT).collect();
        let is_needed = !edits.is_empty();
        self.overwrite(edits);
        is_needed
    }

    /// The retiring node that the group is leaving, if one of its voters from before the move is lost.
    fn retiring_from_short_group(&self, assignment: &Assignment) -> Option<NodeId> {
        let is_old = |&id: &ReplicaId| !is_arriving(assignment, id);
        // If it has been voted out already, it must be able to catch up again.
        let is_fit = |&id: &ReplicaId| self.is_sound(id) && !self.is_full(id.node());
        let mut leavers = assignment.leaving.iter().copied().filter(is_old).filter(is_fit);
        let leaver = leavers.find(|id| self.standing(id.node()) == Ok(NodeState::Retiring))?;
        let is_short = assignment.replicas().filter(is_old).any(|id| self.map.needs_repair(id));
        let node = leaver.node();
        (is_short && !Copyset::of(assignment).contains(&node)).then_some(node)
    }

    /// The node whose place `back` should take: one with a lost replica, or else with a newcomer.
    fn least_useful(&self, assignment: &Assignment, back: NodeId, zones: &Zones) -> Option<NodeId> {
        let wanted = assignment.wanted.iter().copied();
        let spares = wanted.filter(|&id| self.map.needs_repair(id) || is_arriving(assignment, id));
        let uselessness = |&id: &ReplicaId| {
            let node = id.node();
            let others = Copyset::of(assignment).without(node);
            let spread = zones.spread(others.with(back));
            let unfit = (self.map.needs_repair(id), !self.is_open(node), self.is_provisional(node));
            (unfit, spread, id.version())
        };
        spares.max_by_key(uselessness).map(ReplicaId::node)
    }
}
