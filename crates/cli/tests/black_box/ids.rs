//! No two nodes have one id.

use crate::harness::{Cluster, GROUPS, TIMEOUT, quillmark, run, until};
use quillmark_client::NodeConnection;
use quillmark_proto::GetStatusRequest;
use std::fs;

#[tokio::test]
async fn two_copies_of_the_file_give_two_ids_to_nodes_that_have_yet_to_start() {
    let mut cluster = Cluster::start(3).await;
    let add = async |cluster: &Cluster, port: u16, flags: &str| {
        let copy = cluster.path("copy.toml");
        fs::copy(cluster.nodes.cluster_file_path(), &copy).unwrap();
        let addresses = format!("--client 127.0.0.1:{port} --peer 127.0.0.2:{port}");
        let line = format!("cluster add {addresses} --no-wait --timeout 30s {flags} --cluster");
        run(quillmark(&line).arg(copy)).await
    };
    assert!(add(&cluster, 1, "").await.succeeds().contains("--id 4"));
    cluster.restart_all().await;
    assert!(add(&cluster, 2, "").await.succeeds().contains("--id 5"));
    add(&cluster, 3, "--id 4").await.fails_with("another address");
    assert!(add(&cluster, 1, "").await.succeeds().contains("--id 4"));
}

#[tokio::test]
async fn an_empty_node_at_another_address_takes_an_id_only_once_its_holder_has_stopped() {
    let mut cluster = Cluster::start(3).await;
    let (disks, empty) = (cluster.inspect(3).await.nodes.remove(2).disks, cluster.path("empty"));
    let mut holder = cluster.nodes.start_clone(3, &empty).await.unwrap();
    let address = cluster.address(3);
    until("the second node says why it waits", async || {
        assert!(holder.try_wait().unwrap().is_none(), "it has ended the first");
        let Ok(node) = NodeConnection::open(&address, None).await else { return false };
        let status = node.cluster().get_status(GetStatusRequest::default()).await;
        status.is_ok_and(|it| it.get_ref().waiting.concat().contains("has a node 3 already"))
    })
    .await;
    assert_eq!(cluster.inspect(1).await.nodes[2].disks.len(), disks.len());

    holder.kill().await.unwrap();
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    cluster.await_votes(3, GROUPS).await;
}

#[tokio::test]
async fn a_node_that_moves_before_it_has_joined_is_reached_by_those_whose_files_list_it() {
    let mut cluster = Cluster::start(3).await;
    let path = cluster.nodes.cluster_file_path();
    let add = "cluster add --client 127.0.0.1:1 --peer 127.0.0.1:2 --no-wait --timeout 30s";
    run(quillmark(add).arg("--cluster").arg(&path)).await.succeeds();
    let listed = fs::read(&path).unwrap();
    cluster.restart_all().await;

    // It has other ports. The others keep the first ones, also when they start again.
    assert_eq!(cluster.nodes.add_node().await.unwrap(), 4);
    cluster.nodes.wait_node_ready(4, TIMEOUT).await.unwrap();
    fs::write(&path, listed).unwrap();
    for node in 1..=3 {
        cluster.nodes.restart(node).await.unwrap();
    }
    until("it has its share", async || cluster.status(4, &[]).await.replicas > 0).await;
    cluster.shell("cluster wait").await.succeeds();
    assert!(cluster.shell("status").await.succeeds().contains(&cluster.address(4)));
}
