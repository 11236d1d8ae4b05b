//! Edits to the map.

use crate::harness::{Cluster, SECOND, file};
use quillmark_control::{CommandError, Event, StartError, StopReason};
use quillmark_model::World;
use quillmark_placement::{Change, Command, NodeState, Refused};

#[test]
fn a_move_asked_of_any_node_is_done_and_enforced() {
    let mut cluster = Cluster::bootstrapped(8);
    let view = cluster.view(7).unwrap();
    let groups: Vec<_> = (0..60).filter(|&group| view.own_replica(group).is_some()).collect();
    let command = Command::Move { groups: groups.clone(), from: 7, to: 0, move_id: None };
    assert_eq!(cluster.command(8, command).unwrap().version, 2);
    cluster.run_for(SECOND);
    cluster.settle();
    assert!(groups.iter().all(|&group| cluster.view(7).unwrap().own_replica(group).is_none()));
    assert_eq!(cluster.command(8, Change::Drain(99).into()), Err(Refused::UnknownNode(99).into()));
}

#[test]
fn a_command_times_out_while_the_metadata_group_has_no_majority() {
    let mut cluster = Cluster::bootstrapped(3);
    (1..=2).for_each(|node| cluster.kill(node));
    assert_eq!(
        cluster.command(3, Change::PauseRebalancer(true).into()),
        Err(CommandError::TimedOut)
    );
}

#[test]
fn a_late_copy_of_a_change_cannot_undo_a_later_one() {
    let mut cluster = Cluster::bootstrapped(8);
    let standing = |cluster: &Cluster| cluster.view(8).unwrap().map().node(7).unwrap().standing;
    // So that node 8 knows whom to ask.
    cluster.command(8, Change::PauseRebalancer(true).into()).unwrap();
    cluster.delays = (1..8).map(|to| ((8, to), 5 * SECOND)).collect();
    cluster.give(8, Event::Command { token: 0, command: Change::Drain(7).into() });
    cluster.run_for(SECOND / 100);
    cluster.delays.clear();
    cluster.run_until(2 * SECOND, |cluster| standing(cluster) == NodeState::Drained);

    cluster.command(2, Change::Resume(7).into()).unwrap();
    cluster.run_for(8 * SECOND);
    assert_eq!(standing(&cluster), NodeState::Active);
}

#[test]
fn a_change_that_was_refused_is_not_carried_out_by_a_late_copy() {
    let mut cluster = Cluster::bootstrapped(8);
    cluster.command(8, Change::Drain(7).into()).unwrap();
    cluster.delays = (1..8).map(|to| ((8, to), 8 * SECOND)).collect();
    let token = u64::MAX;
    cluster.give(8, Event::Command { token, command: Change::Drain(6).into() });
    cluster.run_for(SECOND / 100);
    cluster.delays.clear();
    cluster.run_until(3 * SECOND, |cluster| cluster.answers.contains_key(&token));
    let answer = &cluster.answers[&token];
    assert!(matches!(answer, Err(CommandError::Refused(_))), "{answer:?}");

    cluster.command(2, Change::Resume(7).into()).unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.view(8).unwrap().map().node(6).unwrap().standing, NodeState::Active);
}

#[test]
fn a_node_far_behind_catches_up_and_stored_deltas_stay_few() {
    let mut cluster = Cluster::bootstrapped(3);
    cluster.kill(1);
    for edit in 0..300 {
        cluster.command(3, Change::PauseRebalancer(edit % 2 == 0).into()).unwrap();
    }
    (1..=3).for_each(|node| cluster.start(node));
    cluster.run_for(2 * SECOND);
    cluster.settle();
    // The dead node was also found missing, and may have been let in again.
    assert!((302..=303).contains(&cluster.view(1).unwrap().map().version()));
    assert!(cluster.hosts.values().all(|host| host.disk.values.len() <= 130));
}

#[test]
fn the_metadata_group_alone_can_bring_the_map_back() {
    let mut cluster = Cluster::bootstrapped(3);
    let disks = cluster.hosts.values().map(|host| host.disk.clone()).collect::<Vec<_>>();
    for edit in 0..300 {
        cluster.command(3, Change::PauseRebalancer(edit % 2 == 0).into()).unwrap();
    }
    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).zip(disks).for_each(|(node, disk)| cluster.start_on(node, disk));
    cluster.run_until(5 * SECOND, |it| it.view(3).is_some_and(|view| view.map().version() == 301));
}

#[test]
fn a_retired_node_stops_for_good() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.command(2, Change::Retire(1).into()).unwrap();
    cluster.run_until(30 * SECOND, |cluster| cluster.hosts[&1].stopped.is_some());
    assert_eq!(cluster.try_start(1), Err(StartError::Barred(StopReason::Retired)));
    cluster.settle();
}

#[test]
fn a_metadata_group_that_was_revived_from_a_laggard_is_brought_up_to_the_map() {
    let mut cluster = Cluster::bootstrapped(3);
    let mut edits = (0..).map(|edit| Command::from(Change::PauseRebalancer(edit % 2 == 0)));
    let disks: Vec<_> = cluster.hosts.values().map(|host| host.disk.clone()).collect();
    edits.by_ref().take(3).for_each(|edit| drop(cluster.command(3, edit).unwrap()));
    let lagging = cluster.metadata.clone();
    edits.by_ref().take(50).for_each(|edit| drop(cluster.command(3, edit).unwrap()));
    cluster.metadata = lagging;
    assert_eq!(cluster.command(3, edits.next().unwrap()).unwrap().version, 55);

    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).zip(disks).for_each(|(node, disk)| cluster.start_on(node, disk));
    cluster.run_until(5 * SECOND, |it| it.view(3).is_some_and(|view| view.map().version() == 55));
}

#[test]
fn large_moves_that_are_asked_for_together_are_not_made_in_one_edit() {
    let mut cluster = Cluster::new(file(4, 48_000), 0);
    (1..=4).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.settle();
    let map = cluster.view(1).unwrap().map().clone();
    for from in 1..=4 {
        let is_led = |&group: &u64| map.assignment(group).unwrap().wanted[0].node() == from;
        let groups = (0..map.groups()).filter(is_led).collect();
        let command = Command::Move { groups, from, to: 0, move_id: None };
        cluster.give(1, Event::Command { token: from.into(), command });
    }
    cluster.run_until(12 * SECOND, |cluster| cluster.answers.len() == 4);
    let versions = cluster.answers.values().map(|it| it.as_ref().unwrap().version);
    assert_eq!(std::collections::BTreeSet::from_iter(versions).len(), 4);
}
