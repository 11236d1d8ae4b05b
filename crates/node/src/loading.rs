//! Gives every group on the disk or in the map its first turn, once the first view is published.
//!
//! That finishes removals that a crash interrupted, and makes the node's counts true.

use crate::Node;
use quillmark_model::{DIRECTORY, GroupId, World};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{thread, time::Duration};

/// Only this many are queued at a time, so that requests do not wait behind all the others.
const SLICE: usize = 512;
const POLL: Duration = Duration::from_micros(200);

pub(crate) fn start(node: Arc<Node>) {
    let thread = thread::Builder::new().name("loading".into());
    thread.spawn(move || load(&node)).expect("threads can be started");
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
