use crate::{
    cluster::{Cluster, nodes_of},
    moves::{five_nodes, moving},
};
use quillmark_model::ReplicaId;
use quillmark_placement::{Change, Command};

#[test]
fn repair_avoids_a_full_disk_even_if_it_learns_of_it_late() {
    for is_known in [true, false] {
        let mut cluster = Cluster::new(7, 700, 0);
        let held = cluster.map.loads()[&6].replicas;
        cluster.conditions.full.extend(is_known.then_some(6));
        cluster.run(Command::GiveUp(7)).unwrap();
        while cluster.step() {}
        assert_eq!(cluster.map.loads()[&6].arriving == 0, is_known);
        cluster.conditions.full.insert(6);
        while cluster.step() {}
        assert_eq!(cluster.map.loads()[&6].arriving, 0);
        cluster.settle();
        assert!(cluster.map.loads()[&6].replicas <= held && cluster.map.loads()[&7].replicas == 0);

        cluster.conditions.full.clear();
        cluster.settle();
        cluster.assert_even(0.05);
    }
}

#[test]
fn an_operators_move_to_a_full_disk_waits_until_that_node_is_drained() {
    for (mut cluster, instead) in [(five_nodes(), 5), (Cluster::new(4, 1, 0), 1)] {
        cluster.run(moving(&[0], 1, 4)).unwrap();
        cluster.conditions.full.insert(4);
        assert!(!cluster.step());
        cluster.run(Change::Drain(4).into()).unwrap();
        assert!(cluster.step());
        let assignment = cluster.map.assignment(0).unwrap();
        assert_eq!(nodes_of(assignment), [instead, 2, 3]);
        assert!(assignment.leaving.contains(&ReplicaId::new(4, 2)), "it may be a voter by now");
    }
}

#[test]
fn the_metadata_group_does_not_wait_for_a_full_disk() {
    let mut cluster = Cluster::new(7, 7, 0);
    cluster.run(Command::Suspect(1)).unwrap();
    assert!(nodes_of(cluster.map.metadata()).contains(&6));
    cluster.conditions.full.extend([2, 6]);
    assert!(cluster.step());
    assert_eq!(nodes_of(cluster.map.metadata()), [2, 3, 4, 5, 7]);
}

#[test]
fn repair_ends_beside_a_disk_that_keeps_filling_and_emptying() {
    for nodes in [5, 6, 7] {
        let mut cluster = Cluster::new(nodes, 700, 0);
        cluster.run(Command::GiveUp(1)).unwrap();
        for _ in 0..40 {
            cluster.conditions.full.clear();
            cluster.step();
            cluster.conditions.full.insert(nodes);
            cluster.step();
            let most = cluster.map.spans().map(|it| it.assignment.leaving.len()).max();
            assert!(most <= Some(3), "a group lists {most:?} leaving replicas");
        }
        cluster.settle();
        assert_eq!(cluster.map.loads()[&1].replicas, 0);
        cluster.conditions.full.clear();
        cluster.settle();
        cluster.assert_even(0.05);
    }
}
