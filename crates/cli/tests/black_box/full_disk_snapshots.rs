//! Snapshots that do not fit on their disk.

use crate::{
    full_disk::{VALUE_BYTES, start_with, start_with_flags, unmount},
    harness::{Cluster, GROUPS, Move, account_in, until},
};
use futures::future::join_all;
use nix::sys::statvfs::statvfs;
use quillmark_client::Op;
use quillmark_proto::replica_status::Role;
use std::{fs, ops::Range, time::Duration};
use tokio::time::{sleep, timeout};

pub(crate) const KEYS_PER_MIB: usize = (1 << 20) / VALUE_BYTES;

pub(crate) async fn write(cluster: &Cluster, account: &str, keys: Range<usize>) {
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

pub(crate) fn free_mib(cluster: &Cluster) -> u64 {
    let disk = statvfs(&cluster.path("node-3")).unwrap();
    (disk.blocks_available() * disk.fragment_size()) >> 20
}

pub(crate) fn count_in_log(cluster: &Cluster, words: &str) -> usize {
    fs::read_to_string(cluster.nodes.log_path(3)).unwrap().matches(words).count()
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

#[tokio::test]
async fn a_snapshot_that_gave_way_on_a_full_disk_takes_no_more_until_its_remains_are_deleted() {
    let flags = ["--memory=256MiB", "--spool-size=0", "--inject-delete-delay=600s"];
    let Some(mut cluster) = start_with_flags(4, 256, &flags).await else { return };
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    let others = cluster.groups_on_first_three().into_iter().filter(|&it| it != group);
    let account = account_in(group, "large");
    write(&cluster, &account, 0..40 * KEYS_PER_MIB).await;
    // These keep every thread of its cleanup asleep.
    Move::new(&Vec::from_iter(others), 3, 4).finish(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let ballast = cluster.path("node-3/.other-program");
    let leave_70_mib = |cluster: &Cluster| {
        _ = fs::remove_file(&ballast);
        fs::write(&ballast, vec![1; (free_mib(cluster) as usize - 70) << 20]).unwrap();
    };
    let count = async |cluster: &Cluster, name| cluster.inspect(3).await.counters[name];
    leave_70_mib(&cluster);
    until("it has flushed", async || count(&cluster, "state_buffer_bytes").await < 1 << 20).await;
    // Its log then gives room back.
    sleep(Duration::from_secs(3)).await;
    let before = count(&cluster, "state_file_bytes").await;

    cluster.pause(3).await;
    until("it is missed", async || cluster.inspect(1).await.counters["peers_down"] > 0).await;
    for key in ["0", "1"] {
        let delete = async || cluster.client.execute(account.clone(), [Op::delete(key)]).await;
        until("a delete is taken", async || delete().await.is_ok()).await;
    }
    // Without a third copy it cannot surrender its own.
    cluster.kill(2).await;
    leave_70_mib(&cluster);
    cluster.nodes.resume(3).unwrap();
    let has_begun = async || count(&cluster, "state_file_bytes").await > before + (10 << 20);
    until("an attempt has begun", has_begun).await;
    // Each would take half of what is free beyond 19 MiB. Its leader tries several times meanwhile.
    sleep(Duration::from_secs(10)).await;
    // If the log was late in that, the snapshot may have fitted.
    let (left, copy) = (free_mib(&cluster), cluster.copy(3, group).await.copy);
    assert!(left > 30 || copy != 0, "only {left} MiB are left");

    fs::remove_file(ballast).unwrap();
    write(&cluster, &account, 0..1).await;
    unmount(&cluster);
}
