//! One step of the rebalancer, in the making.

use crate::{
    MAX_ARRIVING, Span,
    map::edit::MapEdit,
    rebalance::{tally::Tally, topology::Topology},
};
use quillmark_model::NodeId;

/// Bounds the time that one step takes to plan.
const MAX_CHOICES: usize = 64;

pub(super) struct Step<'a> {
    pub(super) topology: Topology<'a>,
    pub(super) edits: Vec<Span>,
    /// Whether there is a move to make as soon as its target has room.
    pub(super) waiting: bool,
    pub(super) choices_left: usize,
}

impl<'a> Step<'a> {
    pub(super) fn new(map_edit: &'a MapEdit<'a>) -> Step<'a> {
        Step {
            topology: Topology::of(map_edit),
            edits: Vec::new(),
            waiting: false,
            choices_left: MAX_CHOICES,
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.waiting || !self.edits.is_empty()
    }

    /// Whether `count` more groups may set out for `node`. If not, the step waits for it rather
    /// than settle for a worse place.
    pub(super) fn has_room(&mut self, node: NodeId, count: u64) -> bool {
        let (topology, Tally { arriving, fill, .. }) =
            (&self.topology, &self.topology.nodes[&node]);
        let room = arriving + count <= MAX_ARRIVING
            && fill.as_ref().is_none_or(|it| it.is_ready_for(count, *arriving, &topology.sizes))
            && !topology.map_edit.conditions.unheard.contains(&node);
        self.waiting |= !room;
        room
    }

    /// The same, for a choice that will be carried out if there is room.
    pub(super) fn claim_room(&mut self, node: NodeId, count: u64) -> bool {
        let room = self.has_room(node, count);
        self.choices_left -= usize::from(room);
        room
    }
}
