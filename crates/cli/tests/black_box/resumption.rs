//! A copy that breaks off goes on where it was.

use crate::harness::{Cluster, Filling, Move, UNTHROTTLED, until};
use std::time::Duration;

/// Part of the fault, and not a wait for anything.
const CUT_OFF_FOR: Duration = Duration::from_secs(6);

async fn counter(cluster: &Cluster, node: u32, name: &str) -> u64 {
    cluster.inspect(node).await.counters[name]
}

/// Moves a large group from its leader, node 1, to node 4. The nodes in `unable` send no snapshot, and
/// those in `cut` lose node 4 on the way.
async fn move_with_a_break(unable: &[u32], cut: &[u32]) -> Cluster {
    let mut cluster = Cluster::launch(4, |options| {
        options.proxied = true;
        options.node_arguments =
            [UNTHROTTLED, "--memory=512MiB", "--allow-fault-injection"].map(Into::into).into();
    })
    .await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 256).await;
    cluster.withhold_snapshots(unable, true).await;
    let asking = tokio::spawn(Move::new(&[group], 1, 4).insist(cluster.connect(1).await));
    let received = async || counter(&cluster, 4, "peer_bytes_received_total").await;
    until("part of it has arrived", async || received().await > 48 << 20).await;
    cut.iter().for_each(|&node| cluster.nodes.network().cut(node, 4));
    tokio::time::sleep(CUT_OFF_FOR).await;
    cluster.kill(4).await;
    cluster.nodes.network().heal_all();
    cluster.restart(4).await;
    asking.await.unwrap();

    // The new replica takes the place of the leader, and so must serve what it was sent.
    cluster.await_leader(4, group).await;
    filling.verify(&cluster).await;
    cluster
}

#[tokio::test]
async fn a_copy_goes_on_after_its_receiver_was_cut_off_and_restarted() {
    let cluster = move_with_a_break(&[2, 3], &[1]).await;
    assert_eq!(counter(&cluster, 1, "snapshots_resumed_total").await, 1);
}

#[tokio::test]
async fn a_copy_that_a_follower_sends_goes_on_too() {
    let cluster = move_with_a_break(&[], &[1, 2, 3]).await;
    let resumed = async |node| counter(&cluster, node, "snapshots_resumed_total").await;
    assert_eq!(resumed(2).await + resumed(3).await, 1);
    assert_eq!(counter(&cluster, 1, "snapshots_sent_total").await, 0);
}
