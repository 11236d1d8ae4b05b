//! Behind a proxy, a write may not take the fresh id that it is offered. So the next ones ask for theirs first.

use super::{
    connected, drivers,
    proxies::{pass_on, proxy},
    retries::{
        connected_to_three,
        fake::{Act, FakeCluster},
    },
};
use crate::harness::{Cluster, request, scratch, until};
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_client::Op;
use quillmark_proto::{Refusal, Request, reply::Outcome, unix_micros};
use serde_json::json;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// For a call that is meant to run out of time.
const BRIEF: Duration = Duration::from_secs(10);
const ISSUED: [u8; 8] = [0xf0; 8];

#[tokio::test(flavor = "multi_thread")]
async fn after_an_indirect_offer_writes_get_their_ids_by_requests_that_cannot_write() {
    let cluster = Cluster::start(3).await;
    let runs = join_all(drivers().map(async |it| {
        let copies = Arc::new(Mutex::new(Vec::new()));
        let seen = copies.clone();
        let fake = FakeCluster::start(move |_, copy| {
            seen.lock().push(copy.clone());
            let offer = Refusal::forgotten(&[&copy.request_id[..8], &ISSUED].concat());
            match copy.request_id.ends_with(&ISSUED) {
                true => Act::Commit,
                false => Act::Refuse(Refusal { indirect: true, ..offer }),
            }
        });
        let (it, mut endings) = (connected_to_three(it, &fake, BRIEF).await, Vec::new());
        for value in ["1", "2", "3"] {
            let outcome = it.call(&json!(["put", "alice", "k", value])).await;
            endings.push(outcome.map_or_else(|it| it.error[0].clone(), |_| json!("done")));
        }
        ((it.to_string(), endings), copies.lock().clone())
    }));
    let (endings, copies): (Vec<_>, Vec<Vec<Request>>) = runs.await.into_iter().unzip();
    assert!(endings.iter().all(|it| it.1 == ["OutcomeUnknown", "done", "done"]), "{endings:?}");

    let writes = ["1", "2", "3"].map(|value| vec![Op::put("k", value)]);
    for ((it, _), copies) in endings.iter().zip(copies) {
        let sent = copies.iter().filter(|it| writes.contains(&it.ops));
        assert_eq!(BTreeSet::from_iter(sent.map(|it| &it.request_id)).len(), 3, "{it}");
        for ops in &writes[1..] {
            let write = copies.iter().find(|it| it.ops == *ops).unwrap();
            let asked = copies.iter().find(|it| it.request_id[..8] == write.request_id[..8]);
            let Request { account, ops, deadline_unix_micros, .. } = asked.unwrap();
            assert_eq!(account, "alice", "{it}");
            assert_eq!(*deadline_unix_micros, write.deadline_unix_micros, "{it}");
            let again = request("alice", ops.clone());
            assert!(again.writes(), "{it}: a read is offered no id");
            let outcome = cluster.client.request(again).await.outcome;
            assert!(matches!(outcome, Some(Outcome::Aborted(_))), "{it}: {outcome:?}");
            let key = "quillmark/fresh-id";
            assert_eq!(ops[..2], [Op::expect_missing(key), Op::expect(key, "0")], "{it}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_behind_a_proxy_run_after_a_restore_that_did_not_wait() {
    let (old, cluster, directory) = (Cluster::start(3).await, Cluster::start(3).await, scratch());
    let node = cluster.address(1);
    let nowhere = tokio::net::TcpSocket::new_v4().unwrap();
    nowhere.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let shown = Some(nowhere.local_addr().unwrap().to_string());
    let address = [proxy((node.clone(), shown), "Execute", move |call| {
        let node = node.clone();
        async move { pass_on(call, &node).await }
    })];
    let clients = join_all(drivers().map(|it| connected(it, &address, BRIEF, None))).await;
    let mut write = request("shop", [Op::add("balance", 5, None)]);
    write.deadline_unix_micros = unix_micros() + 59_000_000;
    assert_eq!(old.client.request(write).await.refusal(), None);
    old.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    join_all(clients.iter().map(async |it| {
        // The first attempt is left in doubt, and teaches the client to ask for ids.
        let first = json!(["put", it.to_string(), "first", "v"]);
        until("a write is done", async || it.call(&first).await.is_ok()).await;
        it.ok(json!(["add", it.to_string(), "count", "1"])).await;
        it.ok(json!(["add", it.to_string(), "count", "1"])).await;
        assert_eq!(cluster.client.get(it.to_string(), "count").await, Ok(Some("2".into())), "{it}");
    }))
    .await;
}
