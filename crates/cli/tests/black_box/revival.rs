//! Two disks of a group are destroyed, and an operator revives it from the third.

use crate::harness::{Cluster, GROUPS, TIMEOUT, account_in, find, pipeline, request, until};
use quillmark_client::{FeedError, Op};
use quillmark_proto::{ListSurvivorsRequest, ReviveRequest};

/// Adds one in every group, and checks that this is the `count`th time.
async fn count_everywhere(cluster: &Cluster, count: u32) {
    for group in 0..GROUPS {
        let added = cluster.client.execute(account_in(group, "a"), [Op::add("count", 1, None)]);
        assert_eq!(added.await.unwrap().results[0].value, Some(count.to_string().into()));
    }
}

pub(crate) async fn destroy<const N: usize>(cluster: &mut Cluster, nodes: [u32; N]) {
    for node in nodes {
        cluster.kill(node).await;
        cluster.nodes.wipe(node).await.unwrap();
    }
    cluster.shell("cluster recover --yes").await.fails_with("cluster destroyed");
    for node in nodes {
        let command = format!("cluster destroyed {node} --yes");
        until("its disk is missed", async || cluster.shell(&command).await.is_success()).await;
    }
}

#[tokio::test]
async fn groups_are_revived_on_the_nodes_that_are_left() {
    let mut cluster = Cluster::start(5).await;
    count_everywhere(&cluster, 1).await;
    cluster.shell("cluster wait").await.succeeds();
    let mut feed = cluster.client.follow(Default::default());
    feed.next().await.unwrap();
    destroy(&mut cluster, [4, 5]).await;
    cluster.shell("cluster recover").await.fails_with("latest writes may be missing");
    assert!(
        cluster.shell("cluster recover --yes").await.succeeds().contains("lost their majority")
    );
    cluster.shell("cluster wait").await.succeeds();
    count_everywhere(&cluster, 2).await;
    assert!(cluster.shell("cluster recover").await.succeeds().contains("No group"));
    let error = find("the feed ends", async || feed.next().await.err()).await;
    assert!(matches!(error, FeedError::CursorVoid(_)), "{error}");
}

