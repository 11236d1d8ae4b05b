//! A node is moved off, or retired, whose copy is the last that does not come from a damaged leader's.

use crate::{
    backup_recovery::{declare_destroyed, destroy},
    custody::condemn,
    harness::{Move, TIMEOUT, until},
    laggards::Stage,
    scrub::hashes,
};
use quillmark_model::{METADATA_GROUP, ReplicaId};

/// Node 2 is told to take the damaged copy of node 1 while node 3 is away, and behind.
async fn repair_beside_a_laggard(nodes: u32) -> Stage {
    let mut stage = Stage::new(nodes, true).await;
    stage.leave_behind(3).await;
    hashes(&stage.cluster, &[1, 2], stage.group).await;
    condemn(&stage.cluster, 2, stage.group).await;
    stage.await_snapshot(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_snapshot(3).await;
    stage
}

async fn voters(stage: &Stage) -> Vec<u32> {
    let copy = stage.cluster.copy(1, stage.group).await;
    copy.voters.iter().map(|&id| ReplicaId(id).node()).collect()
}

/// Node 3 must leave with no more help, and the group's three copies must be right.
async fn await_retired(mut stage: Stage) {
    assert!(stage.cluster.nodes.await_exit(3, TIMEOUT).await.unwrap().success());
    let mut nodes = Vec::new();
    until("the group has three voters that run", async || {
        nodes = voters(&stage).await;
        nodes.len() == 3 && nodes.iter().all(|it| stage.cluster.nodes.running().contains(it))
    })
    .await;
    stage.await_right(&nodes).await;
}

#[tokio::test]
async fn a_repair_beside_a_laggard_loses_no_right_value() {
    repair_beside_a_laggard(3).await.await_right(&[1, 2, 3]).await;
}

#[tokio::test]
async fn a_member_that_is_moved_away_as_soon_as_it_has_its_snapshot_raises_no_alarm() {
    let mut stage = Stage::new(4, false).await;
    stage.send_with_no_third().await;
    let (leader, group) = (stage.cluster.connect(1).await, stage.group);
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_snapshot(3).await;
    let moving = tokio::spawn(Move::new(&[group], 3, 4).insist(leader));
    stage.await_snapshot(4).await;
    stage.cluster.pause(3).await;
    until("it is voted out", async || {
        let voters = voters(&stage).await;
        voters.len() == 3 && !voters.contains(&3)
    })
    .await;
    stage.cluster.nodes.resume(3).unwrap();
    moving.await.unwrap();
    stage.await_right_with_no_alarm(&[1, 2, 4]).await;
}

#[tokio::test]
async fn a_node_is_retired_whether_it_gets_its_snapshot_before_the_order_or_after() {
    for is_before in [true, false] {
        let mut stage = Stage::new(4, true).await;
        stage.send_with_no_third().await;
        stage.cluster.kill(3).await;
        if is_before {
            stage.cluster.restart(3).await;
            stage.await_snapshot(3).await;
        }
        stage.cluster.shell("cluster retire 3 --no-wait").await.succeeds();
        if !is_before {
            stage.cluster.restart(3).await;
            stage.await_snapshot(3).await;
        }
        stage.cluster.shell("cluster resume-rebalancer").await.succeeds();
        await_retired(stage).await;
    }
}

#[tokio::test]
async fn a_node_that_restarts_during_its_retirement_is_retired() {
    let mut stage = repair_beside_a_laggard(4).await;
    stage.cluster.kill(3).await;
    stage.cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    stage.cluster.shell("cluster resume-rebalancer").await.succeeds();
    await_move_off_node_3(&stage).await;
    stage.cluster.nodes.restart(3).await.unwrap();
    await_retired(stage).await;
}

async fn is_wanted_elsewhere(stage: &Stage) -> bool {
    let spans = stage.cluster.map(1).await.spans;
    spans.iter().any(|it| (it.start..it.end).contains(&stage.group) && !it.nodes.contains(&3))
}

async fn await_move_off_node_3(stage: &Stage) {
    until("the map wants it elsewhere", async || is_wanted_elsewhere(stage).await).await;
}

/// Node 2 is lost while the retirement of node 3 is held up, by a leader that sends no snapshots.
async fn repair_during_a_retirement(nodes: u32) -> Stage {
    let mut stage = repair_beside_a_laggard(nodes).await;
    stage.cluster.kill(3).await;
    stage.cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    // The map must take edits without node 2, and without a snapshot.
    until("the metadata group has left node 3", async || {
        stage.cluster.copy(3, METADATA_GROUP).await.replica == 0
    })
    .await;
    stage.cluster.withhold_snapshots(&[1, 2, 3], true).await;
    stage.cluster.shell("cluster resume-rebalancer --no-wait").await.succeeds();
    await_move_off_node_3(&stage).await;
    destroy(&mut stage.cluster, &[2]).await;
    declare_destroyed(&stage.cluster, &[2]).await;
    // Otherwise the move may end before the rebalancer's next round, and leave nothing to call back.
    until("node 3's replica is called back", async || !is_wanted_elsewhere(&stage).await).await;
    stage.cluster.withhold_snapshots(&[1, 3], false).await;
    until("the group has three voters that run", async || {
        let voters = voters(&stage).await;
        voters.len() == 3 && !voters.contains(&2)
    })
    .await;
    stage
}

#[tokio::test]
async fn a_group_is_repaired_during_a_retirement() {
    await_retired(repair_during_a_retirement(5).await).await;
}

#[tokio::test]
async fn it_is_repaired_even_if_only_the_target_of_that_retirement_is_left() {
    repair_during_a_retirement(4).await.await_right(&[1, 3, 4]).await;
}
