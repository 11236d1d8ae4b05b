//! A cluster is bootstrapped by `quillmark init`, and in no other way.

use crate::harness::{Cluster, GROUPS, Output, QUILLMARK, TIMEOUT, quillmark, run, scratch, until};
use quillmark_client::{Init, InitError, NodeConnection};
use quillmark_config::ClusterFile;
use quillmark_launcher::{LocalCluster, Options};
use std::{fs, path::Path};

async fn with_file(line: &str, file: &Path) -> Output {
    run(quillmark(line).arg("--cluster").arg(file)).await
}

async fn await_ports(nodes: &LocalCluster) {
    for address in nodes.client_addresses() {
        until("it listens", async || NodeConnection::open(&address, None).await.is_ok()).await;
    }
}

#[tokio::test]
async fn init_waits_for_every_node_and_bootstraps_once() {
    let directory = scratch();
    let options = Options::new(QUILLMARK, directory.path(), 3, GROUPS);
    let mut nodes = LocalCluster::start(options).await.unwrap();
    let (file, other) = (nodes.cluster_file_path(), directory.path().join("other.toml"));
    await_ports(&nodes).await;
    with_file("status", &file).await.fails_with("quillmark init");
    fs::write(&other, ClusterFile { groups: 7, ..nodes.file().clone() }.to_toml()).unwrap();
    with_file("init", &other).await.fails_with("other groups");

    nodes.kill(3).await.unwrap();
    with_file("init --timeout 1s", &file).await.fails_with("node 3");
    let (bootstrapped, restarted) = tokio::join!(with_file("init", &file), nodes.restart(3));
    restarted.unwrap();
    bootstrapped.succeeds();
    assert_eq!(with_file("add alice balance 5 --timeout 30s", &file).await.succeeds(), "5\n");

    nodes.kill(1).await.unwrap();
    with_file("init", &file).await.fails_with("already belongs");
}

/// No client of 0.3 names one.
#[tokio::test]
async fn an_init_that_names_no_number_of_replicas_means_three() {
    let directory = scratch();
    let options = Options::new(QUILLMARK, directory.path(), 3, GROUPS);
    let nodes = LocalCluster::start(options).await.unwrap();
    let init = |replicas| Init {
        groups: GROUPS,
        replicas,
        nodes: nodes.ids().into_iter().zip(nodes.client_addresses()).collect(),
        witnesses: Vec::new(),
        tls: None,
        timeout: TIMEOUT,
    };
    assert!(matches!(init(5).run().await, Err(InitError::Refused { .. })));
    init(0).run().await.unwrap();
}

#[tokio::test]
async fn nodes_that_all_start_on_empty_directories_bootstrap_no_second_ledger() {
    let mut cluster = Cluster::start(3).await;
    cluster.shell("add alice balance 5").await.succeeds();
    cluster.nodes.kill_all().await.unwrap();
    let unmounted = |cluster: &Cluster, node| cluster.path(&format!("unmounted-{node}"));
    for node in 1..=3 {
        fs::rename(cluster.nodes.data_directory(node), unmounted(&cluster, node)).unwrap();
        cluster.nodes.restart(node).await.unwrap();
    }
    await_ports(&cluster.nodes).await;
    cluster.shell("add alice balance 7").await.fails_with("belongs to no cluster");

    cluster.nodes.kill_all().await.unwrap();
    for node in 1..=3 {
        fs::remove_dir_all(cluster.nodes.data_directory(node)).unwrap();
        fs::rename(unmounted(&cluster, node), cluster.nodes.data_directory(node)).unwrap();
    }
    cluster.restart_all().await;
    assert_eq!(cluster.shell("get alice balance").await.succeeds(), "5\n");
}
