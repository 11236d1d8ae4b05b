//! Bug 960. Another node stops just as copies that have failed their verifications are to be replaced.

use crate::harness::{Cluster, account_in, until};
use crate::scrub::{alter, await_all_alike};
use futures::future::join_all;
use quillmark_proto::{
    CopyReport, Op,
    copy_report::{Finding, Standing},
};
use std::{fs, ops::Range, time::Duration};

/// Each node leads some of them.
const DAMAGED: Range<u64> = 0..6;

async fn damage_node_1() -> Cluster {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    for group in DAMAGED {
        let put = [Op::put("key", "value")];
        cluster.client.execute(account_in(group, "shop"), put).await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
        alter(&cluster, 1, group).await;
    }
    cluster
}

/// Only once, so that the repair must remember it.
async fn verify_node_1(cluster: &Cluster) {
    join_all(DAMAGED.map(|group| cluster.scrub(1, group))).await;
}

/// A copy is either replaced or mended in place, and the log must say which.
async fn await_repairs_without_node_2(cluster: &Cluster) {
    for group in DAMAGED {
        let end = match await_all_alike(cluster, &[1, 3], group).await[0].copy {
            0 => "is mended with borrowed records",
            _ => "has replaced this node's unfit copy",
        };
        let says_so = |line: &str| {
            line.contains(end) && line.split(' ').any(|it| it == format!("group={group}"))
        };
        let log = || fs::read_to_string(cluster.nodes.log_path(1)).unwrap();
        until("the log has the repair's end", async || log().lines().any(says_so)).await;
    }
}

#[tokio::test]
async fn a_repair_ends_though_a_node_that_it_asks_falls_silent() {
    let mut cluster = damage_node_1().await;
    cluster.pause(2).await;
    verify_node_1(&cluster).await;
    await_repairs_without_node_2(&cluster).await;
}

#[tokio::test]
async fn a_repair_ends_though_a_node_stops_once_the_copy_is_out_of_service() {
    let mut cluster = damage_node_1().await;
    cluster.withhold_snapshots(&[2, 3], true).await;
    verify_node_1(&cluster).await;
    let is_past =
        |it: CopyReport| it.standing() == Standing::Stopped || it.finding() == Finding::Sound;
    for group in DAMAGED {
        until("it is out of service", async || is_past(cluster.hashed_copy(1, group).await)).await;
    }
    cluster.nodes.terminate(2, Duration::from_secs(60)).await.unwrap();
    cluster.withhold_snapshots(&[3], false).await;
    await_repairs_without_node_2(&cluster).await;
}
