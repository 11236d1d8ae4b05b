use crate::{
    cluster::{Cluster, nodes_of},
    moves::{five_nodes, moving},
};
use quillmark_model::{Disk, DiskId, METADATA_GROUP, ReplicaId};
use quillmark_placement::{Change, Command, DiskState, Map, NodeState, Refused};
use std::collections::BTreeSet;

fn costs_majority(cluster: &mut Cluster, command: Command) -> bool {
    matches!(cluster.run(command), Err(Refused::CostsMajority { .. }))
}

#[test]
fn a_new_disk_is_rebuilt_in_place_and_a_delayed_join_cannot_undo_it() {
    let mut cluster = five_nodes();
    let first = cluster.joining(2);
    cluster.run(first.clone()).unwrap();
    cluster.run(first.clone()).unwrap();
    for group in [0, METADATA_GROUP] {
        assert_eq!(cluster.map.assignment(group).unwrap().wanted[1], ReplicaId::new(2, 2));
        assert_eq!(cluster.map.assignment(group).unwrap().leaving[..], [ReplicaId::new(2, 1)]);
    }
    assert!(cluster.map.needs_repair(ReplicaId::new(2, 1)) && !cluster.map.is_rebalancing());
    cluster.join(2);
    assert!(matches!(cluster.run(first), Err(Refused::WrongDisk(2))));
    assert_eq!(cluster.run(cluster.joining(0)), Err(Refused::Inadmissible));
}

#[test]
fn nothing_may_cost_a_group_its_majority() {
    let mut cluster = five_nodes();
    cluster.run(Change::Drain(1).into()).unwrap();
    assert!(costs_majority(&mut cluster, Change::Drain(2).into()));
    cluster.run(Change::Resume(1).into()).unwrap();
    cluster.conditions.down.insert(1);
    for command in [Change::Drain(2).into(), Change::Retire(2).into()] {
        assert!(costs_majority(&mut cluster, command));
    }
    cluster.run(Command::GiveUp(1)).unwrap();
    cluster.step();
    assert!(costs_majority(&mut cluster, Change::Drain(2).into()), "the repairs are not done");
    cluster.settle();
    cluster.run(Command::GiveUp(2)).unwrap();
    cluster.settle();
    assert_eq!(cluster.run(Command::GiveUp(3)), Err(Refused::TooFewNodes));
    assert_eq!(cluster.run(Change::Retire(3).into()), Err(Refused::TooFewNodes));
    cluster.run(Change::Drain(3).into()).unwrap();
}

#[test]
fn losing_the_target_of_a_move_redirects_it() {
    let mut cluster = five_nodes();
    cluster.run(moving(&[0], 1, 4)).unwrap();
    cluster.run(Command::GiveUp(4)).unwrap();
    cluster.run(Command::Done(vec![(0, 2)])).unwrap();
    let assignment = cluster.map.assignment(0).unwrap();
    assert_eq!((nodes_of(assignment), assignment.moving), (vec![5, 2, 3], Some(3)));
    assert_eq!(assignment.leaving[..], [ReplicaId::new(1, 1), ReplicaId::new(4, 2)]);

    let mut cluster = Cluster::new(4, 2400, 0);
    cluster.run(moving(&[0], 1, 4)).unwrap();
    cluster.run(Command::GiveUp(4)).unwrap();
    let assignment = cluster.map.assignment(0).unwrap();
    assert_eq!(assignment.wanted[0], ReplicaId::new(1, 1), "there is nowhere else to go");
    assert_eq!(assignment.leaving[..], [ReplicaId::new(4, 2)]);
}

#[test]
fn a_node_that_was_given_up_on_returns_as_itself_and_a_retired_one_never() {
    let mut cluster = five_nodes();
    let old_self = cluster.joining(5);
    cluster.run(old_self.clone()).unwrap();
    cluster.settle();
    cluster.run(Command::GiveUp(5)).unwrap();
    cluster.settle();
    assert_eq!(cluster.map.metadata().wanted.len(), 3);
    cluster.run(old_self).unwrap();
    cluster.settle();
    assert_eq!(cluster.map.metadata().wanted.len(), 5);
    cluster.assert_even(0.05);
    cluster.run(Change::Retire(5).into()).unwrap();
    cluster.settle();
    let retired = Refused::WrongNodeState { node: 5, standing: NodeState::Retired };
    assert_eq!(cluster.run(cluster.joining(5)), Err(retired));
}

