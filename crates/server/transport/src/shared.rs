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
    /// For each lane, those that have been given something since its last flush.
    pub(crate) unflushed: Box<[Unflushed]>,
    /// The cluster versions that this node links in.
    pub(crate) own_versions: RwLock<Versions>,
    /// Those that each peer could run when it last connected.
    pub(crate) versions: RwLock<FxHashMap<NodeId, Versions>>,
    pub(crate) inbound: OnceLock<Arc<dyn Inbound>>,
}

/// Aligned, since each lane changes its own all the time.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Unflushed(pub(crate) Mutex<Vec<Arc<Link>>>);

impl Shared {
    pub(crate) fn runtime_for(&self, purpose: Purpose) -> &Handle {
        let Options { hot_runtime, lane_runtimes, .. } = &self.options;
        let own = match purpose {
            Purpose::HotLink => hot_runtime.as_ref(),
            // A peer may have more lanes than this node.
            Purpose::LaneLink(lane) => (usize::from(lane) % self.unflushed.len())
                .checked_sub(1)
                .map(|it| &lane_runtimes[it]),
            _ => None,
        };
        own.unwrap_or(&self.runtime)
    }

    pub(crate) fn inbound(&self) -> &dyn Inbound {
        self.inbound.get().expect("nothing is queued or accepted before the start").as_ref()
    }
}
