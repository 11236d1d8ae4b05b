//! This node's calls to the client ports of others.

use crate::{Node, backend::Front};
use quillmark_gateway::{NodeCalls, WithoutRoute};
use std::sync::{Arc, OnceLock};

#[derive(Default)]
pub(crate) struct Calls {
    polls: OnceLock<NodeCalls<Front>>,
    others: OnceLock<NodeCalls<Front>>,
}

impl Node {
    /// For the feed's streams, which need every leader and soon ask again.
    pub(crate) fn polls(&self) -> &NodeCalls<Front> {
        self.calls.polls.get_or_init(|| self.new_calls(WithoutRoute::Complain))
    }

    /// For all other work, which would sooner wait for a slow node than do without it.
    pub(crate) fn calls(&self) -> &NodeCalls<Front> {
        self.calls.others.get_or_init(|| self.new_calls(WithoutRoute::Wait))
    }

    fn new_calls(&self, without_route: WithoutRoute) -> NodeCalls<Front> {
        let front = Front(self.this.upgrade().expect("the node is in use"));
        NodeCalls::new(Arc::new(front), self.identity.as_ref(), without_route)
    }
}
