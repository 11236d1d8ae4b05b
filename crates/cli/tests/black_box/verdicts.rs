//! What the operator's tools say when the nodes do not all see the same cluster.

use crate::{
    harness::{Cluster, GROUPS, find, quillmark, run, until},
    health::wait_complains,
};
use quillmark_proto::InjectFaultRequest;
use std::collections::BTreeSet;

fn cut(cluster: &Cluster, one: u32, other: u32) {
    cluster.nodes.network().cut(one, other);
    cluster.nodes.network().cut(other, one);
}

async fn await_report(cluster: &Cluster, words: &str) -> String {
    find(words, async || {
        Some(cluster.shell("status").await.stdout().to_owned()).filter(|it| it.contains(words))
    })
    .await
}

/// Node 1 must not stop, for the reason in `words`, though node 3 may.
async fn assert_needed(cluster: &Cluster, words: &str) {
    await_report(cluster, words).await;
    cluster.shell("cluster safe-to-stop 1").await.fails_with(words);
    assert_eq!(cluster.http_get(2, "/readyz").await.0, 503);
    wait_complains(cluster, words).await;
    cluster.shell("cluster safe-to-stop --wait 3").await.succeeds();
}

#[tokio::test]
async fn a_leader_may_not_stop_while_its_followers_do_not_hear_each_other() {
    let cluster = Cluster::launch(3, |it| (it.proxied, it.zones) = (true, Some(3))).await;
    cluster.shell("cluster prefer-leaders zone-1").await.succeeds();
    cut(&cluster, 2, 3);
    assert_needed(&cluster, "Nodes 2 and 3 are out of touch").await;
    cluster.nodes.network().heal_all();
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_node_may_not_stop_if_idle_groups_would_then_depend_on_a_very_slow_disk() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.inject(3, InjectFaultRequest { sync_delay_micros: 1_000_000, ..<_>::default() }).await;
    until("the node knows itself to be slow", async || {
        cluster.client.put("a", "k", "v").await.unwrap();
        cluster.inspect(3).await.nodes[2].health == "slow"
    })
    .await;
    assert_needed(&cluster, "node 3: its syncs take over half a second").await;
    await_report(&cluster, &format!("and {GROUPS} are short of a copy")).await;
}

#[tokio::test]
async fn a_zone_is_all_its_nodes_however_they_spell_it() {
    let mut cluster = Cluster::launch(6, |it| it.zones = Some(3)).await;
    cluster.nodes.edit_entry(4, |it| it.zone = Some(" Zone-1".into())).unwrap();
    cluster.restart(4).await;
    cluster.shell("cluster wait").await.succeeds();
    for zone in ["zone-1", "ZONE-1"] {
        let said = cluster.shell(&format!("cluster safe-to-stop --wait --zone {zone}")).await;
        assert!(said.succeeds().contains("nodes 1, 4."));
    }
    assert_eq!(cluster.inspect(4).await.nodes[3].zone, "zone-1");
}

#[tokio::test]
async fn the_map_of_a_node_that_is_cut_off_decides_nothing() {
    let mut cluster = Cluster::launch(3, |it| {
        it.proxied = true;
        it.node_arguments.push("--repair-after=3s".into());
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    (2..=4).for_each(|other| cut(&cluster, 1, other));
    let added = cluster.nodes.add_node().await.unwrap();
    cluster.await_votes(added, GROUPS).await;
    until("the new node leads", async || cluster.status(added, &[]).await.leaders > 1).await;
    for line in ["cluster wait", "status", "cluster safe-to-stop --wait 4"] {
        let line = format!("{line} --timeout 30s --address {}", cluster.address(1));
        run(&mut quillmark(&line)).await.succeeds();
    }
    until("it is healthy", async || cluster.http_get(2, "/readyz").await.0 == 200).await;
}

#[tokio::test]
async fn the_probes_do_not_repeat_the_verdict_of_a_node_that_cannot_ask_all_others() {
    let cluster = Cluster::launch(4, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    cluster.shell("cluster wait").await.succeeds();
    cut(&cluster, 1, 3);
    for node in 1..=4 {
        until("it serves", async || cluster.http_get(node, "/healthz").await.0 == 200).await;
        let metrics = async || cluster.http_get(node, "/metrics").await.1;
        until("none is lost", async || metrics().await.contains("_groups_unavailable 0\n")).await;
    }
}

#[tokio::test]
async fn destroying_a_disk_is_suggested_only_if_its_groups_keep_a_majority() {
    let mut cluster = Cluster::launch(9, |it| it.groups = 6).await;
    cluster.shell("cluster wait").await.succeeds();
    let (map, keepers) = (cluster.client.map(), cluster.inspect(1).await.metadata);
    let peers = |node: u32| -> BTreeSet<u32> {
        let shared = (0..6).map(|group| map.nodes_of(group)).filter(|it| it.contains(&node));
        shared.flatten().copied().filter(|&it| it != node).collect()
    };
    // Some nodes wait for the first, and cannot hear that the second is absent too.
    let pairs = keepers.iter().flat_map(|&one| peers(one).into_iter().map(move |it| (one, it)));
    let (first, second) = pairs.into_iter().find(|(_, it)| !keepers.contains(it)).unwrap();
    cluster.nodes.kill_all().await.unwrap();
    for node in (1..=9).filter(|it| ![first, second].contains(it)) {
        cluster.nodes.restart(node).await.unwrap();
    }
    let stranger = keepers.iter().find(|it| !peers(second).contains(it)).unwrap();
    let report = await_report(&cluster, &format!("node {stranger}: keep disk")).await;
    assert!(!report.contains(&format!("cluster destroyed {first} --yes")), "{report}");

    cluster.nodes.restart(second).await.unwrap();
    let report = await_report(&cluster, &format!("node {stranger}: if disk")).await;
    assert!(report.contains(&format!("cluster destroyed {first} --yes")), "{report}");
}
