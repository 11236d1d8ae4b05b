//! Faults of memory, for tests.

use crate::Map;
use quillmark_model::{GroupId, NodeId, ReplicaId};
use std::sync::Arc;

/// Something that can go wrong with one node's map.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    /// A bit flips in the id of the group's replica on that node, so the map seems to have dropped it.
    Replica(GroupId, NodeId),
    /// A bit flips in a node's record, so it seems to have been declared dead.
    Node(NodeId),
    /// An edit to the group was applied wrongly. The map adds up, but to another sum than all others.
    Edit(GroupId),
}

impl Map {
    /// Does nothing if the map has no such group, replica or node.
    pub fn damage(&mut self, damage: Damage) {
        match damage {
            Damage::Replica(group, node) => self.spans.garble(group, &mut |span| {
                for id in span.assignment.wanted.iter_mut().filter(|id| id.node() == node) {
                    *id = ReplicaId::new(node, id.version() ^ 1 << 40);
                }
            }),
            Damage::Node(node) => {
                Arc::make_mut(&mut self.nodes).entry(node).and_modify(|it| it.given_up ^= true);
            }
            Damage::Edit(group) => {
                let Some(span) = self.spans.get(group) else { return };
                let mut edit = span.over(group..group + 1);
                if edit.pins.pop().is_none() {
                    edit.pins.push(edit.assignment.wanted[0].node());
                }
                self.spans.overwrite(vec![edit]);
            }
        }
    }
}
