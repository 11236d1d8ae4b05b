//! A backup stores only the records that the one before it lacks.

use crate::backup::{export, files, replace};
use crate::backup_faults::{id_in, verify};
use crate::harness::{Cluster, UNTHROTTLED, scratch};
use futures::future::try_join_all;
use quillmark_client::Op;
use std::{fs, ops::Range, path::Path};

/// The keys are scattered, so that later records of history fall between earlier ones.
async fn post(cluster: &Cluster, numbers: Range<u64>) {
    let post = |number: u64| {
        let key = format!("{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let ops = [Op::put(key.clone(), key.repeat(2)), Op::add("balance", 7, None)];
        cluster.client.execute(format!("u{}", number % 20), ops)
    };
    for some in Vec::from_iter(numbers).chunks(200) {
        try_join_all(some.iter().copied().map(post)).await.unwrap();
    }
}

fn bytes_in(folder: &Path) -> u64 {
    files(folder, "").iter().map(|it| it.metadata().unwrap().len()).sum()
}

#[tokio::test]
async fn a_backup_after_few_writes_is_small_and_restores_with_its_history() {
    let launch =
        Cluster::launch(3, |it| (it.groups, it.node_arguments) = (2, vec![UNTHROTTLED.into()]));
    let (cluster, directory) = (launch.await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    post(&cluster, 0..4_000).await;
    let first = path.join(id_in(&cluster.shell(&backup).await.succeeds()));
    for round in 0..2 {
        post(&cluster, 4_000 + round * 40..4_040 + round * 40).await;
        cluster.client.execute(format!("u{round}"), [Op::delete("balance")]).await.unwrap();
        let next = path.join(id_in(&cluster.shell(&backup).await.succeeds()));
        let (first, next) = (bytes_in(&first), bytes_in(&next));
        assert!(next < first / 20, "{next} bytes after {first}");
    }
    let contents =
        async |it: &Cluster| (export(it).await, it.shell("statement u1").await.succeeds());
    let expected = contents(&cluster).await;
    let cluster = replace(cluster, 3, 3).await;
    cluster.shell(&format!("restore --no-wait --take-over {}", path.display())).await.succeeds();
    assert_eq!(contents(&cluster).await, expected);
}

#[tokio::test]
async fn a_backup_builds_on_nothing_before_a_full_one() {
    let (cluster, directory) = (Cluster::launch(3, |it| it.groups = 1).await, scratch());
    let (path, backup) = (directory.path(), format!("backup {}", directory.path().display()));
    let mut folders = Vec::new();
    for (round, flag) in (0..).zip(["", "", " --full", ""]) {
        post(&cluster, round * 100..round * 100 + 100).await;
        folders.push(path.join(id_in(&cluster.shell(&format!("{backup}{flag}")).await.succeeds())));
    }
    folders[..2].iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    verify(path).await;
    // The last one does rest on the full one, and says so when that has gone.
    fs::remove_dir_all(&folders[2]).unwrap();
    cluster.shell(&format!("{backup} --verify")).await.fails_with("is missing");
    cluster.shell(&backup).await.succeeds();
    verify(path).await;
}
