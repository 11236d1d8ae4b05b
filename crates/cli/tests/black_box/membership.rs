//! The cluster grows, shrinks, is repaired and is restarted, under a load that never fails.

use crate::harness::{
    Cluster, GROUPS, Load, Move, TIMEOUT, account_in, pipeline, quillmark, request, run, until,
};
use quillmark_client::{NodeConnection, Op};

const REPLICAS: u64 = 3 * GROUPS;

async fn standing(cluster: &Cluster, witness: u32, node: u32) -> String {
    let views = cluster.inspect(witness).await.nodes;
    views.into_iter().find(|view| view.id == node).map_or("unknown".into(), |view| view.standing)
}

async fn await_even_share(cluster: &Cluster, nodes: &[u32]) {
    let is_even = |count: u64, total: u64| {
        let share = total as f64 / nodes.len() as f64;
        (count as f64 - share).abs() <= (share / 10.0).ceil()
    };
    for &node in nodes {
        until(&format!("node {node} has its share"), async || {
            let status = cluster.status(node, &[]).await;
            is_even(status.replicas, REPLICAS) && is_even(status.leaders, GROUPS)
        })
        .await;
    }
}

#[tokio::test]
async fn an_added_node_takes_its_share_and_a_retired_one_gives_it_up() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    let node = cluster.nodes.add_node().await.unwrap();
    let entry = cluster.nodes.file().node(node).unwrap();
    let add = format!("cluster add --client {} --peer {}", entry.client, entry.peer);
    assert!(cluster.shell(&add).await.succeeds().contains("--id 4"));
    await_even_share(&cluster, &[1, 2, 3, 4]).await;

    cluster.shell("cluster retire 1").await.succeeds();
    assert!(cluster.nodes.await_exit(1, TIMEOUT).await.unwrap().success());
    for node in 2..=4 {
        cluster.await_votes(node, GROUPS).await;
    }
    let mut ghost = quillmark("node --id 1 --cluster");
    ghost.arg(cluster.nodes.cluster_file_path()).arg("--data").arg(cluster.nodes.data_directory(1));
    run(&mut ghost).await.fails_with("retired");

    // What remains can afford to lose a node, the metadata group included.
    cluster.kill(2).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    load.finish().await;
}

#[tokio::test]
async fn a_node_restarted_on_new_addresses_is_found_by_peers_and_clients() {
    let mut cluster = Cluster::start(3).await;
    let (load, group) = (Load::everywhere(&cluster), cluster.group_led_by(1));
    load.advance().await;
    cluster.nodes.relocate(1).await.unwrap();
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    cluster.await_leader(1, group).await;
    until("node 2 gives the new address out", async || {
        cluster.map(2).await.nodes[0].client_address == cluster.address(1)
    })
    .await;

    // This client has the old map, and node 2 the old file.
    let account = account_in(group, "relocated");
    cluster.client.put(account.clone(), "key", "value").await.unwrap();
    let forwarded = request(&account, [Op::get("key")]);
    cluster.connect(2).await.ledger().execute(forwarded).await.unwrap();
    load.finish().await;
}

#[tokio::test]
async fn a_clone_of_a_running_node_takes_its_place_and_the_original_exits() {
    let mut cluster = Cluster::start(3).await;
    let (load, copy) = (Load::everywhere(&cluster), cluster.path("clone"));
    load.advance().await;
    cluster.pause(1).await;
    cluster.nodes.copy_data(1, &copy).await.unwrap();
    cluster.nodes.resume(1).unwrap();
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    load.advance().await;

    let mut original = cluster.nodes.start_clone(1, &copy).await.unwrap();
    let exit = tokio::time::timeout(TIMEOUT, original.wait()).await.unwrap().unwrap();
    assert_eq!(exit.code(), Some(1));
    let log = std::fs::read_to_string(cluster.nodes.log_path(1)).unwrap();
    assert!(log.contains("another process has been started as this node"), "{log}");
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    load.finish().await;
}