#[test]
fn a_node_that_was_given_up_on_and_only_unfenced_gets_no_seat_in_the_metadata_group() {
    let mut cluster = five_nodes();
    cluster.run(Command::GiveUp(5)).unwrap();
    cluster.settle();
    let id = cluster.map.node(5).unwrap().disk();
    cluster.run(Command::Unfence(Disk { node: 5, id })).unwrap();
    assert_eq!(cluster.map.replica_on(METADATA_GROUP, 5), None);
    assert_eq!(cluster.map.metadata().moving, None);
}

#[test]
fn a_moving_metadata_group_keeps_a_majority_of_its_old_voters() {
    let mut cluster = Cluster::new(9, 1, 0);
    cluster.run(Command::GiveUp(4)).unwrap();
    cluster.run(Command::GiveUp(5)).unwrap();
    let refused = cluster.run(Change::Drain(1).into());
    assert!(matches!(refused, Err(Refused::CostsMajority { group: u64::MAX, .. })), "{refused:?}");
}

#[test]
fn giving_up_on_any_number_of_nodes_takes_no_replica_from_them() {
    let mut cluster = Cluster::new(9, 900, 0);
    let bootstrapped = cluster.map.clone();
    for node in 1..=6 {
        cluster.run(Command::GiveUp(node)).unwrap();
        while cluster.step() {}
    }
    for (group, node) in
        (0..900).chain([METADATA_GROUP]).flat_map(|group| (1..=6).map(move |it| (group, it)))
    {
        let before = bootstrapped.replica_on(group, node);
        assert!(before.is_none() || cluster.map.replica_on(group, node) == before);
    }
}

#[test]
fn a_disk_that_was_only_unmounted_gets_its_replicas_back() {
    let mut cluster = five_nodes();
    let bootstrapped = cluster.map.clone();
    cluster.join(2);
    cluster.run(cluster.joining_on(2, DiskId(1))).unwrap();
    for group in [0, METADATA_GROUP] {
        let assignment = cluster.map.assignment(group).unwrap();
        assert_eq!(assignment.wanted, bootstrapped.assignment(group).unwrap().wanted);
        assert_eq!(assignment.leaving[..], [ReplicaId::new(2, 2)]);
    }
}

#[test]
fn a_disk_is_fenced_only_once_the_metadata_group_has_left_it_and_so_never_among_three() {
    let disk = Disk { node: 2, id: DiskId(1) };
    let mut cluster = five_nodes();
    cluster.run(Command::Suspect(2)).unwrap();
    assert_eq!(cluster.map.state_of(disk), Some(DiskState::Suspect));
    cluster.complete_moves();
    assert_eq!(cluster.map.state_of(disk), Some(DiskState::Fenced(3)));
    cluster.run(cluster.joining_on(2, disk.id)).unwrap();
    assert_eq!(cluster.map.state_of(disk), Some(DiskState::Active));
    assert_eq!(cluster.map.metadata().wanted.len(), 5);

    let mut cluster = Cluster::new(3, 1, 0);
    cluster.run(Command::Suspect(2)).unwrap();
    cluster.settle();
    assert_eq!(cluster.map.state_of(disk), Some(DiskState::Suspect));
}

#[test]
fn a_destroyed_disk_never_returns_but_its_node_may() {
    let mut cluster = five_nodes();
    cluster.run(Command::Destroy(vec![Disk { node: 2, id: DiskId(1) }])).unwrap();
    assert!(cluster.step(), "its repair begins at once");
    assert_eq!(cluster.run(cluster.joining_on(2, DiskId(1))), Err(Refused::Destroyed(2)));
    cluster.join(2);
    assert!(cluster.map.is_destroyed(ReplicaId::new(2, 1)) && cluster.map.is_in_cluster(2));
}

