//! Restarts on sound, old, empty and slow disks.

use crate::{
    harness::{Cluster, REPAIR_AFTER, SECOND},
    host::Disk,
};
use quillmark_control::{CommandError, Event, Health, StartError, StopReason};
use quillmark_model::{LeaderEligibility, NodeId, ReplicaId, World};
use quillmark_placement::{Change, Command, Refused};

/// Checks that `node` is vouched for in exactly the groups that it does not share with `missing`.
#[track_caller]
pub(crate) fn assert_waits_only_for(cluster: &Cluster, node: NodeId, missing: NodeId) {
    let view = cluster.view(node).unwrap();
    for group in (0..60).filter(|&group| view.own_replica(group).is_some()) {
        let shared = view.assignment(group).unwrap().replicas().any(|id| id.node() == missing);
        assert_eq!(view.vouched(group), !shared, "group {group}");
    }
}

#[test]
fn a_restarted_node_waits_for_a_missing_disk_until_that_is_declared_destroyed() {
    let mut cluster = Cluster::bootstrapped(5);
    let missing = cluster.disk_of(5);
    cluster.kill(5);
    cluster.start(2);
    cluster.run_for(5 * SECOND);
    assert_waits_only_for(&cluster, 2, 5);
    assert!(cluster.waiting(2).contains(&format!("disk {} of node 5", missing.id)));
    let advice = format!("`quillmark cluster destroyed 5 --yes --disk {}`", missing.id);
    let notices = quillmark_control::notices(cluster.view(2).unwrap());
    assert!(notices.iter().any(|it| it.presumed.is_empty() && it.text.contains(&advice)));
    cluster.command(3, Command::Destroy(vec![missing])).unwrap();
    cluster.settle();
    cluster.start(5);
    cluster.run_until(5 * SECOND, |it| it.hosts[&5].stopped == Some(StopReason::Destroyed));
    assert_eq!(cluster.try_start(5), Err(StartError::Barred(StopReason::Destroyed)));
    cluster.start_on(5, Disk::default());
    cluster.settle();
}

#[test]
fn a_running_disk_cannot_be_declared_destroyed() {
    let mut cluster = Cluster::bootstrapped(3);
    for asked in [1, 2] {
        let refusal = cluster.command(asked, Command::Destroy(vec![cluster.disk_of(2)]));
        assert_eq!(refusal, Err(CommandError::Refused(Refused::Running(2))));
    }
}

#[test]
fn a_vouch_counts_only_once_the_map_is_as_new_as_the_vouchers() {
    let mut cluster = Cluster::bootstrapped(3);
    cluster.kill(3);
    cluster.command(1, Change::PauseRebalancer(true).into()).unwrap();
    cluster.host(3).sync_time = SECOND / 2;
    cluster.start(3);
    cluster.run_until(3 * SECOND, |cluster| cluster.view(3).is_some_and(|view| view.vouched(0)));
    assert_eq!(cluster.view(3).unwrap().map().version(), 2);
}

#[test]
fn a_member_added_after_a_restart_need_not_vouch() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.cuts.extend([(2, 5), (5, 2)]);
    cluster.start(2);
    cluster.run_for(3 * SECOND);
    let map = cluster.view(2).unwrap().map().clone();
    let holds = |group, node| map.replica_on(group, node).is_some();
    let group =
        (0..60).find(|&group| holds(group, 2) && holds(group, 3) && !holds(group, 5)).unwrap();
    cluster
        .command(1, Command::Move { groups: vec![group], from: 3, to: 5, move_id: None })
        .unwrap();
    cluster.run_for(SECOND);
    let view = cluster.view(2).unwrap();
    assert!(view.map().replica_on(group, 5).is_some() && view.vouched(group));
}

#[test]
fn an_old_copy_stays_silent_through_any_restarts_until_the_missing_member_returns() {
    let mut cluster = Cluster::bootstrapped(5);
    let copy = cluster.hosts[&2].disk.clone();
    cluster.kill(5);
    cluster.run_for(10 * SECOND);
    cluster.start_on(2, copy);
    for _ in 0..3 {
        cluster.run_for(3 * SECOND);
        assert_waits_only_for(&cluster, 2, 5);
        cluster.start(2);
    }
    cluster.start(5);
    cluster.settle();
}

#[test]
fn a_disk_wiped_across_a_restart_of_the_whole_cluster_is_awaited_until_declared_destroyed() {
    let mut cluster = Cluster::bootstrapped(3);
    let bootstrapped = cluster.view(1).unwrap().map().cluster();
    for wiped in 1..=3 {
        let (old, survivor) = (cluster.disk_of(wiped), wiped % 3 + 1);
        (1..=3).for_each(|node| cluster.kill(node));
        cluster.unmount(wiped);
        (1..=3).for_each(|node| cluster.start(node));
        cluster.run_for(10 * SECOND);
        assert_waits_only_for(&cluster, survivor, wiped);
        cluster.command(survivor, Command::Destroy(vec![old])).unwrap();
        cluster.settle();
        let view = cluster.view(wiped).unwrap();
        assert_eq!(view.map().cluster(), bootstrapped);
        assert!(view.bootstrap(0).is_none() && view.own_replica(0).unwrap().version() > 1);
        assert!(cluster.process(wiped).unwrap().rebuilt);
    }
}

