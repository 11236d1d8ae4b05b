//! Placement by the room on the disks.

use crate::{
    full_disk::{self, VALUE_BYTES, put},
    harness::{Cluster, GROUPS, Load, account_in, until},
};
use futures::future::join_all;
use quillmark_client::Op;
use std::fs;

const MIB: usize = 1 << 20;

/// Adds about `mib` to the groups together. No write may be refused for a full disk.
async fn grow(cluster: &Cluster, rounds: &mut usize, mib: usize) {
    let accounts: Vec<_> = (0..GROUPS).map(|group| account_in(group, "filling")).collect();
    for _ in 0..(mib * MIB).div_ceil(GROUPS as usize * VALUE_BYTES) {
        let taken = join_all(accounts.iter().map(|it| put(cluster, it, *rounds))).await;
        assert!(!taken.contains(&false), "a write was refused in round {rounds}");
        *rounds += 1;
    }
}

async fn replicas_on_the_small_disk(cluster: &Cluster) -> u64 {
    let view = &cluster.inspect(1).await.nodes[2];
    view.replicas + view.replicas_leaving
}

#[tokio::test]
async fn a_small_disk_gives_up_replicas_before_it_fills() {
    let Some(cluster) = full_disk::start_with(4, 320).await else { return };
    let (share, mut rounds) = (replicas_on_the_small_disk(&cluster).await, 0);
    // Its share of that is two thirds of what it can hold.
    grow(&cluster, &mut rounds, 210).await;
    until("replicas leave", async || replicas_on_the_small_disk(&cluster).await < share).await;
    // Its first share of all this would be more than the whole disk.
    for _ in 0..12 {
        until("the disk has room", async || {
            cluster.status(3, &[]).await.disk_free_bytes > 140 << 20
        })
        .await;
        grow(&cluster, &mut rounds, 20).await;
    }
    full_disk::unmount(&cluster);
}

#[tokio::test]
async fn every_replica_leaves_a_disk_that_another_program_has_filled() {
    let Some(cluster) = full_disk::start_with(4, 320).await else { return };
    let mut rounds = 0;
    grow(&cluster, &mut rounds, 4).await;
    // It leaves too little even for deletes.
    let free_bytes = cluster.status(3, &[]).await.disk_free_bytes as usize;
    fs::write(cluster.path("node-3/.other-program"), vec![1; free_bytes - 20 * MIB]).unwrap();
    until("they have left", async || replicas_on_the_small_disk(&cluster).await == 0).await;
    until("every group serves", async || cluster.shell("status").await.is_success()).await;
    grow(&cluster, &mut rounds, 4).await;
    full_disk::unmount(&cluster);
}

#[tokio::test]
async fn repair_leaves_groups_with_two_copies_rather_than_fill_a_disk() {
    let flags = ["--memory=1GiB", "--repair-after=3s"];
    let Some(mut cluster) = full_disk::start_with_flags(4, 320, &flags).await else { return };
    // The disk keeps its share of this, but could not hold all of it.
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let mut rounds = 0;
    grow(&cluster, &mut rounds, 200).await;
    let ballast = cluster.path("node-3/.other-program");
    fs::write(&ballast, vec![1; 24 * MIB]).unwrap();
    cluster.kill(4).await;
    let load = Load::everywhere(&cluster);
    until("only the groups that need the small disk are left", async || {
        let inspection = cluster.inspect(1).await;
        inspection.nodes[3].replicas <= GROUPS / 4 && inspection.groups_moving == 0
    })
    .await;
    let status = cluster.shell("status").await.succeeds();
    assert!(status.contains("groups have only two copies"), "{status}");
    assert!(status.contains("node 3: its disk has too little room for more replicas"), "{status}");
    load.advance().await;
    grow(&cluster, &mut rounds, 1).await;

    cluster.restart(4).await;
    cluster.shell("cluster wait").await.succeeds();
    load.finish().await;
    full_disk::unmount(&cluster);
}

#[tokio::test]
async fn the_largest_account_is_refused_first_and_until_some_of_it_is_deleted() {
    let Some(cluster) = full_disk::start(512).await else { return };
    full_disk::keep_little_history(&cluster).await;
    let (merchant, mut keys) = (account_in(0, "merchant"), 0);
    while !join_all((keys..keys + 4).map(|key| put(&cluster, &merchant, key)))
        .await
        .contains(&false)
    {
        keys += 4;
    }
    assert!(keys * VALUE_BYTES > 200 * MIB, "it was refused after {keys} values");
    // It is refused for good once the disk has settled.
    until("status names it", async || {
        keys += usize::from(put(&cluster, &merchant, keys).await);
        let status = cluster.shell("status").await;
        status.is_success() && status.succeeds().contains(&format!("account \"{merchant}\""))
    })
    .await;
    for group in 0..GROUPS {
        assert!(put(&cluster, &account_in(group, "quiet"), 0).await, "group {group}");
    }

    for some in Vec::from_iter(0..keys).chunks(256) {
        let deletes = some.iter().map(|key| Op::delete(key.to_string()));
        cluster.client.execute(merchant.clone(), deletes).await.unwrap();
    }
    until("its writes resume", async || put(&cluster, &merchant, 0).await).await;
    cluster.shell("cluster wait").await.succeeds();
    full_disk::unmount(&cluster);
}
