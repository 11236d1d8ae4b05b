//! Nodes that listen on other addresses than those by which they are known.

use crate::harness::{Cluster, Load, http_get, quillmark, run, until};
use quillmark_client::NodeConnection;
use quillmark_proto::GetMapRequest;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

/// The same port, which is reserved, on another address of this machine.
fn beside(address: &str, host: u8) -> String {
    address.replace("127.0.0.1", &format!("127.0.0.{host}"))
}

/// Stands in for a translation of addresses.
async fn forward(from: &str, to: String) {
    let listener = TcpListener::bind(from).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            if let Ok(mut node) = TcpStream::connect(&to).await {
                tokio::spawn(async move { copy_bidirectional(&mut caller, &mut node).await });
            }
        }
    });
}

#[tokio::test]
async fn a_node_serves_behind_other_addresses_and_answers_probes_that_have_no_certificate() {
    let mut cluster = Cluster::start_secure().await;
    let entry = cluster.nodes.file().node(1).unwrap().clone();
    let (client, peer) = (beside(&entry.client, 2), beside(&entry.peer, 2));
    let probes = beside(&entry.client, 3);
    cluster.kill(1).await;
    forward(&entry.client, client.clone()).await;
    forward(&entry.peer, peer.clone()).await;
    cluster.nodes.set_node_arguments(vec![
        format!("--tls={}", cluster.path("certs").display()),
        format!("--listen-client={client}"),
        format!("--listen-peer={peer}"),
        format!("--listen-probes={probes}"),
    ]);
    cluster.restart(1).await;
    let load = Load::everywhere(&cluster);
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    load.advance().await;
    load.finish().await;
    assert_eq!(cluster.map(1).await.nodes[0].client_address, entry.client);

    let says = async |path, code| {
        until(path, async || http_get(&probes, path).await == (code, String::new())).await
    };
    for path in ["/livez", "/healthz", "/readyz"] {
        says(path, 200).await;
    }
    for path in ["/", "/metrics", "/status.json", "/health.json"] {
        says(path, 404).await;
    }
    let stranger = NodeConnection::open(&probes, None).await.unwrap();
    assert!(stranger.cluster().get_map(GetMapRequest::default()).await.is_err());
    cluster.kill(2).await;
    cluster.kill(3).await;
    says("/healthz", 503).await;
    says("/livez", 200).await;
}

#[tokio::test]
async fn listening_beyond_loopback_needs_tls() {
    let cluster = Cluster::start(3).await;
    for flag in ["--listen-client", "--listen-peer"] {
        let mut node = quillmark(&format!("node --id 1 {flag} 0.0.0.0:1 --cluster"));
        node.arg(cluster.nodes.cluster_file_path()).arg("--data").arg(cluster.path("unused"));
        run(&mut node).await.fails_with("--insecure");
    }
}
