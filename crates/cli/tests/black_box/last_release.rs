//! The upgrade from version 0.3: its disks and its backups. `samples/README.md` says what each holds.

use crate::{
    backup::{export, replace},
    feed::now,
    feed_command::into_file,
    formats::{SAMPLES, exported_from, start_on_sample, stopped_on_sample, unpack},
    harness::{Cluster, GROUPS, Load, run, until},
    migration::crash_during_starts,
    scrub::{await_all_alike, holders, total},
    transactions::post,
};
use quillmark_model::Versions;
use std::{collections::BTreeSet, fs};

/// The names of the exports of each release's ledger.
const OF_0_3_0: &str = "disks-10-killed";
const OF_0_3_1: &str = "disks-0.3.1";
const MOVING: &str = "disks-0.3.1-moving";

/// But for the accounts that were written to after the sample's last backup.
async fn assert_holds(cluster: &Cluster, ledger: &str) {
    let still = |text: String| {
        let is_still = |it: &&str| !it.contains("\"busy-") && !it.contains("\"quiet-");
        BTreeSet::from_iter(text.lines().filter(is_still).map(String::from))
    };
    assert_eq!(still(export(cluster).await), still(exported_from(ledger)));
    let (through, after) = (now(cluster).await, cluster.client.now().await.unwrap().kept_after);
    let changes = cluster.shell(&format!("changes --after {after} --through {through}")).await;
    assert_eq!(still(changes.succeeds()), still(exported_from(&format!("{ledger}-changes"))));
}

/// Each payer has paid all that it was told of, and at most one more payment of this `price`. None is paid in part.
async fn assert_payments_ended(cluster: &Cluster, sample: &str, price: i64) {
    assert_eq!(cluster.shell("trial-balance").await.succeeds(), "0\n");
    for line in fs::read_to_string(format!("{SAMPLES}/{sample}.acknowledged")).unwrap().lines() {
        let (payer, paid) = line.split_once(' ').unwrap();
        let balance = cluster.shell(&format!("get {payer} balance")).await.succeeds();
        let balance = balance.trim().parse::<i64>().unwrap();
        let unanswered = -balance - paid.parse::<i64>().unwrap();
        assert!(unanswered == 0 || unanswered == price, "{line}: {balance}");
        // No old intent may hold the account, nor count against its floor.
        let legs = [post(payer, -1, Some(balance - 1)), post("busy-shop", 1, None)];
        cluster.client.transact(legs, "").await.unwrap();
    }
    cluster.shell("audit").await.succeeds();
}

/// Some copies had applied an old entry before the upgrade, and others apply it now. Each must get the same result.
async fn assert_copies_agree(cluster: &Cluster) {
    Load::everywhere(cluster).finish().await;
    for group in 0..GROUPS {
        await_all_alike(cluster, &holders(cluster, group).await, group).await;
    }
    for counter in ["scrub_damaged_total", "damaged_copies"] {
        assert_eq!(total(cluster, counter).await, 0, "{counter}");
    }
    assert_eq!(cluster.inspect(1).await.cluster_version, u32::from(Versions::BASE));
}

/// Adds to the release's series of backups, before and after new writes, and restores that.
async fn continue_series(cluster: Cluster, series: &str, ledger: &str) {
    let series = unpack(series).await;
    let said = run(cluster.command("backup").arg(series.path())).await.succeeds();
    assert!(said.starts_with("Backup 000003-") && !said.contains("; 0 groups"), "{said}");

    assert_copies_agree(&cluster).await;
    run(cluster.command("backup").arg(series.path())).await.succeeds();
    let (expected, cluster) = (export(&cluster).await, replace(cluster, 3, 7).await);
    run(cluster.command("restore --no-wait").arg(series.path())).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
    assert_holds(&cluster, ledger).await;
}

#[tokio::test]
async fn disks_of_0_3_0_that_were_killed_amid_payments_open_whole_and_their_series_goes_on() {
    let cluster = start_on_sample("disks-10-killed", &[]).await;
    assert_holds(&cluster, OF_0_3_0).await;
    assert_payments_ended(&cluster, "disks-10-killed", 1).await;
    continue_series(cluster, "backup-2-of-disks-10", OF_0_3_0).await;
}

#[tokio::test]
async fn disks_of_0_3_1_that_were_stopped_open_whole_and_their_series_goes_on() {
    let cluster = start_on_sample("disks-0.3.1-stopped", &[]).await;
    assert_holds(&cluster, OF_0_3_1).await;
    // A payment's key outlasts the upgrade, so this pays nothing.
    let repeat = "transfer still-0 shop 3 --fee fees 1 --floor 0 --memo Th\u{e9} --key order-2-0";
    cluster.shell(repeat).await.succeeds();
    continue_series(cluster, "backup-2-of-disks-0.3.1", OF_0_3_1).await;
}

