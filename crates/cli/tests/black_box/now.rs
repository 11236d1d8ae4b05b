//! A cut needs only a majority of each group's voters, wherever a move has got to.

use crate::harness::{Cluster, until};
use quillmark_proto::{InspectRequest, NowRequest};

pub(crate) async fn await_move(cluster: &Cluster, node: u32) {
    let mut admin = cluster.connect(node).await.admin();
    let is_moving =
        async || admin.inspect(InspectRequest {}).await.unwrap().get_ref().groups_moving > 0;
    until("a move begins", is_moving).await;
}

async fn await_trial_balance(cluster: &Cluster) {
    let has_sum = async || {
        let outcome = cluster.shell("trial-balance").await;
        outcome.is_success() && outcome.succeeds() == "7\n"
    };
    until("there is a trial balance", has_sum).await;
}

#[tokio::test]
async fn there_is_a_cut_though_a_node_dies_while_its_new_disk_is_filled() {
    let mut cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    cluster.client.add("shop", "balance", 7, None).await.unwrap();
    cluster.withhold_snapshots(&[1, 2], true).await;
    cluster.kill(3).await;
    cluster.nodes.wipe(3).await.unwrap();
    cluster.restart(3).await;
    await_move(&cluster, 1).await;
    cluster.kill(3).await;
    await_trial_balance(&cluster).await;
}

#[tokio::test]
async fn there_is_a_cut_without_the_target_of_a_move_and_any_one_voter() {
    let mut cluster = Cluster::launch(5, |options| {
        options.groups = 1;
        options.node_arguments.push("--allow-fault-injection".into());
    })
    .await;
    cluster.client.add("shop", "balance", 7, None).await.unwrap();
    let voters = cluster.client.map().nodes_of(0).to_vec();
    let (leader, target) = (voters[0], (1..=5).find(|it| !voters.contains(it)).unwrap());
    cluster.withhold_snapshots(&voters, true).await;
    let line = format!("move 0 --from {} --to {target}", voters[1]);
    let _move = cluster.command(&line).kill_on_drop(true).spawn().unwrap();
    await_move(&cluster, leader).await;
    cluster.kill(target).await;
    for &voter in &voters[1..] {
        cluster.pause(voter).await;
        await_trial_balance(&cluster).await;
        cluster.nodes.resume(voter).unwrap();
    }
}

#[tokio::test]
async fn there_is_a_cut_though_each_node_reaches_only_two_others() {
    let cluster = crate::partitions::cut(5, 5, &[]).await;
    for (a, b) in [(1, 3), (2, 4), (3, 5), (4, 1), (5, 2)] {
        cluster.nodes.network().cut(a, b);
        cluster.nodes.network().cut(b, a);
    }
    for node in 1..=5 {
        let mut changes = cluster.connect(node).await.changes();
        until("there is a time", async || changes.now(NowRequest::default()).await.is_ok()).await;
    }
}
