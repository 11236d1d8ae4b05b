//! What requests mean: operations, aborts, versions, ids, deadlines and limits.

use crate::harness::{Cluster, Filling, account_in, pipeline, request, until};
use bytes::Bytes;
use futures::future::join_all;
use quillmark_client::{Committed, Error, Op};
use quillmark_proto::{Request, aborted, limits, refusal::Reason, unix_micros};

fn values(committed: &Committed) -> Vec<Option<&str>> {
    let values = committed.results.iter().map(|result| result.value.as_deref());
    values.map(|value| value.map(|bytes| str::from_utf8(bytes).unwrap())).collect()
}

#[tokio::test]
async fn operations_run_in_order_and_see_each_other() {
    let cluster = Cluster::start(3).await;
    let ops = [
        Op::get("a"),
        Op::put("a", "1"),
        Op::expect("a", "1"),
        Op::add("a", -3, None),
        Op::add("new", 5, Some(5)),
        Op::put("empty", ""),
        Op::get("empty"),
        Op::delete("new"),
        Op::expect_missing("new"),
        Op::scan("", "", 0),
    ];
    let committed = cluster.client.execute("alice", ops).await.unwrap();
    let expected = [None, None, None, Some("-2"), Some("5"), None, Some(""), None, None, None];
    assert_eq!(values(&committed), expected);
    let entries = committed.results[9].entries.iter().map(|it| (&it.key[..], &it.value[..]));
    assert_eq!(Vec::from_iter(entries), [(&b"a"[..], &b"-2"[..]), (b"empty", b"")]);
    assert_eq!(cluster.client.get("alice", "a").await.unwrap().unwrap(), "-2");
    assert_eq!(cluster.client.get("alice", "new").await, Ok(None));
}

#[tokio::test]
async fn scans_keep_to_their_range_their_limit_and_their_account() {
    let cluster = Cluster::start(3).await;
    let (account, neighbour) = (account_in(0, "scanned"), account_in(0, "neighbour"));
    let puts = (0..150).map(|number| Op::put(format!("{number:03}"), "value"));
    cluster.client.execute(account.clone(), puts).await.unwrap();
    cluster.client.put(neighbour.clone(), "005x", "other").await.unwrap();
    let scan = async |account: &str, start: &'static str, end: &'static str, limit| {
        let page = cluster.client.scan(account.to_owned(), start, end, limit).await.unwrap();
        (page.entries.len(), page.next.is_some())
    };
    assert_eq!(scan(&account, "", "", 0).await, (100, true));
    assert_eq!(scan(&account, "", "", 150).await, (150, false));
    assert_eq!(scan(&account, "005", "010", 9).await, (5, false));
    assert_eq!(scan(&account, "005", "010", 4).await, (4, true));
    assert_eq!(scan(&account, "010", "005", 9).await, (0, false));
    assert_eq!(scan(&neighbour, "", "", 0).await, (1, false));
    // More than one reply can hold, so the node must stop early.
    Filling::write(&cluster, 1, 3).await.verify(&cluster).await;
}

#[tokio::test]
async fn an_abort_names_its_cause_and_changes_nothing() {
    use aborted::Reason::*;
    let cluster = Cluster::start(3).await;
    let setup = [Op::put("text", "abc"), Op::put("ten", "10")];
    let version = cluster.client.execute("alice", setup).await.unwrap().version;
    let cases = [
        (Op::expect("text", "abd"), Mismatch, Some("abc")),
        (Op::expect("absent", ""), Mismatch, None),
        (Op::expect_missing("text"), Mismatch, Some("abc")),
        (Op::add("ten", -11, Some(0)), BelowFloor, Some("10")),
        (Op::add("text", 1, None), NotANumber, Some("abc")),
        (Op::add("ten", i64::MAX, None), Overflow, Some("10")),
    ];
    for (op, reason, current) in cases {
        let outcome = cluster.client.execute("alice", [Op::put("trace", "left"), op]).await;
        let current = current.map(Bytes::from);
        assert_eq!(outcome, Err(Error::Aborted { reason, leg: 0, op: 1, current, version }));
    }
    let after = cluster.client.execute("alice", [Op::get("trace"), Op::get("ten")]).await.unwrap();
    assert_eq!((values(&after), after.version), (vec![None, Some("10")], version));
}

#[tokio::test]
async fn each_write_raises_its_groups_version_by_one() {
    let cluster = Cluster::start(3).await;
    let read = async |group| {
        cluster.client.execute(account_in(group, "a"), [Op::get("n")]).await.unwrap().version
    };
    let (start, elsewhere) = (read(0).await, read(1).await);
    let add = |_| cluster.client.execute(account_in(0, "a"), [Op::add("n", 1, None)]);
    let mut sums = Vec::new();
    for committed in join_all((0..500).map(add)).await {
        let committed = committed.unwrap();
        assert_eq!(values(&committed), [Some(&*(committed.version - start).to_string())]);
        sums.push(committed.version - start);
    }
    sums.sort_unstable();
    assert_eq!(sums, Vec::from_iter(1..=500));

    let delete = cluster.client.execute(account_in(0, "b"), [Op::delete("absent")]).await.unwrap();
    assert_eq!(delete.version, start + 501);
    assert_eq!((read(0).await, read(1).await), (start + 501, elsewhere));
}

