//! The nodes that one group is wanted on.

use quillmark_config::MAX_REPLICAS;
use quillmark_model::{Assignment, NodeId};
use std::{
    array,
    iter::Take,
    ops::{Deref, DerefMut},
};

/// Up to five nodes, in some order.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Copyset {
    nodes: [NodeId; MAX_REPLICAS],
    len: u8,
}

impl Copyset {
    /// Those of a data group, in order of preference.
    pub(crate) fn of(assignment: &Assignment) -> Copyset {
        assignment.wanted.iter().map(|id| id.node()).collect()
    }

    pub(crate) fn with(mut self, node: NodeId) -> Copyset {
        self.nodes[usize::from(self.len)] = node;
        Copyset { len: self.len + 1, ..self }
    }

    /// The members besides `node`. If that is no member, the last gives up its place.
    pub(crate) fn without(self, node: NodeId) -> Copyset {
        self.into_iter().filter(|&it| it != node).take(self.len() - 1).collect()
    }

    pub(crate) fn sorted(mut self) -> Copyset {
        self.sort_unstable();
        self
    }
}

impl Deref for Copyset {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.nodes[..self.len.into()]
    }
}

impl DerefMut for Copyset {
    fn deref_mut(&mut self) -> &mut [NodeId] {
        &mut self.nodes[..self.len.into()]
    }
}

impl IntoIterator for Copyset {
    type Item = NodeId;
    type IntoIter = Take<array::IntoIter<NodeId, MAX_REPLICAS>>;

    fn into_iter(self) -> Self::IntoIter {
        self.nodes.into_iter().take(self.len.into())
    }
}

impl FromIterator<NodeId> for Copyset {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Copyset {
        nodes.into_iter().fold(Copyset::default(), Copyset::with)
    }
}
