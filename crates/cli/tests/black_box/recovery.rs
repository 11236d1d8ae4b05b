//! Nodes die, pause and are cut off. That may cost time, and never a write.

use crate::harness::{
    Cluster, Filling, GROUPS, Load, UNTHROTTLED, account_in, pipeline, request, until,
};
use quillmark_client::Op;
use quillmark_proto::{Request, unix_micros};

#[tokio::test]
async fn writes_go_on_while_each_node_in_turn_is_killed() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    for node in 1..=3 {
        load.advance().await;
        cluster.kill(node).await;
        load.advance().await;
        cluster.restart(node).await;
        cluster.await_leader(node, cluster.group_led_by(node)).await;
    }
    load.finish().await;
}

#[tokio::test]
async fn nothing_acknowledged_is_lost_when_every_node_is_killed() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    for _ in 0..3 {
        load.advance().await;
        cluster.restart_all().await;
    }
    load.finish().await;
}

#[tokio::test]
async fn writes_go_on_while_a_node_is_paused() {
    let mut cluster = Cluster::start(3).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.pause(1).await;
    load.advance().await;
    cluster.nodes.resume(1).unwrap();
    cluster.await_leader(1, cluster.group_led_by(1)).await;
    load.finish().await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_gives_no_stale_read() {
    let cluster = Cluster::launch(3, |options| options.proxied = true).await;
    let account = account_in(cluster.group_led_by(1), "a");
    cluster.served_by(1, request(&account, [Op::put("key", "old")])).await;
    for other in [2, 3] {
        cluster.nodes.network().cut(1, other);
        cluster.nodes.network().cut(other, 1);
    }
    cluster.client.put(account.clone(), "key", "new").await.unwrap();

    let deadline_unix_micros = unix_micros() + 1_000_000;
    let read = Request { deadline_unix_micros, ..request(&account, [Op::get("key")]) };
    let reply = pipeline(&cluster.connect(1).await, read).await.unwrap();
    assert!(reply.refusal().is_some(), "{reply:?}");

    cluster.nodes.network().heal_all();
    cluster.served_by(1, request(&account, [Op::get("key")])).await;
    assert_eq!(cluster.client.get(account, "key").await.unwrap().unwrap(), "new");
}

/// Node 1 misses `mebibytes` of writes. Then it takes its leadership back, and must serve them.
/// Returns how many snapshots that took.
async fn catch_up(mebibytes: u64, spool_size: &str) -> u64 {
    let flags = [UNTHROTTLED, "--spool-size", spool_size];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let group = cluster.group_led_by(1);
    let before = Filling::write(&cluster, group, 1).await;
    cluster.kill(1).await;
    let missed = Filling::write(&cluster, group, mebibytes).await;
    cluster.restart(1).await;
    cluster.await_leader(1, group).await;
    for node in [2, 3] {
        let is_empty = async || cluster.status(node, &[]).await.spool_bytes == 0;
        until("the spool is released", is_empty).await;
    }
    cluster.kill(2).await;
    before.verify(&cluster).await;
    missed.verify(&cluster).await;
    cluster.inspect(1).await.counters["snapshots_received_total"]
}

#[tokio::test]
async fn a_node_that_missed_little_catches_up_from_the_log() {
    assert_eq!(catch_up(1, "1GiB").await, 0);
}

#[tokio::test]
async fn a_node_that_missed_much_is_sent_only_that() {
    assert_eq!(catch_up(200, "1GiB").await, 0);
}

#[tokio::test]
async fn a_node_that_missed_more_than_is_kept_catches_up_from_a_snapshot() {
    assert!(catch_up(200, "48MiB").await > 0);
}

#[tokio::test]
async fn a_node_with_an_emptied_or_old_disk_is_rebuilt() {
    let mut cluster = Cluster::start(3).await;
    let (load, old_copy) = (Load::everywhere(&cluster), cluster.path("old-copy"));
    let rebuilt = async |cluster: &mut Cluster, node| {
        cluster.nodes.restart(node).await.unwrap();
        cluster.await_votes(node, GROUPS).await;
        load.advance().await;
    };
    load.advance().await;
    cluster.kill(1).await;
    cluster.nodes.wipe(1).await.unwrap();
    rebuilt(&mut cluster, 1).await;
    // The lost disk is at fault until every group has dropped it, the metadata group included.
    until("the disk is replaced", async || cluster.inspect(2).await.groups_moving == 0).await;

    cluster.kill(2).await;
    cluster.nodes.copy_data(2, &old_copy).await.unwrap();
    rebuilt(&mut cluster, 2).await;
    cluster.kill(2).await;
    cluster.nodes.restore_data(2, &old_copy).await.unwrap();
    rebuilt(&mut cluster, 2).await;

    // Only the two rebuilt nodes are left to hold the data.
    until("nothing is moving", async || cluster.inspect(2).await.groups_moving == 0).await;
    cluster.kill(3).await;
    load.finish().await;
}