#[tokio::test]
async fn a_resent_write_runs_once_through_failover_and_restart() {
    let mut cluster = Cluster::start(3).await;
    let account = account_in(cluster.group_led_by(1), "a");
    let aborted = request(&account, [Op::add("n", -1, Some(0))]);
    let write = request(&account, [Op::add("n", 5, None)]);
    let first_abort = cluster.client.request(aborted.clone()).await;
    let copies = join_all((0..20).map(|_| cluster.client.request(write.clone()))).await;
    assert!(copies.iter().all(|copy| *copy == copies[0]), "{copies:?}");
    cluster.client.add(account.clone(), "n", 10, None).await.unwrap();

    let resend = async |cluster: &Cluster| {
        assert_eq!(cluster.client.request(write.clone()).await, copies[0]);
        assert_eq!(cluster.client.request(aborted.clone()).await, first_abort);
        assert_eq!(cluster.client.get(account.clone(), "n").await.unwrap().unwrap(), "15");
    };
    resend(&cluster).await;
    cluster.kill(1).await;
    resend(&cluster).await;
    cluster.restart_all().await;
    resend(&cluster).await;
}

#[tokio::test]
async fn a_request_past_its_deadline_is_dropped() {
    let mut cluster = Cluster::start(3).await;
    let account = account_in(cluster.group_led_by(1), "a");
    cluster.served_by(1, request(&account, [Op::get("key")])).await;
    let leader = cluster.connect(1).await;
    let put = |deadline_unix_micros| Request {
        deadline_unix_micros,
        ..request(&account, [Op::put("key", "late")])
    };
    let reply = pipeline(&leader, put(unix_micros() - 1)).await.unwrap();
    assert_eq!(reply.refusal().unwrap().reason(), Reason::Expired);

    // This one is sent in time, and waits in the socket.
    cluster.pause(1).await;
    let deadline = unix_micros() + 100_000;
    let (reply, ()) = tokio::join!(pipeline(&leader, put(deadline)), async {
        until("the deadline passes", async || unix_micros() > deadline).await;
        cluster.nodes.resume(1).unwrap();
    });
    assert_eq!(reply.unwrap().refusal().unwrap().reason(), Reason::Expired);
    assert_eq!(cluster.client.get(account, "key").await, Ok(None));
}

#[tokio::test]
async fn requests_beyond_a_limit_are_invalid_and_those_at_it_run() {
    let cluster = Cluster::start(3).await;
    let account = account_in(cluster.group_led_by(1), "a");
    let (longest_key, longest_value) = (vec![1; limits::NAME_BYTES], vec![2; limits::VALUE_BYTES]);
    let largest = Op::put(longest_key.clone(), longest_value);
    let version = cluster.served_by(1, request(&account, [largest.clone()])).await.version;
    cluster.served_by(1, request(&account, vec![Op::get("k"); limits::OPERATIONS])).await;

    let put = || request(&account, [Op::put("k", "v")]);
    let invalid = [
        request("", [Op::put("k", "v")]),
        request(&"a".repeat(limits::NAME_BYTES + 1), [Op::put("k", "v")]),
        request(&account, []),
        request(&account, [Op::default()]),
        request(&account, vec![Op::put("k", "v"); limits::OPERATIONS + 1]),
        request(&account, [Op::put("", "v")]),
        request(&account, [Op::put(vec![1; limits::NAME_BYTES + 1], "v")]),
        request(&account, [Op::put("k", vec![2; limits::VALUE_BYTES + 1])]),
        request(&account, vec![largest.clone(); 4]),
        Request { request_id: "short".into(), ..put() },
        Request { deadline_unix_micros: 0, ..put() },
        Request { deadline_unix_micros: unix_micros() + 600_000_000, ..put() },
        Request { deadline_unix_micros: u64::MAX, ..put() },
        // Its results could not fit in a batch.
        request(&account, [vec![Op::put("k", "v")], vec![Op::get(longest_key); 20]].concat()),
    ];
    let leader = cluster.connect(1).await;
    for (index, request) in invalid.into_iter().enumerate() {
        let reply = pipeline(&leader, request).await.unwrap();
        assert_eq!(reply.refusal().map(|it| it.reason()), Some(Reason::Invalid), "case {index}");
    }
    // Too large to be read at all, it may cost the stream, but nothing more.
    let reply = pipeline(&leader, request(&account, vec![largest; 100])).await;
    assert!(reply.is_err() || reply.is_ok_and(|reply| reply.refusal().is_some()));
    assert_eq!(cluster.served_by(1, request(&account, [Op::get("k")])).await.version, version);
}
