//! Mounts fail on two nodes of three, and the operator goes by what `status` says.

use crate::harness::{Cluster, until};
use std::fs;

/// Stops `node`, puts its directory on the shelf as `away`, and takes `back` from there if it exists.
async fn swap(cluster: &mut Cluster, node: u32, away: &str, back: &str) {
    cluster.kill(node).await;
    let [data, away, back] = ["node", away, back].map(|it| cluster.path(&format!("{it}-{node}")));
    fs::rename(&data, away).unwrap();
    if back.exists() { fs::rename(back, data) } else { fs::create_dir(data) }.unwrap();
}

async fn swap_both(cluster: &mut Cluster, away: &str, back: &str) {
    for node in [2, 3] {
        swap(cluster, node, away, back).await;
    }
    for node in [2, 3] {
        cluster.nodes.restart(node).await.unwrap();
    }
}

async fn await_report(cluster: &Cluster, words: &str) {
    let says = async || {
        let output = cluster.command("status").output().await.unwrap();
        String::from_utf8_lossy(&output.stdout).contains(words)
    };
    until(words, says).await;
}

#[tokio::test]
async fn status_warns_of_a_second_interim_disk_and_names_the_way_out_if_both_are_removed() {
    let mut cluster = Cluster::start(3).await;
    for node in [2, 3] {
        swap(&mut cluster, node, "old", "interim").await;
        if node == 3 {
            await_report(&cluster, "and 61 more may have at any moment").await;
        }
        cluster.restart(node).await;
        cluster.shell("cluster wait").await.succeeds();
    }
    cluster.shell("add a n 1").await.succeeds();

    swap_both(&mut cluster, "interim", "old").await;
    await_report(&cluster, "if they cannot serve, start those nodes on them again").await;
    swap_both(&mut cluster, "old", "interim").await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.shell("add a n 1").await.succeeds(), "2\n");
}
