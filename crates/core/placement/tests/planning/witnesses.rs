//! Nodes that hold only the metadata group.

use crate::cluster::{Cluster, initial_nodes, nodes_of};
use quillmark_model::{ClusterId, DiskId};
use quillmark_placement::{Change, Command, Map, Refused};

/// Three data nodes, and node 4.
fn with_witness(zones: u32) -> Cluster {
    let (mut cluster, mut nodes) = (Cluster::new(3, 600, zones), initial_nodes(4, zones));
    nodes[3].location.witness = true;
    cluster.map = Map::initial(ClusterId(7), 600, &nodes).unwrap();
    cluster
}

#[test]
fn a_witness_gets_no_data_at_the_bootstrap_from_a_move_a_repair_or_the_rebalancer() {
    for zones in [0, 4] {
        let mut cluster = with_witness(zones);
        assert_eq!(nodes_of(cluster.map.metadata()), [1, 2, 4]);
        let move_to = |to| Command::Move { groups: vec![0], from: 1, to, move_id: None };
        assert_eq!(cluster.run(move_to(4)), Err(Refused::Witness(4)));
        assert_eq!(cluster.run(move_to(0)), Err(Refused::NowhereToPut(0)));
        assert_eq!(cluster.run(Command::GiveUp(3)), Err(Refused::TooFewNodes));
        assert_eq!(cluster.run(Change::Retire(3).into()), Err(Refused::TooFewNodes));
        cluster.join(5);
        cluster.settle();
        cluster.run(Command::GiveUp(3)).unwrap();
        cluster.settle();
        let replicas = Vec::from_iter(cluster.map.loads().values().map(|it| it.replicas));
        assert_eq!(replicas, [600, 600, 0, 0, 600]);
        assert!(!cluster.map.is_rebalancing());
    }
}

#[test]
fn a_node_keeps_its_role_on_any_disk() {
    let mut cluster = with_witness(0);
    for disk in [DiskId(1), DiskId(9)] {
        assert_eq!(cluster.run(cluster.joining_on(4, disk)), Err(Refused::ChangesRole(4)));
    }
}
