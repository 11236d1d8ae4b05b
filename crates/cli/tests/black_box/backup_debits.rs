//! Backups after a guard or a floor has met a damaged balance.

use crate::backup::export;
use crate::backup_damage::{assert_each_restores, garble_balance, start};
use crate::harness::{Cluster, account_in, find, pipeline, request, scratch};
use crate::scrub::await_all_alike;
use quillmark_client::{Error, Op};
use quillmark_proto::refusal::Reason;

async fn back_up_four_times(cluster: Cluster, sound: &str) {
    let directory = scratch();
    for _ in 0..4 {
        cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    }
    assert_each_restores(cluster, directory.path(), 4, sound).await;
}

/// Sends a write to node 1, which leads its group and would run it. Whoever then asks again is told
/// that it was aborted, and nobody that it ran.
async fn assert_is_aborted(cluster: &Cluster, group: u64, ops: Vec<Op>) {
    let (node, write) = (cluster.connect(1).await, request(&account_in(group, "shop"), ops));
    let reply = find("node 1 takes the write", async || {
        let reply = pipeline(&node, write.clone()).await.unwrap();
        let reason = reply.refusal().map(|it| it.reason());
        (!matches!(reason, Some(Reason::NotLeader | Reason::Busy))).then_some(reply)
    });
    let first = quillmark_client::Committed::try_from(reply.await);
    assert!(matches!(first, Err(Error::Aborted { .. } | Error::OutcomeUnknown)), "{first:?}");
    let again = quillmark_client::Committed::try_from(cluster.client.request(write).await);
    assert!(matches!(again, Err(Error::Aborted { .. })), "{again:?}");
}

#[tokio::test]
async fn a_debit_that_only_a_damaged_leader_would_allow_is_aborted_and_in_no_backup() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    assert_is_aborted(&cluster, group, vec![Op::add("balance", -101, Some(0))]).await;
    back_up_four_times(cluster, &sound).await;
}

#[tokio::test]
async fn such_a_debit_has_its_group_scrubbed_and_its_client_is_told_the_majoritys_outcome() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let debit = vec![Op::add("balance", -101, Some(0))];
    let outcome = cluster.client.execute(account_in(group, "shop"), debit).await;
    assert!(matches!(outcome, Err(Error::Aborted { .. })), "{outcome:?}");
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    assert_eq!(export(&cluster).await, sound);
}

#[tokio::test]
async fn sound_copies_are_read_though_a_guard_has_met_damage_on_the_leader() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    assert_is_aborted(
        &cluster,
        group,
        vec![Op::expect("balance", "101"), Op::put("checked", "yes")],
    )
    .await;
    let copy = cluster.shell(&format!("export --group {group} --node 1")).await;
    assert!(!format!("{copy:?}").contains("checked"), "{copy:?}");
    for node in [2, 3] {
        let copy = cluster.shell(&format!("export --group {group} --node {node}")).await;
        assert_eq!(copy.succeeds(), sound);
    }
    back_up_four_times(cluster, &sound).await;
}

#[tokio::test]
async fn a_debit_that_only_a_damaged_follower_would_allow_is_in_no_backup() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[1]).await;
    let debit = format!("execute {} add balance -101 floor 0", account_in(group, "shop"));
    cluster.shell(&debit).await.fails_with("aborted");
    back_up_four_times(cluster, &sound).await;
}

#[tokio::test]
async fn an_aborted_write_between_two_backups_lets_no_damage_in() {
    let (cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[1]).await;
    cluster.shell(&backup).await.succeeds();
    // By the client that made the last write, so that its deadline is the later.
    let debit = vec![Op::add("balance", -500, Some(0))];
    let outcome = cluster.client.execute(account_in(group, "shop"), debit).await;
    assert!(matches!(outcome, Err(Error::Aborted { .. })), "{outcome:?}");
    cluster.shell(&backup).await.succeeds();
    assert_each_restores(cluster, directory.path(), 2, &sound).await;
}
