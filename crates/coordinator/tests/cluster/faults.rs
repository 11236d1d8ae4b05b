//! Faults at random.

use crate::{
    harness::{Cluster, SECOND},
    host::Disk,
};
use quillmark_coordinator::Event;
use quillmark_placement::Command;
use rand::{Rng, SeedableRng, rngs::StdRng};

const NODES: u32 = 6;

/// Only this node's disk is ever wiped, so no other may be condemned.
const UNLUCKY: u32 = 1;

fn strike(cluster: &mut Cluster) {
    let [node, other] = [(); 2].map(|()| cluster.random.random_range(1..=NODES));
    let (token, group) = (cluster.random.random(), cluster.random.random_range(0..60));
    match cluster.random.random_range(0..12) {
        0 => cluster.kill(node),
        1 | 2 => cluster.start(node),
        3 => cluster.pause(node),
        4 => (1..=NODES).for_each(|node| cluster.resume(node)),
        5 => _ = cluster.cuts.insert((node, other)),
        6 => cluster.cuts.clear(),
        7 => cluster.start_on(UNLUCKY, Disk::default()),
        8 => cluster.host(node).disk.syncs += 1,
        _ => {
            let command = Command::Move { groups: vec![group], from: other, to: 0, move_id: None };
            cluster.give(node, Event::Command { token, command });
        }
    }
}

#[test]
fn the_cluster_recovers_and_no_sound_disk_is_condemned() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut cluster = Cluster::founded(NODES);
        (cluster.random, cluster.unreliability) = (StdRng::seed_from_u64(seed + 1), 0.05);
        for _ in 0..60 {
            strike(&mut cluster);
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
        cluster.settle();
        for (&node, host) in &cluster.hosts {
            assert_eq!((&host.stopped, &host.rebuilds), (&None, &vec![]), "node {node}");
        }
    }
}
