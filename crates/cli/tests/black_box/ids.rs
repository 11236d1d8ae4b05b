//! No two nodes have one id.

use crate::addresses::start;
use crate::harness::{Cluster, GROUPS, TIMEOUT, quillmark, run, scratch, until};
use quillmark_client::NodeConnection;
use quillmark_proto::GetStatusRequest;
use std::fs;
use tokio::net::TcpListener;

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

#[tokio::test]
async fn so_is_one_that_was_listed_by_hand() {
    let mut cluster = Cluster::start(3).await;
    assert_eq!(cluster.nodes.add_node().await.unwrap(), 4);
    cluster.nodes.wait_node_ready(4, TIMEOUT).await.unwrap();
    until("it has its share", async || cluster.status(4, &[]).await.replicas > 0).await;
    cluster.shell("cluster wait").await.succeeds();

    // Its old peer address is vacant, or belongs to something that hangs up.
    let squatter = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let squatted = squatter.local_addr().unwrap().to_string();
    tokio::spawn(async move { while squatter.accept().await.is_ok() {} });
    for (node, peer) in (1..).zip(["127.0.0.1:2".into(), squatted]) {
        let mut file = cluster.nodes.file().clone();
        (file.nodes[3].client, file.nodes[3].peer) = ("127.0.0.1:1".into(), peer);
        fs::write(cluster.nodes.cluster_file_path(), file.to_toml()).unwrap();
        cluster.restart(node).await;
        let is_found = async || {
            let nodes = cluster.inspect(node).await.nodes;
            nodes[3].health == "healthy" && nodes[3].client_address == cluster.address(4)
        };
        until("it is found", is_found).await;
    }
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_cluster_is_founded_though_the_other_files_have_a_founders_old_address() {
    let mut cluster = Cluster::start(3).await;
    cluster.nodes.kill_all().await.unwrap();
    let (path, right) = (cluster.nodes.cluster_file_path(), cluster.nodes.file().clone());
    let mut old = right.clone();
    (old.nodes[2].client, old.nodes[2].peer) = ("127.0.0.1:1".into(), "127.0.0.1:2".into());
    let directory = scratch();
    let files = (1..).zip([&old, &old, &right]);
    let _nodes: Vec<_> = files.map(|(id, file)| start(file, id, directory.path())).collect();
    for line in ["init", "cluster wait --timeout 50s"] {
        run(quillmark(line).arg("--cluster").arg(&path)).await.succeeds();
    }
}
