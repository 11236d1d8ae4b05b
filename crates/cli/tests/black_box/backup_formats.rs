//! What a backup's files promise, in each format. Never make a sample anew: a new format gets its own.

use crate::backup::{export, files};
use crate::backup_faults::{id_in, verify};
use crate::formats::exported_from;
use crate::harness::{Cluster, quillmark, run, scratch};
use prost::Message;
use quillmark_proto::{BackupIndex, BackupManifest, BackupPlan};
use std::{fs, path::Path};
use tokio::process::Command;
use xxhash_rust::xxh3::xxh3_64;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/samples");

async fn start(groups: u64) -> Cluster {
    Cluster::launch(3, |options| options.groups = groups).await
}

/// Changes a file, gives it the right checksum, and returns that.
fn rewrite<M: Message + Default>(path: &Path, change: impl FnOnce(&mut M)) -> u64 {
    let bytes = fs::read(path).unwrap();
    let mut message = M::decode(&bytes[5..bytes.len() - 8]).unwrap();
    change(&mut message);
    let body = [&bytes[..5], &message.encode_to_vec()].concat();
    fs::write(path, [&body[..], &xxh3_64(&body).to_le_bytes()].concat()).unwrap();
    xxh3_64(&body)
}

/// The sample is a full backup and a later one that shares its parts.
#[tokio::test]
async fn the_second_format_can_still_be_restored() {
    let cluster = start(5).await;
    cluster.shell(&format!("restore --no-wait {SAMPLES}/backup-2")).await.succeeds();
    assert_eq!(export(&cluster).await, exported_from("backup-2"));
    let statement = cluster.shell("statement alice").await;
    assert!(statement.stderr().contains("no longer kept"), "{statement:?}");
    assert_eq!(statement.succeeds(), exported_from("backup-2-statement"));
}

#[tokio::test]
async fn the_third_format_is_restored_with_its_rules_its_holds_and_its_outboxes() {
    let cluster = start(5).await;
    cluster.shell(&format!("restore --no-wait {SAMPLES}/backup-3")).await.succeeds();
    assert_eq!(export(&cluster).await, exported_from("backup-3"));
    assert_eq!(cluster.client.account("alice").await.unwrap().unwrap().held, 40);
    assert_eq!(cluster.shell("statement a").await.succeeds().lines().count(), 101);
}

#[tokio::test]
async fn the_third_format_is_restored_from_three_layers() {
    let cluster = start(5).await;
    cluster.shell(&format!("restore --no-wait {SAMPLES}/backup-3-layers")).await.succeeds();
    assert_eq!(export(&cluster).await, exported_from("backup-3-layers"));
    let statement = cluster.shell("statement u1").await.succeeds();
    assert_eq!(statement, exported_from("backup-3-layers-statement"));
}

/// Version 0.2 made it from one sound copy and one damaged one.
#[tokio::test]
async fn a_disputed_backup_of_the_first_format_is_restored_only_by_order() {
    let (cluster, named) = (start(2).await, "wrong values in groups [0], whose copies differed");
    let shell = async |line| cluster.shell(&format!("{line} {SAMPLES}/backup-1-disputed")).await;
    assert!(shell("backup --list").await.succeeds().contains(named));
    shell("backup --verify").await.fails_with(named);
    shell("restore --no-wait").await.fails_with(named);
    let output = shell("restore --no-wait --accept-disputed").await;
    assert_eq!(format!("{output:?}").matches("Check `").count(), 1, "{output:?}");
    output.succeeds();
    assert_eq!(export(&cluster).await.lines().count(), 2);
}

/// Version 0.2 made it from a revived cluster's one survivor.
#[tokio::test]
async fn a_backup_of_the_first_format_that_rests_on_one_copy_still_says_so() {
    let cluster = start(2).await;
    for line in ["backup --list", "backup --verify", "restore --no-wait"] {
        let said = cluster.shell(&format!("{line} {SAMPLES}/backup-1-uncompared")).await.succeeds();
        assert!(said.contains("it rests on one copy of groups [0, 1]"), "{said}");
    }
    assert_eq!(export(&cluster).await.matches(r#""value":"100""#).count(), 2);
}

#[tokio::test]
async fn the_backup_after_one_of_the_first_format_copies_everything_and_has_a_later_version() {
    let (cluster, directory) = (start(3).await, scratch());
    let path = directory.path().join("series");
    run(Command::new("cp").args(["-R", &format!("{SAMPLES}/backup-1")]).arg(&path))
        .await
        .succeeds();
    run(cluster.command("restore --no-wait --take-over").arg(&path)).await.succeeds();
    let said = run(cluster.command("backup").arg(&path)).await.succeeds();
    assert!(said.contains(": 9 keys") && said.contains(" 0 groups were unchanged"), "{said}");
    // Earlier versions refuse any but 1 and 2.
    let own = path.join(id_in(&said));
    for file in files(&own, "/index/").iter().chain(&files(&own, "/manifest")) {
        assert!(fs::read(file).unwrap().starts_with(b"QMBK\x03"), "{file:?}");
    }
    for earlier in ["000001-4930fefb", "000002-f3c6aa94"] {
        fs::remove_dir_all(path.join(earlier)).unwrap();
    }
    assert!(verify(&path).await.contains("intact: 9 keys"));
}

#[tokio::test]
async fn blocks_that_have_their_checksums_must_also_add_up_to_their_groups_sum() {
    let (cluster, directory) = (start(1).await, scratch());
    let path = directory.path();
    cluster.client.put("shop", "owed", "30").await.unwrap();
    run(cluster.command("backup").arg(path)).await.succeeds();
    let [index, manifest] = ["/index/", "/manifest"].map(|kind| files(path, kind).remove(0));
    let checksum = rewrite(&index, |it: &mut BackupIndex| it.ranges[0].extents.clear());
    rewrite(&manifest, |it: &mut BackupManifest| it.index_checksums = vec![checksum]);
    run(quillmark("backup --verify").arg(path)).await.fails_with("do not add up");
    run(start(1).await.command("restore").arg(path)).await.fails_with("do not add up");

    // As an earlier version would have left it, had it been interrupted.
    rewrite(&index, |it: &mut BackupIndex| it.ranges[0].revision.as_mut().unwrap().sum = None);
    rewrite(&files(path, "/plan")[0], |it: &mut BackupPlan| it.time = 0);
    fs::remove_file(manifest).unwrap();
    run(cluster.command("backup --resume").arg(path)).await.fails_with("Begin a new one");
}
