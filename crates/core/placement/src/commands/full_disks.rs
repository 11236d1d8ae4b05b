//! Moves whose target turns out to have no room, and replicas that have none to catch up.

use crate::{
    NodeState, Refused, Span,
    commands::disks::MAX_SPANS_PER_EDIT,
    map::{copyset::Copyset, edit::MapEdit, totals::is_arriving},
    rebalance::topology::Topology,
};
use quillmark_model::{GroupId, NodeId, ReplicaId};

impl MapEdit<'_> {
    /// Sends those moves to another node, or else cancels them. Returns whether any could be.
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
            let must_move = self.cancellable(&span.assignment).is_none();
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

    /// Obeys [`Command::Evict`](crate::Command::Evict). Like a repair, it takes no notice of a pause or of pins.
    pub(crate) fn evict(&mut self, group: GroupId, replica: ReplicaId) -> Result<(), Refused> {
        let span = self.map.spans.get(group).ok_or(Refused::UnknownGroup(group))?;
        let (span, from) = (span.over(group..group + 1), replica.node());
        let assignment = &span.assignment;
        let gets_on = |node| self.is_open(node) && !self.conditions.stuck.contains(&node);
        let mut arriving = assignment.wanted.iter().filter(|&&id| is_arriving(assignment, id));
        if !self.can_advance(assignment) || !arriving.all(|id| *id != replica && gets_on(id.node()))
        {
            return Err(Refused::NowhereToPut(group));
        }
        if !assignment.wanted.contains(&replica) {
            return Ok(());
        }
        let mut topology = Topology::of(self);
        let (bytes, others) =
            (topology.sizes.bytes(span.groups.clone()), Copyset::of(assignment).without(from));
        let takers = topology.nodes.iter().filter(|&(&node, tally)| {
            tally.takes(bytes) && gets_on(node) && self.provisional_beside(node, others).is_none()
        });
        let to = topology.best_of(takers.map(|(&node, _)| node), &span, from, bytes);
        let edit = topology.transfer(span, from, to.ok_or(Refused::NowhereToPut(group))?);
        self.overwrite(vec![edit]);
        // The nodes then report their disks, by which a large copy is seen to get on.
        self.map.rebalancer.has_work = true;
        Ok(())
    }

    /// The full node that `span` waits for. One that an operator chose is waited for as long as the
    /// group has all its copies, unless the operator has since drained or retired it.
    fn blocked_by(&self, Span { assignment, pins, .. }: &Span) -> Option<NodeId> {
        let arriving = assignment.wanted.iter().filter(|&&id| is_arriving(assignment, id));
        arriving.map(|id| id.node()).filter(|&node| self.is_full(node)).find(|node| {
            !pins.contains(node)
                || self.standing(*node) != Ok(NodeState::Active)
                || assignment.replicas().any(|id| self.map.needs_repair(id))
        })
    }
}
