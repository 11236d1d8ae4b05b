use crate::{
    cluster::{Cluster, nodes_of},
    moves::{five_nodes, moving},
};
use quillmark_model::{Disk, DiskId, NodeId, ReplicaId};
use quillmark_placement::{Change, Command, NodeState, Refused};

/// The ways in which node 5 can be unfit for a new replica.
const CLOSINGS: [fn(&mut Cluster); 3] = [
    |cluster| _ = cluster.run(Change::Drain(5).into()).unwrap(),
    |cluster| _ = cluster.conditions.full.insert(5),
    |cluster| _ = cluster.conditions.down.insert(5),
];

fn homes(cluster: &Cluster) -> Vec<NodeId> {
    nodes_of(cluster.map.assignment(0).unwrap())
}

#[test]
fn a_move_that_loses_its_target_is_called_off_rather_than_sent_to_a_drained_full_or_down_node() {
    for close in CLOSINGS {
        let mut cluster = five_nodes();
        close(&mut cluster);
        cluster.run(moving(&[0], 1, 4)).unwrap();
        cluster.run(Command::GiveUp(4)).unwrap();
        assert_eq!(cluster.map.assignment(0).unwrap().wanted[0], ReplicaId::new(1, 1));
    }
}

#[test]
fn a_repair_that_loses_its_target_waits_for_an_open_node_or_for_its_source() {
    for (close, source_returns) in CLOSINGS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = five_nodes();
        close(&mut cluster);
        cluster.run(moving(&[0], 1, 4)).unwrap();
        cluster.run(Command::GiveUp(1)).unwrap();
        cluster.run(Command::GiveUp(4)).unwrap();
        while cluster.step() {}
        assert_eq!(homes(&cluster), [4, 2, 3]);
        if source_returns {
            cluster.run(cluster.joining_on(1, DiskId(1))).unwrap();
        } else {
            cluster.conditions = Default::default();
            cluster.run(Change::Resume(5).into()).unwrap();
        }
        while cluster.step() {}
        assert_eq!(homes(&cluster), [if source_returns { 1 } else { 5 }, 2, 3]);
    }
}

#[test]
fn a_move_to_any_node_is_refused_if_all_are_full() {
    let mut cluster = five_nodes();
    cluster.conditions.full.extend([4, 5]);
    assert_eq!(cluster.run(moving(&[0], 1, 0)), Err(Refused::NowhereToPut(0)));
}

#[test]
fn a_node_that_returns_as_its_repair_begins_keeps_its_replicas_and_nothing_is_copied() {
    let mut cluster = Cluster::new(5, 1000, 0);
    let before = cluster.map.clone();
    cluster.run(Command::GiveUp(5)).unwrap();
    while cluster.map.loads()[&5].replicas > 0 {
        assert!(cluster.step());
    }
    cluster.run(cluster.joining_on(5, DiskId(1))).unwrap();
    cluster.moved = 0;
    cluster.settle();
    assert_eq!(cluster.moved, 0);
    for group in 0..1000 {
        assert_eq!(cluster.map.replica_on(group, 5), before.replica_on(group, 5));
    }
}

#[test]
fn a_removal_that_an_operator_asked_for_outlasts_the_return_of_its_node() {
    for is_repair_first in [false, true] {
        let mut cluster = five_nodes();
        if is_repair_first {
            cluster.run(Command::GiveUp(1)).unwrap();
            while cluster.step() {}
        }
        cluster.run(moving(&[0], 1, 0)).unwrap();
        cluster.run(Command::GiveUp(1)).unwrap();
        cluster.run(cluster.joining_on(1, DiskId(1))).unwrap();
        assert!(!homes(&cluster).contains(&1));
    }
}

#[test]
fn a_repair_goes_on_while_another_member_is_down() {
    let mut cluster = five_nodes();
    cluster.run(Command::GiveUp(1)).unwrap();
    while cluster.step() {}
    cluster.conditions.down.insert(2);
    cluster.run(cluster.joining_on(1, DiskId(1))).unwrap();
    assert!(!homes(&cluster).contains(&1));
}

#[test]
fn a_repair_goes_on_if_the_group_lists_an_absent_disk() {
    for is_own in [false, true] {
        let mut cluster = five_nodes();
        if is_own {
            cluster.join(1);
        }
        cluster.run(Command::GiveUp(1)).unwrap();
        while cluster.step() {}
        if !is_own {
            cluster.join(homes(&cluster)[0]);
        }
        cluster.run(cluster.joining_on(1, DiskId(1))).unwrap();
        assert!(!homes(&cluster).contains(&1));
    }
}

/// Group 0 is on its way off node 3, which is being retired.
fn retiring(nodes: u32) -> Cluster {
    let mut cluster = Cluster::new(nodes, 60, 0);
    assert_eq!(homes(&cluster), [1, 2, 3]);
    cluster.run(Change::Retire(3).into()).unwrap();
    while cluster.step() {}
    assert!(!homes(&cluster).contains(&3));
    cluster
}

fn destroying(node: NodeId) -> Command {
    Command::Destroy(vec![Disk { node, id: DiskId(1) }])
}

#[test]
fn a_repair_does_not_join_a_retirement_but_goes_first() {
    let losses: [fn(&mut Cluster); 3] = [
        |cluster| _ = cluster.run(Command::GiveUp(2)).unwrap(),
        |cluster| _ = cluster.run(destroying(2)).unwrap(),
        |cluster| cluster.join(2),
    ];
    for lose in losses {
        let mut cluster = retiring(5);
        lose(&mut cluster);
        while cluster.step() {}
        let wanted = &cluster.map.assignment(0).unwrap().wanted;
        assert!(wanted.contains(&ReplicaId::new(3, 1)) && !wanted.contains(&ReplicaId::new(2, 1)));

        // Only a new replica takes its place, since it is that one's snapshot which waits for the shelf.
        cluster.complete_moves();
        let repaired = cluster.map.version();
        while cluster.step() {}
        assert!(!homes(&cluster).contains(&3));
        assert!(cluster.map.assignment(0).unwrap().wanted.iter().any(|it| it.version() > repaired));
        cluster.settle();
        assert_eq!(cluster.map.nodes()[&3].standing, NodeState::Retired);
    }
}

#[test]
fn a_repair_with_no_other_node_to_go_to_takes_the_target_of_a_retirement() {
    let mut cluster = retiring(4);
    cluster.run(destroying(2)).unwrap();
    while cluster.step() {}
    cluster.settle();
    assert_eq!(homes(&cluster), [1, 3, 4]);
}

#[test]
fn a_retirement_is_not_put_off_for_the_loss_of_a_newcomer() {
    let mut cluster = retiring(6);
    cluster.run(Command::GiveUp(homes(&cluster)[2])).unwrap();
    while cluster.step() {}
    assert!(!homes(&cluster).contains(&3));
}
