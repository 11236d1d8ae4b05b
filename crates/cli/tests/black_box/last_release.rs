//! The upgrade from version 0.3: its disks and its backups.

use crate::{
    backup::{export, replace},
    feed::now,
    formats::{SAMPLES, exported_from, start_on_sample, unpack},
    harness::{Cluster, Load, run},
};
use std::{collections::BTreeSet, fs};

const SAMPLE: &str = "disks-10-killed";

/// But for the accounts that were written to after the sample's last backup.
async fn assert_holds_the_sample(cluster: &Cluster) {
    let still = |text: String| {
        let is_still = |it: &&str| !it.contains("\"busy-") && !it.contains("\"quiet-");
        BTreeSet::from_iter(text.lines().filter(is_still).map(String::from))
    };
    assert_eq!(still(export(cluster).await), still(exported_from(SAMPLE)));
    let (through, after) = (now(cluster).await, cluster.client.now().await.unwrap().kept_after);
    let changes = cluster.shell(&format!("changes --after {after} --through {through}")).await;
    assert_eq!(still(changes.succeeds()), still(exported_from(&format!("{SAMPLE}-changes"))));
}

#[tokio::test]
async fn disks_of_format_10_that_were_killed_amid_payments_open_whole_and_their_series_goes_on() {
    let (mut cluster, series) =
        (start_on_sample(SAMPLE, &[]).await, unpack("backup-2-of-disks-10").await);
    cluster.reconnect().await;
    assert_holds_the_sample(&cluster).await;
    assert_eq!(cluster.shell("trial-balance").await.succeeds(), "0\n");
    for line in fs::read_to_string(format!("{SAMPLES}/{SAMPLE}.acknowledged")).unwrap().lines() {
        let (payer, count) = line.split_once(' ').unwrap();
        let balance = cluster.shell(&format!("get {payer} balance")).await.succeeds();
        let unanswered = -balance.trim().parse::<i64>().unwrap() - count.parse::<i64>().unwrap();
        assert!((0..=1).contains(&unanswered), "{line}: {balance}");
    }
    let said = run(cluster.command("backup").arg(series.path())).await.succeeds();
    assert!(said.starts_with("Backup 000003-") && !said.contains("; 0 groups"), "{said}");

    Load::everywhere(&cluster).finish().await;
    run(cluster.command("backup").arg(series.path())).await.succeeds();
    let (expected, cluster) = (export(&cluster).await, replace(cluster, 3, 7).await);
    run(cluster.command("restore --no-wait").arg(series.path())).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
    assert_holds_the_sample(&cluster).await;
}

#[tokio::test]
async fn a_backup_by_version_0_3_0_is_restored_whole() {
    let (series, cluster) = (unpack("backup-2-of-disks-10").await, Cluster::start(3).await);
    run(cluster.command("restore --no-wait").arg(series.path())).await.succeeds();
    assert_holds_the_sample(&cluster).await;
}
