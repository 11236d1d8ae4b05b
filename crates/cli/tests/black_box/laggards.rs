//! A member that has been away takes no damaged copy, whoever else is away.

use crate::{
    full_disk::{start_with_flags, unmount},
    full_disk_snapshots::free_mib,
    harness::{Cluster, Filling, Firewall, Load, Move, Output, account_in, find, until},
    scrub::{await_all_alike, hashes, holders, total},
};
use quillmark_proto::replica_status::Role;
use std::{fs, time::Duration};
use tokio::time::sleep;

/// With no spool, a member that has been away needs a snapshot.
const FLAGS: [&str; 3] = ["--scrub-every=0s", "--allow-fault-injection", "--spool-size=0"];

/// A group of nodes 1, 2 and 3, whose one key is right on the last two.
pub(crate) struct Stage {
    pub(crate) cluster: Cluster,
    pub(crate) group: u64,
    account: String,
}

impl Stage {
    pub(crate) async fn new(nodes: u32, is_damaged: bool) -> Stage {
        Stage::on(Cluster::start_with(nodes, &FLAGS).await, is_damaged).await
    }

    /// Node 3 has the last copy that does not come from the leader's. It lags, and has no room for a snapshot.
    async fn with_full_laggard(is_damaged: bool) -> Option<Stage> {
        let flags = [&FLAGS[..], &["--memory=1GiB"]].concat();
        let mut stage = Stage::on(start_with_flags(4, 320, &flags).await?, is_damaged).await;
        stage.send_with_no_third().await;
        stage.cluster.kill(3).await;
        let ballast = vec![1; (free_mib(&stage.cluster) as usize - 20) << 20];
        fs::write(stage.cluster.path("node-3/.other-program"), ballast).unwrap();
        stage.cluster.nodes.restart(3).await.unwrap();
        let is_heard = async || stage.cluster.inspect(1).await.counters["peers_down"] == 0;
        until("it is heard", is_heard).await;
        Some(stage)
    }

    async fn on(cluster: Cluster, is_damaged: bool) -> Stage {
        cluster.shell("cluster pause-rebalancer").await.succeeds();
        let group = cluster.group_led_by(1);
        let account = account_in(group, "precious");
        cluster.client.put(account.clone(), "key", "value-0").await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
        cluster.await_leader(1, group).await;
        if is_damaged {
            cluster.garble(1, group).await;
        }
        Stage { cluster, group, account }
    }

    /// Writes while `node` is paused, until the others have dropped entries that it lacks.
    pub(crate) async fn leave_behind(&mut self, node: u32) {
        self.cluster.pause(node).await;
        self.await_absence(node).await;
        self.write().await;
    }

    async fn await_absence(&self, node: u32) {
        let other = if node == 1 { 3 } else { 1 };
        let is_missed = async || self.cluster.inspect(other).await.counters["peers_down"] > 0;
        until("it is missed", is_missed).await;
    }

    async fn write(&self) -> Filling {
        Filling::write_without_ids(&self.cluster, self.group, 1).await
    }

    /// Node 2 needs the copy of node 1 while node 3 is away, which then falls behind too.
    pub(crate) async fn send_with_no_third(&mut self) -> Filling {
        self.leave_behind(2).await;
        hashes(&self.cluster, &[1, 3], self.group).await;
        self.cluster.pause(3).await;
        let is_alone = async || self.cluster.inspect(1).await.counters["peers_down"] == 2;
        until("both are missed", is_alone).await;
        self.cluster.nodes.resume(2).unwrap();
        self.write().await;
        assert_ne!(hashes(&self.cluster, &[1, 2], self.group).await[1].copy, 0);
        self.write().await
    }

    /// Node 3 is down, and so cannot confirm that its replica has stopped. Node `asked` is given the move.
    async fn retire_node_3_and_move(&self, asked: u32) {
        let (cluster, group) = (&self.cluster, self.group);
        cluster.shell("cluster retire 3 --no-wait").await.succeeds();
        tokio::spawn(Move::new(&[group], 3, 4).insist(cluster.connect(asked).await));
        until("node 4 votes", async || cluster.role(4, group).await == Role::Follower).await;
    }

