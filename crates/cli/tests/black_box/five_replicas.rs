//! Clusters whose groups have five replicas.

use crate::harness::{Cluster, Load, until};
use quillmark_launcher::Error;
use std::fs;

#[tokio::test]
async fn five_replicas_serve_without_any_two_nodes_and_say_so_without_three() {
    let mut cluster = Cluster::launch(5, |options| options.replicas = 5).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    for node in [1, 2] {
        cluster.kill(node).await;
    }
    load.advance().await;
    load.finish().await;
    until("the status says that every group serves", async || {
        let output = cluster.command("status").output().await.unwrap();
        output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains("Each group has 5 replicas")
    })
    .await;
    cluster.kill(3).await;
    until("it says that none does", async || {
        let output = cluster.command("status").output().await.unwrap();
        String::from_utf8_lossy(&output.stdout).contains("60 of 60 groups cannot serve")
    })
    .await;

    let path = cluster.nodes.cluster_file_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("replicas = 5", "")).unwrap();
    cluster.nodes.restart(1).await.unwrap();
    until("node 1 exits", async || {
        matches!(cluster.nodes.check_alive(), Err(Error::Exited { .. }))
    })
    .await;
    assert!(cluster.nodes.log_tail(1).contains("write `replicas = 5`"));
}
