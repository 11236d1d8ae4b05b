//! A copy that is condemned, replaced or removed does not leave its node.

use crate::{
    harness::{Cluster, Filling, GROUPS, Move, UNTHROTTLED, account_in, find, until},
    scrub::{alter, assert_all_alike, await_all_alike, hashes, total},
};
use quillmark_proto::{CondemnRequest, Piece, ReadGroupsRequest, WantedGroup, piece::Kind};
use std::{fs, process::Command};
use tonic::{Status, Streaming};

const FLAGS: [&str; 3] = ["--scrub-every=0s", "--allow-fault-injection", UNTHROTTLED];

pub(crate) async fn condemn(cluster: &Cluster, node: u32, group: u64) {
    let replica = cluster.status(node, &[group]).await.described[0].replica;
    let request = CondemnRequest { group, replica, ..CondemnRequest::default() };
    let mut admin = cluster.connect(node).await.admin();
    until("it is condemned", async || admin.condemn(request).await.is_ok()).await;
}

pub(crate) async fn await_new_copy(cluster: &Cluster, node: u32, group: u64) {
    until("the copy is replaced", async || cluster.copy(node, group).await.copy != 0).await;
}

async fn open(cluster: &Cluster, node: u32, group: u64) -> Result<Streaming<Piece>, Status> {
    let groups = vec![WantedGroup { group, ..WantedGroup::default() }];
    let request = ReadGroupsRequest { groups, inspects: true, ..ReadGroupsRequest::default() };
    Ok(cluster.connect(node).await.archive().read_groups(request).await?.into_inner())
}

/// Reads on until a piece of that kind comes. False if the stream fails first.
async fn reaches(pieces: &mut Streaming<Piece>, is_wanted: impl Fn(&Kind) -> bool) -> bool {
    while let Ok(Some(piece)) = pieces.message().await {
        if piece.kind.as_ref().is_some_and(&is_wanted) {
            return true;
        }
    }
    false
}

async fn serves(cluster: &Cluster, node: u32, group: u64) -> bool {
    let Ok(mut pieces) = open(cluster, node, group).await else { return false };
    reaches(&mut pieces, |_| true).await
}

#[tokio::test]
async fn a_condemned_copy_is_replaced_though_its_node_is_killed_at_once() {
    let mut cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 8).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    alter(&cluster, 2, group).await;
    let copies = hashes(&cluster, &[1, 2], group).await;
    assert_ne!(copies[0].hash, copies[1].hash);
    condemn(&cluster, 2, group).await;
    cluster.kill(2).await;
    cluster.restart(2).await;
    await_new_copy(&cluster, 2, group).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
}

#[tokio::test]
async fn a_copy_that_is_condemned_while_it_is_being_exported_is_not_sent_to_its_end() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    // More than the connection holds, so that the node waits for the reader.
    Filling::write(&cluster, group, 64).await;
    let mut pieces = find("it begins to send", async || {
        let mut pieces = open(&cluster, 1, group).await.ok()?;
        reaches(&mut pieces, |_| true).await.then_some(pieces)
    })
    .await;
    condemn(&cluster, 1, group).await;
    assert!(!reaches(&mut pieces, |kind| matches!(kind, Kind::End(_))).await);
}

#[tokio::test]
async fn a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced() {
    let mut cluster = Cluster::start_with(4, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 96).await;
    let moving = Move::new(&[group], 3, 4);
    let asking = tokio::spawn(moving.insist(cluster.connect(2).await));
    let received = async || cluster.inspect(4).await.counters["peer_bytes_received_total"];
    until("part of it has arrived", async || received().await > 8 << 20).await;
    cluster.kill(4).await;
    if total(&cluster, "snapshots_sent_total").await > 0 {
        return eprintln!("the transfer ended before it could be broken off");
    }
    // The copy that was on its way is then replaced by one that is further, and in other files.
    alter(&cluster, 1, group).await;
    cluster.client.put(account_in(group, "later"), "key", "value").await.unwrap();
    condemn(&cluster, 1, group).await;
    await_new_copy(&cluster, 1, group).await;
    cluster.await_leader(1, group).await;
    cluster.restart(4).await;
    asking.await.unwrap();
    assert_all_alike(&cluster, &[1, 2, 4], group).await;
    assert_eq!(cluster.count(1, "snapshots_resumed_total").await, 0);
}

#[tokio::test]
async fn a_removed_replica_shows_nothing_after_its_disk_has_gone_back() {
    let mut cluster = Cluster::start_with(4, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    cluster.kill(2).await;
    let (data, kept) = (cluster.nodes.data_directory(2), cluster.path("kept"));
    assert!(Command::new("cp").arg("-a").args([&data, &kept]).status().unwrap().success());
    cluster.restart(2).await;
    Move::new(&[group], 2, 4).finish(&cluster).await;
    for node in 1..=4 {
        cluster.kill(node).await;
    }
    fs::remove_dir_all(&data).unwrap();
    fs::rename(kept, data).unwrap();
    cluster.nodes.restart(2).await.unwrap();
    let address = cluster.address(2);
    until("it listens", async || std::net::TcpStream::connect(&address).is_ok()).await;
    until("it has loaded its replicas", async || {
        cluster.status(2, &[]).await.replicas >= GROUPS * 3 / 4
    })
    .await;
    assert!(!serves(&cluster, 2, group).await);
    assert_eq!(cluster.hashed_copy(2, group).await.replica, 0);
}

#[tokio::test]
async fn a_replica_that_hears_no_majority_shows_nothing() {
    let mut cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;
    until("it serves", async || serves(&cluster, 1, group).await).await;
    cluster.kill(2).await;
    cluster.kill(3).await;
    until("it serves no more", async || !serves(&cluster, 1, group).await).await;
}

#[tokio::test]
async fn a_replica_shows_nothing_from_the_moment_that_its_group_cannot_confirm_it() {
    let mut cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;
    for (node, others) in [(1, [2, 3]), (2, [1, 3])] {
        until("it serves", async || serves(&cluster, node, group).await).await;
        for other in others {
            cluster.pause(other).await;
        }
        // Its failure detector has yet to notice.
        assert!(!serves(&cluster, node, group).await);
        others.into_iter().for_each(|other| cluster.nodes.resume(other).unwrap());
    }
}
