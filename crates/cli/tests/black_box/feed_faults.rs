//! The feed beside a node that runs, and answers on its client port, but is of no use.

use crate::{
    feed::{now, span},
    feed_progress::{read_at, write_many},
    harness::{Cluster, GROUPS, Move, UNTHROTTLED, account_in, scratch, until},
    stalled_store::build_shim,
};
use std::fs;
use tonic::Code;

#[tokio::test]
async fn a_node_whose_map_lacks_a_leader_ends_its_streams() {
    let mut cluster = Cluster::launch(4, |it| it.proxied = true).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let (group, stale) = (cluster.group_led_by(1), cluster.connect(4).await);
    for other in [1, 2, 3, 5] {
        cluster.nodes.network().cut(4, other);
        cluster.nodes.network().cut(other, 4);
    }
    let newcomer = cluster.nodes.add_node().await.unwrap();
    until("it is in the map", async || cluster.map(1).await.nodes.len() == 5).await;
    tokio::spawn(Move::new(&[group], 1, newcomer).insist(cluster.connect(1).await));
    cluster.await_leader(newcomer, group).await;
    cluster.client.put(account_in(group, "a"), "key", "").await.unwrap();

    let request = span(0, now(&cluster).await);
    assert_eq!(read_at(&stale, request.clone()).await.unwrap_err().code(), Code::Unavailable);
    assert_eq!(read_at(&cluster.connect(1).await, request).await.unwrap().len(), 1);
}

#[tokio::test]
async fn streams_at_every_node_get_round_a_disk_that_hangs() {
    const CHANGES: u64 = 800;
    let directory = scratch();
    let shim = build_shim(directory.path());
    let cluster = Cluster::launch(3, |options| {
        options.node_arguments = vec![UNTHROTTLED.into()];
        options.node_environment = vec![("LD_PRELOAD".into(), shim.into())];
    })
    .await;
    write_many(&cluster, (0..CHANGES).map(|it| account_in(it % GROUPS, "a")), 16 << 10).await;
    let request = span(0, now(&cluster).await);
    // It returns after a flush, so that reads need the disk.
    cluster.shell("cluster discard-shelved 1 --yes").await.succeeds();
    fs::write(cluster.nodes.data_directory(1).with_extension("hung"), "").unwrap();

    let count = async |node| {
        read_at(&cluster.connect(node).await, request.clone()).await.unwrap().len() as u64
    };
    assert_eq!(tokio::join!(count(1), count(2)), (CHANGES, CHANGES));
}
