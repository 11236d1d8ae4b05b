//! What a node's notes cost as the cluster grows.

use crate::harness::{Cluster, SECOND, file};
use quillmark_model::NodeId;

fn formed(nodes: NodeId) -> Cluster {
    let mut cluster = Cluster::new(file(nodes, 10 * u64::from(nodes)), 0);
    (1..=nodes).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.settle();
    cluster
}

/// What the average node has sent in its present boot.
fn sent_bytes(cluster: &Cluster) -> u64 {
    let sent =
        |&node| cluster.process(node).map_or(0, |it| it.coordinator.counts().note_bytes_sent);
    cluster.hosts.keys().map(sent).sum::<u64>() / cluster.hosts.len() as u64
}

/// In as long as it takes each node to poll another, which is sent the whole roll.
fn idle_bytes(nodes: NodeId) -> u64 {
    let mut cluster = formed(nodes);
    cluster.run_for(SECOND);
    let before = sent_bytes(&cluster);
    cluster.run_for(10 * SECOND);
    sent_bytes(&cluster) - before
}

/// A thousand nodes take minutes to simulate, so the growth is carried on from fewer.
#[test]
fn an_idle_node_of_a_thousand_would_send_at_most_half_as_much_again_as_one_of_fifteen() {
    let (small, large) = (idle_bytes(15), idle_bytes(120));
    let growth = large.saturating_sub(small) * (1_000 - 15) / (120 - 15);
    assert!(growth <= small / 2, "{large} bytes against {small}");
}
