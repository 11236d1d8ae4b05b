//! What the log's threads do after a sync. They write its acknowledgements, which so wait for no poller's round.

use super::wakeup::flushing_own_output;
use crate::Node;
use quillmark_runtime::{self as wiring, AfterSync};
use quillmark_store::Sink;
use std::sync::Weak;

pub(crate) struct Synced {
    /// The log starts while the node is being put together, but has no jobs until that is done.
    pub(crate) node: Weak<Node>,
}

impl Sink<AfterSync> for Synced {
    fn synced(&self, done: Vec<AfterSync>) {
        if let Some(node) = self.node.upgrade() {
            flushing_own_output(|| wiring::synced(&*node, done));
            node.transport.flush();
        }
    }
}
