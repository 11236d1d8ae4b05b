//! The thread that gives every group its first turn, and afterwards measures peer log positions for
//! peers.

use crate::Node;
use crossbeam_channel::Sender;
use quillmark_model::{GroupId, NodeId};
use quillmark_replica::Replica;
use quillmark_runtime::loading;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{thread, time::Duration};

/// Only this many are queued at a time, so that requests do not wait behind all the others.
const SLICE: usize = 512;
const POLL: Duration = Duration::from_micros(200);

/// Takes the groups to be measured for a peer. The control plane has one order for each peer at
/// most.
pub(crate) type Orders = Sender<(NodeId, Vec<GroupId>)>;

pub(crate) fn start(node: Arc<Node>) -> Orders {
    let (orders, taken) = crossbeam_channel::unbounded();
    let run = move || {
        load(&node);
        let summary_of = |group| node.replicas.inspect(group, Replica::summary)?;
        taken.iter().for_each(|(requester, groups)| {
            loading::measure(&*node, requester, groups, summary_of)
        });
    };
    thread::Builder::new().name("loading".into()).spawn(run).expect("threads can be started");
    orders
}

fn load(node: &Node) {
    let is_loaded = |group: &GroupId| node.replicas.inspect(*group, |_| ()).is_some();
    let on_disk = node.unloaded.iter().map(|stored| *stored.key());
    for slice in loading::groups(node, node.settings.id, on_disk).chunks(SLICE) {
        slice.iter().filter(|group| !is_loaded(group)).for_each(|&group| node.replicas.wake(group));
        while !slice.iter().all(is_loaded) {
            thread::sleep(POLL);
        }
    }
    node.unloaded.shrink_to_fit();
    stop_taking_huge_pages();
    node.loaded.store(true, Relaxed);
    tracing::info!(replicas = node.metrics.replicas.get(), "loaded");
}

/// The replicas are in huge pages, which makes them quicker to reach, and they stay so. But on a
/// virtual machine the first touch of a new one can take 5 ms, and the poller would wait for that.
fn stop_taking_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = nix::sys::prctl::set_thp_disable(true);
}
