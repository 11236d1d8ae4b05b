//! Mounts fail on two nodes of three, and the operator goes by what `status` says.

use crate::harness::{Cluster, find, until};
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

/// Returns the first status that has these `words`.
async fn await_report(cluster: &Cluster, words: &str) -> String {
    let says = async || {
        let output = cluster.command("status").output().await.unwrap();
        Some(String::from_utf8_lossy(&output.stdout).into_owned()).filter(|it| it.contains(words))
    };
    find(words, says).await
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
    await_report(&cluster, "if they cannot serve, start node 2 on disk").await;
    swap_both(&mut cluster, "old", "interim").await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.shell("add a n 1").await.succeeds(), "2\n");
}

#[tokio::test]
async fn an_interim_disk_that_holds_the_last_writes_is_neither_offered_up_nor_destroyed() {
    let mut cluster = Cluster::start(3).await;
    swap(&mut cluster, 2, "old", "interim").await;
    cluster.restart(2).await;
    cluster.shell("cluster wait").await.succeeds();
    let interim = format!("{:016x}", cluster.inspect(2).await.disk);
    swap(&mut cluster, 1, "old", "interim").await;
    cluster.shell("add a n 1").await.succeeds();
    await_report(&cluster, "leave the node on this disk for now, as 61 groups would stop").await;

    // The operator pays no heed.
    swap(&mut cluster, 2, "interim", "old").await;
    for node in [1, 2] {
        cluster.nodes.restart(node).await.unwrap();
    }
    let report = await_report(&cluster, "if they cannot serve, start node 1 on disk").await;
    assert!(!report.contains("cluster destroyed"), "{report}");
    for flags in ["--yes".into(), format!("--yes --disk {interim}")] {
        let output = cluster.shell(&format!("cluster destroyed 2 {flags}")).await;
        output.fails_with("may hold the last writes of 61 groups");
    }

    swap(&mut cluster, 1, "interim", "old").await;
    cluster.nodes.restart(1).await.unwrap();
    await_report(&cluster, &format!("disk {interim} of node 2 (the node runs on another")).await;
    swap(&mut cluster, 2, "old", "interim").await;
    cluster.nodes.restart(2).await.unwrap();
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.shell("add a n 1").await.succeeds(), "2\n");
}

#[tokio::test]
async fn cluster_wait_says_why_moves_do_not_end() {
    let mut cluster = Cluster::start(4).await;
    cluster.kill(4).await;
    let group = cluster.groups_on_first_three()[0];
    let _moving = cluster.command(&format!("move {group} --from 1 --to 4")).spawn().unwrap();
    until("the move is under way", async || {
        let spans = cluster.map(1).await.spans;
        spans.iter().any(|it| (it.start..it.end).contains(&group) && it.nodes.contains(&4))
    })
    .await;
    cluster.kill(3).await;

    let path = cluster.path("said");
    let mut command = cluster.command("cluster wait");
    let _waiting = command.stderr(fs::File::create(&path).unwrap()).spawn().unwrap();
    let names_the_cause = |line: &str| {
        line.contains("groups are moving") && line.contains("Nodes that do not answer: 3, 4")
    };
    let says = async || fs::read_to_string(&path).unwrap().lines().any(names_the_cause);
    until("it names the nodes", says).await;
}
