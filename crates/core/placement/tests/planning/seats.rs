//! Who takes a missing node's seat in the metadata group, so that it can be fenced.

use crate::cluster::{Cluster, nodes_of};
use quillmark_model::DiskId;
use quillmark_placement::{Change, Command, DiskState};

/// Nodes 1 to 3 keep the metadata group, and each of the others is `drained` or `full`.
fn cluster_with(drained: &[u32], full: &[u32]) -> Cluster {
    let mut cluster = Cluster::new(3, 12, 0);
    cluster.conditions.full.extend(full);
    for node in 4..4 + (drained.len() + full.len()) as u32 {
        cluster.join(node);
        if drained.contains(&node) {
            cluster.run(Change::Drain(node).into()).unwrap();
        }
    }
    cluster.settle();
    assert_eq!(nodes_of(cluster.map.metadata()), [1, 2, 3]);
    cluster
}

fn is_fenced(cluster: &Cluster, node: u32) -> bool {
    let record = &cluster.map.nodes()[&node];
    matches!(record.state(record.disk()), Some(DiskState::Fenced(_)))
}

#[test]
fn a_drained_or_else_a_full_node_takes_a_seat_that_no_other_can() {
    let cases: [(&[u32], &[u32], u32); 4] =
        [(&[4], &[], 4), (&[], &[4], 4), (&[5], &[4], 5), (&[], &[4, 5], 4)];
    for (drained, full, heir) in cases {
        let mut cluster = cluster_with(drained, full);
        cluster.run(Command::Suspect(1)).unwrap();
        assert!(!cluster.step(), "the seat is taken away again");
        cluster.settle();
        assert_eq!(nodes_of(cluster.map.metadata()), [2, 3, heir]);
        assert!(is_fenced(&cluster, 1));
        cluster.run(Command::GiveUp(1)).unwrap();
        cluster.settle();
        assert_eq!(cluster.map.loads()[&heir].replicas, 0, "it was given a data group");
    }
}

#[test]
fn a_drained_node_takes_no_seat_if_it_is_down_or_another_can() {
    let mut cluster = cluster_with(&[4], &[]);
    cluster.conditions.down.insert(4);
    cluster.run(Command::Suspect(1)).unwrap();
    cluster.settle();
    assert_eq!(nodes_of(cluster.map.metadata()), [1, 2, 3]);

    let mut cluster = cluster_with(&[4], &[5]);
    cluster.conditions.full.clear();
    cluster.run(Command::Suspect(1)).unwrap();
    cluster.settle();
    assert_eq!(nodes_of(cluster.map.metadata()), [2, 3, 5]);
}

#[test]
fn a_drained_node_keeps_that_seat_only_until_another_can_take_it() {
    for heir in [1, 5] {
        let mut cluster = cluster_with(&[4], &[]);
        cluster.run(Command::Suspect(1)).unwrap();
        cluster.settle();
        cluster.run(cluster.joining_on(heir, DiskId(1))).unwrap();
        cluster.settle();
        assert_eq!(nodes_of(cluster.map.metadata()), [2, 3, heir]);
    }
}

#[test]
fn a_full_newcomer_is_not_exchanged_for_another_that_is_full() {
    let mut cluster = cluster_with(&[], &[4, 5]);
    cluster.conditions.full.remove(&5);
    cluster.run(Command::Suspect(1)).unwrap();
    cluster.conditions.full.insert(5);
    cluster.step();
    cluster.settle();
    assert_eq!(nodes_of(cluster.map.metadata()), [2, 3, 5]);
}

/// The promise as it was made. The fix for bug 202 breaks it, which is bug 211.
#[test]
#[should_panic(expected = "a drained node was given a replica")]
fn a_drained_node_is_given_no_new_replica() {
    let mut cluster = cluster_with(&[4], &[]);
    cluster.run(Command::Suspect(1)).unwrap();
    cluster.settle();
    let data = cluster.map.spans().map(|span| &span.assignment);
    let mut replicas = data.chain([cluster.map.metadata()]).flat_map(|it| it.replicas());
    assert!(replicas.all(|id| id.node() != 4), "a drained node was given a replica");
}
