//! Bootstrap, joining, and mistakes in starting a node.

use crate::{
    harness::{Cluster, SECOND, file},
    host::{Disk, Host},
};
use quillmark_control::{Event, StartError, StopReason};
use quillmark_model::{METADATA_GROUP, World};
use rand::Rng;

#[test]
fn empty_disks_bootstrap_nothing_by_themselves() {
    let mut cluster = Cluster::bootstrapped(3);
    let disks = [1, 2, 3].map(|node| (node, cluster.hosts[&node].disk.clone()));
    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).for_each(|node| cluster.start_on(node, Disk::default()));
    cluster.run_for(60 * SECOND);
    assert!((1..=3).all(|node| cluster.waiting(node).contains("quillmark init")));
    (1..=3).for_each(|node| cluster.kill(node));
    disks.into_iter().for_each(|(node, disk)| cluster.start_on(node, disk));
    cluster.settle();
}

#[test]
fn bootstrap_waits_for_every_node() {
    let mut cluster = Cluster::new(file(5, 60), 0);
    (1..=4).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.run_for(4 * SECOND);
    assert!((1..=4).all(|node| cluster.view(node).is_none()));
    assert!(cluster.waiting(1).contains("node 5"), "{}", cluster.waiting(1));
    cluster.start(5);
    assert!(cluster.settle() < SECOND);
    assert!(cluster.view(3).unwrap().bootstrap(METADATA_GROUP).is_some());
}

#[test]
fn an_abandoned_init_bootstraps_nothing_later() {
    let mut cluster = Cluster::new(file(3, 60), 0);
    (1..=2).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.run_for(6 * SECOND);
    cluster.start(3);
    cluster.run_for(10 * SECOND);
    assert!(cluster.view(1).is_none());
    cluster.init();
    cluster.settle();
}

#[test]
fn init_bootstraps_nothing_beside_a_single_member() {
    let mut cluster = Cluster::bootstrapped(3);
    let id = |cluster: &Cluster, node| cluster.process(node).unwrap().control_plane.cluster();
    let bootstrapped = id(&cluster, 3);
    (1..=2).for_each(|node| cluster.start_on(node, Disk::default()));
    cluster.init();
    cluster.run_for(5 * SECOND);
    assert!((1..=3).all(|node| id(&cluster, node) == bootstrapped));
}

#[test]
fn a_large_cluster_is_bootstrapped_and_then_asks_nothing_of_its_metadata_group() {
    const NODES: u32 = 150;
    let mut cluster = Cluster::new(file(NODES, 900), 0);
    (1..=NODES).rev().for_each(|node| cluster.start(node));
    cluster.init();
    assert!(cluster.settle() < 3 * SECOND);
    cluster.run_for(3 * SECOND);

    let before = (cluster.metadata_requests, cluster.process(NODES).unwrap().wake_ups);
    cluster.run_for(10 * SECOND);
    assert!(cluster.metadata_requests - before.0 <= 5 * 10, "one read a second for each member");
    assert!(cluster.process(NODES).unwrap().wake_ups - before.1 <= 100);
    let writes = |node| cluster.process(node).unwrap().control_plane.counts().metadata_writes;
    assert_eq!((1..=NODES).map(writes).sum::<u64>(), 0);
}

#[test]
fn a_crowd_that_waits_for_the_bootstrap_leaves_the_bootstrapping_node_in_peace() {
    const NODES: u32 = 500;
    let mut cluster = Cluster::new(file(NODES, 3_000), 0);
    (1..NODES).for_each(|node| cluster.start(node));
    for _ in 0..10 {
        cluster.init();
        cluster.run_for(SECOND);
    }
    assert!(cluster.waiting(1).contains("of node 500"), "{}", cluster.waiting(1));
    let sent = cluster.process(1).unwrap().control_plane.counts().notes_sent;
    assert!(sent < 10 * 200, "the bootstrapping node sent {sent} notes");
    cluster.start(NODES);
    cluster.run_until(10 * SECOND, |cluster| (1..=NODES).all(|node| cluster.view(node).is_some()));
}

#[test]
fn files_that_disagree_bootstrap_nothing() {
    let mut cluster = Cluster::new(file(3, 60), 0);
    cluster.host(3).file = file(3, 61);
    (1..=3).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.run_for(3 * SECOND);
    assert!(cluster.view(1).is_none());
    assert!(cluster.waiting(1).contains("node 3"));
}

