//! A copy that lags, and cannot take its snapshot, holds up neither moves nor other snapshots.

use crate::{
    custody::{await_new_copy, condemn},
    harness::{Cluster, Move, account_among, until},
    scrub::await_all_alike,
    stalled_store::build_shim,
};
use quillmark_proto::replica_status::Role;
use std::fs;

/// Node 1 leads 40 of them together with nodes 2 and 3.
const GROUPS: u64 = 480;

/// Node 1 has many moves to node 4 to make. In each of those groups the copy on node 2 needs a snapshot,
/// which that node's store never finishes.
struct Jam {
    cluster: Cluster,
    moving: Vec<u64>,
    /// A group on nodes 1, 3 and 4 that node 1 leads.
    bystander: u64,
}

impl Jam {
    async fn stage() -> Jam {
        let mut cluster = Cluster::launch(4, |options| {
            options.groups = GROUPS;
            options.node_arguments = vec!["--scrub-every=0s".into(), "--spool-size=0".into()];
            options.node_environment =
                vec![("LD_PRELOAD".into(), build_shim(&options.directory).into())];
        })
        .await;
        cluster.shell("cluster pause-rebalancer").await.succeeds();
        let map = cluster.client.map();
        let without = |node| {
            let fits = |nodes: &[u32]| nodes[0] == 1 && !nodes.contains(&node);
            Vec::from_iter((0..GROUPS).filter(|&group| fits(map.nodes_of(group))))
        };
        let (moving, bystander) = (without(4), without(2)[0]);
        for &group in moving.iter().chain([&bystander]) {
            write(&cluster, group).await;
            await_all_alike(&cluster, map.nodes_of(group), group).await;
            cluster.await_leader(1, group).await;
        }

        cluster.pause(2).await;
        until("node 2 is missed", async || is_down(&cluster, 2).await).await;
        for &group in &moving {
            write(&cluster, group).await;
        }
        fs::write(cluster.nodes.data_directory(2).with_extension("stalled"), "").unwrap();
        cluster.nodes.resume(2).unwrap();
        until("node 2 is back", async || !is_down(&cluster, 2).await).await;
        Jam { cluster, moving, bystander }
    }

    async fn begin(&self) {
        tokio::spawn(Move::new(&self.moving, 3, 4).insist(self.cluster.connect(1).await));
    }

    async fn await_copies_on_node_4(&self) {
        until("node 4 has every copy", async || {
            let replicas = self.cluster.status(4, &self.moving).await.described;
            replicas.iter().all(|it| it.role() != Role::Absent)
        })
        .await;
        assert_eq!(self.cluster.count(2, "scrub_damaged_total").await, 0);
    }
}

async fn write(cluster: &Cluster, group: u64) {
    cluster.client.put(account_among(GROUPS, group, "account"), "key", "value").await.unwrap();
}

async fn is_down(cluster: &Cluster, node: u32) -> bool {
    cluster.inspect(1).await.nodes.iter().any(|it| it.id == node && it.health == "down")
}

#[tokio::test]
async fn a_voter_gets_its_snapshot_and_no_move_waits_for_a_copy_that_lags() {
    let jam = Jam::stage().await;
    let read = jam.cluster.count(1, "scrub_read_bytes_total").await;
    jam.begin().await;
    jam.await_copies_on_node_4().await;
    assert_eq!(jam.cluster.count(1, "scrub_read_bytes_total").await, read, "a move was compared");
    condemn(&jam.cluster, 4, jam.bystander).await;
    await_new_copy(&jam.cluster, 4, jam.bystander).await;
}

#[tokio::test]
async fn those_moves_go_on_after_their_receiver_has_been_away() {
    let mut jam = Jam::stage().await;
    jam.begin().await;
    let has_begun = async || jam.cluster.count(4, "snapshots_received_total").await > 0;
    until("the first has arrived", has_begun).await;
    jam.cluster.kill(4).await;
    until("node 4 is missed", async || is_down(&jam.cluster, 4).await).await;
    jam.cluster.restart(4).await;
    jam.await_copies_on_node_4().await;
}
