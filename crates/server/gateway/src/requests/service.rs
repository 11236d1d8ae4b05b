//! What the calls of the `Ledger` service share.

use crate::{
    Backend, NodeCalls, Options,
    peers::Peers,
    requests::forwarding_queue::ForwardingQueue,
    shared::{Shared, pool::Pool},
};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

pub(crate) struct LedgerService<B> {
    pub(crate) backend: Arc<B>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) peers: Arc<Peers>,
    pub(super) calls: Arc<NodeCalls<B>>,
    pub(crate) pipelines: Arc<Pool>,
    pub(super) forwarding_queue: ForwardingQueue,
    pub(super) allows_writes_without_id: bool,
    pub(crate) closing: CancellationToken,
}

impl<B: Backend> LedgerService<B> {
    pub(crate) fn new(
        backend: Arc<B>,
        shared: Arc<Shared>,
        peers: Arc<Peers>,
        calls: Arc<NodeCalls<B>>,
        options: &Options,
        closing: CancellationToken,
    ) -> LedgerService<B> {
        LedgerService {
            backend,
            shared,
            peers,
            calls,
            pipelines: Pool::new(options.pipelines as u64),
            forwarding_queue: ForwardingQueue::new(options.credits.node_bytes),
            allows_writes_without_id: options.allows_writes_without_id,
            closing,
        }
    }
}
