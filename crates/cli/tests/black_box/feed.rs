//! The change feed, and expiry.

use crate::harness::{Cluster, GROUPS, Load, TIMEOUT, account_in, find, run, until};
use crate::python::python;
use crate::transactions::post;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::future::join_all;
use quillmark_client::{Error, FeedError, NodeConnection, Op};
use quillmark_proto::{
    Change, ExpireRequest, FeedMessage, FollowRequest, Statement, account_hash,
    follow_request::Start,
};
use quillmark_tls::{Identity, Role};
use serde_json::Value;
use std::{collections::BTreeMap, time::Duration};
use tokio::{process::Command, sync::watch, task::JoinHandle, time::timeout};
use tonic::Code;

/// Each account's changes, without repeats.
type Histories = BTreeMap<Bytes, Vec<Change>>;

pub(crate) fn span(after: u64, through: u64) -> FollowRequest {
    FollowRequest { start: Some(Start::After(after)), through, ..FollowRequest::default() }
}

fn take_in(histories: &mut Histories, changes: Vec<Change>, watermark: u64) {
    for change in changes {
        let history = histories.entry(change.account.clone()).or_default();
        let order = |it: &Change| (it.time, it.request_id.clone());
        match history.binary_search_by_key(&order(&change), order) {
            Ok(place) => assert_eq!(history[place], change),
            Err(place) => {
                assert!(place == history.len() && change.time > watermark, "{change:?} is late");
                history.push(change);
            }
        }
    }
}

pub(crate) async fn read_all(
    cluster: &Cluster,
    request: FollowRequest,
) -> Result<Histories, FeedError> {
    let (mut feed, mut histories, mut watermark) =
        (cluster.client.follow(request), Histories::new(), 0);
    let read = async {
        while let Some(batch) = feed.next().await? {
            take_in(&mut histories, batch.changes, watermark);
            watermark = batch.watermark;
        }
        Ok(())
    };
    timeout(TIMEOUT, read).await.expect("the watermark stands still").map(|()| histories)
}

/// A consumer from the beginning, which ends at the watermark that it is sent.
pub(crate) fn follow_until(cluster: &Cluster) -> (watch::Sender<u64>, JoinHandle<Histories>) {
    let mut feed = cluster.client.follow(FollowRequest::default());
    let (end, ended) = watch::channel(u64::MAX);
    let consumer = tokio::spawn(async move {
        let (mut histories, mut watermark) = (Histories::new(), 0);
        while watermark < *ended.borrow() {
            let batch = feed.next().await.unwrap().unwrap();
            take_in(&mut histories, batch.changes, watermark);
            watermark = batch.watermark;
        }
        histories
    });
    (end, consumer)
}

pub(crate) async fn now(cluster: &Cluster) -> u64 {
    find("there is a time", async || cluster.client.now().await.ok()).await.time
}

async fn total(cluster: &Cluster, counter: &str) -> u64 {
    join_all((1..=3).map(|node| cluster.inspect(node)))
        .await
        .iter()
        .map(|it| it.counters[counter])
        .sum()
}

/// A plain write with a long value in every group, and a payment from each.
pub(crate) async fn trade(cluster: &Cluster, round: u32) {
    let one = async |group| {
        let ops = [Op::put("note", format!("{round:0100}")), Op::add("count", 1, None)];
        cluster.client.execute(account_in(group, "plain"), ops).await.unwrap();
        let legs = [post(&account_in(group, "payer"), -1, None), post("shop", 1, None)];
        cluster.client.transact(legs, "tea").await.unwrap();
    };
    join_all((0..GROUPS).map(one)).await;
}

#[tokio::test]
async fn a_ledger_rebuilt_from_the_feed_through_failures_equals_the_export() {
    let mut cluster = Cluster::start(4).await;
    let (end, consumer) = follow_until(&cluster);
    let load = Load::everywhere(&cluster);
    for node in 1..=3 {
        trade(&cluster, node).await;
        match node {
            1 => cluster.nodes.terminate(node, Duration::from_secs(10)).await.map(drop).unwrap(),
            _ => cluster.kill(node).await,
        }
        load.advance().await;
        cluster.restart(node).await;
        cluster.shell("cluster wait").await.succeeds();
    }
    load.finish().await;
    let through = now(&cluster).await;
    end.send(through).unwrap();
    let live = timeout(TIMEOUT, consumer).await.unwrap().unwrap();

    let mut rebuilt = BTreeMap::new();
    for (change, key) in
        live.values().flatten().flat_map(|it| it.keys.iter().map(move |key| (it, key)))
    {
        rebuilt.insert((change.account.clone(), key.key.clone()), key.value.clone());
    }
    rebuilt.retain(|_, value| value.is_some());
    let export = cluster.shell("export").await.succeeds();
    let exported = export.lines().map(|line| {
        let line: Value = line.parse().unwrap();
        let field = |name: &str| match line[format!("{name}_base64")].as_str() {
            Some(text) => Bytes::from(BASE64_STANDARD.decode(text).unwrap()),
            None => Bytes::from(line[name].as_str().unwrap().to_owned()),
        };
        ((field("account"), field("key")), Some(field("value")))
    });
    assert!(rebuilt == exported.collect());

    let mut shared = Histories::new();
    for share in (0..3).map(|place| FollowRequest { through, ..FollowRequest::for_share(place, 3) })
    {
        let share = FollowRequest { first_hash: share.first_hash / 8 * 7, ..share };
        let hashes = share.first_hash..=share.last_hash.unwrap();
        let part = read_all(&cluster, share).await.unwrap();
        assert!(part.keys().all(|it| hashes.contains(&account_hash(it))));
        shared.extend(part);
    }
    assert!(shared == live);
}