#[test]
fn a_new_disk_gets_the_spans_of_a_fragmented_map_in_several_edits() {
    let mut cluster = Cluster::new(4, 40_000, 0);
    let movable = |&group: &u64| cluster.map.replica_on(group, 4).is_none();
    let scattered: Vec<_> = (0..40_000).step_by(2).filter(movable).collect();
    cluster.run(moving(&scattered, 1, 4)).unwrap();
    cluster.settle();
    let before = cluster.map.clone();
    cluster.join(2);
    assert!(cluster.map.moving_spans().count() <= 2_000);
    cluster.run(Change::PauseRebalancer(true).into()).unwrap();
    cluster.settle();
    let is_on_second = |map: &Map, group| map.replica_on(group, 2).is_some();
    assert!(
        (0..40_000).all(|group| is_on_second(&before, group) == is_on_second(&cluster.map, group))
    );
}

#[test]
fn a_returning_disk_inherits_no_replica_that_the_same_edit_gave_its_node() {
    let mut cluster = Cluster::new(4, 1, 0);
    cluster.run(moving(&[0], 2, 4)).unwrap();
    cluster.join(2);
    let answers = cluster.run_all(&[Command::GiveUp(4), cluster.joining_on(2, DiskId(1))]);
    assert_eq!(answers[1], Err(Refused::WrongDisk(2)));
    cluster.run(cluster.joining_on(2, DiskId(1))).unwrap();
    assert_eq!(cluster.map.replica_on(0, 2), Some(ReplicaId::new(2, 1)));
}

#[test]
fn a_move_whose_target_is_gone_goes_back_once_its_source_is_there_to_take_it() {
    let mut cluster = Cluster::new(4, 1, 0);
    cluster.run(moving(&[0], 3, 4)).unwrap();
    let disk = cluster.map.node(4).unwrap().disk();
    cluster.run(Command::GiveUp(3)).unwrap();
    cluster.run(Command::Destroy(vec![Disk { node: 4, id: disk }])).unwrap();
    cluster.run(cluster.joining_on(3, DiskId(1))).unwrap();
    assert!(cluster.step());
    assert!(cluster.map.assignment(0).unwrap().wanted.contains(&ReplicaId::new(3, 1)));
}

#[test]
fn the_metadata_group_returns_to_a_node_that_was_drained_restarted_and_resumed() {
    // The planner may still believe the node to be down when it is resumed.
    for (nodes, zones, seems_down) in [(4, 3, false), (4, 3, true), (5, 0, false), (5, 0, true)] {
        let mut cluster = Cluster::new(nodes, 12, zones);
        let members = |cluster: &Cluster| BTreeSet::from_iter(nodes_of(cluster.map.metadata()));
        let before = members(&cluster);
        for command in [Change::Drain(3).into(), Command::Suspect(3)] {
            cluster.run(command).unwrap();
            cluster.settle();
        }
        cluster.run(cluster.joining_on(3, DiskId(1))).unwrap();
        cluster.settle();
        cluster.conditions.down.extend(seems_down.then_some(3));
        cluster.run(Change::Resume(3).into()).unwrap();
        assert_eq!(members(&cluster).contains(&3), !seems_down);
        cluster.conditions.down.clear();
        cluster.settle();
        assert!(members(&cluster).contains(&3) && members(&cluster).len() == before.len());
    }
}

#[test]
fn a_reserved_id_outlasts_any_number_of_later_commands() {
    let mut cluster = Cluster::new(3, 6, 0);
    let reserve = |node, holder| Command::Reserve(node, [holder; 6]);
    assert_eq!(cluster.run(reserve(3, 1)), Err(Refused::IdTaken(3)));
    cluster.run(reserve(4, 1)).unwrap();
    for number in 0..2_000_u128 {
        cluster.conditions.now += std::time::Duration::from_secs(60);
        let (change, id) = (Change::PauseRebalancer(false), Some(number.to_be_bytes()));
        cluster.run(Command::Change { change, id }).unwrap();
    }
    assert_eq!(cluster.run(reserve(4, 2)), Err(Refused::IdTaken(4)));
    cluster.run(reserve(4, 1)).unwrap();
}

