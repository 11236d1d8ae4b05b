//! Gives every group on the disk or in the map its first turn, once the first view is published.
//!
//! That finishes removals that a crash interrupted, and makes the node's counts true. Afterwards the
//! same thread measures floors for peers that have restarted, since a replica has none until loaded.

use crate::Node;
use crossbeam_channel::Sender;
use quillmark_coordinator::Event;
use quillmark_model::{DIRECTORY, GroupId, NodeId, World};
use quillmark_replica::Replica;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{thread, time::Duration};

/// Only this many are queued at a time, so that requests do not wait behind all the others.
const SLICE: usize = 512;
const POLL: Duration = Duration::from_micros(200);

/// Takes the groups to be measured for a peer. The coordinator has one order for each peer at most.
pub(crate) type Orders = Sender<(NodeId, Vec<GroupId>)>;

pub(crate) fn start(node: Arc<Node>) -> Orders {
    let (orders, taken) = crossbeam_channel::unbounded();
    let run = move || {
        load(&node);
        taken.iter().for_each(|(asker, groups)| measure(&node, asker, groups));
    };
    thread::Builder::new().name("loading".into()).spawn(run).expect("threads can be started");
    orders
}

fn measure(node: &Node, asker: NodeId, groups: Vec<GroupId>) {
    let floor = |group| Some((group, node.replicas.inspect(group, Replica::floor)??));
    let floors = groups.into_iter().filter_map(floor).collect();
    node.control.tell(Event::Measured { asker, floors });
}

fn load(node: &Node) {
    let is_loaded = |group: &GroupId| node.replicas.inspect(*group, |_| ()).is_some();
    for slice in own_groups(node).chunks(SLICE) {
        slice.iter().filter(|group| !is_loaded(group)).for_each(|&group| node.replicas.wake(group));
        while !slice.iter().all(is_loaded) {
            thread::sleep(POLL);
        }
    }
    node.unloaded.shrink_to_fit();
    node.loaded.store(true, Relaxed);
    tracing::info!(replicas = node.metrics.replicas.get(), "loaded");
}

fn own_groups(node: &Node) -> Vec<GroupId> {
    let view = node.view.load_full().expect("a view has been published");
    let assigned = view.map().spans_of(node.settings.id).flat_map(|span| span.groups.clone());
    let is_new =
        |group: &GroupId| view.own_replica(*group).is_some() && !node.unloaded.contains_key(group);
    let mut groups: Vec<_> = node.unloaded.iter().map(|stored| *stored.key()).collect();
    groups.extend(assigned.chain([DIRECTORY]).filter(is_new));
    groups
}