#[tokio::test]
async fn a_consumer_that_keeps_up_has_no_history_read_and_wakes_no_idle_group() {
    let cluster = Cluster::start(3).await;
    let (mut feed, mut changes) = (cluster.client.follow(FollowRequest::default()), 0);
    for round in 0..4 {
        let time = now(&cluster).await;
        until("the watermark passes", async || {
            let batch = feed.next().await.unwrap().unwrap();
            changes += batch.changes.len();
            batch.watermark >= time
        })
        .await;
        assert_eq!(changes, round);
        cluster.client.add("alice", "balance", 1, None).await.unwrap();
    }
    assert_eq!(
        total(&cluster, "feed_reads_total").await + total(&cluster, "feed_entries_total").await,
        0
    );
}

#[tokio::test]
async fn a_cut_adds_no_entry_to_an_idle_group() {
    let cluster = Cluster::start(3).await;
    trade(&cluster, 0).await;
    let logged = async || {
        let copies = join_all((0..GROUPS).map(|group| cluster.copy(1, group))).await;
        Vec::from_iter(copies.iter().map(|it| it.logged))
    };
    // The last writes are followed by a few entries of their own.
    until("an export leaves every log as it was", async || {
        let before = logged().await;
        let lines = cluster.shell("export").await.succeeds().lines().count();
        assert_eq!(lines as u64, 3 * GROUPS + 1);
        logged().await == before
    })
    .await;
}

#[tokio::test]
async fn a_backups_hold_stops_expiry_at_its_time() {
    let cluster = Cluster::start(3).await;
    let write =
        async || cluster.client.execute("alice", [Op::add("n", 1, None)]).await.unwrap().time;
    let (held, last) = (write().await, write().await);
    cluster.client.hold_history(held).await.unwrap();
    cluster.shell(&format!("history expire --through {last} --yes")).await.succeeds();
    let at = async |time| cluster.client.get_at("alice", "n", time).await;
    until("the first change expires", async || at(held - 1).await == Err(Error::TooOld)).await;
    assert_eq!(at(held).await, Ok(Some("1".into())));
}