#[tokio::test]
async fn a_paused_rebalancer_moves_nothing_but_what_it_is_told() {
    let mut cluster = Cluster::start(3).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let node = cluster.nodes.add_node().await.unwrap();
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    Move::new(&[0], 1, node).finish(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(cluster.status(node, &[]).await.replicas, 1);

    cluster.shell("cluster resume-rebalancer").await.succeeds();
    await_even_share(&cluster, &[1, 2, 3, 4]).await;
    assert!(!cluster.map(1).await.spans[0].nodes.contains(&1), "an operator's move was undone");
}

#[tokio::test]
async fn a_retirement_that_the_paused_rebalancer_holds_up_says_so() {
    let mut cluster = Cluster::start(4).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster retire 4").await.fails_with("resume-rebalancer");
    for node in 1..=4 {
        assert_eq!(standing(&cluster, node, 4).await, "active");
    }
    cluster.shell("cluster retire 4 --no-wait").await.succeeds();
    crate::health::wait_complains(&cluster, "cannot retire until the rebalancer is resumed").await;
    cluster.shell("cluster resume-rebalancer").await.succeeds();
    assert!(cluster.nodes.await_exit(4, TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn a_drained_node_leads_nothing_until_it_is_resumed() {
    let cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.shell("cluster drain 2").await.succeeds();
    load.advance().await;
    let status = cluster.status(2, &[]).await;
    assert_eq!((status.leaders, status.replicas), (0, GROUPS));

    cluster.shell("cluster resume 2").await.succeeds();
    await_even_share(&cluster, &[1, 2, 3]).await;
    load.finish().await;
}

#[tokio::test]
async fn a_drain_is_followed_to_its_end_though_one_node_takes_the_drained_one_for_down() {
    let cluster = Cluster::launch(3, |it| (it.proxied, it.groups) = (true, 9_000)).await;
    cluster.shell("cluster wait").await.succeeds();
    for _ in 0..3 {
        cluster.nodes.network().cut(1, 3);
        cluster.nodes.network().cut(3, 1);
        until("the cut is noticed", async || cluster.count(1, "peers_down").await > 0).await;
        cluster.shell("cluster drain 3").await.succeeds();
        assert_eq!(cluster.status(3, &[]).await.leaders, 0);
        cluster.nodes.network().heal_all();
        cluster.shell("cluster resume 3").await.succeeds();
    }
}

#[tokio::test]
async fn a_drain_does_not_wait_for_leaders_that_two_cut_links_have_deposed() {
    let cluster = Cluster::launch(4, |it| it.proxied = true).await;
    cluster.shell("cluster wait").await.succeeds();
    for (from, to) in [(1, 3), (3, 1), (2, 3), (3, 2)] {
        cluster.nodes.network().cut(from, to);
    }
    until("the cuts are noticed", async || cluster.count(3, "peers_down").await == 2).await;
    cluster.shell("cluster drain 3").await.succeeds();
}

#[tokio::test]
async fn a_change_that_cannot_be_made_is_refused_with_a_reason() {
    let cluster = Cluster::start(3).await;
    cluster.shell("cluster retire 1").await.fails_with("node");
    cluster.shell("cluster drain 9").await.fails_with("node 9");
    assert_eq!(standing(&cluster, 2, 1).await, "active");
}

#[tokio::test]
async fn a_node_that_stays_down_is_replaced_and_cannot_return_as_itself() {
    let mut cluster = Cluster::start_with(4, &["--repair-after=3s"]).await;
    let (load, account) = (Load::everywhere(&cluster), account_in(cluster.group_led_by(1), "a"));
    load.advance().await;
    cluster.kill(1).await;
    for node in 2..=4 {
        cluster.await_votes(node, GROUPS).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(standing(&cluster, 2, 1).await, "given up");

    // It comes back with none of its old replicas, and is given new ones like any newcomer.
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.nodes.restart(1).await.unwrap();
    until("node 1 rejoins", async || {
        if let Ok(node) = NodeConnection::open(&cluster.address(1), None).await
            && let Ok(reply) = pipeline(&node, request(&account, [Op::get("key")])).await
        {
            assert!(reply.refusal().is_some(), "its old self answered: {reply:?}");
        }
        standing(&cluster, 2, 1).await == "active"
    })
    .await;
    cluster.await_votes(1, 0).await;
    assert_eq!(cluster.status(1, &[]).await.replicas, 0);
    cluster.shell("cluster resume-rebalancer").await.succeeds();
    await_even_share(&cluster, &[1, 2, 3, 4]).await;
    load.finish().await;
}

#[tokio::test]
async fn a_rolling_restart_fails_no_request() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    for node in 1..=3 {
        load.advance().await;
        assert!(cluster.nodes.terminate(node, TIMEOUT).await.unwrap().success());
        load.advance().await;
        cluster.restart(node).await;
        cluster.await_votes(node, GROUPS).await;
    }
    load.finish().await;
}
