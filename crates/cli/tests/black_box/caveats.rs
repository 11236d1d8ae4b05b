//! A snapshot that could not be checked costs no group its last independent copy, and is checked later.

use crate::{
    full_disk::{start_with_flags, unmount},
    full_disk_snapshots::free_mib,
    harness::{Cluster, Filling, Firewall, Load, Move, account_in, until},
    scrub::{await_all_alike, digests, holders, total},
};
use quillmark_proto::{ExamineCopyRequest, InjectFaultRequest};
use std::{fs, time::Duration};
use tokio::time::{sleep, timeout};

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

    /// Node 3 is the last witness. It lags, and has no room for a snapshot.
    async fn with_full_witness(is_damaged: bool) -> Option<Stage> {
        let flags = [&FLAGS[..], &["--memory=1GiB"]].concat();
        let mut stage = Stage::on(start_with_flags(4, 320, &flags).await?, is_damaged).await;
        stage.send_unchecked().await;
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
            let fault = InjectFaultRequest { garble_group: Some(group), ..<_>::default() };
            cluster.connect(1).await.admin().inject_fault(fault).await.unwrap();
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

    /// Node 2 is sent the copy of node 1 while node 3 is away, which then falls behind too.
    pub(crate) async fn send_unchecked(&mut self) -> Filling {
        self.leave_behind(2).await;
        digests(&self.cluster, &[1, 3], self.group).await;
        self.cluster.pause(3).await;
        let is_alone = async || self.cluster.inspect(1).await.counters["peers_down"] == 2;
        until("both are missed", is_alone).await;
        self.cluster.nodes.resume(2).unwrap();
        self.write().await;
        assert_ne!(digests(&self.cluster, &[1, 2], self.group).await[1].copy, 0);
        self.write().await
    }

    pub(crate) async fn await_snapshot(&self, node: u32) {
        let mut admin = self.cluster.connect(node).await.admin();
        let request = ExamineCopyRequest { group: self.group, index: None };
        let has_it = async || admin.examine_copy(request).await.unwrap().get_ref().copy != 0;
        until("it has a snapshot", has_it).await;
    }

    async fn await_dispute(&self, node: u32) {
        let disputes = async || self.cluster.inspect(node).await.counters["scrub_disputed_total"];
        until("the damage is shown", async || disputes().await > 0).await;
    }

    pub(crate) async fn assert_shelved_value_is_right(&self, node: u32) {
        let line = format!("export --group {} --node {node} --shelved", self.group);
        let exported = self.cluster.shell(&line).await.succeeds();
        let right = format!(r#"{{"account":"{}","key":"key","value":"value-0"}}"#, self.account);
        assert!(exported.lines().any(|it| it == right), "the right value is gone");
    }

    pub(crate) async fn await_settled(&self, nodes: &[u32]) {
        until("nothing is left to check", async || {
            let all = await_all_alike(&self.cluster, nodes, self.group).await;
            all.iter().all(|it| it.caveats.is_empty() && it.shelved == 0)
        })
        .await;
        assert_eq!(total(&self.cluster, "scrub_disputed_total").await, 0, "a false alarm");
    }
}

#[tokio::test]
async fn a_second_snapshot_keeps_the_last_independent_copy_and_shows_that_it_differs() {
    let mut stage = Stage::new(3, true).await;
    let filling = stage.send_unchecked().await;
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    stage.await_dispute(3).await;
    stage.assert_shelved_value_is_right(3).await;

    // It is stored, and a restart silences nothing.
    stage.cluster.restart_all().await;
    stage.await_dispute(3).await;
    stage.assert_shelved_value_is_right(3).await;
    filling.verify(&stage.cluster).await;
    for node in 1..=3 {
        stage.cluster.shell(&format!("cluster discard-shelved {node} --yes")).await.succeeds();
    }
    let all = digests(&stage.cluster, &[1, 2, 3], stage.group).await;
    assert!(all.iter().all(|it| it.shelved == 0));
}

#[tokio::test]
async fn the_second_snapshot_may_be_urgent_too() {
    let mut stage = Stage::new(3, true).await;
    stage.send_unchecked().await;
    stage.cluster.pause(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.write().await;
    stage.await_dispute(3).await;
    stage.assert_shelved_value_is_right(3).await;
}

#[tokio::test]
async fn a_witness_that_caught_up_from_the_log_and_was_away_again_still_shows_that_it_differs() {
    let mut stage = Stage::new(3, true).await;
    // Nothing is written meanwhile, so node 3 lacks no entry.
    stage.leave_behind(2).await;
    digests(&stage.cluster, &[1, 3], stage.group).await;
    stage.cluster.pause(3).await;
    let is_alone = async || stage.cluster.inspect(1).await.counters["peers_down"] == 2;
    until("both are missed", is_alone).await;
    stage.cluster.nodes.resume(2).unwrap();
    stage.await_snapshot(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    until("it is heard", async || total(&stage.cluster, "peers_down").await == 0).await;
    stage.cluster.client.put(stage.account.clone(), "another", "value").await.unwrap();
    digests(&stage.cluster, &[1, 2, 3], stage.group).await;

    stage.leave_behind(3).await;
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    stage.await_dispute(3).await;
    stage.assert_shelved_value_is_right(3).await;
}

#[tokio::test]
async fn long_pauses_of_two_nodes_in_turn_leave_nothing_shelved() {
    let mut cluster = Cluster::start_with(3, &["--spool-size=64KiB"]).await;
    let load = Load::heavy_everywhere(&cluster);
    load.advance().await;
    for node in [2, 3, 2, 3] {
        cluster.pause(node).await;
        sleep(Duration::from_secs(4)).await;
        cluster.nodes.resume(node).unwrap();
    }
    load.finish().await;
    cluster.shell("cluster wait").await.succeeds();
    until("no copy is shelved", async || total(&cluster, "state_shelved_copies").await == 0).await;
    assert_eq!(total(&cluster, "scrub_disputed_total").await, 0, "a false alarm");
}

#[tokio::test]
async fn absences_in_turn_leave_nothing_behind_in_a_sound_group() {
    let mut stage = Stage::new(3, false).await;
    stage.send_unchecked().await;
    stage.cluster.pause(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.write().await;
    let filling = stage.write().await;
    stage.cluster.restart(2).await;
    stage.await_settled(&[1, 2, 3]).await;
    filling.verify(&stage.cluster).await;
}

#[tokio::test]
async fn a_witness_that_needs_another_snapshot_before_the_others_have_heard_it_still_clears_them() {
    let mut stage = Stage::new(3, false).await;
    stage.send_unchecked().await;
    let (mut admin, group) = (stage.cluster.connect(1).await.admin(), stage.group);
    let request = ExamineCopyRequest { group, index: None };
    assert!(!admin.examine_copy(request).await.unwrap().get_ref().caveats.is_empty());
    stage.cluster.nodes.resume(3).unwrap();
    let mut admin = stage.cluster.connect(3).await.admin();
    until("it has found its old copy equal", async || {
        let digest = admin.examine_copy(request).await.unwrap().into_inner();
        digest.copy != 0 && digest.caveats.is_empty()
    })
    .await;
    stage.leave_behind(3).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_settled(&[1, 2, 3]).await;
}

#[tokio::test]
async fn a_witness_that_led_is_compared_though_it_had_applied_more_than_the_snapshot_held() {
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
    stage.await_settled(&[1, 2, 3]).await;
}

#[tokio::test]
async fn the_copy_that_an_unchecked_snapshot_replaced_outlives_the_third_disk() {
    let mut stage = Stage::new(4, true).await;
    stage.send_unchecked().await;
    stage.cluster.kill(3).await;
    let (cluster, line) = (&stage.cluster, "cluster destroyed 3 --yes");
    until(line, async || cluster.shell(line).await.is_success()).await;
    until("it is repaired", async || holders(cluster, stage.group).await.len() == 3).await;
    let all = await_all_alike(cluster, &[1, 2, 4], stage.group).await;
    assert!(all.iter().all(|it| !it.caveats.is_empty()), "it passes for a witness");
    stage.assert_shelved_value_is_right(2).await;
}

#[tokio::test]
async fn a_move_off_a_full_disk_keeps_a_last_witness_that_differs() {
    let Some(stage) = Stage::with_full_witness(true).await else { return };
    let (cluster, group) = (&stage.cluster, stage.group);
    let moving = Move::new(&[group], 3, 4).insist(cluster.connect(1).await);
    let is_disputed = async || total(cluster, "scrub_disputed_total").await > 0;
    tokio::select! {
        () = moving => panic!("the last right copy was deleted"),
        () = until("the damage is shown", is_disputed) => {}
    }
    let mut admin = cluster.connect(3).await.admin();
    let request = ExamineCopyRequest { group, index: None };
    until("its own copy is still there", async || {
        let digest = admin.examine_copy(request).await.unwrap().into_inner();
        digest.replica != 0 && digest.copy == 0 && !digest.is_condemned
    })
    .await;
    unmount(cluster);
}

#[tokio::test]
async fn a_last_witness_is_awaited_though_its_node_restarts_while_it_is_being_retired() {
    let Some(mut stage) = Stage::with_full_witness(true).await else { return };
    stage.cluster.kill(3).await;
    stage.await_absence(3).await;
    let (cluster, group) = (&mut stage.cluster, stage.group);
    cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    let moving = Move::new(&[group], 3, 4).insist(cluster.connect(1).await);
    let comes_back = async {
        // Ample time for a move that does not wait.
        sleep(Duration::from_secs(5)).await;
        cluster.nodes.restart(3).await.unwrap();
        let disputes = async |node| cluster.inspect(node).await.counters["scrub_disputed_total"];
        until("the damage is shown", async || disputes(1).await + disputes(2).await > 0).await;
    };
    tokio::select! {
        () = moving => panic!("the last right copy was deleted"),
        () = comes_back => {}
    }
    unmount(cluster);
}

#[tokio::test]
async fn a_last_witness_is_awaited_though_the_leader_reaches_no_client_port() {
    let mut stage = Stage::new(4, true).await;
    stage.send_unchecked().await;
    stage.cluster.kill(3).await;
    stage.await_absence(3).await;
    let (cluster, group) = (&mut stage.cluster, stage.group);
    let Some(firewall) = Firewall::close(&[cluster.address(1), cluster.address(2)]).await else {
        return;
    };
    cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    let moving = Move::new(&[group], 3, 4).insist(cluster.connect(4).await);
    // Ample time for a move that does not wait to vote the witness out. Its node would then delete it.
    _ = timeout(Duration::from_secs(15), moving).await;
    firewall.open().await;
    cluster.restart(3).await;
    until("the damage is shown", async || total(cluster, "scrub_disputed_total").await > 0).await;
}

#[tokio::test]
async fn a_move_off_a_full_disk_goes_on_once_the_last_witness_is_found_equal() {
    let Some(stage) = Stage::with_full_witness(false).await else { return };
    Move::new(&[stage.group], 3, 4).finish(&stage.cluster).await;
    stage.await_settled(&[1, 2, 4]).await;
    unmount(&stage.cluster);
}

#[tokio::test]
async fn a_copy_that_takes_the_place_of_its_source_ends_with_no_caveat() {
    let stage = Stage::new(4, false).await;
    Move::new(&[stage.group], 1, 4).finish(&stage.cluster).await;
    stage.await_settled(&[2, 3, 4]).await;
}
