//! Reads that fail on all of a group's disks, for a while.

use crate::{
    harness::{Cluster, account_in, until},
    scrub::await_all_alike,
};
use quillmark_client::Op;
use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    time::Duration,
};
use tokio::time::timeout;

/// Where the node's tables hold `value`.
pub(crate) fn places(cluster: &Cluster, node: u32, value: &[u8]) -> Vec<(PathBuf, u64)> {
    let files = fs::read_dir(cluster.path(&format!("node-{node}/state"))).unwrap().flatten();
    let tables = files.map(|it| it.path()).filter(|it| it.extension() == Some("sst".as_ref()));
    Vec::from_iter(tables.filter_map(|table| {
        let place = fs::read(&table).ok()?.windows(32).position(|it| *it == value[..32])?;
        Some((table, place as u64))
    }))
}

/// Whether one of these tables would outlast a crash. A flush's file gets its final name before the
/// store's manifest lists it, and loses its first name only afterwards.
pub(crate) fn is_any_ingested(places: &[(PathBuf, u64)]) -> bool {
    places.iter().any(|(table, _)| fs::metadata(table).is_ok_and(|it| it.nlink() == 1))
}

#[tokio::test]
async fn a_group_whose_three_copies_could_not_be_read_serves_again_once_they_can() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let account = account_in(0, "a");
    // The one in the middle shares its block with nothing that a node needs in order to start.
    let values = [(); 3].map(|()| Vec::from_iter((0..60_000).map(|_| rand::random::<u8>())));
    let puts = ["a", "b", "c"].iter().zip(&values).map(|(key, it)| Op::put(*key, it.clone()));
    cluster.client.execute(account.clone(), Vec::from_iter(puts)).await.unwrap();
    await_all_alike(&cluster, &[1, 2, 3], 0).await;
    let marker = &values[1][100..];
    until("the value is in a table that outlasts a restart", async || {
        for node in 1..=3 {
            until("the value is in a table", async || {
                cluster.flush(node).await;
                is_any_ingested(&places(&cluster, node, marker))
            })
            .await;
        }
        cluster.restart_all().await;
        (1..=3).all(|node| !places(&cluster, node, marker).is_empty())
    })
    .await;
    cluster.nodes.kill_all().await.unwrap();
    let places = Vec::from_iter((1..=3).flat_map(|node| places(&cluster, node, marker)));
    let open = |(table, place)| (fs::File::options().write(true).open(table).unwrap(), place);
    let places = Vec::from_iter(places.into_iter().map(open));
    let set = |byte| places.iter().for_each(|(file, at)| file.write_all_at(&[byte], *at).unwrap());
    set(!marker[0]);
    cluster.restart_all().await;

    let read = async || {
        let value = timeout(Duration::from_secs(1), cluster.client.get(account.clone(), "b")).await;
        value.ok()?.ok()
    };
    for node in 1..=3 {
        until("the copy is condemned", async || {
            let is_right = read().await.map(|it| it.is_some_and(|it| it == values[1][..]));
            assert_eq!(is_right, None, "a bad block was served");
            cluster.is_stopped(node, 0).await
        })
        .await;
    }

    set(marker[0]);
    until("it serves", async || read().await.is_some_and(|it| it.unwrap() == values[1][..])).await;
    cluster.client.execute(account.clone(), [Op::delete("a")]).await.unwrap();
    await_all_alike(&cluster, &[1, 2, 3], 0).await;
}
