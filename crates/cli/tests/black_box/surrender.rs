//! A full node deletes a copy that lags, to make room for the snapshot that replaces it.

use crate::{
    full_disk::{VALUE_BYTES, keep_little_history, put, start, start_with, unmount},
    full_disk_snapshots::{KEYS_PER_MIB, count_in_log, free_mib, write},
    harness::{Cluster, account_in, find, until},
    scrub::assert_all_alike,
};
use futures::future::join_all;
use quillmark_client::Op;
use quillmark_proto::replica_status::Role;

const DISK_MIB: usize = 256;
const KEPT: usize = 40 * KEYS_PER_MIB;
/// More than the disk, so no merge can make room for the entries that lie before the deletes.
const ALL: usize = 272 * KEYS_PER_MIB;
const SURRENDER: &str = "deleted to make room";

/// Returns as soon as node 3 has surrendered its copy of group 0.
async fn bring_to_surrender(cluster: &mut Cluster) -> String {
    let account = leave_no_room_to_catch_up(cluster).await;
    until("node 3 has surrendered", async || count_in_log(cluster, SURRENDER) > 0).await;
    account
}

/// Leaves node 3 with a copy of group 0 beside which no snapshot fits. All but the kept keys of the
/// returned account have been deleted.
async fn leave_no_room_to_catch_up(cluster: &mut Cluster) -> String {
    keep_little_history(cluster).await;
    let (account, mut keys) = (account_in(0, "filling"), 0);
    while join_all((keys..keys + 8).map(|key| put(cluster, &account, key))).await.contains(&true) {
        keys += 8;
    }
    cluster.kill(3).await;
    write(cluster, &account, keys..ALL).await;
    cluster.nodes.restart(3).await.unwrap();
    until("node 3 has used up its reserve", async || free_mib(cluster) < 45).await;
    assert_eq!(count_in_log(cluster, SURRENDER), 0, "the snapshot would not fit");

    for some in Vec::from_iter(KEPT..ALL).chunks(256) {
        let deletes = || some.iter().map(|key| Op::delete(key.to_string()));
        let is_done = async || cluster.client.execute(account.clone(), deletes()).await.is_ok();
        until("deletes are taken", is_done).await;
    }
    account
}

async fn assert_only_kept_keys_are_left(cluster: &Cluster, account: &str) {
    for key in 0..ALL {
        let read = async || cluster.client.get(account.to_owned(), key.to_string()).await.ok();
        let bytes = find("it is read", read).await.map(|value| value.len());
        assert_eq!(bytes, (key < KEPT).then_some(VALUE_BYTES), "key {key}");
    }
}

#[tokio::test]
async fn a_full_node_that_lags_is_emptied_by_deletes_that_leave_a_large_group() {
    let Some(mut cluster) = start(DISK_MIB).await else { return };
    let account = bring_to_surrender(&mut cluster).await;
    until("node 3 is emptied", async || free_mib(&cluster) > 128).await;
    write(&cluster, &account, 0..1).await;
    assert_all_alike(&cluster, &[3, 1], 0).await;
    unmount(&cluster);
}

#[tokio::test]
async fn no_copy_is_surrendered_while_another_node_can_take_its_group() {
    let Some(mut cluster) = start_with(4, DISK_MIB).await else { return };
    // It would otherwise move the group before the disk is full.
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let account = leave_no_room_to_catch_up(&mut cluster).await;
    until("node 3 is emptied", async || free_mib(&cluster) > 128).await;
    assert_eq!(count_in_log(&cluster, SURRENDER), 0);
    write(&cluster, &account, 0..1).await;
    assert_all_alike(&cluster, &[4, 1], 0).await;
    unmount(&cluster);
}

#[tokio::test]
async fn a_leader_that_is_destroyed_just_after_a_surrender_costs_no_write_and_no_room() {
    let Some(mut cluster) = start(DISK_MIB).await else { return };
    let account = bring_to_surrender(&mut cluster).await;
    let (leader, other) = if cluster.role(1, 0).await == Role::Leader { (1, 2) } else { (2, 1) };
    cluster.kill(leader).await;
    cluster.nodes.wipe(leader).await.unwrap();
    let command = format!("cluster destroyed {leader} --yes");
    until("its disk is missed", async || cluster.shell(&command).await.is_success()).await;

    write(&cluster, &account, 0..1).await;
    assert_all_alike(&cluster, &[3, other], 0).await;
    until("node 3 is emptied", async || free_mib(&cluster) > 128).await;
    assert_only_kept_keys_are_left(&cluster, &account).await;
    assert!(cluster.shell("cluster recover --yes").await.succeeds().contains("No group"));
    unmount(&cluster);
}