#[test]
fn a_wiped_disk_is_replaced_without_an_operator_while_the_others_keep_running() {
    let mut cluster = Cluster::bootstrapped(3);
    assert!(!cluster.process(3).unwrap().rebuilt, "an initial node has replaced nothing");
    cluster.start_on(3, Disk::default());
    cluster.settle();
    assert!(cluster.process(3).unwrap().rebuilt);
}

#[test]
fn a_replaced_disk_that_returns_never_speaks_for_its_old_replicas() {
    let mut cluster = Cluster::bootstrapped(3);
    let old = cluster.unmount(3);
    cluster.start(3);
    cluster.settle();
    cluster.start_on(3, old);
    for _ in 0..20_000 {
        let is_old = |id: ReplicaId| id.version() == 1;
        assert!(
            !cluster
                .view(3)
                .is_some_and(|it| it.vouched(0) && it.own_replica(0).is_some_and(is_old))
        );
        cluster.run_for(SECOND / 20_000);
    }
    cluster.settle();
    assert!(cluster.view(3).unwrap().own_replica(0).is_some());
}

#[test]
fn a_node_down_too_long_is_given_up_on_and_returns_as_itself() {
    let mut cluster = Cluster::bootstrapped(5);
    let (disk, is_in) =
        (cluster.disk_of(1), |it: &Cluster| it.view(2).unwrap().map().is_in_cluster(1));
    cluster.kill(1);
    assert!(cluster.run_until(REPAIR_AFTER + 5 * SECOND, |it| !is_in(it)) >= REPAIR_AFTER);
    cluster.start(1);
    cluster.run_until(5 * SECOND, is_in);
    cluster.settle();
    assert_eq!(cluster.disk_of(1), disk);
}

#[test]
fn a_node_that_returns_at_the_last_moment_is_not_lost_on_old_reports() {
    let mut in_time = 0;
    for tenths in 0..25 {
        let mut cluster = Cluster::bootstrapped(5);
        let is_lost = |it: &Cluster| !it.view(2).unwrap().map().is_in_cluster(4);
        cluster.kill(4);
        cluster.run_for(REPAIR_AFTER + SECOND * tenths / 10);
        cluster.start(4);
        cluster.run_for(SECOND / 20);
        if !is_lost(&cluster) {
            in_time += 1;
            cluster.run_for(10 * SECOND);
            assert!(!is_lost(&cluster), "it was back {tenths} tenths of a second late");
        }
    }
    assert!((1..25).contains(&in_time), "the returns must straddle the decision");
}

#[test]
fn a_node_that_crashes_as_fast_as_it_starts_is_still_lost() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.kill(4);
    cluster.run_for(REPAIR_AFTER - SECOND);
    // Only the metadata group's leader hears of its starts, so its other neighbours go on missing it.
    cluster.cuts.extend([2, 3, 5].map(|neighbour| (4, neighbour)));
    let deadline = cluster.now + 6 * SECOND;
    while cluster.view(2).unwrap().map().is_in_cluster(4) {
        assert!(cluster.now < deadline, "it was forgiven at every start");
        cluster.start(4);
        cluster.run_for(SECOND / 50);
    }
}

#[test]
fn one_bad_link_loses_nobody() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.cuts.extend([(2, 3), (3, 2)]);
    cluster.run_for(2 * REPAIR_AFTER);
    assert_eq!(cluster.view(1).unwrap().map().version(), 1);
}

#[test]
fn a_slow_or_leaving_node_is_unwilling() {
    let mut cluster = Cluster::bootstrapped(3);
    let leader_eligibility = |cluster: &Cluster, node| {
        cluster.view(1).unwrap().presence(ReplicaId::new(node, 1)).unwrap().leader_eligibility
    };
    cluster.host(2).sync_time = SECOND / 50;
    cluster.give(3, Event::Leave);
    cluster.run_for(3 * SECOND);
    assert_eq!(
        [2, 3].map(|node| leader_eligibility(&cluster, node)),
        [LeaderEligibility::Unwilling; 2]
    );
    assert_eq!(
        [2, 3].map(|node| cluster.view(1).unwrap().health(node)),
        [Health::Slow, Health::Leaving]
    );
    cluster.host(2).sync_time = SECOND / 1000;
    let took = cluster
        .run_until(30 * SECOND, |it| leader_eligibility(it, 2) == LeaderEligibility::Eligible);
    assert!(took > 19 * SECOND);
}

#[test]
fn a_disk_that_a_recovered_map_does_not_know_stops_and_keeps_its_own() {
    let mut cluster = Cluster::bootstrapped(3);
    let (copy, version) = (cluster.host(3).disk.clone(), cluster.view(3).unwrap().map().version());
    cluster.unmount(1);
    cluster.start(1);
    cluster.settle();
    cluster.cuts.extend([(1, 3), (2, 3)]);
    cluster.start_on(3, copy);
    cluster.run_for(SECOND / 10);
    let stored = cluster.host(1).disk.values["map"].clone();
    cluster.give(3, Event::Leap { from: version, is_last: false });
    cluster.cuts.clear();
    cluster.run_until(5 * SECOND, |it| it.hosts[&1].stopped == Some(StopReason::Forsaken));
    assert_eq!(cluster.host(1).disk.values["map"], stored);
}
