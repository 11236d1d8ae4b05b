//! A cluster so large that most nodes are not each other's peers.

use crate::harness::{Cluster, GROUPS, Load, TIMEOUT, account_in, request, until};
use futures::future::join_all;
use quillmark_client::Op;

const NODES: u32 = 21;
const ZONES: u32 = 3;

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
