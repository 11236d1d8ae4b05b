//! What all of a node's links share.

use crate::{
    Inbound, Options,
    metrics::Metrics,
    outgoing::{Link, ReturnPaths},
    wire::hello::Purpose,
};
use arc_swap::ArcSwap;
use parking_lot::{Mutex, RwLock};
use quillmark_model::{NodeId, Versions};
use rustc_hash::FxHashMap;
use std::sync::{Arc, OnceLock};
use tokio::{runtime::Handle, sync::Semaphore};

pub(crate) struct Shared {
    pub(crate) node: NodeId,
    pub(crate) options: Options,
    pub(crate) metrics: Metrics,
    pub(crate) runtime: Handle,
    /// One for each known address. A link that is not in use has no task and no socket.
    pub(crate) links: ArcSwap<FxHashMap<NodeId, Arc<Link>>>,
    pub(crate) return_paths: ReturnPaths,
    pub(crate) reassembly_budget: Arc<Semaphore>,
    /// Those that have been given something since the last flush.
    pub(crate) unflushed: Mutex<Vec<Arc<Link>>>,
    /// The cluster versions that this node links in.
    pub(crate) own_versions: RwLock<Versions>,
    /// Those that each peer could run when it last connected.
    pub(crate) versions: RwLock<FxHashMap<NodeId, Versions>>,
    pub(crate) inbound: OnceLock<Arc<dyn Inbound>>,
}

impl Shared {
    pub(crate) fn runtime_for(&self, purpose: Purpose) -> &Handle {
        let hot = self.options.hot_runtime.as_ref();
        hot.filter(|_| purpose == Purpose::HotLink).unwrap_or(&self.runtime)
    }

    pub(crate) fn inbound(&self) -> &dyn Inbound {
        self.inbound.get().expect("nothing is queued or accepted before the start").as_ref()
    }
}
