//! How the jobs of a sync get from the log's thread to the poller.
//!
//! The poller has their groups in its cache, and must write their acknowledgements anyway.

use crate::Node;
use parking_lot::Mutex;
use quillmark_store::Sink;
use quillmark_wiring::{self as wiring, AfterSync};
use std::{mem, sync::Weak};

/// The jobs that are durable, in order.
#[derive(Default)]
pub(crate) struct Durable(Mutex<Vec<Vec<AfterSync>>>);

pub(crate) struct Synced {
    /// The log starts while the node is being put together, but has no jobs until that is done.
    pub(crate) node: Weak<Node>,
}

impl Sink<AfterSync> for Synced {
    fn synced(&self, done: Vec<AfterSync>) {
        if let Some(node) = self.node.upgrade() {
            node.durable.0.lock().push(done);
            node.wakeup.ring_for_sync();
        }
    }
}

/// Only the poller may call this, so that they stay in order.
pub(super) fn pass_on(node: &Node) {
    let syncs = mem::take(&mut *node.durable.0.lock());
    syncs.into_iter().for_each(|done| wiring::synced(node, done));
}

pub(super) fn is_any(node: &Node) -> bool {
    !node.durable.0.lock().is_empty()
}
