//! Neither moves nor `keep-copy` cost a group its last sound copy.

use crate::{
    harness::{Cluster, Filling, Move, account_in, find, until},
    scrub::{Spread, alter, await_all_alike, cluster_with_flipped_bit, digests, holders, total},
};
use quillmark_model::ReplicaId;
use quillmark_proto::{CondemnRequest, CopyName, ExamineCopyRequest, condemn_request::Step};
use std::{
    process::Command,
    time::{Duration, Instant},
};

const FLAGS: [&str; 2] = ["--scrub-every=0s", "--allow-fault-injection"];

#[tokio::test]
async fn a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept() {
    let Spread { cluster, group, filling, sound: last, newcomer } = Spread::stage(5).await;
    let sound = digests(&cluster, &[last], group).await.remove(0);
    let asking = tokio::spawn(Move::new(&[group], last, 5).insist(cluster.connect(1).await));
    until("the move ends or is disputed", async || {
        asking.is_finished() || total(&cluster, "scrub_disputed_total").await > 0
    })
    .await;
    assert!(!asking.is_finished() && holders(&cluster, group).await.contains(&last));

    let export = async |node| cluster.shell(&format!("export --group {group} --node {node}")).await;
    assert!(!export(last).await.succeeds().is_empty());
    let began = Instant::now();
    cluster.shell(&format!("cluster keep-copy {group} --node {last} --yes")).await.succeeds();
    assert!(began.elapsed() >= Duration::from_secs(10), "it did not see that the move stood still");
    asking.await.unwrap();
    assert_eq!(
        await_all_alike(&cluster, &[1, newcomer, 5], group).await[0].checksum,
        sound.checksum
    );
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn keep_copy_returns_only_when_every_copy_equals_the_one_that_was_named() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write_without_ids(&cluster, group, 8).await;
    let sound = await_all_alike(&cluster, &[1, 2, 3], group).await.remove(0);
    alter(&cluster, 1, group).await;
    alter(&cluster, 2, group).await;
    cluster.shell(&format!("cluster keep-copy {group} --node 3 --yes")).await.succeeds();
    assert!(total(&cluster, "snapshots_received_total").await >= 2);
    assert!(
        digests(&cluster, &[1, 2, 3], group).await.iter().all(|it| it.checksum == sound.checksum)
    );
}

