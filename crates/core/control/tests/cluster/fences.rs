//! Restarts while another node is away.

use crate::{
    disks::assert_waits_only_for,
    harness::{Cluster, SECOND},
    peer_positions::peer_position,
};
use quillmark_control::Event;
use quillmark_model::{NodeId, World};

fn restart_and_recover(cluster: &mut Cluster, node: NodeId) {
    cluster.start(node);
    cluster.run_until(3 * SECOND, |it| it.view(node).is_some() && it.waiting(node).is_empty());
}

#[test]
fn each_node_can_be_killed_in_turn_ten_seconds_after_another_has_died() {
    for nodes in 4..=8 {
        let mut cluster = Cluster::bootstrapped(nodes);
        cluster.kill(1);
        cluster.run_for(10 * SECOND);
        for node in (2..=nodes).chain(2..=nodes) {
            cluster.kill(node);
            cluster.run_for(SECOND * (node % 3 * 3));
            restart_and_recover(&mut cluster, node);
        }
    }
}

#[test]
fn a_node_that_is_stopped_just_after_a_death_stays_until_it_can_start_alone() {
    for (nodes, stopped) in [(4, 2), (4, 4), (5, 2), (8, 3)] {
        let mut cluster = Cluster::bootstrapped(nodes);
        cluster.pause(1);
        cluster.give(stopped, Event::Leave);
        cluster.run_until(6 * SECOND, |it| it.process(stopped).unwrap().control_plane.may_stop());
        restart_and_recover(&mut cluster, stopped);
    }
}

#[test]
fn a_node_stops_at_once_if_all_is_well_or_no_fence_can_be_had() {
    for (nodes, dead) in [(5, None), (3, Some(1))] {
        let mut cluster = Cluster::bootstrapped(nodes);
        dead.into_iter().for_each(|node| cluster.kill(node));
        cluster.give(2, Event::Leave);
        cluster.run_until(SECOND / 5, |it| it.process(2).unwrap().control_plane.may_stop());
    }
}

#[test]
fn a_mark_is_worthless_once_its_fence_has_been_lifted() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.kill(5);
    cluster.run_for(10 * SECOND);
    let marked = cluster.hosts[&2].disk.clone();
    cluster.start(5);
    cluster.settle();
    cluster.kill(5);
    cluster.run_for(10 * SECOND);
    cluster.start_on(2, marked);
    cluster.run_for(10 * SECOND);
    assert_waits_only_for(&cluster, 2, 5);
}

#[test]
fn a_mark_carries_the_floors_of_the_fenced_disk() {
    let mut cluster = Cluster::bootstrapped(4);
    cluster.host(4).peer_position = peer_position(3, 9);
    restart_and_recover(&mut cluster, 1);
    cluster.kill(4);
    cluster.run_for(10 * SECOND);
    restart_and_recover(&mut cluster, 1);
    let view = cluster.view(1).unwrap();
    let is_shared =
        |&group: &u64| [1, 4].iter().all(|&it| view.map().replica_on(group, it).is_some());
    assert!(
        (0..60).filter(is_shared).all(|group| view.peer_position(group) == peer_position(3, 9))
    );
}

#[test]
fn a_fenced_node_is_let_in_again_within_a_second() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.pause(5);
    cluster.run_for(10 * SECOND);
    let replica = quillmark_model::ReplicaId::new(5, 1);
    assert!(cluster.view(1).unwrap().is_out_of_bounds(replica));
    cluster.resume(5);
    cluster.run_until(SECOND, |it| it.view(1).unwrap().presence(replica).is_some());
    cluster.settle();
}