#[test]
fn a_node_wiped_at_any_moment_leaves_one_cluster() {
    for seed in 0..300 {
        let mut cluster = Cluster::new(file(3, 6), seed);
        cluster.unreliability = 0.3;
        (1..=3).for_each(|node| cluster.start(node));
        while !cluster.hosts[&1].disk.values.contains_key("map") {
            cluster.init();
            cluster.run_for(SECOND / 5000);
        }
        let lifetime = SECOND / 5000 * cluster.random.random_range(0..20);
        cluster.run_for(lifetime);
        cluster.start_on(1, Disk::default());
        cluster.init();
        cluster.run_for(3 * SECOND);
        cluster.unreliability = 0.0;
        cluster.init();
        cluster.settle();
        assert!(cluster.hosts.values().all(|host| host.stopped.is_none()), "seed {seed}");
    }
}

#[test]
fn a_map_from_an_initial_nodes_dead_boot_is_not_adopted() {
    let mut cluster = Cluster::new(file(3, 6), 0);
    let found = |cluster: &mut Cluster| {
        while !cluster.hosts[&1].disk.values.contains_key("map") {
            cluster.run_for(SECOND / 10_000);
        }
    };
    // The bootstrapping node takes 100 ms to store its incarnation, and as long again to store the
    // map.
    cluster.host(1).sync_time = SECOND / 10;
    (1..=3).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.run_for(SECOND / 10 + SECOND / 20);
    cluster.cuts.insert((1, 3));
    cluster.delays.insert((1, 2), SECOND);
    found(&mut cluster);
    cluster.run_for(SECOND / 2);

    // Node 2 takes part in a second bootstrap, and then hears only from the first.
    cluster.kill(1);
    (cluster.cuts, cluster.delays) = Default::default();
    cluster.start_on(1, Disk::default());
    cluster.init();
    cluster.run_for(SECOND / 10 + SECOND / 20);
    cluster.cuts.extend([(1, 2), (3, 2)]);
    found(&mut cluster);
    cluster.run_for(2 * SECOND);
    assert!(cluster.view(2).is_none());
    cluster.cuts.clear();
    cluster.settle();
}

#[test]
fn a_node_that_no_other_file_lists_joins_while_the_lowest_is_paused() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.pause(1);
    cluster.hosts.insert(6, Host::new(file(6, 60)));
    cluster.start(6);
    cluster.run_until(5 * SECOND, |cluster| cluster.view(6).is_some());
    assert!(cluster.view(6).unwrap().bootstrap(METADATA_GROUP).is_none());
    cluster.resume(1);
    cluster.settle();
}

#[test]
fn the_wrong_metadata_group_or_file_stops_a_node_and_destroys_nothing() {
    let mut cluster = Cluster::bootstrapped(3);
    let mut other = Cluster::new(file(3, 60), 1);
    (1..=3).for_each(|node| other.start(node));
    other.init();
    other.settle();

    cluster.host(3).disk = cluster.hosts[&2].disk.clone();
    assert_eq!(cluster.try_start(3), Err(StartError::OtherNode(2)));

    cluster.start_on(3, other.hosts[&3].disk.clone());
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.hosts[&3].stopped, Some(StopReason::OtherCluster));
    assert!(cluster.process(1).is_some() && cluster.process(2).is_some());

    let mismatch = StopReason::GroupCount { file: 61, cluster: 60 };
    cluster.host(3).file = file(3, 61);
    assert_eq!(cluster.try_start(3), Err(mismatch.clone().into()));
    cluster.start_on(3, Disk::default());
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.hosts[&3].stopped, Some(mismatch));
}

#[test]
fn no_bytes_upset_a_coordinator() {
    let mut cluster = Cluster::bootstrapped(3);
    for _ in 0..200_000 {
        let random = &mut cluster.random;
        let length = random.random_range(0..24);
        // Small bytes get further into the decoder than uniform ones.
        let byte =
            |_| if random.random_bool(0.9) { random.random_range(0..4) } else { random.random() };
        let bytes = [1].into_iter().chain((0..length).map(byte)).collect();
        cluster.give(1, Event::ControlMessage { from: 2, bytes });
    }
    cluster.run_for(SECOND);
    cluster.settle();
}

#[test]
fn a_node_goes_on_at_an_address_that_another_cluster_still_calls() {
    let mut cluster = Cluster::bootstrapped(3);
    let mut other = Cluster::new(file(3, 60), 1);
    (1..=3).for_each(|node| other.start(node));
    other.init();
    other.settle();
    other.kill(3);

    cluster.cuts.extend([(1, 3), (2, 3)]);
    for _ in 0..20 {
        other.run_for(SECOND / 10);
        for (from, bytes) in other.notes_for_the_dead.drain(..) {
            cluster.give(3, Event::ControlMessage { from, bytes });
        }
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(cluster.hosts[&3].stopped, None);
    cluster.cuts.clear();
    cluster.settle();
}
