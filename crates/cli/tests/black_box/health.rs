//! The health tools say that all is well when it is, and only then.

use crate::harness::{
    Cluster, Filling, GROUPS, Load, TIMEOUT, UNTHROTTLED, account_in, find, until,
};
use quillmark_proto::{Census, GetCensusRequest, InjectFaultRequest};
use serde_json::Value;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, BufReader};

/// The counts that `status` gives, unavailable first, once its exit code is seen to follow them.
async fn counts(cluster: &Cluster) -> (u64, u64) {
    let output = cluster.command("status --json").output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let count = |name: &str| report[name].as_u64().unwrap();
    assert_eq!(output.status.success(), report["verdict"] != "unavailable", "{report}");
    assert!(count("groups_unavailable") == 0 || !output.status.success(), "{report}");
    (count("groups_unavailable"), count("groups_under_replicated"))
}

async fn await_counts(cluster: &Cluster, expected: (u64, u64)) {
    let what = format!("the counts are {expected:?}");
    until(&what, async || counts(cluster).await == expected).await;
}

/// The codes of `/livez`, `/healthz` and `/readyz`.
async fn probes(cluster: &Cluster, node: u32) -> [u16; 3] {
    let code = async |path| {
        let (code, body) = cluster.http_get(node, path).await;
        // Shown only if the test fails.
        eprint!("{path} on node {node}: {body}");
        code
    };
    [code("/livez").await, code("/healthz").await, code("/readyz").await]
}

/// `cluster wait` must go on waiting until it has complained in these words.
pub(crate) async fn wait_complains(cluster: &Cluster, words: &str) {
    let mut wait = cluster.command("cluster wait").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(wait.stderr.take().unwrap()).lines();
    let complaint = async {
        while !lines.next_line().await.unwrap().expect("it stopped waiting").contains(words) {}
    };
    tokio::time::timeout(TIMEOUT, complaint).await.expect("it did not complain");
}

/// How many groups have replicas on exactly `count` of `nodes`.
fn groups_on(cluster: &Cluster, count: usize, nodes: &[u32]) -> u64 {
    let map = cluster.client.map();
    let shared = |group| map.nodes_of(group).iter().filter(|node| nodes.contains(node)).count();
    (0..GROUPS).filter(|&group| shared(group) == count).count() as u64
}

#[tokio::test]
async fn entries_in_flight_are_not_taken_for_lag() {
    let cluster = Cluster::start_with(3, &["--inject-fsync-delay=2ms"]).await;
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.shell("cluster wait").await.succeeds();
    await_counts(&cluster, (0, 0)).await;
    until("every probe succeeds", async || probes(&cluster, 3).await == [200; 3]).await;
    load.finish().await;
}

#[tokio::test]
async fn a_total_outage_fails_everything_but_liveness() {
    let mut cluster = Cluster::start(3).await;
    await_counts(&cluster, (0, 0)).await;
    cluster.kill(1).await;
    cluster.kill(2).await;

    // At once, before node 3 can have missed a heartbeat.
    assert_eq!(probes(&cluster, 3).await, [200, 503, 503]);
    assert_eq!(counts(&cluster).await, (GROUPS, 0));
    cluster.shell("status").await.fails_with("60 of 60 groups cannot serve");
    wait_complains(&cluster, "Nodes that do not answer: 1, 2").await;
    let metrics = cluster.http_get(3, "/metrics").await.1;
    assert!(metrics.contains("\nquillmark_groups_unavailable 61\n"), "{metrics}");
}

#[tokio::test]
async fn a_partial_outage_is_counted_exactly() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill(5).await;
    assert_eq!(cluster.http_get(2, "/readyz").await.0, 503);
    await_counts(&cluster, (0, groups_on(&cluster, 1, &[5]))).await;
    until("it serves", async || probes(&cluster, 2).await == [200, 200, 503]).await;

    cluster.kill(4).await;
    let expected = (groups_on(&cluster, 2, &[4, 5]), groups_on(&cluster, 1, &[4, 5]));
    await_counts(&cluster, expected).await;

    cluster.restart(4).await;
    cluster.restart(5).await;
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(counts(&cluster).await, (0, 0));
}

/// Two nodes of three are up and hear each other, and the leaders believe they have a majority.
#[tokio::test]
async fn a_restarted_node_that_waits_for_an_absent_one_is_no_help() {
    let mut cluster = Cluster::start(3).await;
    await_counts(&cluster, (0, 0)).await;
    cluster.kill(3).await;
    await_counts(&cluster, (0, GROUPS)).await;
    cluster.restart(2).await;

    assert_eq!(counts(&cluster).await, (GROUPS, 0));
    for node in [1, 2] {
        assert_eq!(probes(&cluster, node).await, [200, 503, 503]);
    }
    wait_complains(&cluster, "Nodes that are awaited: 3").await;

    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    for node in 1..=3 {
        let census =
            cluster.connect(node).await.admin().get_census(GetCensusRequest::default()).await;
        let Census { awaited, conditions, .. } = census.unwrap().into_inner();
        let silent = conditions["recovering"] + conditions["joining"];
        assert!(awaited.is_empty() && silent == 0, "too soon for node {node}: {conditions:?}");
    }
    assert_eq!(probes(&cluster, 1).await[..2], [200; 2]);

    // About now the two take their leaderships back, and a group that is changing hands fails `/readyz`.
    for group in 0..GROUPS {
        cluster.await_leader(cluster.client.map().nodes_of(group)[0], group).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    assert_eq!(probes(&cluster, 1).await, [200; 3]);
}

#[tokio::test]
async fn a_node_that_is_cut_off_from_its_peers_holds_no_copy_that_counts() {
    let cluster = Cluster::launch(3, |options| options.proxied = true).await;
    for other in [2, 3] {
        cluster.nodes.network().cut(1, other);
        cluster.nodes.network().cut(other, 1);
    }
    await_counts(&cluster, (0, GROUPS)).await;
    assert_eq!(cluster.http_get(1, "/readyz").await.0, 503);
    cluster.nodes.network().heal_all();
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_replica_that_lags_on_a_live_node_is_counted() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let delay_syncs = async |sync_delay_micros| {
        let fault = InjectFaultRequest { sync_delay_micros, ..InjectFaultRequest::default() };
        cluster.connect(3).await.admin().inject_fault(fault).await.unwrap();
    };
    await_counts(&cluster, (0, 0)).await;
    let account = account_in(cluster.group_led_by(1), "a");
    delay_syncs(600_000).await;
    find("one group is short of a copy", async || {
        cluster.client.put(account.clone(), "key", "value").await.unwrap();
        // Such a disk soon counts against all its groups, so only the leader's census singles this one out.
        let census = cluster.connect(1).await.admin().get_census(GetCensusRequest::default()).await;
        let short = census.unwrap().into_inner().conditions["leading_short"];
        (short == 1 && cluster.http_get(1, "/readyz").await.0 == 503).then_some(())
    })
    .await;
    delay_syncs(0).await;
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn readiness_waits_for_a_copy_that_is_under_way() {
    let mut cluster = Cluster::start_with(3, &[UNTHROTTLED]).await;
    let group = cluster.group_led_by(1);
    cluster.kill(3).await;
    let missed = Filling::write(&cluster, group, 200).await;
    let committed = cluster.status(1, &[group]).await.described[0].applied;
    cluster.restart(3).await;

    until("node 3 is ready", async || cluster.http_get(3, "/readyz").await.0 == 200).await;
    assert!(cluster.status(3, &[group]).await.described[0].applied >= committed);
    cluster.kill(1).await;
    missed.verify(&cluster).await;
}
