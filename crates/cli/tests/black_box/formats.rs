//! The data directories of earlier versions. `samples/README.md` says what each holds.

use crate::{
    harness::{Cluster, run, scratch, until},
    scrub::{await_all_alike, total},
};
use quillmark_model::METADATA_GROUP;
use std::fs;
use tempfile::TempDir;
use tokio::process::Command;

pub(crate) const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/samples");

#[tokio::test]
async fn the_disks_of_version_0_2_can_still_be_read_and_written() {
    read_and_write("disks-5").await;
}

#[tokio::test]
async fn disks_of_format_6_can_still_be_read_and_written() {
    read_and_write("disks-6").await;
}

/// These are the disks of format 6, after a start and one more write.
#[tokio::test]
async fn disks_of_format_7_can_still_be_read_and_written() {
    read_and_write("disks-7").await;
}

/// These are the disks of format 7, after an unchecked snapshot. A log holds its witness's reading.
#[tokio::test]
async fn disks_of_format_8_can_still_be_read_and_written() {
    read_and_write("disks-8").await;
}

/// Unpacks a sample into a new folder.
pub(crate) async fn unpack(name: &str) -> TempDir {
    let (folder, mut tar) = (scratch(), Command::new("tar"));
    run(tar.args(["-xf", &format!("{SAMPLES}/{name}.tar.gz"), "-C"]).arg(folder.path()))
        .await
        .succeeds();
    folder
}

/// A cluster that has the disks of a sample, and has not been started on them.
pub(crate) async fn stopped_on_sample(name: &str, flags: &[&str]) -> Cluster {
    let disks = unpack(name).await;
    let nodes = fs::read_dir(disks.path()).unwrap().count() as u32;
    let mut cluster = Cluster::start_with(nodes, flags).await;
    cluster.nodes.kill_all().await.unwrap();
    for node in 1..=nodes {
        cluster.nodes.restore_data(node, &disks.path().join(format!("node-{node}"))).await.unwrap();
    }
    cluster
}

pub(crate) async fn start_on_sample(name: &str, flags: &[&str]) -> Cluster {
    let mut cluster = stopped_on_sample(name, flags).await;
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.reconnect().await;
    cluster
}

pub(crate) fn exported_from(name: &str) -> String {
    fs::read_to_string(format!("{SAMPLES}/{name}.jsonl")).unwrap()
}

async fn read_and_write(name: &str) {
    let cluster = start_on_sample(name, &["--scrub-every=1s"]).await;
    assert_eq!(cluster.shell("export").await.succeeds(), exported_from(name));
    assert_eq!(cluster.shell("add alice balance 1").await.succeeds().trim(), "41");
    // Version 0.2 could not read that write, and must know so.
    let identity = fs::read_to_string(cluster.nodes.data_directory(1).join("identity")).unwrap();
    assert!(identity.starts_with("quillmark 11\n"), "{identity}");

    // The oldest map has no checksums, which is no damage.
    for line in ["cluster pause-rebalancer", "cluster resume-rebalancer"] {
        until(line, async || cluster.shell(line).await.is_success()).await;
    }
    await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
    let goal = total(&cluster, "scrub_proved_total").await + 10;
    until("it is scrubbed", async || total(&cluster, "scrub_proved_total").await >= goal).await;
    for counter in ["scrub_damaged_total", "damaged_copies"] {
        assert_eq!(total(&cluster, counter).await, 0, "{counter}");
    }
}
