use crate::{
    cluster::{Cluster, nodes_of},
    moves::{five_nodes, moving},
};
use quillmark_model::{Assignment, Disk, DiskId, NodeId};
use quillmark_placement::{Change, Command, Refused};

/// How many groups, the metadata group among them, are wanted mostly on `nodes`.
fn depending_on(cluster: &Cluster, nodes: &[NodeId]) -> u64 {
    let depends = |it: &Assignment| {
        nodes_of(it).iter().filter(|node| nodes.contains(node)).count() * 2 > it.wanted.len()
    };
    let data = cluster.map.spans().filter(|span| depends(&span.assignment));
    data.map(|span| span.count()).sum::<u64>() + u64::from(depends(cluster.map.metadata()))
}

fn first_disk_is_destroyed(node: NodeId) -> Command {
    Command::Destroy(vec![Disk { node, id: DiskId(1) }])
}

#[test]
fn the_rebalancer_gives_no_group_two_provisional_replicas_until_an_earlier_disk_is_accounted_for() {
    for (nodes, zones, is_back) in [(5, 0, false), (5, 0, true), (6, 3, false), (7, 0, true)] {
        let mut cluster = Cluster::new(nodes, 2100, zones);
        for node in [1, 2] {
            cluster.run(Command::GiveUp(node)).unwrap();
            cluster.settle();
        }
        for node in [1, 2] {
            cluster.join(node);
            cluster.settle();
            assert!(cluster.map.loads()[&node].replicas > 0);
        }
        assert_eq!(depending_on(&cluster, &[1, 2]), 0);
        let back = cluster.joining_on(1, DiskId(1));
        cluster.run(if is_back { back } else { first_disk_is_destroyed(1) }).unwrap();
        cluster.settle();
        cluster.assert_even(0.05);
    }
}

#[test]
fn a_second_new_disk_is_not_rebuilt_into_the_groups_of_the_first() {
    for (nodes, is_first_done) in [(4, true), (4, false), (5, true), (5, false), (9, true)] {
        let mut cluster = Cluster::new(nodes, 2400, 0);
        cluster.join(1);
        if is_first_done {
            cluster.settle();
        }
        cluster.join(2);
        cluster.settle();
        assert_eq!(depending_on(&cluster, &[1, 2]), 0);
        let old = Disk { node: 2, id: DiskId(1) };
        assert!(cluster.map.groups_listing(old) == 0 && !cluster.map.is_rebalancing());
    }
}

#[test]
fn a_move_under_way_is_called_off_rather_than_end_on_two_provisional_disks() {
    let mut cluster = Cluster::new(4, 1, 0);
    cluster.run(moving(&[0], 3, 4)).unwrap();
    cluster.join(1);
    cluster.join(4);
    assert_eq!(nodes_of(cluster.map.assignment(0).unwrap()), [1, 2, 3]);
}

#[test]
fn an_operator_cannot_give_a_group_a_second_provisional_replica() {
    let mut cluster = five_nodes();
    for node in [1, 4] {
        cluster.join(node);
        cluster.settle();
    }
    let is_first_three = |&group: &u64| {
        nodes_of(cluster.map.assignment(group).unwrap()).iter().all(|&node| node <= 3)
    };
    let groups: Vec<u64> = (0..cluster.map.groups()).filter(is_first_three).take(3).collect();
    let refused = Refused::Provisional { group: groups[0], node: 4, other: 1 };
    assert_eq!(cluster.run(moving(&groups[..1], 2, 4)), Err(refused));
    cluster.run(moving(&groups[1..2], 2, 0)).unwrap();
    cluster.run(moving(&groups[2..], 1, 4)).unwrap();
    assert_eq!(depending_on(&cluster, &[1, 4]), 0);
    cluster.run(first_disk_is_destroyed(4)).unwrap();
    cluster.run(moving(&groups[..1], 2, 4)).unwrap();
}

#[test]
fn repair_retirement_and_the_metadata_group_avoid_a_second_provisional_replica() {
    for command in [Command::GiveUp(3), Change::Retire(3).into()] {
        let mut cluster = five_nodes();
        for node in [1, 2] {
            cluster.join(node);
            cluster.settle();
        }
        cluster.run(command).unwrap();
        cluster.settle();
        assert_eq!((cluster.map.loads()[&3].replicas, depending_on(&cluster, &[1, 2])), (0, 0));
    }
}

#[test]
fn with_nowhere_else_to_go_a_group_is_rebuilt_all_the_same_and_is_counted() {
    let mut cluster = Cluster::new(3, 30, 0);
    for node in [1, 2] {
        cluster.join(node);
        cluster.settle();
    }
    let second = Disk { node: 2, id: cluster.map.node(2).unwrap().disk() };
    assert_eq!((cluster.map.groups_listing(second), cluster.map.groups_exposed(second)), (31, 31));
    cluster.run(cluster.joining_on(1, DiskId(1))).unwrap();
    assert_eq!(cluster.map.groups_exposed(second), 31, "until the first disk has caught up");
    cluster.settle();
    assert_eq!(cluster.map.groups_exposed(second), 0);
}

#[test]
fn replacing_every_disk_in_turn_does_not_heap_the_groups_on_the_last() {
    let mut cluster = Cluster::new(12, 2400, 0);
    for node in 1..=12 {
        cluster.join(node);
        cluster.settle();
        let most = cluster.map.loads().values().map(|load| load.replicas).max().unwrap();
        assert!(most <= 2 * 600 + 60, "{most} after node {node}");
    }
}

#[test]
fn a_disk_has_not_replaced_another_while_groups_that_wait_for_repair_still_list_that() {
    let mut cluster = five_nodes();
    cluster.join(1);
    cluster.settle();
    cluster.join(2);
    cluster.complete_moves();
    let new = Disk { node: 2, id: cluster.map.node(2).unwrap().disk() };
    assert!(cluster.moves().is_empty() && !cluster.map.has_replaced_other_disks(new));
    cluster.settle();
    assert!(cluster.map.has_replaced_other_disks(new));
}

#[test]
fn a_disk_has_not_replaced_another_between_two_batches_of_its_rebuild() {
    let mut cluster = Cluster::new(4, 40_000, 0);
    let movable = |&group: &u64| cluster.map.replica_on(group, 4).is_none();
    let scattered: Vec<_> = (0..40_000).step_by(2).filter(movable).collect();
    cluster.run(moving(&scattered, 1, 4)).unwrap();
    cluster.settle();
    cluster.join(2);
    cluster.complete_moves();
    let new = Disk { node: 2, id: cluster.map.node(2).unwrap().disk() };
    assert!(cluster.moves().is_empty() && !cluster.map.has_replaced_other_disks(new));
    cluster.settle();
    assert!(cluster.map.has_replaced_other_disks(new));
}

#[test]
fn a_move_to_a_full_disk_is_called_off_rather_than_sent_to_a_second_provisional_one() {
    let mut cluster = five_nodes();
    for node in [1, 5] {
        cluster.join(node);
        cluster.settle();
    }
    let is_first_three = |&group: &u64| {
        nodes_of(cluster.map.assignment(group).unwrap()).iter().all(|&node| node <= 3)
    };
    let group = (0..cluster.map.groups()).find(is_first_three).unwrap();
    cluster.run(moving(&[group], 3, 0)).unwrap();
    cluster.conditions.full.insert(4);
    cluster.run(Change::Drain(4).into()).unwrap();
    cluster.step();
    assert_eq!(cluster.map.loads()[&4].arriving, 0);
    assert_eq!(depending_on(&cluster, &[1, 5]), 0);
}
