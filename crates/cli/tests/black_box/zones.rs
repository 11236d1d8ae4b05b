//! Zones: changing them, mistakes in them, and losing one.

use crate::harness::{Cluster, GROUPS, Load, TIMEOUT, account_in, request, until};
use futures::future::join_all;
use quillmark_client::Op;
use std::fs;

const NODES: u32 = 21;
const ZONES: u32 = 3;

/// The cluster is so large that most nodes are not each other's peers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_zone_of_seven_dies_under_writes_and_every_other_node_serves_every_group() {
    let mut cluster = Cluster::launch(NODES, |options| {
        options.zones = Some(ZONES);
        options.node_arguments = vec!["--workers=2".into(), "--memory=512MiB".into()];
    })
    .await;
    let map = cluster.client.map();
    // Node 1 leads the metadata group.
    let (dead, living): (Vec<_>, Vec<_>) = (1..=NODES).partition(|node| node % ZONES == 1);
    for group in 0..GROUPS {
        assert_eq!(map.nodes_of(group).iter().filter(|node| dead.contains(node)).count(), 1);
    }
    let is_stranger = |health: &str| health == "unknown";
    assert!(cluster.inspect(NODES).await.nodes.iter().any(|it| is_stranger(&it.health)));

    let load = Load::everywhere(&cluster);
    load.advance().await;
    for &node in &dead {
        cluster.kill(node).await;
    }
    load.advance().await;

    // Most of these calls go to a node that hears none of the group's nodes, and can only guess.
    let key = |node| format!("through/{node:02}");
    for &node in &living {
        let connection = &cluster.connect(node).await;
        join_all((0..GROUPS).map(async |group| {
            let write = request(&account_in(group, "executed"), [Op::add(key(node), 1, None)]);
            until(&format!("node {node} executes a write in group {group}"), async || {
                let reply = connection.ledger().execute(write.clone()).await;
                reply.is_ok_and(|it| it.get_ref().refusal().is_none())
            })
            .await;
        }))
        .await;
    }
    for group in 0..GROUPS {
        let page = cluster.client.scan(account_in(group, "executed"), "", "", 100).await.unwrap();
        let found: Vec<_> = page.entries.into_iter().map(|it| (it.key, it.value)).collect();
        let once = living.iter().map(|&node| (key(node).into(), "1".into()));
        assert_eq!(found, Vec::from_iter(once), "group {group}");
    }

    for &node in &dead {
        cluster.nodes.restart(node).await.unwrap();
    }
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    for &node in &dead {
        let held = (0..GROUPS).filter(|&group| map.nodes_of(group).contains(&node)).count();
        cluster.await_votes(node, held as u64).await;
    }
    load.finish().await;
}

/// Restarts each node in turn, in the zone that `names` has for it.
async fn rezone(cluster: &mut Cluster, names: &[(u32, Option<&str>)]) {
    for &(node, name) in names {
        cluster.nodes.edit_entry(node, |entry| entry.zone = name.map(String::from)).unwrap();
        cluster.nodes.terminate(node, TIMEOUT).await.unwrap();
        cluster.restart(node).await;
        until("the map has its zone", async || {
            cluster.inspect(1).await.nodes[node as usize - 1].zone
                == name.unwrap_or_default().trim().to_lowercase()
        })
        .await;
    }
}

#[tokio::test]
async fn zones_that_are_named_later_take_effect_and_until_then_status_says_so() {
    let mut cluster = Cluster::start(6).await;
    let load = Load::everywhere(&cluster);
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let names = ["east", "East ", "south", "south", "west", "west"].map(Some);
    rezone(&mut cluster, &Vec::from_iter((1..).zip(names))).await;
    cluster.shell("cluster wait").await.exits_with(0, "would not survive");
    let status = cluster.shell("status").await.succeeds();
    assert!(status.contains(r#"groups would not survive the loss of zone "east""#), "{status}");
    assert!(status.lines().any(|it| it.starts_with("6 ") && it.ends_with(" west")), "{status}");

    cluster.shell("cluster resume-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let status = cluster.shell("status").await.succeeds();
    assert!(!status.contains("zone"), "{status}");
    cluster.kill(1).await;
    cluster.kill(2).await;
    until("every group serves", async || cluster.shell("status").await.is_success()).await;
    load.advance().await;
    load.finish().await;
}

#[tokio::test]
async fn a_missing_or_misspelt_zone_is_named_wherever_an_operator_looks() {
    let mut cluster = Cluster::launch(6, |options| options.zones = Some(ZONES)).await;
    let mistakes =
        [(None, "No zone is given for node 2"), (Some("zoen-2"), r#""zoen-2" has node 2"#)];
    for (name, warning) in mistakes {
        rezone(&mut cluster, &[(2, name)]).await;
        cluster.shell("cluster wait").await.exits_with(0, warning);
        assert!(cluster.shell("status").await.succeeds().contains(warning));
        assert!(fs::read_to_string(cluster.nodes.log_path(2)).unwrap().contains(warning));
        cluster.shell("init").await.fails_with(warning);
    }
    let added = cluster.shell("cluster add --no-wait --client a:9 --peer b:9").await;
    added.exits_with(0, "No zone is given for node 7");
}
