//! The kinds of fault that last.

use quillmark_model::{DiskId, NodeId};

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Absence {
    Down(NodeId),
    Paused(NodeId),
    /// These links are cut, each from its first node to its second.
    Cut(Vec<(NodeId, NodeId)>),
    /// The node runs on another directory, while this disk waits on the shelf.
    Unmounted(NodeId, DiskId),
}

impl Absence {
    /// The links between `side` and the rest of `nodes`, both ways.
    pub(crate) fn partition(side: &[NodeId], nodes: impl Iterator<Item = NodeId>) -> Absence {
        let others = nodes.filter(|other| !side.contains(other));
        let links = |other| side.iter().flat_map(move |&node| [(node, other), (other, node)]);
        Absence::Cut(others.flat_map(links).collect())
    }

    pub(crate) fn node(&self) -> Option<NodeId> {
        match *self {
            Absence::Down(node) | Absence::Paused(node) | Absence::Unmounted(node, _) => Some(node),
            Absence::Cut(_) => None,
        }
    }
}