#[tokio::test]
async fn the_example_loads_sqlite_exactly_once_through_a_kill_and_repeats() {
    let cluster = Cluster::start(3).await;
    let database = cluster.path("changes.db");
    let example = || {
        let mut command = python("examples/load_sqlite.py");
        command.arg(cluster.address(1)).arg(&database).kill_on_drop(true);
        command
    };
    let sql = async |statement: &str| {
        let script = "import sqlite3, sys; \
                      print(*sqlite3.connect(sys.argv[1], isolation_level=None).execute(sys.argv[2]))";
        let mut command = Command::new(example().as_std().get_program());
        let output = command.args(["-c", script]).arg(&database).arg(statement).output().await;
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let totals = "SELECT count(*), sum(delta) FROM complete";
    let after = |rounds: u64| format!("({}, {})\n", 4 * rounds * GROUPS, rounds * GROUPS);
    let mut first = example().spawn().unwrap();
    trade(&cluster, 0).await;
    until("it has loaded those", async || sql(totals).await == after(1)).await;
    first.kill().await.unwrap();
    trade(&cluster, 1).await;
    let through = format!("--through={}", now(&cluster).await);
    for _ in 0..2 {
        run(example().arg(&through)).await.succeeds();
        assert_eq!(sql(totals).await, after(2));
        // Every change then comes again.
        sql("DELETE FROM progress").await;
    }
}

#[tokio::test]
async fn expiry_takes_plain_changes_in_time_and_payments_when_asked_and_leaves_no_gap() {
    let mut cluster = Cluster::start(3).await;
    let plain = account_in(0, "plain");
    trade(&cluster, 0).await;
    let kept = async |cluster: &Cluster, account: &str| {
        let wanted = Statement { limit: 1000, ..Statement::default() };
        let page = cluster.client.statement_page(account.to_owned(), wanted).await.unwrap();
        (page.after, page.changes)
    };
    // Its first change has only made keys, and would not expire by age alone.
    let written = cluster.client.execute(plain.clone(), [Op::delete("note")]).await.unwrap().time;
    assert_eq!(cluster.client.now().await.unwrap().kept_after, 0);
    assert_eq!(cluster.shell("history keep").await.succeeds(), "24h\n");
    cluster.shell("history keep 1s").await.fails_with("pass --yes");
    cluster.shell("history keep 1s --yes").await.succeeds();
    until("a plain change expires", async || kept(&cluster, &plain).await == (written, vec![]))
        .await;
    cluster.shell("history keep 1h").await.succeeds();
    assert_eq!(cluster.client.get_at(plain.clone(), "count", written).await, Ok(Some("1".into())));
    assert_eq!(cluster.client.get_at(plain, "count", written - 1).await, Err(Error::TooOld));
    let payments = kept(&cluster, "shop").await.1;
    assert_eq!(payments.len() as u64, GROUPS);
    assert!(cluster.client.now().await.unwrap().kept_after >= written);
    let cut = now(&cluster).await;
    assert!(matches!(read_all(&cluster, span(0, cut)).await, Err(FeedError::TooOld(_))));

    let time = cluster
        .client
        .transact([post("bob", -1, None), post("shop", 1, None)], "")
        .await
        .unwrap()
        .time;
    cluster
        .shell("history expire --through 2200-01-01T00:00 --yes")
        .await
        .fails_with("in the future");
    cluster.shell(&format!("history expire --through {cut}")).await.fails_with("pass --yes");
    cluster.shell(&format!("history expire --through {cut} --yes")).await.succeeds();
    until("payments expire", async || kept(&cluster, "shop").await.1.len() == 1).await;
    cluster.restart_all().await;
    assert_eq!(find("it answers", async || cluster.client.now().await.ok()).await.kept_after, cut);
    let lost = payments.last().unwrap().time;
    assert!(matches!(read_all(&cluster, span(lost - 1, time)).await, Err(FeedError::TooOld(_))));
    let rest = read_all(&cluster, span(cut, time)).await.unwrap();
    assert_eq!(rest[&b"shop"[..]][0].keys[0].value, Some((GROUPS + 1).to_string().into()));
    let backup = cluster.path("backup");
    cluster.shell(&format!("backup {}", backup.display())).await.succeeds();
}

#[tokio::test]
async fn a_client_may_follow_but_not_expire_and_bad_requests_are_told_apart() {
    let cluster = Cluster::start_secure().await;
    let credentials = Identity::load(&cluster.path("certs"), Role::Client).unwrap().credentials();
    let node = NodeConnection::open(&cluster.address(1), Some(&credentials)).await.unwrap();
    let time = cluster.client.execute("alice", [Op::put("key", "1")]).await.unwrap().time;
    let (mut stream, mut batches) =
        (node.changes().follow(span(0, time)).await.unwrap().into_inner(), Vec::new());
    while let Some(batch) = stream.message().await.unwrap() {
        batches.push(batch);
    }
    assert_eq!(
        (batches.iter().flat_map(|it| &it.changes).count(), batches.last().unwrap().watermark),
        (1, time)
    );
    let expire = async |node: &NodeConnection, through| {
        node.changes().expire(ExpireRequest { through }).await.unwrap_err().code()
    };
    assert_eq!(expire(&node, time).await, Code::PermissionDenied);
    assert_eq!(expire(&cluster.connect(1).await, u64::MAX).await, Code::InvalidArgument);
    assert_eq!(
        node.admin().ask_feed(FeedMessage::default()).await.unwrap_err().code(),
        Code::PermissionDenied
    );
    for request in [
        FollowRequest { first_hash: 2, last_hash: Some(1), ..FollowRequest::default() },
        FollowRequest { start: Some(Start::Cursor(Bytes::new())), ..FollowRequest::default() },
    ] {
        assert_eq!(node.changes().follow(request).await.unwrap_err().code(), Code::InvalidArgument);
    }
    assert_eq!(read_all(&cluster, span(time, time)).await, Ok(Histories::new()));
    for request in [span(time, time - 1), span(2027, time), span(0, 2027), span(u64::MAX, 0)] {
        assert!(matches!(read_all(&cluster, request).await, Err(FeedError::Invalid(_))));
    }
    assert_eq!(expire(&cluster.connect(1).await, 2027).await, Code::InvalidArgument);
}
