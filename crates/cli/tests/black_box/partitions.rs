//! Cuts that hit client ports too. A node's map names its own proxies, so a client that takes its
//! map from one node is cut off from the same nodes as that one.

use crate::harness::{Cluster, GROUPS, Load, Move, TIMEOUT, account_in, pipeline, request, until};
use crate::python_client::{PythonClient, accounts};
use futures::future::join_all;
use quillmark_client::{Client, Op, Options};
use quillmark_proto::{ReadGroupsRequest, WantedGroup};
use std::{collections::BTreeSet, net::TcpListener, time::Duration};

/// A cluster in which `node` and the client beside it cannot reach `others`.
pub(crate) async fn cut(nodes: u32, node: u32, others: &[u32]) -> Cluster {
    let mut cluster =
        Cluster::launch(nodes, |it| (it.proxied, it.forwarding_proxied) = (true, true)).await;
    cluster.shell("cluster wait").await.succeeds();
    for &other in others {
        cluster.nodes.network().cut(node, other);
        cluster.nodes.network().cut(other, node);
    }
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    cluster.client = Client::connect([cluster.address(node)], options).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_leader_that_is_cut_off_from_nodes_and_clients_alike_is_replaced() {
    let cluster = cut(3, 3, &[1]).await;
    let load = Load::everywhere(&cluster);
    cluster.nodes.network().cut(1, 2);
    cluster.nodes.network().cut(2, 1);
    load.advance().await;
    cluster.nodes.network().heal_all();
    load.finish().await;
}

#[tokio::test]
async fn a_client_that_cannot_reach_a_leader_is_served_through_another_node() {
    let cluster = cut(3, 3, &[1]).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    // Copies that the cut has held back arrive now, and must not run again.
    cluster.nodes.network().heal_all();
    load.finish().await;
}

/// This client takes a map from any node, so the proxies would not keep it cut off.
#[tokio::test]
async fn the_python_client_is_served_through_another_node_too() {
    let (cluster, silent) = (Cluster::start(4).await, TcpListener::bind("127.0.0.1:0").unwrap());
    for nodes in [&[1][..], &[1, 2, 3]] {
        let mut client =
            PythonClient::start_misled(cluster.address(4), nodes, silent.local_addr().unwrap());
        client.await_service(&accounts()).await;
    }
}

#[tokio::test]
async fn a_node_that_cannot_reach_a_leader_forwards_through_another() {
    let cluster = cut(3, 3, &[1]).await;
    let node = cluster.connect(3).await;
    join_all((0..GROUPS).map(async |group| {
        let add = request(&account_in(group, "a"), [Op::add("count", 1, None)]);
        let reply = node.ledger().execute(add).await.unwrap().into_inner();
        assert_eq!(reply.version, 1, "{reply:?}");
    }))
    .await;
}

#[tokio::test]
async fn a_client_that_reaches_no_member_of_a_group_is_served_through_a_node_that_does() {
    let cluster = cut(5, 5, &[1, 2, 3]).await;
    let account = account_in(cluster.group_led_by(1), "a");
    assert_eq!(cluster.client.add(account, "count", 1, None).await, Ok(1));
}

#[tokio::test]
async fn a_node_that_hears_no_member_of_a_group_does_not_always_name_the_same() {
    let mut cluster = Cluster::start(4).await;
    let read = request(&account_in(cluster.group_led_by(1), "a"), [Op::get("key")]);
    for node in 1..=3 {
        cluster.kill(node).await;
    }
    let (node, mut hints) = (cluster.connect(4).await, Vec::new());
    // A few changes would only show that it has learnt of their deaths.
    until("its hints go round", async || {
        let reply = pipeline(&node, read.clone()).await.unwrap();
        hints.push(reply.refusal().unwrap().leader);
        hints.dedup();
        hints.len() > 10 && BTreeSet::from_iter(&hints).len() == 3
    })
    .await;
}

/// A listing waits only two seconds for each copy.
#[tokio::test]
async fn a_copy_that_is_cut_off_from_its_leader_says_so_before_a_listing_gives_it_up() {
    let cluster = cut(3, 3, &[1]).await;
    let group = cluster.group_led_by(1);
    cluster.await_leader(1, group).await;
    let node = cluster.connect(3).await;
    until("it answers in time", async || {
        let groups = vec![WantedGroup { group, ..<_>::default() }];
        let names = ReadGroupsRequest { groups, names_only: true, ..<_>::default() };
        let read = async {
            let mut pieces = node.archive().read_groups(names).await.unwrap().into_inner();
            while let Ok(Some(_)) = pieces.message().await {}
        };
        tokio::time::timeout(Duration::from_secs(2), read).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_removal_beyond_a_cut_link_is_reported() {
    let cluster = cut(5, 5, &[3]).await;
    let moving = Move::new(&[cluster.group_led_by(1)], 3, 4).insist(cluster.connect(5).await);
    tokio::time::timeout(TIMEOUT, moving).await.expect("the removal is never reported");
}
