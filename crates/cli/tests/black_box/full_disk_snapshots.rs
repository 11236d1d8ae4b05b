//! Snapshots that do not fit on their disk.

use crate::{
    full_disk::{VALUE_BYTES, put, start, start_with, unmount},
    harness::{Cluster, GROUPS, account_in, find, until},
};
use futures::future::join_all;
use nix::sys::statvfs::statvfs;
use quillmark_client::Op;
use quillmark_proto::{ExamineCopyRequest, replica_status::Role};
use std::{fs, ops::Range, time::Duration};
use tokio::time::{sleep, timeout};

const KEYS_PER_MIB: usize = (1 << 20) / VALUE_BYTES;

async fn write(cluster: &Cluster, account: &str, keys: Range<usize>) {
    let write = async |key: &usize| {
        let mut value = vec![0; VALUE_BYTES];
        rand::fill(&mut value[..]);
        let put = || [Op::put(key.to_string(), value.clone())];
        let is_written = async || cluster.client.execute(account.to_owned(), put()).await.is_ok();
        until("a write is taken", is_written).await;
    };
    for some in Vec::from_iter(keys).chunks(8) {
        join_all(some.iter().map(write)).await;
    }
}

fn free_mib(cluster: &Cluster) -> u64 {
    let disk = statvfs(&cluster.path("node-3")).unwrap();
    (disk.blocks_available() * disk.fragment_size()) >> 20
}

fn count_in_log(cluster: &Cluster, words: &str) -> usize {
    fs::read_to_string(cluster.nodes.log_path(3)).unwrap().matches(words).count()
}

#[tokio::test]
async fn a_full_node_that_lags_is_emptied_by_deletes_that_leave_a_large_group() {
    let Some(mut cluster) = start(256).await else { return };
    let (account, mut keys) = (account_in(0, "filling"), 0);
    while join_all((keys..keys + 8).map(|key| put(&cluster, &account, key))).await.contains(&true) {
        keys += 8;
    }
    cluster.kill(3).await;
    // More than its reserve.
    let (kept, all) = (40 * KEYS_PER_MIB, keys + 96 * KEYS_PER_MIB);
    write(&cluster, &account, keys..all).await;
    cluster.nodes.restart(3).await.unwrap();
    until("node 3 has used up its reserve", async || free_mib(&cluster) < 45).await;
    assert_eq!(count_in_log(&cluster, "deleted to make room"), 0, "the snapshot would not fit");

    for some in Vec::from_iter(kept..all).chunks(256) {
        let deletes = || some.iter().map(|key| Op::delete(key.to_string()));
        let is_done = async || cluster.client.execute(account.clone(), deletes()).await.is_ok();
        until("deletes are taken", is_done).await;
    }
    // Now and then a merge gives it enough room to be emptied without a surrender.
    let has_room =
        async || count_in_log(&cluster, "deleted to make room") > 0 || free_mib(&cluster) > 128;
    until("node 3 has made room", has_room).await;
    until("node 3 is emptied", async || free_mib(&cluster) > 128).await;
    write(&cluster, &account, 0..1).await;
    let checksum = async |node| {
        let request = ExamineCopyRequest { group: 0, index: Some(0) };
        let digest = cluster.connect(node).await.admin().examine_copy(request).await.ok()?;
        let digest = digest.into_inner();
        (!digest.checksum.is_empty()).then_some((digest.index, digest.checksum))
    };
    let compare = async || {
        let (own, other) = (checksum(3).await?, checksum(1).await?);
        (own.0 == other.0).then(|| own.1 == other.1)
    };
    assert!(find("both copies are at one index", compare).await);
    unmount(&cluster);
}

#[tokio::test]
async fn a_snapshot_that_does_not_fit_is_not_begun_again_until_there_is_more_room() {
    let Some(cluster) = start_with(4, 320).await else { return };
    let roles = join_all((0..GROUPS).map(|group| cluster.role(3, group))).await;
    let group = roles.iter().position(|&role| role == Role::Absent).unwrap() as u64;
    write(&cluster, &account_in(group, "large"), 0..96 * KEYS_PER_MIB).await;
    // It leaves about 30 MiB beyond the reserve.
    let ballast = cluster.path("node-3/.other-program");
    fs::write(&ballast, vec![1; (free_mib(&cluster) as usize - 110) << 20]).unwrap();

    let mut moving = cluster.command(&format!("move {group} --from 1 --to 3")).spawn().unwrap();
    let has_given_way = async || count_in_log(&cluster, "the disk has room again") > 0;
    until("the snapshot has given way", has_given_way).await;
    // Nothing shows that it is refused, but its leader tries again several times meanwhile.
    sleep(Duration::from_secs(8)).await;
    assert_eq!(count_in_log(&cluster, "the disk is full"), 1);

    fs::remove_file(ballast).unwrap();
    assert!(timeout(crate::harness::TIMEOUT, moving.wait()).await.unwrap().unwrap().success());
    unmount(&cluster);
}

#[tokio::test]
async fn snapshots_that_fill_a_disk_together_give_way_in_turn() {
    let Some(cluster) = start_with(6, 320).await else { return };
    let roles = join_all((0..GROUPS).map(|group| cluster.role(3, group))).await;
    let absent = (0..GROUPS).filter(|&group| roles[group as usize] == Role::Absent);
    let groups = Vec::from_iter(absent.take(3));
    assert_eq!(groups.len(), 3);
    let mut orders = Vec::new();
    for &group in &groups {
        write(&cluster, &account_in(group, "large"), 0..40 * KEYS_PER_MIB).await;
        let roles = join_all((1..=6).map(|node| cluster.role(node, group))).await;
        let from = 1 + roles.iter().position(|&role| role != Role::Absent).unwrap();
        orders.push(format!("move {group} --from {from} --to 3"));
    }
    // It leaves room for one of the three, beyond the reserve.
    let ballast = cluster.path("node-3/.other-program");
    fs::write(&ballast, vec![1; (free_mib(&cluster) as usize - 145) << 20]).unwrap();

    let mut moves = Vec::from_iter(orders.iter().map(|it| cluster.command(it).spawn().unwrap()));
    let has_ended = |it: &mut tokio::process::Child| it.try_wait().unwrap().is_some();
    until("one has moved", async || moves.iter_mut().any(has_ended)).await;
    fs::remove_file(ballast).unwrap();
    for mut moving in moves {
        until("it has moved", async || has_ended(&mut moving)).await;
        assert!(moving.wait().await.unwrap().success());
    }
    unmount(&cluster);
}
