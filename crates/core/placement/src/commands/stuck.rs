//! Moves that a group cannot do without, and that make no progress.

use crate::{
    NodeState, Span,
    commands::disks::MAX_SPANS_PER_EDIT,
    map::{copyset::Copyset, edit::MapEdit, quorum::has_majority, totals::is_arriving},
    rebalance::topology::Topology,
};
use quillmark_model::{Assignment, NodeId};
use std::cmp::Reverse;

/// The fault may be the group's own, and then no node will do. So a move that has this many replicas
/// leaving, the targets that it has tried among them, leaves only a target that is known to be hindered.
pub(crate) const MAX_LEAVING: usize = 3;

impl MapEdit<'_> {
    /// Sends such moves to other nodes. Returns whether any could be.
    pub(crate) fn avoid_stuck_targets(&mut self) -> bool {
        if self.conditions.stuck.is_empty() {
            return false;
        }
        let (mut topology, mut edits) = (None, Vec::new());
        for span in self.map.moving_spans() {
            let Some(stuck) = self.stuck_target(&span.assignment) else { continue };
            let topology = topology.get_or_insert_with(|| Topology::of(self));
            let mut rest = span.clone();
            while rest.count() > 0
                && let Some(to) = topology.way_round(&rest, stuck)
            {
                edits.push(topology.transfer(rest.take_front(topology.piece()), stuck, to));
            }
            if edits.len() >= MAX_SPANS_PER_EDIT {
                break;
            }
        }
        let is_needed = !edits.is_empty();
        self.overwrite(edits);
        is_needed
    }

    /// Whether there is reason to doubt that `node` could join a group that stays on `others`.
    pub(crate) fn is_hindered(&self, node: NodeId, others: Copyset) -> bool {
        self.is_unwilling(node) || others.into_iter().any(|other| self.is_cut(node, other))
    }

    /// Whether a data group has a majority of replicas that are sound, and that are in touch.
    pub(crate) fn can_advance(&self, assignment: &Assignment) -> bool {
        has_majority(assignment, |id| self.is_sound(id)) && !self.is_divided(assignment)
    }

    /// Whether just a majority of the voters from before the move are sound, and none has links to all those.
    pub(crate) fn is_divided(&self, assignment: &Assignment) -> bool {
        let voters = || assignment.replicas().filter(|&id| !is_arriving(assignment, id));
        let sound = || voters().filter(|&id| self.is_sound(id)).map(|id| id.node());
        !self.conditions.cut_links.is_empty()
            && sound().count() == assignment.tolerated_failures() + 1
            && sound().all(|one| sound().any(|other| self.is_cut(one, other)))
    }

    fn is_cut(&self, one: NodeId, other: NodeId) -> bool {
        self.conditions.cut_links.contains(&[one.min(other), one.max(other)])
    }

    /// The newcomer that most likely holds up a repair or a retirement. Any other move can wait, and the
    /// rebalancer would only begin it again. A node that is down is waited for until it is given up on.
    fn stuck_target(&self, assignment: &Assignment) -> Option<NodeId> {
        let must_move = assignment.replicas().any(|id| {
            self.map.needs_repair(id) || self.standing(id.node()) == Ok(NodeState::Retiring)
        });
        let arriving = assignment.wanted.iter().filter(|&&id| is_arriving(assignment, id));
        let blame = |node| {
            let is_hindered = self.is_hindered(node, Copyset::of(assignment).without(node));
            (self.is_down(node), is_hindered, self.conditions.stuck.contains(&node))
        };
        let node = arriving.max_by_key(|id| (blame(id.node()), Reverse(id.version())))?.node();
        let is_stuck = self.conditions.stuck.contains(&node) && !self.is_down(node);
        (must_move && is_stuck && self.can_advance(assignment)).then_some(node)
    }
}

impl Topology<'_> {
    /// A node for the next piece of `span` that promises more than the `stuck` one.
    fn way_round(&self, span: &Span, stuck: NodeId) -> Option<NodeId> {
        let (map_edit, assignment) = (self.map_edit, &span.assignment);
        let others = Copyset::of(assignment).without(stuck);
        let is_hindered = map_edit.is_hindered(stuck, others);
        if !is_hindered && assignment.leaving.len() >= MAX_LEAVING {
            return None;
        }
        let bytes = self.sizes.bytes(span.clone().take_front(self.piece()).groups);
        let is_fit = |node: &NodeId| {
            self.nodes.get(node).is_some_and(|tally| tally.takes(bytes))
                && !map_edit.is_hindered(*node, others)
                && map_edit.provisional_beside(*node, others).is_none()
        };
        let untried = self.best_of(self.nodes.keys().copied().filter(is_fit), span, stuck, bytes);
        let tried = assignment.leaving.iter().filter(|&&id| map_edit.map.is_current(id));
        let may_return = |node: &NodeId| is_hindered && is_fit(node) && !others.contains(node);
        untried.or_else(|| tried.map(|id| id.node()).find(may_return))
    }
}