#[tokio::test]
async fn the_metadata_group_is_revived_too_and_the_survivor_may_restart_at_any_point() {
    let mut cluster = Cluster::start(3).await;
    count_everywhere(&cluster, 1).await;
    cluster.shell("cluster wait").await.succeeds();
    destroy(&mut cluster, [1, 2]).await;
    cluster.restart(3).await;
    assert!(cluster.shell("cluster recover --yes").await.succeeds().contains("the metadata group"));
    cluster.restart(3).await;
    // The disk cannot tell itself from an old copy, and there is nobody that it could ask.
    until("it asks for the operator's word again", async || {
        cluster.status(3, &[]).await.waiting.concat().contains("quillmark cluster recover")
    })
    .await;
    let read = request(&account_in(0, "a"), [Op::get("count")]);
    assert!(pipeline(&cluster.connect(3).await, read).await.unwrap().refusal().is_some());
    assert!(cluster.shell("cluster recover --yes").await.succeeds().contains("the metadata group"));
    assert_eq!(cluster.client.get(account_in(0, "a"), "count").await.unwrap().unwrap(), "1");
    let write = request(&account_in(0, "a"), [Op::put("key", "value")]);
    let reply = pipeline(&cluster.connect(3).await, write).await.unwrap();
    assert!(reply.refusal().unwrap().message.contains("revived"), "one copy is no majority");
    for node in [1, 2] {
        cluster.restart(node).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(3).await;
    count_everywhere(&cluster, 2).await;
}

#[tokio::test]
async fn survivors_are_found_at_addresses_that_no_map_has() {
    let mut cluster = Cluster::start(5).await;
    for node in [4, 5] {
        cluster.nodes.relocate(node).await.unwrap();
        cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    }
    until("each has the other's new address", async || {
        cluster.map(4).await.nodes[4].client_address == cluster.address(5)
            && cluster.map(5).await.nodes[3].client_address == cluster.address(4)
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.nodes.kill_all().await.unwrap();
    for node in [4, 5] {
        cluster.nodes.relocate(node).await.unwrap();
    }
    // So that it starts with a file that has both of the newest addresses.
    cluster.restart(4).await;
    cluster.nodes.wait_node_ready(5, TIMEOUT).await.unwrap();
    for node in [1, 2, 3] {
        let told = cluster.shell(&format!("cluster destroyed {node} --yes")).await.succeeds();
        assert!(told.contains("2 nodes know"), "{told}");
    }
    // It gets to the end, where it counts the groups that were on just the three that are lost.
    cluster.shell("cluster recover --yes").await.fails_with("have no copy left");
}

#[tokio::test]
async fn the_launcher_does_not_change_a_file_that_a_starting_node_has_open() {
    let mut cluster = Cluster::start(3).await;
    let path = cluster.path("cluster.toml");
    let (before, open) = (std::fs::read_to_string(&path), std::fs::File::open(&path));
    cluster.nodes.relocate(3).await.unwrap();
    assert_eq!(std::io::read_to_string(open.unwrap()).unwrap(), before.unwrap());
}

#[tokio::test]
async fn a_revival_in_the_last_term_is_refused() {
    let mut cluster = Cluster::start(3).await;
    destroy(&mut cluster, [1, 2]).await;
    let mut admin = cluster.connect(3).await.admin();
    let listed = admin.list_survivors(ListSurvivorsRequest::default()).await.unwrap();
    let mut survivors = listed.into_inner().survivors;
    survivors.iter_mut().for_each(|survivor| survivor.term = u64::MAX);
    let refusal =
        admin.revive(ReviveRequest { survivors, ..Default::default() }).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::InvalidArgument);
    cluster.shell("cluster recover --yes").await.succeeds();
    assert_eq!(cluster.client.get(account_in(0, "a"), "count").await.unwrap(), None);
}

/// Only nodes 2 and 4 are left, and 4 has gone back to before it took over the replicas of node 3.
async fn leave_empty_voters(cluster: &mut Cluster) {
    cluster.shell("cluster wait").await.succeeds();
    let copy = cluster.path("copy");
    cluster.kill(4).await;
    cluster.nodes.copy_data(4, &copy).await.unwrap();
    cluster.restart(4).await;
    cluster.shell("cluster wait").await.succeeds();
    let declare = async |cluster: &Cluster, node: u32| {
        let command = format!("cluster destroyed {node} --yes");
        until("its disk is missed", async || cluster.shell(&command).await.is_success()).await;
    };
    cluster.kill(3).await;
    declare(cluster, 3).await;
    until("node 4 has its place", async || {
        let members = cluster.inspect(2).await.metadata;
        members.contains(&4) && !members.contains(&3)
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();

    // Node 2 stops too, or it might lead, and refill node 4 as any leader does.
    cluster.nodes.kill_all().await.unwrap();
    cluster.nodes.restore_data(4, &copy).await.unwrap();
    for node in [2, 4] {
        cluster.restart(node).await;
    }
    declare(cluster, 1).await;
}

/// An old disk stands in for a newcomer that was promoted before its snapshot came.
#[tokio::test]
async fn a_candidate_in_the_metadata_group_gives_its_copy_to_a_voter_that_has_none() {
    let mut cluster = Cluster::start(4).await;
    leave_empty_voters(&mut cluster).await;
    let edit = "cluster pause-rebalancer";
    until("the map is edited", async || cluster.shell(edit).await.is_success()).await;
}

#[tokio::test]
async fn a_candidate_in_a_data_group_does_so_too() {
    let mut cluster = Cluster::start(4).await;
    count_everywhere(&cluster, 1).await;
    leave_empty_voters(&mut cluster).await;
    for group in 0..GROUPS {
        let read = async || cluster.client.get(account_in(group, "a"), "count").await;
        until("the group serves", async || read().await.is_ok_and(|it| it.unwrap() == "1")).await;
    }
}
