//! Leaderships that follow zones and load.

use crate::harness::{Cluster, GROUPS, Load, until};
use quillmark_proto::replica_status::Role;

async fn await_leaders(cluster: &Cluster, node: u32, count: u64) {
    until(&format!("node {node} leads {count} groups"), async || {
        cluster.status(node, &[]).await.leaders == count
    })
    .await;
}

#[tokio::test]
async fn leaders_keep_to_their_zone_through_a_failure_and_a_restart_until_that_is_undone() {
    let mut cluster = Cluster::launch(3, |options| options.zones = Some(3)).await;
    let zone = cluster.inspect(2).await.nodes[1].zone.clone();
    let load = Load::everywhere(&cluster);
    cluster
        .shell("cluster prefer-leaders nowhere")
        .await
        .fails_with(r#"no node is in zone "nowhere""#);
    cluster
        .shell(&format!("cluster prefer-leaders {}", "z".repeat(301)))
        .await
        .fails_with("300 bytes");
    cluster.shell(&format!("cluster prefer-leaders {zone}")).await.succeeds();
    assert_eq!(cluster.status(2, &[]).await.leaders, GROUPS);
    let status = cluster.shell("status").await.succeeds();
    assert!(status.contains(&format!("Leaders prefer zone {zone:?}.")), "{status}");

    cluster.kill(2).await;
    load.advance().await;
    cluster.restart(2).await;
    await_leaders(&cluster, 2, GROUPS).await;
    load.finish().await;
    cluster.restart_all().await;
    assert_eq!(cluster.inspect(1).await.leader_zones, [zone]);

    cluster.shell("cluster prefer-leaders --anywhere").await.succeeds();
    for node in 1..=3 {
        await_leaders(&cluster, node, GROUPS / 3).await;
    }
}

fn groups_led_by(cluster: &Cluster, node: u32, count: usize) -> Vec<u64> {
    let map = cluster.client.map();
    (0..GROUPS).filter(|&group| map.nodes_of(group)[0] == node).take(count).collect()
}

async fn count_led(cluster: &Cluster, node: u32, groups: &[u64]) -> usize {
    let described = cluster.status(node, groups).await.described;
    described.iter().filter(|it| it.role() == Role::Leader).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hot_groups_that_hold_each_other_back_get_a_node_each() {
    let cluster = Cluster::start_with(3, &["--hot-bandwidth=1"]).await;
    let groups = groups_led_by(&cluster, 2, 3);
    let load = Load::hot(&cluster, &groups);
    for node in 1..=3 {
        until("each node leads one", async || count_led(&cluster, node, &groups).await == 1).await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_keeps_its_hot_groups_if_it_is_told_to() {
    let cluster = Cluster::start_with(3, &["--hot-bandwidth=1", "--keep-hot-groups"]).await;
    let groups = groups_led_by(&cluster, 2, 3);
    let (before, load) = (cluster.map(1).await.spans, Load::hot(&cluster, &groups));
    // That is 12 MB, and so twice the time in which they would be spread.
    for _ in 0..30 {
        load.advance().await;
    }
    assert_eq!(cluster.map(1).await.spans, before);
    load.finish().await;
}
