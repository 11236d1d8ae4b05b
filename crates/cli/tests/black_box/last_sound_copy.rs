//! Neither moves nor orders to replace a copy cost a group its last sound one.

use crate::{
    custody::condemn,
    harness::{Cluster, Filling, Move, account_in, until},
    scrub::{Spread, alter, await_all_alike, await_all_like, hashes, total},
};
use futures::future::join_all;
use quillmark_proto::CondemnRequest;

const FLAGS: [&str; 2] = ["--scrub-every=0s", "--allow-fault-injection"];

#[tokio::test]
async fn a_second_move_removes_the_last_sound_copy_only_once_that_has_been_passed_on() {
    let Spread { cluster, group, filling, sound: last, newcomer } = Spread::stage(5).await;
    let sound = hashes(&cluster, &[last], group).await.remove(0);
    Move::new(&[group], last, 5).finish(&cluster).await;
    assert_eq!(hashes(&cluster, &[5], group).await[0].hash, sound.hash);
    // It may never have led, and so never have been asked for its copy.
    cluster.scrub(newcomer, group).await;
    assert_eq!(await_all_alike(&cluster, &[1, newcomer, 5], group).await[0].hash, sound.hash);
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn two_copies_with_the_same_damage_are_replaced_from_the_third() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write_without_ids(&cluster, group, 8).await;
    let sound = await_all_alike(&cluster, &[1, 2, 3], group).await.remove(2);
    alter(&cluster, 1, group).await;
    alter(&cluster, 2, group).await;
    join_all([1, 2].map(|node| cluster.scrub(node, group))).await;
    assert_eq!(await_all_like(&cluster, &[1, 2, 3], group, &sound).await, sound.hash);
    assert!(total(&cluster, "snapshots_received_total").await >= 2);
}

#[tokio::test]
async fn orders_to_replace_all_three_copies_at_once_lose_nothing() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 8).await;
    let copies = await_all_alike(&cluster, &[1, 2, 3], group).await;
    let mut calls = Vec::new();
    for (node, copy) in (1..).zip(copies) {
        let request = CondemnRequest { group, replica: copy.replica, ..CondemnRequest::default() };
        let mut admin = cluster.connect(node).await.admin();
        calls.push(async move { admin.condemn(request).await });
    }
    join_all(calls).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_stopped_copy_that_is_its_groups_last_serves_again_by_itself() {
    let mut cluster = Cluster::start_with(5, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 1).await;
    let [leader, other, last] = cluster.client.map().nodes_of(group)[..] else { panic!() };
    await_all_alike(&cluster, &[leader, other, last], group).await;
    cluster.withhold_snapshots(&[leader, other], true).await;
    condemn(&cluster, last, group).await;
    for node in [other, leader] {
        cluster.kill(node).await;
    }
    for line in [leader, other].map(|node| format!("cluster destroyed {node} --yes")) {
        until(&line, async || cluster.shell(&line).await.is_success()).await;
    }
    until("it is revived", async || cluster.shell("cluster recover --yes").await.is_success())
        .await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_copy_that_lags_is_not_kept_in_place_of_those_that_hold_the_writes() {
    let flags = [FLAGS[0], FLAGS[1], "--spool-size=0"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let group = cluster.group_led_by(1);
    Filling::write_without_ids(&cluster, group, 1).await;
    let copies = await_all_alike(&cluster, &[1, 2, 3], group).await;
    alter(&cluster, 1, group).await;
    cluster.kill(2).await;
    let filling = Filling::write_without_ids(&cluster, group, 4).await;
    cluster.withhold_snapshots(&[1, 3], true).await;
    cluster.restart(2).await;
    until("node 2 shows its copy", async || cluster.copy(2, group).await.replica != 0).await;

    // Of the others one is damaged, and one lags.
    let request = CondemnRequest { group, replica: copies[2].replica, ..<_>::default() };
    let refusal = cluster.connect(3).await.admin().condemn(request).await.unwrap_err();
    assert!(refusal.message().contains("no other voter shows"), "{refusal}");
    cluster.withhold_snapshots(&[1, 3], false).await;
    await_all_like(&cluster, &[1, 2, 3], group, &copies[2]).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_malformed_key_fails_the_reading_of_its_copy_and_stops_no_node() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 1).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    let sound = cluster.shell("export").await.succeeds();
    let accounts = cluster.shell("accounts").await.succeeds();
    alter(&cluster, 1, group).await;
    let line = format!("export --group {group} --node 1");
    cluster.shell(&line).await.fails_with("fails its proof");
    assert_eq!(cluster.shell("accounts").await.succeeds(), accounts);
    assert_eq!(cluster.shell("export").await.succeeds(), sound);
    cluster.status(1, &[group]).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_crash_just_after_damage_was_found_forgets_nothing() {
    let flags = |period: &'static str| [period, "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(4, &flags("--scrub-every=1s")).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "outvoted"), "key", "value").await.unwrap();
    Move::new(&[group], 2, 4).finish(&cluster).await;
    let sound = await_all_alike(&cluster, &[1, 3, 4], group).await.remove(2);

    cluster.withhold_snapshots(&[1, 4], true).await;
    alter(&cluster, 3, group).await;
    until("it has stopped", async || cluster.is_stopped(3, group).await).await;
    // That returns once the mark is stored.
    condemn(&cluster, 3, group).await;
    cluster.nodes.set_node_arguments(flags("--scrub-every=0s").map(Into::into).into());
    cluster.restart_all().await;
    await_all_like(&cluster, &[1, 3, 4], group, &sound).await;
}
