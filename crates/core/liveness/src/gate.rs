//! The check that every frame from a peer must pass.

use parking_lot::RwLock;
use quillmark_model::{BootId, NodeId};
use std::collections::BTreeMap;

/// Admits frames only from each neighbour's latest boot. What an earlier one still has in flight
/// may rest on syncs that its disk has since forgotten.
#[derive(Debug, Default)]
pub struct Gate {
    admitted: RwLock<BTreeMap<NodeId, BootId>>,
}

impl Gate {
    /// Whether a frame or snapshot from this boot of `node` may be acted on.
    pub fn admits(&self, node: NodeId, boot: BootId) -> bool {
        self.admitted.read().get(&node) == Some(&boot)
    }

    pub(crate) fn open(&self, node: NodeId, boot: BootId) {
        self.admitted.write().insert(node, boot);
    }

    pub(crate) fn close(&self, node: NodeId) {
        self.admitted.write().remove(&node);
    }
}
