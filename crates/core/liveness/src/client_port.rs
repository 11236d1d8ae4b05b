//! Whether anyone can reach this node's client port, at which every request to a leader ends.
//!
//! Another node complains only when it has a request that it cannot forward, which also shows that
//! its own port works. Any call that arrives here outweighs it.

use quillmark_model::{Moment, NodeId};
use std::{collections::BTreeSet, time::Duration};

/// How far apart two complaints must be, with no call between them.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct ClientPort {
    /// The first complaint since the last call.
    missed_since: Option<Moment>,
    /// Who has complained since. Each has been called later than this node, so two that nobody
    /// reaches do not pass a group to and fro.
    complainers: BTreeSet<NodeId>,
    /// Only a call ends this. The complaints cease anyway, once the node leads nothing.
    pub(crate) is_unreachable: bool,
}

impl ClientPort {
    pub(crate) fn hear_complaint(&mut self, from: NodeId, now: Moment) {
        self.complainers.insert(from);
        self.is_unreachable |= now - *self.missed_since.get_or_insert(now) >= TIMEOUT;
    }

    pub(crate) fn is_worse_than_that_of(&self, node: NodeId) -> bool {
        self.is_unreachable && self.complainers.contains(&node)
    }

    pub(crate) fn note_call(&mut self) {
        *self = ClientPort::default();
    }
}
