//! Edits to the map.

use crate::harness::{Cluster, SECOND};
use quillmark_coordinator::{CommandError, StartError, StopReason};
use quillmark_model::World;
use quillmark_placement::{Command, Refused};

#[test]
fn a_move_asked_of_any_node_is_done_and_enforced() {
    let mut cluster = Cluster::founded(8);
    let view = cluster.view(7).unwrap();
    let groups: Vec<_> = (0..60).filter(|&group| view.own_replica(group).is_some()).collect();
    let command = Command::Move { groups: groups.clone(), from: 7, to: 0, move_id: None };
    assert_eq!(cluster.command(8, command).unwrap().version, 2);
    cluster.run_for(SECOND);
    cluster.settle();
    assert!(groups.iter().all(|&group| cluster.view(7).unwrap().own_replica(group).is_none()));
    assert_eq!(cluster.command(8, Command::Drain(99)), Err(Refused::UnknownNode(99).into()));
}

#[test]
fn a_command_times_out_while_the_directory_has_no_majority() {
    let mut cluster = Cluster::founded(3);
    (1..=2).for_each(|node| cluster.kill(node));
    assert_eq!(cluster.command(3, Command::PauseRebalancer(true)), Err(CommandError::TimedOut));
}

#[test]
fn a_node_far_behind_catches_up_and_stored_deltas_stay_few() {
    let mut cluster = Cluster::founded(3);
    cluster.kill(1);
    for edit in 0..300 {
        cluster.command(3, Command::PauseRebalancer(edit % 2 == 0)).unwrap();
    }
    (1..=3).for_each(|node| cluster.start(node));
    cluster.run_for(2 * SECOND);
    cluster.settle();
    assert_eq!(cluster.view(1).unwrap().map().version(), 301);
    assert!(cluster.hosts.values().all(|host| host.disk.values.len() <= 130));
}

#[test]
fn the_directory_alone_can_bring_the_map_back() {
    let mut cluster = Cluster::founded(3);
    let disks = cluster.hosts.values().map(|host| host.disk.clone()).collect::<Vec<_>>();
    for edit in 0..300 {
        cluster.command(3, Command::PauseRebalancer(edit % 2 == 0)).unwrap();
    }
    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).zip(disks).for_each(|(node, disk)| cluster.start_on(node, disk));
    cluster.run_until(5 * SECOND, |it| it.view(3).is_some_and(|view| view.map().version() == 301));
}

#[test]
fn a_retired_node_stops_for_good() {
    let mut cluster = Cluster::founded(5);
    cluster.command(2, Command::Retire(1)).unwrap();
    cluster.run_until(30 * SECOND, |cluster| cluster.hosts[&1].stopped.is_some());
    assert_eq!(cluster.try_start(1), Err(StartError::Barred(StopReason::Retired)));
    cluster.settle();
}
