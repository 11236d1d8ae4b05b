//! The upgrade from version 0.3.0: its disks, its backups, and its own program beside this one.

use crate::{
    backup::{export, replace},
    feed::{follow_until, now, read_all, span, trade},
    formats::{SAMPLES, exported_from, start_on_sample, unpack},
    harness::{Cluster, GROUPS, Load, Move, Payments, QUILLMARK, TIMEOUT, find, run},
    scrub::{await_all_alike, holders, total},
};
use quillmark_model::Versions;
use std::{collections::BTreeSet, env, fs};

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

    cluster.shell("cluster upgrade").await.succeeds();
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

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a build of version 0.3.0, which `scripts/test long upgrade` makes"]
async fn a_cluster_of_the_last_release_rolls_forward_and_back_under_payments_a_feed_and_faults() {
    let released = env::var("QUILLMARK_RELEASED").expect("QUILLMARK_RELEASED names that program");
    let mut cluster = Cluster::launch(4, |it| it.binary = released.clone().into()).await;
    let (end, consumer) = follow_until(&cluster);
    Payments::around(&mut cluster, async |cluster, payments| {
        let load = Load::everywhere(cluster);
        for (round, program) in (0..).zip([QUILLMARK, &released, QUILLMARK]) {
            cluster.nodes.set_binary(program.into());
            for node in 1..=4 {
                // The others are killed.
                if (node + round) % 2 == 0 {
                    assert!(cluster.nodes.terminate(node, TIMEOUT).await.unwrap().success());
                }
                cluster.restart(node).await;
                cluster.shell("cluster wait").await.succeeds();
                trade(cluster, node).await;
                let group = u64::from(15 * (node - 1) + round);
                let all = async || Some(holders(cluster, group).await).filter(|it| it.len() == 3);
                let nodes = find("the restarted replica shows its role", all).await;
                let spare = (1..=4).find(|it| !nodes.contains(it)).unwrap();
                Move::new(&[group], nodes[0], spare).finish(cluster).await;
                if (round, node) == (0, 1) {
                    // Only nodes that cannot confirm their maps are left.
                    cluster.nodes.pause(node).unwrap();
                    // It may wait out its own timeout for that node.
                    let backup = cluster.command("backup").arg(cluster.path("series")).output();
                    let output = tokio::time::timeout(4 * TIMEOUT, backup).await.unwrap().unwrap();
                    assert!(output.status.success(), "{output:?}");
                    cluster.nodes.resume(node).unwrap();
                    cluster.shell("cluster wait").await.succeeds();
                }
                let days = 2 + 4 * round + node;
                cluster.shell(&format!("history keep {days}d")).await.succeeds();
                run(cluster.command("backup").arg(cluster.path("series"))).await.succeeds();
                payments.advance().await;
                payments.assert_conserved(cluster).await;
            }
        }
        assert_eq!(cluster.inspect(1).await.cluster_version, u32::from(Versions::FIRST));
        assert!(cluster.shell("cluster upgrade").await.succeeds().contains("now at version"));
        payments.advance().await;
        cluster.restart(1).await;
        load.advance().await;
        load.finish().await;
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    let through = now(&cluster).await;
    end.send(through).unwrap();
    let live = tokio::time::timeout(TIMEOUT, consumer).await.unwrap().unwrap();
    assert!(read_all(&cluster, span(0, through)).await == Ok(live));
    for group in 0..GROUPS {
        await_all_alike(&cluster, &holders(&cluster, group).await, group).await;
    }
    assert_eq!(total(&cluster, "scrub_damaged_total").await, 0);
    cluster.shell("audit").await.succeeds();
}
