//! Three data nodes and a witness.

use crate::harness::{Cluster, Load, until};
use quillmark_launcher::Error;

#[tokio::test]
async fn with_a_witness_a_node_restarts_while_another_is_down() {
    let mut cluster = Cluster::launch(3, |options| options.witnesses = 1).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    let status = cluster.shell("status").await.succeeds();
    assert!(status.contains("Node 4 is a witness"), "{status}");
    cluster.kill(1).await;
    until("node 3 has taken the seat of node 1", async || {
        let inspection = cluster.inspect(2).await;
        inspection.metadata.contains(&3) && inspection.groups_moving == 0
    })
    .await;
    // A clean stop waits for the mark.
    cluster.nodes.terminate(2, crate::harness::TIMEOUT).await.unwrap();
    cluster.restart(2).await;
    load.advance().await;
    load.finish().await;
    assert_eq!(cluster.inspect(2).await.nodes[3].replicas, 0);

    cluster.nodes.edit_entry(4, |entry| entry.witness = false).unwrap();
    cluster.nodes.restart(4).await.unwrap();
    until("node 4 exits", async || {
        matches!(cluster.nodes.check_alive(), Err(Error::Exited { .. }))
    })
    .await;
    assert!(cluster.nodes.log_tail(4).contains("`witness = true`, which cannot change"));
}