#[tokio::test]
async fn disks_of_0_3_1_that_were_killed_with_payments_undecided_open_whole() {
    let mut cluster = start_on_sample("disks-0.3.1-killed", &[]).await;
    assert_payments_ended(&cluster, "disks-0.3.1-killed", 3).await;
    assert_copies_agree(&cluster).await;
    // The log now holds entries of both releases.
    cluster.restart_all().await;
    assert_holds(&cluster, OF_0_3_1).await;
}

#[tokio::test]
async fn the_moves_the_keys_and_a_cursor_of_0_3_1_go_on() {
    let cluster = start_on_sample(MOVING, &[]).await;
    for group in (0..=20).filter(|&it| it != 10) {
        until("it has left node 1", async || !holders(&cluster, group).await.contains(&1)).await;
    }

    // Each payer sends its last acknowledged payment again, and the one that was under way twice.
    let mut payments = 0;
    for line in fs::read_to_string(format!("{SAMPLES}/{MOVING}.acknowledged")).unwrap().lines() {
        let (payer, paid) = line.split_once(' ').unwrap();
        let count = paid.parse::<usize>().unwrap() / 3;
        for order in [count - 1, count, count] {
            let terms = "busy-shop 2 --fee busy-fees 1 --no-floor";
            cluster
                .shell(&format!("transfer {payer} {terms} --key order-{order}"))
                .await
                .succeeds();
        }
        let balance = cluster.shell(&format!("get {payer} balance")).await.succeeds();
        assert_eq!(balance, format!("-{}\n", 3 * (count + 1)), "{payer}");
        payments += count + 1;
    }

    // The cursor is from just before the first of those payments.
    let (cursor, through) = (cluster.path("cursor"), now(&cluster).await);
    fs::copy(format!("{SAMPLES}/{MOVING}.cursor"), &cursor).unwrap();
    let line = format!("changes --cursor-file {} --through {through}", cursor.display());
    let changes = into_file(&cluster, &line).await.succeeds();
    assert_eq!(BTreeSet::from_iter(changes.lines()).len(), 3 * payments);
}

/// The first kills meet the directory's new format, the cluster's new version and its first clock.
#[tokio::test]
async fn crashes_throughout_the_upgrade_from_0_3_1_lose_nothing() {
    let mut cluster = stopped_on_sample(MOVING, &["--scrub-every=0s"]).await;
    crash_during_starts(&mut cluster).await;
    // The scrubber now has the imported balances moved to where they stay in memory.
    cluster.nodes.set_node_arguments(vec!["--scrub-every=5s".into()]);
    cluster.restart_all().await;
    until("that begins", async || total(&cluster, "balance_promotions_total").await > 0).await;
    cluster.restart_all().await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.reconnect().await;

    for number in 0..300 {
        let balance = cluster.client.get(format!("busy-imported-{number}"), "balance").await;
        assert_eq!(balance.unwrap(), Some(number.to_string().into()));
    }
    let imported: i64 = (0..300).sum();
    cluster.shell(&format!("add busy-bank balance -{imported}")).await.succeeds();
    assert_holds(&cluster, OF_0_3_1).await;
    assert_payments_ended(&cluster, MOVING, 3).await;
    assert_copies_agree(&cluster).await;
}

/// Their logs hold entries of cluster versions 9 and 10, and the edit of the map that raised the version.
#[tokio::test]
async fn disks_that_0_3_1_had_upgraded_just_before_they_were_killed_open_whole() {
    let cluster = start_on_sample("disks-0.3.1-upgraded", &[]).await;
    assert_holds(&cluster, OF_0_3_0).await;
    assert_payments_ended(&cluster, "disks-0.3.1-upgraded", 3).await;
    assert_copies_agree(&cluster).await;
}

#[tokio::test]
async fn a_backup_by_version_0_3_0_is_restored_whole() {
    restore("backup-2-of-disks-10", OF_0_3_0).await;
}

#[tokio::test]
async fn a_backup_by_version_0_3_1_is_restored_whole() {
    restore("backup-2-of-disks-0.3.1", OF_0_3_1).await;
}

async fn restore(series: &str, ledger: &str) {
    let (series, cluster) = (unpack(series).await, Cluster::start(3).await);
    run(cluster.command("restore --no-wait").arg(series.path())).await.succeeds();
    assert_holds(&cluster, ledger).await;
}