#[tokio::test]
async fn keep_copy_refuses_a_copy_that_cannot_be_read() {
    let (cluster, group, filling) = cluster_with_flipped_bit(&FLAGS).await;
    cluster.shell("cluster wait").await.succeeds();
    let line = format!("cluster keep-copy {group} --node 1 --yes");
    cluster.shell(&line).await.fails_with("keep another");
    cluster.shell(&format!("{line} --reinstate")).await.fails_with("is not condemned");
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn verdicts_on_all_three_copies_at_once_leave_one() {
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
    futures::future::join_all(calls).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_copy_that_a_move_compares_is_waited_for_while_it_advances() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;
    until("it is read where it was asked to be", async || {
        let index = cluster.status(1, &[group]).await.described[0].applied + 15;
        let mut admin = cluster.connect(3).await.admin();
        let asked = admin.examine_copy(ExamineCopyRequest { group, index: Some(index) });
        let advance = async {
            loop {
                tokio::time::sleep(Duration::from_millis(200)).await;
                _ = cluster.client.put(account_in(group, "slow"), "key", "value").await;
            }
        };
        tokio::select! {
            digest = asked => digest.unwrap().get_ref().index == index,
            () = advance => false,
        }
    })
    .await;
}

#[tokio::test]
async fn a_condemned_copy_that_is_its_groups_last_serves_again_once_it_is_reinstated() {
    let mut cluster = Cluster::start_with(5, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 1).await;
    let [leader, other, last] = cluster.client.map().nodes_of(group)[..] else { panic!() };
    await_all_alike(&cluster, &[leader, other, last], group).await;
    // A leader whose copy is doubted repairs nobody. It is killed last, so that no other is elected.
    cluster.await_leader(leader, group).await;
    for (node, step) in [(leader, Step::Doubt), (last, Step::Condemn)] {
        let replica = cluster.status(node, &[group]).await.described[0].replica;
        let request = CondemnRequest { group, replica, step: step.into(), ..<_>::default() };
        let mut admin = cluster.connect(node).await.admin();
        until("it is done", async || admin.condemn(request).await.is_ok()).await;
    }
    for node in [other, leader] {
        cluster.kill(node).await;
    }
    for line in [leader, other].map(|node| format!("cluster destroyed {node} --yes")) {
        until(&line, async || cluster.shell(&line).await.is_success()).await;
    }
    let advice = format!("cluster keep-copy {group} --node {last} --reinstate");
    cluster.shell("cluster recover --yes").await.fails_with(&advice);
    let line = format!("{advice} --yes");
    until(&line, async || cluster.shell(&line).await.is_success()).await;
    cluster.kill(last).await;
    cluster.restart(last).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn keep_copy_succeeds_though_the_move_that_it_releases_removes_the_kept_copy_first() {
    let Spread { cluster, group, filling, sound: last, .. } = Spread::stage(5).await;
    let asking = tokio::spawn(Move::new(&[group], last, 5).insist(cluster.connect(1).await));
    until("it is disputed", async || total(&cluster, "scrub_disputed_total").await > 0).await;

    let line = format!("cluster keep-copy {group} --node {last} --yes");
    let mut command = cluster.command(&line).spawn().unwrap();
    let pid = command.id().unwrap();
    let signal = |name| Command::new("sh").arg("-c").arg(format!("kill -{name} {pid}")).status();
    until("both are condemned", async || total(&cluster, "scrub_damaged_total").await >= 2).await;
    signal("STOP").unwrap();
    asking.await.unwrap();
    signal("CONT").unwrap();
    assert!(command.wait().await.unwrap().success());
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_copy_that_lags_is_not_kept_in_place_of_those_that_hold_the_writes() {
    let flags = [FLAGS[0], FLAGS[1], "--spool-size=0"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let group = cluster.group_led_by(1);
    Filling::write_without_ids(&cluster, group, 1).await;
    let copies = await_all_alike(&cluster, &[1, 2, 3], group).await;
    // The dispute keeps node 2 from its snapshot.
    alter(&cluster, 1, group).await;
    cluster.kill(2).await;
    let filling = Filling::write_without_ids(&cluster, group, 4).await;
    cluster.restart(2).await;
    until("there is a dispute", async || total(&cluster, "scrub_disputed_total").await > 0).await;

    let keep =
        async |node| cluster.shell(&format!("cluster keep-copy {group} --node {node} --yes")).await;
    keep(2).await.fails_with("lacks acknowledged writes");
    // Nor do the nodes rely on the command to see that.
    let kept = Some(CopyName { replica: copies[1].replica, copy: copies[1].copy });
    let request = CondemnRequest { group, replica: copies[2].replica, kept, ..<_>::default() };
    let refusal = cluster.connect(3).await.admin().condemn(request).await.unwrap_err();
    assert!(refusal.message().contains("no other voter shows"), "{refusal}");
    keep(3).await.succeeds();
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
    cluster.shell(&line).await.fails_with("one of its keys is malformed");
    assert_eq!(cluster.shell("accounts").await.succeeds(), accounts);
    assert_eq!(cluster.shell("export").await.succeeds(), sound);
    cluster.status(1, &[group]).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_crash_just_after_a_verdict_was_given_forgets_nothing_that_it_rested_on() {
    let flags = |period: &'static str| [period, "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(4, &flags("--scrub-every=1s")).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "outvoted"), "key", "value").await.unwrap();
    Move::new(&[group], 2, 4).finish(&cluster).await;
    // The copy on node 4 came as a snapshot, and has a vote only by this record.
    let request = ExamineCopyRequest { group, index: None };
    let has_record = async |cluster: &Cluster, node| {
        let copy = cluster.connect(node).await.admin().examine_copy(request).await.unwrap();
        let is_newcomer = |it: &CopyName| ReplicaId(it.replica).node() == 4;
        (copy.get_ref().replica != 0).then(|| copy.get_ref().agreed.iter().any(is_newcomer))
    };
    let recorder = find("the copies are found equal", async || {
        for node in [1, 3, 4] {
            if has_record(&cluster, node).await == Some(true) {
                return Some(node);
            }
        }
        None
    })
    .await;

    let damaged = if recorder == 3 { 1 } else { 3 };
    alter(&cluster, damaged, group).await;
    let is_suspended = async || cluster.inspect(damaged).await.counters["scrub_damaged_total"] > 0;
    until("it is suspended", is_suspended).await;
    cluster.nodes.set_node_arguments(flags("--scrub-every=0s").map(Into::into).into());
    cluster.restart_all().await;
    let is_kept = find("it answers", async || has_record(&cluster, recorder).await).await;
    assert!(is_kept, "the same damage would now be a dispute");
}
