//! This node's calls to the client ports of others.

use crate::{Node, backend::NodeBackend, peer_port::PeerPortCalls};
use quillmark_gateway::{NodeCalls, WithoutRoute};
use quillmark_liveness::Health;
use quillmark_model::NodeId;
use std::sync::{Arc, OnceLock};

#[derive(Default)]
pub(crate) struct Calls {
    polls: OnceLock<NodeCalls<NodeBackend>>,
    others: OnceLock<Arc<NodeCalls<NodeBackend>>>,
    pub(crate) detours: PeerPortCalls,
}

impl Node {
    /// For work that needs a leader, and soon asks again.
    pub(crate) fn polls(&self) -> &NodeCalls<NodeBackend> {
        self.calls.polls.get_or_init(|| self.new_calls(WithoutRoute::Fail))
    }

    /// For all other work, which would sooner wait for a slow node than do without it.
    pub(crate) fn calls(&self) -> &Arc<NodeCalls<NodeBackend>> {
        self.calls.others.get_or_init(|| self.new_calls(WithoutRoute::Wait).into())
    }

    /// Whether `other` is a neighbour whose heartbeats no longer arrive.
    pub(crate) fn has_lost(&self, other: NodeId) -> bool {
        self.view.load().as_ref().is_some_and(|view| view.health(other) == Health::Down)
    }

    fn new_calls(&self, without_route: WithoutRoute) -> NodeCalls<NodeBackend> {
        let front = NodeBackend(self.this.upgrade().expect("the node is in use"));
        NodeCalls::new(Arc::new(front), self.identity.as_ref(), without_route)
    }
}
