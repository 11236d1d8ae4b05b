//! Faults at random.

use crate::{
    harness::{Cluster, SECOND},
    host::Disk,
};
use quillmark_control::Event;
use quillmark_placement::Command;
use rand::{Rng, SeedableRng, rngs::StdRng};

const NODES: u32 = 6;

/// Only this node's disk is ever wiped.
const UNLUCKY: u32 = 1;

/// Adds each disk that it wipes to `wiped`.
fn strike(cluster: &mut Cluster, wiped: &mut Vec<quillmark_model::Disk>) {
    let [node, other] = [(); 2].map(|()| cluster.random.random_range(1..=NODES));
    let (token, group) = (cluster.random.random(), cluster.random.random_range(0..60));
    match cluster.random.random_range(0..12) {
        0 => cluster.kill(node),
        1 | 2 => cluster.start(node),
        3 => cluster.pause(node),
        4 => (1..=NODES).for_each(|node| cluster.resume(node)),
        5 => _ = cluster.cuts.insert((node, other)),
        6 => cluster.cuts.clear(),
        7 => {
            wiped.extend(cluster.hosts[&UNLUCKY].disk.identity);
            cluster.start_on(UNLUCKY, Disk::default());
        }
        8 => {}
        _ => {
            let command = Command::Move { groups: vec![group], from: other, to: 0, move_id: None };
            cluster.give(node, Event::Command { token, command });
        }
    }
}

#[test]
fn the_cluster_recovers_and_no_node_is_stopped() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut cluster = Cluster::bootstrapped(NODES);
        (cluster.random, cluster.unreliability) = (StdRng::seed_from_u64(seed + 1), 0.05);
        let mut wiped = Vec::new();
        for _ in 0..60 {
            strike(&mut cluster, &mut wiped);
            let calm = SECOND / (1 << cluster.random.random_range(0..12));
            cluster.run_for(calm);
        }
        cluster.cuts.clear();
        cluster.unreliability = 0.0;
        for node in 1..=NODES {
            match cluster.process(node) {
                Some(_) => cluster.resume(node),
                None => cluster.start(node),
            }
        }
        cluster.run_for(4 * SECOND);
        // A restart before a wiped disk has been replaced waits for that disk, or for this word.
        let waiting: String = (1..=NODES).map(|node| cluster.waiting(node)).collect();
        wiped.retain(|disk| waiting.contains(&disk.id.to_string()));
        cluster.command(2, Command::Destroy(wiped)).unwrap();
        cluster.settle();
        for (&node, host) in &cluster.hosts {
            assert_eq!(host.stopped, None, "node {node}");
        }
    }
}
