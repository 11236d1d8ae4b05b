//! Verdicts that name a copy which a move is removing do not stop its group.

use crate::{
    harness::{Cluster, Filling, Move, until},
    scrub::await_all_alike,
};
use futures::future::join_all;
use quillmark_model::ReplicaId;
use quillmark_proto::{CondemnRequest, CopyName, ExamineCopyRequest, InjectFaultRequest};

#[tokio::test]
async fn verdicts_as_joint_consensus_ends_do_not_leave_a_group_with_only_the_copy_that_leaves() {
    let cluster = Cluster::start_with(4, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let (group, newcomer) = (cluster.group_led_by(1), 4);
    let [1, leaver, follower] = *cluster.client.map().nodes_of(group) else { unreachable!() };
    let filling = Filling::write_without_ids(&cluster, group, 1).await;
    let copy = await_all_alike(&cluster, &[leaver, follower, 1], group).await.remove(0);
    let kept = Some(CopyName { replica: copy.replica, copy: copy.copy });
    let delay_syncs = async |sync_delay_micros| {
        for node in [follower, newcomer] {
            let fault = InjectFaultRequest { sync_delay_micros, ..<_>::default() };
            cluster.connect(node).await.admin().inject_fault(fault).await.unwrap();
        }
    };
    let condemn = async |node| {
        let replica = cluster.status(node, &[group]).await.described[0].replica;
        let request = CondemnRequest { group, replica, kept, ..<_>::default() };
        cluster.connect(node).await.admin().condemn(request).await
    };

    // The leaver learns that joint consensus has begun from the entry that ends it, and without one
    // of these two that entry cannot be committed.
    delay_syncs(2_000_000).await;
    let asking =
        tokio::spawn(Move::new(&[group], leaver, newcomer).insist(cluster.connect(1).await));
    until("the leaver has applied the joint membership", async || {
        let request = ExamineCopyRequest { group, index: None };
        let copy = cluster.connect(leaver).await.admin().examine_copy(request).await.unwrap();
        let is_newcomer = |&id: &u64| ReplicaId(id).node() == newcomer;
        asking.is_finished() || copy.get_ref().voters.iter().any(is_newcomer)
    })
    .await;
    let staying = [1, follower, newcomer];
    join_all(staying.map(&condemn)).await;
    delay_syncs(0).await;

    until("the move ends", async || asking.is_finished()).await;
    asking.await.unwrap();
    filling.verify(&cluster).await;
    await_all_alike(&cluster, &staying, group).await;
    until("a verdict is refused with advice", async || {
        condemn(1).await.unwrap_err().message().contains("name a node that stays")
    })
    .await;
}
