//! A disk that goes away for a while still counts when it returns.

use crate::harness::{Cluster, GROUPS, Load, TIMEOUT, until};
use std::time::Duration;

/// Part of the fault, and not a wait for anything.
const UNMOUNTED_FOR: Duration = Duration::from_secs(5);

#[tokio::test]
async fn a_node_that_was_given_up_on_returns_and_stands_in_for_another() {
    let mut cluster = Cluster::start_with(5, &["--repair-after=3s"]).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.pause(5).await;
    until("node 5 is given up on, and its repair has begun", async || {
        let views = cluster.inspect(1).await.nodes;
        views
            .iter()
            .any(|view| view.id == 5 && view.standing == "given up" && view.replicas_leaving > 0)
    })
    .await;
    cluster.kill(4).await;
    assert!(cluster.inspect(1).await.groups_moving > 0, "the repair was over too soon");
    cluster.nodes.resume(5).unwrap();
    load.finish().await;
}

#[tokio::test]
async fn two_nodes_start_on_empty_directories_and_then_on_their_own() {
    let mut cluster = Cluster::start(5).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    for node in [4, 5] {
        cluster.kill(node).await;
    }
    for node in [4, 5] {
        cluster.nodes.restart_unmounted(node).await.unwrap();
    }
    tokio::time::sleep(UNMOUNTED_FOR).await;
    for node in [4, 5] {
        cluster.kill(node).await;
    }
    for node in [4, 5] {
        cluster.nodes.restart(node).await.unwrap();
    }
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    load.finish().await;
}

/// Waits until `quillmark status` says `words`, whatever its verdict.
async fn await_status(cluster: &Cluster, words: &str) {
    until(&format!("the status says `{words}`"), async || {
        let output = cluster.command("status").output().await.unwrap();
        String::from_utf8_lossy(&output.stdout).contains(words)
    })
    .await;
}

/// Starts nodes 1 and 2 on empty directories, and lets the first be rebuilt before the second.
async fn fail_two_mounts_in_turn(cluster: &mut Cluster) {
    for node in [1, 2] {
        cluster.nodes.restart_unmounted(node).await.unwrap();
        until("the directory is admitted", async || {
            cluster.inspect(3).await.nodes[node as usize - 1].disks.len() == 2
        })
        .await;
        cluster.shell("cluster wait").await.succeeds();
    }
}

#[tokio::test]
async fn two_interim_directories_that_were_rebuilt_can_be_discarded_together() {
    let mut cluster = Cluster::start(5).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    fail_two_mounts_in_turn(&mut cluster).await;
    for node in [1, 2] {
        cluster.kill(node).await;
    }
    load.advance().await;
    for node in [1, 2] {
        cluster.nodes.restart(node).await.unwrap();
    }
    cluster.shell("cluster wait").await.succeeds();
    load.finish().await;
}

#[tokio::test]
async fn on_three_nodes_the_status_says_when_the_next_old_disk_may_be_put_back() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    fail_two_mounts_in_turn(&mut cluster).await;
    await_status(&cluster, &format!("and {} of its groups have a majority", GROUPS + 1)).await;
    cluster.restart(1).await;
    await_status(&cluster, "and 0 of its groups have a majority").await;
    cluster.restart(2).await;
    cluster.shell("cluster wait").await.succeeds();
    load.finish().await;
}
