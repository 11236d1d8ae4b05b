//! Cancelling moves. The replica that was leaving is wanted again, and the newcomer leaves instead.

use crate::{
    NodeState, Span,
    commands::disks::MAX_SPANS_PER_EDIT,
    map::{copyset::Copyset, edit::MapEdit, quorum::has_majority, totals::is_arriving},
    rebalance::topology::Topology,
};
use quillmark_model::{Assignment, NodeId};

impl MapEdit<'_> {
    /// Cancels the repairs that are taking replicas from `node`, which was declared dead and is
    /// back. Each would copy a group that it still holds, and the rebalancer would then copy
    /// another to it.
    pub(crate) fn cancel_repairs(&mut self, node: NodeId) {
        if self.map.nodes[&node].standing != NodeState::Active || self.is_full(node) {
            return;
        }
        let cancelled = |span: &Span| {
            let assignment = self.restoring(&span.assignment, node)?;
            // An operator asked for that removal.
            (!span.pins.contains(&node)).then(|| Span { assignment, ..span.clone() })
        };
        let edits =
            self.map.moving_spans().filter_map(cancelled).take(MAX_SPANS_PER_EDIT).collect();
        self.overwrite(edits);
    }

    /// `assignment` with the voters from before its move, if the one on `node` is all that it replaces,
    /// and every other member is there to see that through. That includes those that are leaving, whose
    /// peer log positions it may have to wait for.
    fn restoring(&self, assignment: &Assignment, node: NodeId) -> Option<Assignment> {
        let leaver =
            self.leaving_on(assignment, node).filter(|&id| !is_arriving(assignment, id))?;
        let mut newcomers = assignment.wanted.iter().filter(|&&id| is_arriving(assignment, id));
        let target = newcomers.next()?.node();
        let is_plain = newcomers.next().is_none()
            && assignment.replicas().all(|id| id == leaver || self.is_sound(id))
            && self.provisional_beside(node, Copyset::of(assignment).without(target)).is_none();
        is_plain.then(|| self.replacing(assignment, target, node))
    }

    /// Cancels or redirects the moves that still want a node which is gone, as there was nowhere to
    /// send them then, unless an ordinary repair will take them. Returns whether there were any.
    pub(crate) fn redirect_stranded_moves(&mut self) -> bool {
        let (mut topology, mut edits) = (None, Vec::new());
        for span @ Span { assignment, .. } in self.map.moving_spans() {
            let gone = assignment.wanted.iter().find(|id| self.map.nodes[&id.node()].is_gone());
            let is_stranded =
                |id| is_arriving(assignment, id) || self.cancellable(assignment).is_some();
            let Some(gone) = gone.filter(|&&id| is_stranded(id)).map(|id| id.node()) else {
                continue;
            };
            let topology = topology.get_or_insert_with(|| Topology::of(self));
            if topology.open_successor(span, gone).is_none()
                || !has_majority(assignment, |id| self.is_sound(id))
            {
                edits.extend(topology.redirect(span, gone));
            }
            if edits.len() >= MAX_SPANS_PER_EDIT {
                break;
            }
        }
        let is_needed = !edits.is_empty();
        self.overwrite(edits);
        is_needed
    }

    /// A node that the group is leaving, and could go back to. In a small cluster it may be the
    /// only one left.
    pub(crate) fn cancellable(&self, assignment: &Assignment) -> Option<NodeId> {
        let leaving = assignment.leaving.iter().filter(|&&id| self.map.is_current(id));
        leaving.map(|id| id.node()).find(|&node| self.map.nodes[&node].stays())
    }
}
