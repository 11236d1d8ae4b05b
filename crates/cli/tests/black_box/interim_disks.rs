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

/// Nodes 1 and 2 are rebuilt on interim disks, whose ids are returned. Node 3 dies, and misses a write.
async fn write_to_interim_disks_alone(cluster: &mut Cluster) -> [(u32, String); 2] {
    let mut interim = [1, 2].map(|node| (node, String::new()));
    for (node, disk) in &mut interim {
        swap(cluster, *node, "old", "interim").await;
        cluster.restart(*node).await;
        cluster.shell("cluster wait").await.succeeds();
        *disk = format!("{:016x}", cluster.inspect(*node).await.disk);
    }
    cluster.kill(3).await;
    cluster.shell("add a n 1").await.succeeds();
    interim
}

/// Starts `node` on its directory `back`, and does not wait until it serves.
async fn remount(cluster: &mut Cluster, node: u32, away: &str, back: &str) {
    swap(cluster, node, away, back).await;
    cluster.nodes.restart(node).await.unwrap();
}

#[tokio::test]
async fn a_write_that_only_two_interim_disks_hold_outlasts_the_return_of_both_old_ones() {
    let mut cluster = Cluster::start(3).await;
    let interim = write_to_interim_disks_alone(&mut cluster).await;
    for node in [1, 2] {
        remount(&mut cluster, node, "interim", "old").await;
    }
    cluster.nodes.restart(3).await.unwrap();
    for (node, _) in &interim {
        await_report(&cluster, &format!("node {node}: 61 groups have a majority on disks")).await;
    }
    for (node, disk) in &interim {
        let output = cluster.shell(&format!("cluster destroyed {node} --yes --disk {disk}")).await;
        output.fails_with("may hold the last writes of 61 groups");
    }
    let report = await_report(&cluster, &format!("node 3: keep disk {}", interim[0].1)).await;
    assert!(!report.contains("cluster destroyed"), "{report}");

    // The manual's steps 1, 3 and 2.
    await_report(&cluster, &format!("start node 1 on disk {}", interim[0].1)).await;
    remount(&mut cluster, 1, "old", "interim").await;
    let offer = format!("cluster destroyed 2 --yes --disk {}", interim[1].1);
    await_report(&cluster, &offer).await;
    until("it is accepted", async || {
        cluster.command(&offer).output().await.unwrap().status.success()
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    remount(&mut cluster, 1, "interim", "old").await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.shell("add a n 1").await.succeeds(), "2\n");
}

#[tokio::test]
async fn an_interim_disk_that_was_put_in_again_is_not_advised_out_while_the_third_node_is_down() {
    let mut cluster = Cluster::start(3).await;
    let [(_, first), (_, second)] = write_to_interim_disks_alone(&mut cluster).await;
    remount(&mut cluster, 2, "interim", "old").await;
    cluster.nodes.restart(1).await.unwrap();
    let awaited = format!("disk {second} of node 2 (the node runs on another");
    until("node 1 is told to stay, and node 2 to join it", async || {
        let report = await_report(&cluster, &awaited).await;
        report.lines().any(|it| it.contains(&first) && it.contains("leave the node on this disk"))
    })
    .await;

    // With both of them in, the groups can do without node 3.
    remount(&mut cluster, 2, "old", "interim").await;
    await_report(&cluster, "`quillmark cluster destroyed 3 --yes").await;
    cluster.shell("cluster destroyed 3 --yes").await.succeeds();
    assert_eq!(cluster.shell("add a n 1").await.succeeds(), "2\n");
}
