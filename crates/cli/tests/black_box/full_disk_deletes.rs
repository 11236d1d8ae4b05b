//! A delete whose history is large beside what a follower's disk has left.

use crate::{
    full_disk::{start, unmount},
    full_disk_snapshots::{free_mib, write},
    harness::{account_in, until},
    scrub::assert_all_alike,
};
use quillmark_client::Op;
use std::fs;

const KEYS: usize = 255;
/// A little above the reserve of a disk of 600 MiB.
const FREE_MIB: u64 = 104;

#[tokio::test]
async fn a_follower_that_is_just_above_its_reserve_takes_the_largest_delete() {
    let Some(mut cluster) = start(600).await else { return };
    let account = account_in(0, "large");
    write(&cluster, &account, 0..KEYS).await;
    assert_all_alike(&cluster, &[3, 1], 0).await;
    // It measures its disk as it starts.
    cluster.kill(3).await;
    let ballast = vec![1; ((free_mib(&cluster) - FREE_MIB) << 20) as usize];
    fs::write(cluster.path("node-3").join("ballast"), ballast).unwrap();
    cluster.nodes.restart(3).await.unwrap();
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(2).await;

    let deletes = || (0..KEYS).map(|key| Op::delete(key.to_string()));
    let is_done = async || cluster.client.execute(account.clone(), deletes()).await.is_ok();
    until("the delete is taken", is_done).await;
    assert_eq!(cluster.client.get(account, "0").await.unwrap(), None);
    unmount(&cluster);
}
