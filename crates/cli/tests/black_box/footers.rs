//! Files that cannot be opened, on more than one of a group's disks.

use crate::{
    harness::{Cluster, account_in, until},
    read_errors::{is_any_ingested, places},
    scrub::await_all_alike,
};
use quillmark_client::Op;
use quillmark_proto::copy_report::Finding;
use std::{fs, os::unix::fs::FileExt, path::PathBuf};

const NODES: [u32; 3] = [1, 2, 3];
/// The groups that have a value.
const WRITTEN: u64 = 6;

/// A cluster whose nodes have been killed, once the values that are returned were in their tables.
async fn killed_cluster() -> (Cluster, Vec<Vec<u8>>) {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let values =
        Vec::from_iter((0..WRITTEN).map(|_| Vec::from_iter((0..500).map(|_| rand::random()))));
    for (group, value) in (0..).zip(&values) {
        let ops = [Op::put("key", value.clone())];
        cluster.client.execute(account_in(group, "a"), ops).await.unwrap();
        await_all_alike(&cluster, &NODES, group).await;
    }
    until("the values are in tables that outlast a restart", async || {
        let has_all = |cluster: &Cluster, node| {
            values.iter().all(|value| is_any_ingested(&places(cluster, node, &value[100..])))
        };
        for node in NODES {
            until("the values are in tables", async || {
                cluster.flush(node).await;
                has_all(&cluster, node)
            })
            .await;
        }
        cluster.restart_all().await;
        NODES.iter().all(|&node| has_all(&cluster, node))
    })
    .await;
    await_all_alike(&cluster, &NODES, 0).await;
    cluster.nodes.kill_all().await.unwrap();
    (cluster, values)
}

fn tables_with(cluster: &Cluster, nodes: &[u32], value: &[u8]) -> Vec<PathBuf> {
    nodes.iter().flat_map(|&node| places(cluster, node, &value[100..])).map(|it| it.0).collect()
}

/// A table that a merge had left behind may be gone.
fn flip_footers(tables: &[PathBuf]) {
    for file in tables.iter().flat_map(|it| fs::File::options().read(true).write(true).open(it)) {
        let (mut byte, place) = ([0], file.metadata().unwrap().len() - 3);
        file.read_exact_at(&mut byte, place).unwrap();
        file.write_all_at(&[!byte[0]], place).unwrap();
    }
}

async fn assert_healed(cluster: &Cluster, tables: &[PathBuf], values: &[Vec<u8>]) {
    until("the files are gone", async || !tables.iter().any(|it| it.exists())).await;
    for (group, value) in (0..).zip(values) {
        let read = cluster.client.get(account_in(group, "a"), "key").await.unwrap();
        assert!(read.unwrap() == value[..]);
        await_all_alike(cluster, &NODES, group).await;
    }
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn the_same_bad_footer_on_two_nodes_is_mended_without_a_request() {
    let (mut cluster, values) = killed_cluster().await;
    let tables = tables_with(&cluster, &[1, 2], &values[3]);
    flip_footers(&tables);
    cluster.restart_all().await;
    assert_healed(&cluster, &tables, &values).await;
}

#[tokio::test]
async fn files_that_none_of_the_three_nodes_could_open_for_a_while_lose_nothing() {
    let (mut cluster, values) = killed_cluster().await;
    let tables = tables_with(&cluster, &NODES, &values[3]);
    flip_footers(&tables);
    cluster.restart_all().await;
    for node in NODES {
        let is_found = async || cluster.hashed_copy(node, 3).await.finding() == Finding::Unreadable;
        until("the copy is found unreadable", is_found).await;
    }
    let has_tried = async || cluster.count(1, "scrub_damaged_total").await > 0;
    until("the nodes have tried to get rid of their files", has_tried).await;
    flip_footers(&tables);
    assert_healed(&cluster, &tables, &values).await;
}
