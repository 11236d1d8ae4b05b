//! What becomes of a shelved copy that no replica can be compared with.

use crate::{
    backup_recovery::{declare_destroyed, destroy},
    caveats::Stage,
    harness::{Move, TIMEOUT, until},
    scrub::{digests, total},
};
use quillmark_model::ReplicaId;
use quillmark_proto::{CondemnRequest, ExamineCopyRequest};
use std::{fs, time::Duration};
use tokio::time::{sleep, timeout};

/// Node 2 is sent the damaged copy of node 1 while node 3 is away, whose log ends before that snapshot.
async fn repair_beside_a_laggard(nodes: u32) -> Stage {
    let mut stage = Stage::new(nodes, true).await;
    stage.leave_behind(3).await;
    let (cluster, group) = (&stage.cluster, stage.group);
    let replica = digests(cluster, &[1, 2], group).await[1].replica;
    let request = CondemnRequest { group, replica, ..CondemnRequest::default() };
    let mut admin = cluster.connect(2).await.admin();
    until("it is condemned", async || admin.condemn(request).await.is_ok()).await;
    stage.await_snapshot(2).await;
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_snapshot(3).await;
    stage
}

async fn await_empty_shelves(stage: &Stage) {
    let is_empty = async || total(&stage.cluster, "state_shelved_copies").await == 0;
    until("no copy is shelved", is_empty).await;
    assert_eq!(total(&stage.cluster, "scrub_disputed_total").await, 0, "a false alarm");
}

#[tokio::test]
async fn a_witness_that_reaches_no_checksum_stays_if_it_has_the_only_right_value() {
    let stage = repair_beside_a_laggard(3).await;
    let log = || fs::read_to_string(stage.cluster.nodes.log_path(3)).unwrap();
    // The warning takes a minute, which begins anew whenever a member is missed.
    let warning = async {
        while !log().contains("a shelved copy is kept") {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(5 * TIMEOUT, warning).await.expect("no warning that it is kept");
    stage.assert_shelved_value_is_right(3).await;
}

#[tokio::test]
async fn a_witness_that_is_moved_away_as_soon_as_it_is_shelved_still_clears_the_others() {
    let mut stage = Stage::new(4, false).await;
    stage.send_unchecked().await;
    let (leader, group) = (stage.cluster.connect(1).await, stage.group);
    stage.cluster.nodes.resume(3).unwrap();
    stage.await_snapshot(3).await;
    let moving = tokio::spawn(Move::new(&[group], 3, 4).insist(leader.clone()));
    stage.await_snapshot(4).await;
    // The others have had little time to compare their copies with its new one, and get no more.
    stage.cluster.pause(3).await;
    until("it is voted out", async || {
        let request = ExamineCopyRequest { group, index: None };
        let voters = leader.admin().examine_copy(request).await.unwrap().into_inner().voters;
        voters.len() == 3 && voters.iter().all(|&id| ReplicaId(id).node() != 3)
    })
    .await;
    stage.cluster.nodes.resume(3).unwrap();
    moving.await.unwrap();
    stage.await_settled(&[1, 2, 4]).await;
    await_empty_shelves(&stage).await;
}

/// Node 3 of four is paused. When it returns, it shelves the only copy with the right value.
async fn with_absent_witness() -> Stage {
    let mut stage = Stage::new(4, true).await;
    stage.send_unchecked().await;
    stage
}

#[tokio::test]
async fn a_node_that_keeps_a_shelved_copy_is_not_retired() {
    let mut stage = with_absent_witness().await;
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    stage.cluster.shell("cluster retire 3 --no-wait").await.fails_with("discard-shelved 3");
}

#[tokio::test]
async fn a_retirement_waits_for_a_copy_that_is_shelved_after_it_began() {
    let mut stage = with_absent_witness().await;
    stage.cluster.kill(3).await;
    stage.cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    let (cluster, group) = (&stage.cluster, stage.group);
    cluster.shell("cluster resume-rebalancer").await.succeeds();
    let moving = Move::new(&[group], 3, 4).insist(cluster.connect(1).await);
    // Ample time for a move that does not wait.
    assert!(timeout(Duration::from_secs(15), moving).await.is_err(), "the right copy is gone");
    stage.assert_shelved_value_is_right(3).await;
    cluster.shell("cluster discard-shelved 3 --yes").await.succeeds();
    assert!(stage.cluster.nodes.await_exit(3, TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts() {
    let mut stage = repair_beside_a_laggard(4).await;
    // The command would refuse, but it cannot ask a node that is down.
    stage.cluster.kill(3).await;
    stage.cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    stage.cluster.shell("cluster resume-rebalancer").await.succeeds();
    let moving = Move::new(&[stage.group], 3, 4).insist(stage.cluster.connect(1).await);
    let moving = tokio::spawn(moving);
    // Each is ample time for a move that does not wait.
    sleep(Duration::from_secs(10)).await;
    stage.cluster.nodes.restart(3).await.unwrap();
    assert!(timeout(Duration::from_secs(10), moving).await.is_err(), "the right copy is gone");
    stage.await_snapshot(3).await;
    stage.assert_shelved_value_is_right(3).await;
    stage.cluster.shell("cluster discard-shelved 3 --yes").await.succeeds();
    assert!(stage.cluster.nodes.await_exit(3, TIMEOUT).await.unwrap().success());
}

/// Node 2 is lost while the retirement of node 3 waits for its shelved copy.
async fn repair_during_a_retirement(nodes: u32) -> Stage {
    let mut stage = repair_beside_a_laggard(nodes).await;
    stage.cluster.kill(3).await;
    stage.cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    stage.cluster.restart(3).await;
    stage.await_snapshot(3).await;
    stage.cluster.shell("cluster resume-rebalancer --no-wait").await.succeeds();
    await_move_off_node_3(&stage).await;
    destroy(&mut stage.cluster, &[2]).await;
    declare_destroyed(&stage.cluster, &[2]).await;
    until("the group has three voters that run", async || {
        let voters = voters(&stage).await;
        voters.len() == 3 && !voters.contains(&2)
    })
    .await;
    stage
}

async fn await_move_off_node_3(stage: &Stage) {
    until("the map wants it elsewhere", async || {
        let spans = stage.cluster.map(1).await.spans;
        spans.iter().any(|it| (it.start..it.end).contains(&stage.group) && !it.nodes.contains(&3))
    })
    .await;
}

async fn voters(stage: &Stage) -> Vec<u32> {
    let request = ExamineCopyRequest { group: stage.group, index: None };
    let copy = stage.cluster.connect(1).await.admin().examine_copy(request).await.unwrap();
    copy.get_ref().voters.iter().map(|&id| ReplicaId(id).node()).collect()
}

#[tokio::test]
async fn a_group_is_repaired_while_its_retirement_waits_for_a_shelved_copy() {
    let mut stage = repair_during_a_retirement(5).await;
    await_move_off_node_3(&stage).await;
    // Ample time for a move that does not wait.
    sleep(Duration::from_secs(10)).await;
    assert!(voters(&stage).await.contains(&3), "the right copy is gone");
    stage.assert_shelved_value_is_right(3).await;
    stage.cluster.shell("cluster discard-shelved 3 --yes").await.succeeds();
    assert!(stage.cluster.nodes.await_exit(3, TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn it_is_repaired_even_if_only_the_target_of_that_retirement_is_left() {
    repair_during_a_retirement(4).await.assert_shelved_value_is_right(3).await;
}
