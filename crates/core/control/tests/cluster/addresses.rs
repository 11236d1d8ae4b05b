//! Nodes that come back on other addresses.

use crate::{
    harness::{Cluster, SECOND, file},
    host::Disk,
};
use quillmark_config::ClusterFile;
use quillmark_control::{Event, Health};
use quillmark_model::NodeId;
use std::sync::Arc;

/// Restarts `nodes` on `port`. Their files show that for all of them, and no other file changes.
fn relocate(cluster: &mut Cluster, nodes: &[NodeId], port: u16) {
    let mut file = ClusterFile::clone(&file(cluster.hosts.len() as NodeId, 60));
    for entry in file.nodes.iter_mut().filter(|entry| nodes.contains(&entry.id)) {
        entry.peer = format!("n{}:{port}", entry.id);
    }
    nodes.iter().for_each(|&node| cluster.kill(node));
    for &node in nodes {
        cluster.host(node).file = Arc::new(file.clone());
        cluster.start(node);
    }
}

#[track_caller]
fn await_reunion(cluster: &mut Cluster) {
    cluster.run_until(5 * SECOND, |cluster| {
        cluster.hosts.keys().all(|&observer| {
            cluster.view(observer).is_some_and(|view| {
                cluster.hosts.iter().all(|(&node, host)| {
                    view.health(node) == Health::Healthy
                        && view.map().nodes()[&node].location.peer
                            == host.file.node(node).unwrap().peer
                })
            })
        })
    });
    cluster.settle();
}

#[test]
fn a_node_is_found_at_its_new_address_whatever_the_other_files_say() {
    let mut cluster = Cluster::bootstrapped(5);
    for (node, port) in [(1, 3), (2, 3), (1, 4), (1, 2)] {
        relocate(&mut cluster, &[node], port);
        await_reunion(&mut cluster);
    }
    (1..=5).for_each(|node| cluster.start(node));
    await_reunion(&mut cluster);
}

#[test]
fn a_node_may_move_to_a_new_machine_with_an_empty_disk() {
    let mut cluster = Cluster::bootstrapped(3);
    cluster.kill(2);
    cluster.host(2).disk = Disk::default();
    relocate(&mut cluster, &[2], 3);
    await_reunion(&mut cluster);
}

#[test]
fn all_nodes_may_move_at_once_again_and_again() {
    let mut cluster = Cluster::bootstrapped(3);
    for port in [3, 4, 2] {
        relocate(&mut cluster, &[1, 2, 3], port);
        await_reunion(&mut cluster);
    }
}

#[test]
fn a_call_at_an_old_address_ends_as_soon_as_the_node_is_heard() {
    let mut cluster = Cluster::bootstrapped(3);
    relocate(&mut cluster, &[1], 3);
    await_reunion(&mut cluster);
    cluster.cuts.insert((1, 2));
    cluster.start(2);
    let calls = |cluster: &Cluster| cluster.process(2).unwrap().addresses[&1] == "n1:2";
    cluster.run_for(SECOND);
    cluster.run_until(10 * SECOND, calls);
    cluster.cuts.clear();
    cluster.run_until(SECOND / 4, |cluster| !calls(cluster));
}

#[test]
fn an_empty_disk_does_not_join_another_cluster_that_has_an_address_in_its_file() {
    offer_another_cluster([1, 2, 3]);
    offer_another_cluster([1, 11, 12]);
}

fn offer_another_cluster(ids: [NodeId; 3]) {
    let mut own = Cluster::bootstrapped(4);
    // Only its node 1 is where the first cluster's once was.
    let mut listing = ClusterFile::clone(&file(3, 60));
    for (entry, id) in listing.nodes.iter_mut().zip(ids).skip(1) {
        entry.id = id;
        (entry.client, entry.peer) = (format!("b{}:1", entry.id), format!("b{}:2", entry.id));
    }
    let mut other = Cluster::new(Arc::new(listing), 1);
    ids.into_iter().for_each(|node| other.start(node));
    other.init();
    other.settle();

    let name = own.view(4).unwrap().map().cluster();
    own.kill(1);
    own.start_on(4, Disk::default());
    own.cuts.extend([(2, 4), (3, 4)]);
    for step in 0..200 {
        // Each finds dead the node that belongs to the other.
        own.run_for(SECOND / 10);
        for (from, bytes) in own.notes_for_the_dead.drain(..).filter(|it| it.0 == 4) {
            other.give(1, Event::ControlMessage { from, bytes });
        }
        other.run_for(SECOND / 10);
        for (from, bytes) in other.notes_for_the_dead.drain(..) {
            own.give(4, Event::ControlMessage { from, bytes });
        }
        if step == 100 {
            assert!(own.waiting(4).contains("does not match"), "{}", own.waiting(4));
            own.cuts.clear();
        }
    }
    assert_eq!(own.view(4).unwrap().map().cluster(), name);
    assert!(other.view(1).unwrap().map().node(4).is_none());
}
