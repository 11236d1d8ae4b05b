//! A right that has been withdrawn ends on open connections too.

use crate::harness::{Cluster, TIMEOUT, run, until};
use crate::security::{await_audit, hang_up};
use quillmark_client::NodeConnection;
use quillmark_proto::{ChangeBatch, FollowRequest};
use quillmark_tls::{Identity, Role};
use std::fs;
use tokio::time::timeout;
use tonic::Streaming;

async fn open(cluster: &Cluster, role: Role) -> NodeConnection {
    let credentials = Identity::load(&cluster.path("certs"), role).unwrap().credentials();
    NodeConnection::open(&cluster.address(1), Some(&credentials)).await.unwrap()
}

async fn follow(node: &NodeConnection) -> Streaming<ChangeBatch> {
    node.changes().follow(FollowRequest::default()).await.unwrap().into_inner()
}

async fn await_end(mut feed: Streaming<ChangeBatch>) {
    let read = async { while let Ok(Some(_)) = feed.message().await {} };
    timeout(TIMEOUT, read).await.expect("the stream lasted");
}

#[tokio::test]
async fn a_retired_nodes_open_streams_end() {
    let mut cluster = Cluster::start_secure_with(4).await;
    let node = open(&cluster, Role::Node(4)).await;
    let feed = follow(&node).await;
    run(cluster.command("cluster retire 4").arg("--tls").arg(cluster.path("certs")))
        .await
        .succeeds();
    await_end(feed).await;
    await_audit(&cluster, &["node-4", "has retired"]).await;
    until("it has given its word, and exits", async || cluster.nodes.check_alive().is_err()).await;
}

#[tokio::test]
async fn the_connections_of_a_removed_authority_end() {
    let cluster = Cluster::start_secure().await;
    let (certs, new) = (cluster.path("certs"), cluster.path("new"));
    let node = open(&cluster, Role::Admin).await;
    let feed = follow(&node).await;
    quillmark_tls::generate(&new, 1..=3).unwrap();
    fs::rename(&certs, cluster.path("old")).unwrap();
    fs::rename(&new, &certs).unwrap();
    hang_up(&cluster, 1);
    await_end(feed).await;
    await_audit(&cluster, &["\"client\"", "(admin", "no longer trusted"]).await;
    await_audit(&cluster, &["\"peer\"", "node-2", "no longer trusted"]).await;
    (2..=3).for_each(|node| hang_up(&cluster, node));
    run(cluster.command("put alice key 1").arg("--tls").arg(certs)).await.succeeds();
}
