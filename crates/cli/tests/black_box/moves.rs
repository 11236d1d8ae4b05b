//! Replicas move, whatever their size or load, and whoever dies meanwhile.

use crate::harness::{Cluster, Filling, GROUPS, Load, Move, TIMEOUT, account_in, request, until};
use futures::future::{join_all, try_join_all};
use quillmark_client::Op;
use quillmark_proto::replica_status::Role;
use tonic::Code;

async fn assert_moved(cluster: &Cluster, groups: &[u64], from: u32, to: u32) {
    for &group in groups {
        assert_eq!(cluster.role(from, group).await, Role::Removed, "group {group}");
        until("the new replica votes", async || {
            matches!(cluster.role(to, group).await, Role::Follower | Role::Leader)
        })
        .await;
    }
}

#[tokio::test]
async fn empty_groups_move_and_then_take_writes_without_an_old_member() {
    let mut cluster = Cluster::start(4).await;
    let groups = cluster.groups_on_first_three();
    Move::new(&groups, 1, 0).finish(&cluster).await;
    assert_moved(&cluster, &groups, 1, 4).await;
    cluster.kill(2).await;
    Load::everywhere(&cluster).finish().await;
}

#[tokio::test]
async fn thousands_of_calls_at_once_are_each_answered() {
    let cluster = Cluster::start(4).await;
    let groups = cluster.groups_on_first_three();
    let moves: Vec<_> = groups.iter().map(|&group| Move::new(&[group], 1, 4)).collect();
    // The metadata group has a leader after this, so no call below has an excuse.
    moves[0].finish(&cluster).await;
    let mut calls = Vec::new();
    for _ in 0..4 {
        let node = cluster.connect(2).await;
        calls.extend(moves.iter().cycle().take(500).map(|each| each.clone().ask(node.clone())));
    }
    try_join_all(calls).await.unwrap();
    assert_moved(&cluster, &groups, 1, 4).await;
}

#[tokio::test]
async fn a_full_group_takes_its_data_its_version_and_its_request_ids_along() {
    let cluster = Cluster::start(4).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 2).await;
    let write = request(&account_in(group, "a"), [Op::add("n", 1, None)]);
    let original = cluster.client.request(write.clone()).await;

    // The new replica takes the old one's place in the order of preference.
    Move::new(&[group], 1, 4).finish(&cluster).await;
    assert_moved(&cluster, &[group], 1, 4).await;
    assert_eq!(cluster.served_by(4, write).await, original);
    let next = cluster.client.put(account_in(group, "a"), "key", "value").await;
    assert_eq!(next, Ok(original.version + 1));
    filling.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saturated_group_moves_off_its_leader() {
    let cluster = Cluster::start(4).await;
    let group = cluster.group_led_by(1);
    let load = Load::saturating(&cluster, group);
    load.advance().await;
    Move::new(&[group], 1, 4).finish(&cluster).await;
    assert_moved(&cluster, &[group], 1, 4).await;
    load.finish().await;
}

#[tokio::test]
async fn a_bad_move_is_refused_and_changes_nothing() {
    let cluster = Cluster::start(4).await;
    let (group, before) = (cluster.group_led_by(1), cluster.map(1).await);
    let mut short_id = Move::new(&[group], 1, 4);
    short_id.0.move_id = "short".into();
    let bad_moves = [
        Move::new(&[group], 9, 4),
        Move::new(&[group], 1, 9),
        Move::new(&[group], 1, 2),
        Move::new(&[group, GROUPS], 1, 4),
        Move::new(&[u64::MAX], 1, 4),
        short_id,
    ];
    for bad in bad_moves {
        let status = bad.clone().ask(cluster.connect(1).await).await.unwrap_err();
        let clear = [Code::InvalidArgument, Code::FailedPrecondition, Code::NotFound];
        assert!(clear.contains(&status.code()), "{:?}: {status}", bad.0);
        assert!(!status.message().is_empty());
    }
    assert_eq!(cluster.map(1).await.spans, before.spans);
    assert_eq!(cluster.inspect(1).await.groups_moving, 0);
}

#[tokio::test]
async fn a_repeated_move_is_reported_again_and_cannot_undo_a_later_one() {
    let cluster = Cluster::start(4).await;
    let groups = cluster.groups_on_first_three();
    let away = Move::new(&groups, 1, 4);
    away.finish(&cluster).await;
    away.clone().ask(cluster.connect(3).await).await.unwrap();

    Move::new(&groups, 4, 1).finish(&cluster).await;
    let mut fewer = away.clone();
    fewer.0.groups.truncate(2);
    for repeat in [away, fewer] {
        repeat.finish(&cluster).await;
    }
    assert_moved(&cluster, &groups, 4, 1).await;
    assert_eq!(cluster.inspect(1).await.groups_moving, 0);
}

/// Moves full groups from node 1 to node 4 by asking node 3, and kills `victims` once it has begun.
async fn survive_the_death_of(victims: &[u32]) {
    let mut cluster = Cluster::start(4).await;
    let groups = cluster.groups_on_first_three();
    let fillings = join_all(groups.iter().map(|&group| Filling::write(&cluster, group, 2))).await;
    let load = Load::everywhere(&cluster);
    let caller = tokio::spawn(Move::new(&groups, 1, 4).ask(cluster.connect(3).await));
    until("a new replica appears", async || {
        cluster.status(4, &groups).await.described.iter().any(|it| it.role() != Role::Absent)
    })
    .await;
    for &victim in victims {
        cluster.kill(victim).await;
    }
    // Nobody asks again: the cluster must finish by itself.
    caller.abort();
    for &victim in victims {
        cluster.nodes.restart(victim).await.unwrap();
    }
    cluster.nodes.wait_ready(TIMEOUT).await.unwrap();
    until("every old replica is removed", async || {
        cluster.status(1, &groups).await.described.iter().all(|it| it.role() == Role::Removed)
    })
    .await;
    assert_moved(&cluster, &groups, 1, 4).await;
    load.finish().await;
    join_all(fillings.iter().map(|filling| filling.verify(&cluster))).await;
}

#[tokio::test]
async fn a_move_survives_the_death_of_its_source() {
    survive_the_death_of(&[1]).await;
}

#[tokio::test]
async fn a_move_survives_the_death_of_its_target() {
    survive_the_death_of(&[4]).await;
}

#[tokio::test]
async fn a_move_survives_the_death_of_a_member_that_stays() {
    survive_the_death_of(&[2]).await;
}

#[tokio::test]
async fn a_move_survives_the_death_of_the_node_that_was_asked() {
    survive_the_death_of(&[3]).await;
}

#[tokio::test]
async fn a_move_survives_the_death_of_every_node() {
    survive_the_death_of(&[4, 1, 2, 3]).await;
}

#[tokio::test]
async fn a_drained_node_is_not_given_a_move_that_has_lost_its_target() {
    let mut cluster = Cluster::start(5).await;
    let group = cluster.groups_on_first_three()[0];
    cluster.shell("cluster drain 5").await.succeeds();
    cluster.kill(4).await;
    let homes = async || {
        let mut spans = cluster.map(1).await.spans.into_iter();
        spans.find(|it| (it.start..it.end).contains(&group)).unwrap().nodes
    };
    let _moving = cluster.command(&format!("move {group} --from 1 --to 4")).spawn().unwrap();
    until("the move is under way", async || homes().await.contains(&4)).await;

    let destroy = async || cluster.shell("cluster destroyed 4 --yes").await.is_success();
    until("its target is lost", destroy).await;
    until("it goes elsewhere", async || !homes().await.contains(&4)).await;
    assert!(!homes().await.contains(&5));
}
