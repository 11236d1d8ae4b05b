use crate::cluster::{Cluster, initial_nodes, nodes_of};
use quillmark_model::{ClusterId, IncarnationId, METADATA_GROUP};
use quillmark_placement::{Invalid, Map, rebalance};
use std::collections::BTreeSet;

#[test]
fn a_small_cluster_uses_every_trio_in_every_order() {
    for nodes in 3..=7 {
        let cluster = Cluster::new(nodes, 420_000, 0);
        let orders: BTreeSet<_> =
            cluster.map.spans().map(|span| nodes_of(&span.assignment)).collect();
        assert_eq!(orders.len() as u32, nodes * (nodes - 1) * (nodes - 2));
        assert_eq!(cluster.map.metadata().wanted.len(), if nodes < 5 { 3 } else { 5 });
        assert_eq!(rebalance(&cluster.map, &cluster.conditions), None);
        cluster.assert_even(0.0);
    }
}

#[test]
fn a_large_cluster_is_even_connected_and_sparse() {
    for nodes in (8..40).chain([60, 200]) {
        let cluster = Cluster::new(nodes, u64::from(nodes) * 600, 0);
        cluster.assert_even(0.0);
        assert!(cluster.most_peers() <= 6);
        let mut reached = BTreeSet::from([1]);
        for _ in 0..6 {
            reached =
                reached.iter().flat_map(|&node| cluster.map.neighbours(node)).chain([1]).collect();
        }
        assert_eq!(reached.len() as u32, nodes);
    }
}

#[test]
fn twelve_peers_can_be_asked_for() {
    let mut cluster = Cluster::new(60, 1, 0);
    cluster.map = Map::initial_with_peers(ClusterId(1), 72_000, &initial_nodes(60, 0), 12).unwrap();
    assert_eq!(cluster.most_peers(), 12);
    cluster.assert_even(0.0);
}

#[test]
fn zones_are_kept_apart_however_unequal() {
    for (nodes, zones) in [(6, 3), (7, 3), (8, 3), (9, 2), (10, 3), (60, 3), (60, 30), (61, 4)] {
        let cluster = Cluster::new(nodes, 36_000, zones);
        assert_eq!(cluster.least_spread() as u32, zones.min(3));
        let metadata: BTreeSet<_> =
            nodes_of(cluster.map.metadata()).iter().map(|node| node % zones).collect();
        assert_eq!(metadata.len() as u32, zones.min(5));
        if zones >= 3 && nodes % zones == 0 {
            cluster.assert_even(0.0);
        }
    }
}

#[test]
fn fewer_groups_than_spans_are_still_shared() {
    for (nodes, groups) in [(3, 1), (5, 7), (7, 20), (20, 3), (20, 50)] {
        let map = Cluster::new(nodes, groups, 0).map;
        assert_eq!(map.groups(), groups);
        assert!(map.loads().values().all(|load| load.leaders <= groups.div_ceil(nodes.into())));
    }
}

#[test]
fn the_bootstrap_is_remembered_whatever_the_order_of_the_initial_nodes() {
    let mut cluster = Cluster::new(9, 100, 0);
    let reversed: Vec<_> = initial_nodes(9, 0).into_iter().rev().collect();
    let first = Map::initial(ClusterId(7), 100, &reversed).unwrap();
    assert_eq!(cluster.map, first);
    cluster.join(1);
    cluster.settle();
    for group in (0..100).chain([METADATA_GROUP]) {
        let bootstrap = cluster.map.bootstrap(group).unwrap();
        assert_eq!(bootstrap.voters, first.assignment(group).unwrap().wanted);
        assert_eq!(bootstrap.leader_incarnation, IncarnationId(bootstrap.voters[0].node().into()));
    }
    assert_eq!(cluster.map.bootstrap(100), None);
}

#[test]
fn a_bad_bootstrap_is_an_error() {
    let refusal = |groups, initial_nodes: &[_]| {
        Map::initial(ClusterId(1), groups, initial_nodes).unwrap_err()
    };
    assert_eq!(refusal(0, &initial_nodes(3, 0)), Invalid::Groups);
    assert_eq!(refusal(1, &initial_nodes(2, 0)), Invalid::Bootstrap);
    assert_eq!(refusal(1, &[initial_nodes(3, 0), initial_nodes(1, 0)].concat()), Invalid::Node(1));
}