#[test]
fn a_node_that_joins_at_other_addresses_than_were_reserved_has_moved() {
    let mut cluster = Cluster::new(3, 6, 0);
    for (node, client, peer) in [(4, "a:1", "a:2"), (5, "b:1", "a:2"), (6, "a:1", "b:2")] {
        cluster.run(Command::Reserve(node, quillmark_placement::holder_at("a:1", "a:2"))).unwrap();
        // The same holder with a corrected peer address. Files may still list the first.
        cluster.run(Command::Reserve(node, quillmark_placement::holder_at("a:1", peer))).unwrap();
        assert_eq!(cluster.map.expects_elsewhere(node, peer), node == 6);
        let location = quillmark_placement::Location {
            client: client.into(),
            peer: peer.into(),
            zone: None,
            witness: false,
        };
        let disk = quillmark_model::DiskId(node.into());
        cluster.run(Command::Join { node, location, disk, replaces: None }).unwrap();
        assert_eq!(cluster.map.nodes()[&node].moved, node != 4);
    }
}

#[test]
fn an_edit_goes_through_the_remembered_commands_once_however_many_it_adds() {
    let pauses = |numbers: std::ops::Range<u128>| {
        let pause = |number: u128| Command::Change {
            change: Change::PauseRebalancer(false),
            id: Some(number.to_be_bytes()),
        };
        numbers.map(pause).collect::<Vec<_>>()
    };
    let mut cluster = Cluster::new(3, 6, 0);
    for first in (0..65_000).step_by(500) {
        cluster.run_all(&pauses(first..first + 500));
    }
    // The quickest of several tries, so that a crowded machine does not matter.
    let time = |commands: &[Command]| {
        let once = |_| {
            let (mut map, began) = (cluster.map.clone(), std::time::Instant::now());
            let (delta, _) = quillmark_placement::plan(&map, commands, &cluster.conditions);
            map.apply(&delta.unwrap()).unwrap();
            began.elapsed()
        };
        (0..10).map(once).min().unwrap()
    };
    let (one, many) = (time(&pauses(65_000..65_001)), time(&pauses(65_000..65_500)));
    assert!(many < one * 50, "{many:?} against {one:?}");

    let answers = cluster.run_all(&pauses(65_000..65_537));
    assert_eq!(answers.iter().position(Result::is_err), Some(536));
    cluster.conditions.now += std::time::Duration::from_secs(3601);
    assert!(cluster.run_all(&pauses(70_000..70_500)).iter().all(Result::is_ok));
}

#[test]
fn only_groups_that_are_leaving_a_lost_disk_are_under_repair() {
    let wiped = Cluster::new(6, 60, 3).joining(5);
    let causes = [(Command::GiveUp(5), true), (wiped, true), (Change::Retire(5).into(), false)];
    for (cause, is_repair) in causes {
        let mut cluster = Cluster::new(6, 60, 3);
        cluster.run(cause).unwrap();
        while cluster.step() {}
        let is_moving = |group| cluster.map.assignment(group).unwrap().moving.is_some();
        assert!((0..60).any(is_moving));
        assert!((0..60).all(|it| cluster.map.is_under_repair(it) == (is_repair && is_moving(it))));
        cluster.settle();
        assert!(!(0..60).any(|group| cluster.map.is_under_repair(group)));
    }
}

#[test]
fn a_node_is_not_retired_if_only_a_drained_one_could_take_its_replicas() {
    let mut cluster = Cluster::new(4, 100, 3);
    let shares_none = |&[one, other]: &[u32; 2]| {
        (0..100).all(|it| {
            cluster.map.replica_on(it, one).and(cluster.map.replica_on(it, other)).is_none()
        })
    };
    let mut pairs = (1..=4).flat_map(|one| (1..one).map(move |other| [one, other]));
    let [drained, retired] = pairs.find(shares_none).unwrap();
    cluster.run(Change::Drain(drained).into()).unwrap();
    assert!(matches!(cluster.run(Change::Retire(retired).into()), Err(Refused::NowhereToPut(_))));
    cluster.run(Change::Resume(drained).into()).unwrap();
    cluster.run(Change::Retire(retired).into()).unwrap();
    cluster.settle();
    assert_eq!(cluster.map.node(retired).unwrap().standing, NodeState::Retired);
}
