//! One node's clock is wrong.

use crate::harness::{Cluster, GROUPS, account_in, pipeline, request, until};
use crate::health::wait_complains;
use futures::future::try_join_all;
use quillmark_client::{Client, Clock, Op, Options};
use quillmark_proto::{ListAccountsRequest, Request, refusal::Reason, unix_micros};
use std::{sync::Arc, time::Duration};

async fn await_complaint(cluster: &Cluster, complaint: &str) {
    let says_so = async || {
        let (code, text) = cluster.http_get(2, "/readyz").await;
        code != 200 && text.contains(complaint)
    };
    until("health says so", says_so).await;
}

#[tokio::test]
async fn a_node_that_starts_with_a_wrong_clock_refuses_no_sound_request_for_good() {
    let mut cluster = Cluster::start_with_clocks(3).await;
    let read = || request("shop", [Op::get("k")]);
    for seconds in [-120, 120] {
        // So that it has no clock to compare its own with.
        cluster.pause(2).await;
        cluster.pause(3).await;
        cluster.set_clock(1, seconds);
        cluster.restart(1).await;
        let node = cluster.connect(1).await;
        let reply = pipeline(&node, read()).await.unwrap();
        assert_eq!(reply.refusal().map(|it| it.reason()), Some(Reason::Busy));
        let status = node.ledger().execute(read()).await.unwrap_err();
        assert_eq!(status.code(), tonic::Code::ResourceExhausted);

        [2, 3].into_iter().for_each(|other| cluster.nodes.resume(other).unwrap());
        until("it forwards", async || node.ledger().execute(read()).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_node_whose_clock_is_wrong_goes_by_the_others_and_health_says_so() {
    let cluster = Cluster::start_with_clocks(3).await;
    let node = cluster.connect(1).await;
    for (seconds, complaint) in
        [(-120, "node 1: its clock is behind"), (120, "node 1: its clock is ahead")]
    {
        cluster.set_clock(1, seconds);
        await_complaint(&cluster, complaint).await;
        until("it leads nothing", async || cluster.status(1, &[]).await.leaders == 0).await;

        let write = || request(&account_in(cluster.group_led_by(1), "shop"), [Op::put("k", "v")]);
        let late = Request { deadline_unix_micros: unix_micros() - 20_000_000, ..write() };
        let reply = pipeline(&node, late).await.unwrap();
        assert_eq!(reply.refusal().map(|it| it.reason()), Some(Reason::Expired));
        // It forwards these, and works out the second's deadline itself.
        until("a write is forwarded", async || node.ledger().execute(write()).await.is_ok()).await;
        let bare = || Request { deadline_unix_micros: 0, request_id: <_>::default(), ..write() };
        until("so is a bare one", async || node.ledger().execute(bare()).await.is_ok()).await;
        let list = async || node.accounts().list(ListAccountsRequest::default()).await.is_ok();
        until("it lists the accounts", list).await;
        let put = |group| cluster.client.put(account_in(group, "shop"), "k", "v");
        try_join_all((0..GROUPS).map(put)).await.unwrap();

        let says_so = async || cluster.http_get(1, "/healthz").await.1.contains(complaint);
        until("/healthz says so", says_so).await;
        let says_so = async || {
            let status = cluster.shell("status").await;
            status.is_success() && status.succeeds().contains(complaint)
        };
        until("status says so", says_so).await;
        wait_complains(&cluster, complaint).await;
        assert!(cluster.http_get(1, "/metrics").await.1.contains("quillmark_clock_wrong 1"));
    }

    cluster.set_clock(1, 0);
    until("it leads again", async || cluster.status(1, &[]).await.leaders > 0).await;
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_node_without_replicas_goes_by_the_other_clocks_and_is_named() {
    let mut cluster = Cluster::start_with_clocks(5).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let node = cluster.nodes.add_node().await.unwrap();
    let entry = cluster.nodes.file().node(node).unwrap();
    let add = format!("cluster add --client {} --peer {}", entry.client, entry.peer);
    cluster.shell(&add).await.succeeds();
    cluster.set_clock(node, 120);
    let is_named = async || {
        let said = cluster.command("status").output().await.unwrap().stdout;
        String::from_utf8_lossy(&said).contains("node 6: its clock is ahead")
    };
    until("status names it", is_named).await;
    let (connection, read) = (cluster.connect(node).await, || request("shop", [Op::get("k")]));
    until("it forwards", async || connection.ledger().execute(read()).await.is_ok()).await;
    assert_eq!(cluster.status(node, &[]).await.replicas, 0);
}

#[tokio::test]
async fn a_client_whose_own_clock_is_wrong_is_told_so() {
    let cluster = Cluster::start(3).await;
    let behind = Clock(Arc::new(|| unix_micros() - 100_000_000));
    let ahead = Clock(Arc::new(|| unix_micros() + 100_000_000));
    for (clock, words) in [(behind, "clock is behind"), (ahead, "clock is ahead")] {
        let options = Options { clock, timeout: Duration::from_secs(30), ..Options::default() };
        let client = Client::connect([cluster.address(1)], options).await.unwrap();
        let error = client.add("a", "n", 1, None).await.unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}