    pub(crate) async fn await_snapshot(&self, node: u32) {
        let has_it = async || self.cluster.copy(node, self.group).await.copy != 0;
        until("it has a snapshot", has_it).await;
    }

    /// Each of these copies must come to have the right value, with no operator, and none is shelved.
    pub(crate) async fn await_right(&self, nodes: &[u32]) {
        let (cluster, group) = (&self.cluster, self.group);
        let right = format!(r#"{{"account":"{}","key":"key","value":"value-0"}}"#, self.account);
        await_all_alike(cluster, nodes, group).await;
        for node in nodes {
            let line = format!("export --group {group} --node {node}");
            let export = async || Some(cluster.shell(&line).await).filter(Output::is_success);
            let exported = find("it is exported", export).await.succeeds();
            assert!(exported.lines().any(|it| it == right), "node {node} lacks the right value");
            assert_eq!(cluster.count(*node, "state_shelved_copies").await, 0);
        }
        assert_eq!(
            cluster.client.get(self.account.clone(), "key").await.unwrap().unwrap(),
            "value-0"
        );
    }

    pub(crate) async fn await_right_with_no_alarm(&self, nodes: &[u32]) {
        self.await_right(nodes).await;
        assert_eq!(total(&self.cluster, "scrub_damaged_total").await, 0, "a false alarm");
    }
}

#[tokio::test]
async fn two_laggards_in_turn_end_with_the_right_value_though_their_leader_lacked_it() {
    let mut stage = Stage::new(3, true).await;
    let filling = stage.send_with_no_third().await;
    assert!(stage.cluster.count(2, "snapshots_refused_total").await > 0);
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    stage.await_right(&[1, 2, 3]).await;

    stage.cluster.restart_all().await;
    stage.await_right(&[1, 2, 3]).await;
    filling.verify(&stage.cluster).await;
}

#[tokio::test]
async fn the_second_snapshot_may_be_urgent_too() {
    let mut stage = Stage::new(3, true).await;
    stage.send_with_no_third().await;
    stage.cluster.pause(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.write().await;
    stage.cluster.nodes.resume(2).unwrap();
    stage.await_right(&[1, 2, 3]).await;
}

#[tokio::test]
async fn a_member_that_caught_up_from_the_log_and_was_away_again_keeps_the_right_value() {
    let mut stage = Stage::new(3, true).await;
    // Nothing is written meanwhile, so node 3 lacks no entry.
    stage.leave_behind(2).await;
    hashes(&stage.cluster, &[1, 3], stage.group).await;
    stage.cluster.pause(3).await;
    let is_alone = async || stage.cluster.inspect(1).await.counters["peers_down"] == 2;
    until("both are missed", is_alone).await;
    stage.cluster.nodes.resume(2).unwrap();
    stage.await_snapshot(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    until("it is heard", async || total(&stage.cluster, "peers_down").await == 0).await;
    stage.cluster.client.put(stage.account.clone(), "another", "value").await.unwrap();
    hashes(&stage.cluster, &[1, 2, 3], stage.group).await;

    stage.leave_behind(3).await;
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    stage.await_right(&[1, 2, 3]).await;
}

#[tokio::test]
async fn long_pauses_of_two_nodes_in_turn_leave_nothing_shelved() {
    pause_in_turn(&[2, 3, 2, 3], || Duration::from_secs(4)).await;
}

#[tokio::test]
async fn short_pauses_of_all_nodes_in_turn_leave_nothing_shelved() {
    let length = || Duration::from_millis(rand::random_range(1000..3000));
    pause_in_turn(&[2, 3, 1].repeat(4), length).await;
}

async fn pause_in_turn(nodes: &[u32], length: impl Fn() -> Duration) {
    let mut cluster = Cluster::launch(3, |options| {
        (options.groups, options.node_arguments) = (150, vec!["--spool-size=64KiB".into()]);
    })
    .await;
    let load = Load::heavy_everywhere(&cluster);
    load.advance().await;
    for &node in nodes {
        cluster.pause(node).await;
        sleep(length()).await;
        cluster.nodes.resume(node).unwrap();
    }
    load.finish().await;
    cluster.shell("cluster wait").await.succeeds();
    for counter in ["state_shelved_copies", "scrub_damaged_total", "snapshots_refused_total"] {
        assert_eq!(total(&cluster, counter).await, 0, "{counter}");
    }
}

#[tokio::test]
async fn absences_in_turn_leave_nothing_behind_in_a_sound_group() {
    let mut stage = Stage::new(3, false).await;
    stage.send_with_no_third().await;
    stage.cluster.pause(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.write().await;
    let filling = stage.write().await;
    stage.cluster.restart(2).await;
    stage.await_right_with_no_alarm(&[1, 2, 3]).await;
    filling.verify(&stage.cluster).await;
}

#[tokio::test]
async fn a_member_that_needs_one_snapshot_after_another_raises_no_alarm() {
    let mut stage = Stage::new(3, false).await;
    stage.send_with_no_third().await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_snapshot(3).await;
    stage.leave_behind(3).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_right_with_no_alarm(&[1, 2, 3]).await;
}

#[tokio::test]
async fn a_member_that_led_raises_no_alarm_though_it_had_applied_more_than_the_snapshot_held() {
    let mut stage = Stage::new(3, false).await;
    stage.leave_behind(2).await;
    let load = Load::saturating(&stage.cluster, stage.group);
    load.advance().await;
    stage.cluster.pause(1).await;
    stage.await_absence(1).await;
    stage.cluster.nodes.resume(2).unwrap();
    stage.await_snapshot(2).await;
    load.advance().await;
    load.finish().await;
    stage.cluster.nodes.resume(1).unwrap();
    stage.await_snapshot(1).await;
    stage.await_right_with_no_alarm(&[1, 2, 3]).await;
}

#[tokio::test]
async fn the_right_value_outlives_the_third_disk() {
    let mut stage = Stage::new(4, true).await;
    stage.send_with_no_third().await;
    stage.cluster.kill(3).await;
    let (cluster, line) = (&stage.cluster, "cluster destroyed 3 --yes");
    until(line, async || cluster.shell(line).await.is_success()).await;
    until("it is repaired", async || holders(cluster, stage.group).await.len() == 3).await;
    stage.await_right(&[1, 2, 4]).await;
}

#[tokio::test]
async fn a_move_off_a_full_disk_loses_no_right_value() {
    for is_damaged in [true, false] {
        let Some(stage) = Stage::with_full_laggard(is_damaged).await else { return };
        Move::new(&[stage.group], 3, 4).finish(&stage.cluster).await;
        match is_damaged {
            true => stage.await_right(&[1, 2, 4]).await,
            false => stage.await_right_with_no_alarm(&[1, 2, 4]).await,
        }
        unmount(&stage.cluster);
    }
}

#[tokio::test]
async fn nor_does_the_retirement_of_a_full_node_that_is_down() {
    let Some(mut stage) = Stage::with_full_laggard(true).await else { return };
    stage.cluster.kill(3).await;
    stage.await_absence(3).await;
    stage.retire_node_3_and_move(1).await;
    stage.await_right(&[1, 2, 4]).await;
    unmount(&stage.cluster);
}

#[tokio::test]
async fn nor_does_a_move_whose_leader_reaches_no_client_port() {
    let mut stage = Stage::new(4, true).await;
    stage.send_with_no_third().await;
    stage.cluster.kill(3).await;
    stage.await_absence(3).await;
    let closed = [1, 2].map(|node| stage.cluster.address(node));
    let Some(firewall) = Firewall::close(&closed).await else { return };
    stage.retire_node_3_and_move(4).await;
    firewall.open().await;
    stage.await_right(&[1, 2, 4]).await;
}

#[tokio::test]
async fn a_copy_that_takes_the_place_of_its_source_raises_no_alarm() {
    let stage = Stage::new(4, false).await;
    Move::new(&[stage.group], 1, 4).finish(&stage.cluster).await;
    stage.await_right_with_no_alarm(&[2, 3, 4]).await;
}
