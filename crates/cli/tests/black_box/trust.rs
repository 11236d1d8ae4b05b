//! After a power cut one node stays down, and the operator trusts the disks of the others.

use crate::harness::{Cluster, Load, TIMEOUT, until};
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

async fn await_advice_from(cluster: &Cluster, node: u32) {
    until("status names the command", async || {
        let status = cluster.shell("status").await;
        let is_advice = |line: &str| {
            line.contains(&format!("node {node}: "))
                && line.contains("`quillmark cluster trust-disks`")
        };
        !status.is_success() && status.stdout().lines().any(is_advice)
    })
    .await;
}

/// Node 3 stays down.
async fn cut_power(cluster: &mut Cluster) {
    for node in 1..=3 {
        cluster.kill(node).await;
    }
    for node in 1..=2 {
        cluster.restart(node).await;
    }
    await_advice_from(cluster, 1).await;
    await_advice_from(cluster, 2).await;
}

#[tokio::test]
async fn trusted_disks_serve_after_a_power_cut_and_the_absent_one_returns() {
    let mut cluster = Cluster::start(3).await;
    let disk = cluster.inspect(3).await.disk;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cut_power(&mut cluster).await;
    let said = cluster.shell("cluster trust-disks --yes").await.succeeds();
    assert!(said.contains("Every group can serve"), "{said}");
    assert!(!cluster.shell("status").await.succeeds().contains("trust-disks"));
    load.advance().await;

    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.inspect(3).await.disk, disk);
    load.finish().await;
}

#[tokio::test]
async fn a_node_that_restarts_while_the_question_is_open_is_not_trusted() {
    let mut cluster = Cluster::start(3).await;
    cut_power(&mut cluster).await;
    cluster.shell("cluster trust-disks").await.fails_with("nothing was changed");
    await_advice_from(&cluster, 1).await;

    let mut command = cluster.command("cluster trust-disks");
    let mut asking = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(asking.stderr.take().unwrap()).lines();
    assert!(said.next_line().await.unwrap().unwrap().contains("writes may be lost"));
    cluster.kill(2).await;
    cluster.restart(2).await;
    asking.stdin.take().unwrap().write_all(b"yes\n").await.unwrap();
    let exit = tokio::time::timeout(TIMEOUT, asking.wait()).await.unwrap().unwrap();
    assert_eq!(exit.code(), Some(1));
    assert!(said.next_line().await.unwrap().unwrap().contains("has restarted"));
    await_advice_from(&cluster, 2).await;
    cluster.shell("cluster trust-disks --yes").await.succeeds();
}
