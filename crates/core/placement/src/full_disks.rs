//! Moves whose target turns out to have no room.

use crate::{
    NodeState, Span, census::is_arriving, disks::MAX_SPANS_PER_EDIT, draft::Draft,
    topology::Topology,
};
use quillmark_model::NodeId;

impl Draft<'_> {
    /// Sends those moves to another node, or else calls them off. Returns whether any could be.
    ///
    /// The replica on the full disk stays listed as leaving, since it may be a voter by now.
    pub(crate) fn avoid_full_disks(&mut self) -> bool {
        if self.conditions.full.is_empty() {
            return false;
        }
        let (mut topology, mut edits) = (None, Vec::new());
        for span in self.map.moving_spans() {
            let Some(full) = self.blocked_by(span) else { continue };
            let topology = topology.get_or_insert_with(|| Topology::of(self));
            // Only a group that cannot stay where it is may gain a second provisional replica.
            let must_move = self.recallable(&span.assignment).is_none();
            if topology.has_sound_successor(span, full)
                || must_move && topology.open_successor(span, full).is_some()
            {
                edits.extend(
                    topology.scatter(span.clone(), full, topology.piece()).unwrap_or_default(),
                );
            } else if let Some(back) =
                topology.sound_way_back(span, full).filter(|&it| self.is_open(it))
            {
                edits.push(topology.transfer(span.clone(), full, back));
            }
            if edits.len() >= MAX_SPANS_PER_EDIT {
                break;
            }
        }
        let is_needed = !edits.is_empty();
        self.overwrite(edits);
        is_needed
    }

    /// The full node that `span` waits for. One that an operator chose is waited for as long as the
    /// group has its three copies, unless the operator has since drained or retired it.
    fn blocked_by(&self, Span { assignment, pins, .. }: &Span) -> Option<NodeId> {
        let arriving = assignment.wanted.iter().filter(|&&id| is_arriving(assignment, id));
        arriving.map(|id| id.node()).filter(|&node| self.is_full(node)).find(|node| {
            !pins.contains(node)
                || self.standing(*node) != Ok(NodeState::Active)
                || assignment.replicas().any(|id| self.map.needs_repair(id))
        })
    }
}
