//! Each call, with good input and bad, on a healthy cluster.

use super::{clients, driver::Driver, rules, rust::items};
use crate::harness::{Cluster, TIMEOUT};
use futures::{StreamExt, future::join_all, stream};
use quillmark_client::Op;
use serde_json::{Value, json};

#[tokio::test]
async fn every_call_gives_the_same_in_every_language() {
    every_call(Cluster::start(3).await).await;
}

#[tokio::test]
async fn every_call_gives_the_same_with_tls() {
    every_call(Cluster::start_secure().await).await;
}

async fn every_call(cluster: Cluster) {
    let clients = clients(&cluster, TIMEOUT).await;
    join_all(clients.iter().map(async |it| {
        operations(it).await;
        names_are_the_bytes_given(it, &cluster).await;
        amounts_keep_64_bits(it).await;
        transactions(it).await;
        transfers(it).await;
        history(it).await;
        super::payments::are_found(it, cluster.path("certs").exists()).await;
        match cluster.path("certs").exists() {
            true => rules::rules_are_denied(it).await,
            false => rules::rules_and_holds(it).await,
        }
        bad_input_changes_nothing(it).await;
    }))
    .await;
    keys_are_shared(&clients).await;
    pages_join_up(&clients, &cluster).await;
}

fn found(value: Value) -> Value {
    json!([value, [], false])
}

async fn operations(it: &Driver) {
    let (a, nothing) = (format!("{it}-operations"), found(json!(null)));
    let writes =
        json!([["put", "a", ""], ["put", "b", "x"], ["add", "n", "5", null], ["get", "a"]]);
    it.gives(
        json!(["execute", a, writes]),
        json!([nothing, nothing, found(json!("5")), found(json!(""))]),
    )
    .await;
    it.gives(json!(["get", a, "missing"]), json!(null)).await;
    it.gives(
        json!(["execute", a, [["scan", "a", "n", 1, true]]]),
        json!([[null, [["b", "x"]], true]]),
    )
    .await;
    for (op, reason, current) in [
        (json!(["expect", "a", null]), "MISMATCH", json!("")),
        (json!(["expect", "missing", ""]), "MISMATCH", json!(null)),
        (json!(["add", "n", "-6", "0"]), "BELOW_FLOOR", json!("5")),
        (json!(["add", "b", "1", null]), "NOT_A_NUMBER", json!("x")),
        (json!(["add", "n", i64::MAX.to_string(), null]), "OVERFLOW", json!("5")),
    ] {
        it.fails(
            json!(["execute", a, [["put", "z", "z"], op]]),
            json!(["Aborted", reason, 0, 1, current]),
        )
        .await;
    }
    it.ok(json!(["execute", a, [["expect", "a", ""], ["delete", "b"]]])).await;
    it.gives(json!(["scan", a, "", "", false]), json!([["a", ""], ["n", "5"]])).await;
}

async fn names_are_the_bytes_given(it: &Driver, cluster: &Cluster) {
    let texts =
        ["shop", "c2hvcA==", " zoë 💶\0", "1234"].map(|text| (json!(text), text.as_bytes()));
    for (name, bytes) in texts.into_iter().chain([(json!([0, 255, 128]), &[0, 255, 128][..])]) {
        it.ok(json!(["put", name, it.to_string(), name])).await;
        it.ok(json!(["put", it.to_string(), name, name])).await;
        assert_eq!(cluster.client.get(bytes, it.to_string()).await, Ok(Some(bytes.into())), "{it}");
        assert_eq!(cluster.client.get(it.to_string(), bytes).await, Ok(Some(bytes.into())), "{it}");
        it.gives(json!(["get", name, it.to_string()]), name).await;
    }
}

async fn amounts_keep_64_bits(it: &Driver) {
    for amount in [(1 << 53) + 1, i64::MAX].map(|it| it.to_string()) {
        let (from, to) = (format!("{it}-from-{amount}"), format!("{it}-to-{amount}"));
        let time = it.ok(json!(["transfer", "k", from, to, amount, {"floor": null}])).await;
        it.gives(json!(["get", from, "balance"]), json!(format!("-{amount}"))).await;
        let line = json!([time, 2, "", [["balance", amount, amount]]]);
        it.gives(json!(["statement", to, null, null, false]), json!([line])).await;
        let back = json!(["transfer", "k", to, from, "1", {"floor": amount}]);
        it.fails(back, json!(["InsufficientFunds", amount])).await;
    }
    let least = i64::MIN.to_string();
    it.gives(json!(["add", it.to_string(), "least", least]), json!(least)).await;
}

async fn transactions(it: &Driver) {
    let (a, b) = (format!("{it}-a"), format!("{it}-b"));
    let swap = |floor| json!([[a, [["add", "n", "3", null]]], [b, [["add", "n", "-3", floor]]]]);
    it.gives(json!(["transact", swap("-3"), "Swap"]), json!([])).await;
    it.fails(json!(["transact", swap("-5"), ""]), json!(["Aborted", "BELOW_FLOOR", 1, 0, "-3"]))
        .await;
    let read = json!(["transact", [[a, [["get", "n"]]], [b, [["scan", "", "", 5, false]]]], ""]);
    it.gives(read, json!([[found(json!("3"))], [[null, [["n", "-3"]], false]]])).await;
    assert_eq!(it.ok(json!(["statement", b, null, null, false])).await[0][2], "Swap", "{it}");
}

async fn transfers(it: &Driver) {
    let [alice, shop, fees, log] =
        ["alice", "shop", "fees", "log"].map(|name| format!("{it}-{name}"));
    let pay = |amount, more| json!(["transfer", "order", alice, shop, amount, more]);
    it.fails(pay("30", json!({})), json!(["InsufficientFunds", "0"])).await;
    it.ok(json!(["transfer", alice, "bank", alice, "100", {"floor": null}])).await;
    it.fails(pay("100", json!({"fees": [[fees, "1"]]})), json!(["InsufficientFunds", "100"])).await;
    let limit = json!({"also": [[alice, [["add", "limit", "-1", "0"]]]]});
    it.fails(pay("30", limit), json!(["Aborted", "BELOW_FLOOR", 0, 2, null])).await;
    let is_open = json!({"also": [[shop, [["expect", "state", "open"]]]]});
    it.fails(pay("30", is_open), json!(["Aborted", "MISMATCH", 1, 0, null])).await;

    // At a repeat these fail too, and the cluster may name any leg.
    let once = json!([
        [log, [["expect", "seen", null]]],
        [shop, [["expect", "balance", null]]],
        [log, [["put", "seen", ""]]]
    ]);
    let more = json!({"fees": [[fees, "1"]], "also": once});
    assert!(it.ok(pay("30", more.clone())).await.is_string(), "{it}");
    for _ in 0..10 {
        it.gives(pay("30", more.clone()), json!(null)).await;
        it.fails(
            pay("31", more.clone()),
            json!(["KeyReused", format!("30 to {shop}, 1 to {fees}")]),
        )
        .await;
    }
    for (account, balance) in [(&alice, "69"), (&shop, "30"), (&fees, "1")] {
        it.gives(json!(["get", account, "balance"]), json!(balance)).await;
    }
}

async fn history(it: &Driver) {
    let (a, mut lines) = (format!("{it}-saver"), Vec::new());
    for (memo, sum) in [("May", "10"), ("June", "20"), ("Août", "30")] {
        let more = json!({"floor": null, "memo": memo});
        let time = it.ok(json!(["transfer", format!("{it}{memo}"), "bank", a, "10", more])).await;
        lines.push(json!([time, 2, memo, [["balance", sum, "10"]]]));
    }
    let [may, june, august] = &lines[..] else { unreachable!() };
    it.gives(json!(["statement", a, null, null, true]), json!([august, june, may])).await;
    it.gives(json!(["statement", a, may[0], june[0], false]), json!([june])).await;
    it.gives(json!(["get_at", a, "balance", june[0]]), json!("20")).await;
    it.gives(json!(["get_at", a, "balance", "0"]), json!(null)).await;
    let twice = json!([[a, [["add", "balance", "-7", null], ["add", "balance", "-2", null]]]]);
    it.ok(json!(["transact", twice, ""])).await;
    let lines = it.ok(json!(["statement", a, august[0], null, false])).await;
    assert_eq!(lines[0][3], json!([["balance", "21", "-9"]]), "{it}");
}

async fn bad_input_changes_nothing(it: &Driver) {
    let (a, b, long) = (format!("{it}-careless"), format!("{it}-other"), |bytes| "x".repeat(bytes));
    let pay = |key, payee, amount, fees| json!(["transfer", key, a, payee, amount, {"fees": fees, "floor": null}]);
    let (put, most) = (json!(["put", "k", long(64 << 10)]), i64::MAX.to_string());
    let legs = Value::from_iter((0..17).map(|leg| json!([format!("{a}{leg}"), [["delete", "k"]]])));
    for call in [
        json!(["put", "", "k", "v"]),
        json!(["put", "é".repeat(129), "k", "v"]),
        json!(["put", a, "", "v"]),
        json!(["put", a, "k", long((64 << 10) + 1)]),
        json!(["execute", a, []]),
        json!(["execute", a, vec![&put; 5]]),
        json!(["execute", a, vec![&put; 70]]),
        json!(["execute", a, vec![json!(["put", "k", ""]); 257]]),
        json!(["transact", [], ""]),
        json!(["transact", legs, ""]),
        json!(["transact", [[a, [put]], [a, [put]]], ""]),
        json!(["transact", [[a, [put]], [b, [["get", "k"]]]], ""]),
        json!(["transact", [[a, [put]]], long(1025)]),
        json!(["statement", a, "1700000000000000009", "1700000000000000008", false]),
        json!(["statement", a, "2027", null, false]),
        json!(["statement", a, null, "1769817600", false]),
        json!(["get_at", a, "k", "1769817600000"]),
        json!(["get_at", a, "k", "1769817600000000"]),
        pay(long(0), &b, "1", json!([])),
        pay(long(249), &b, "1", json!([])),
        pay(long(1), &b, "0", json!([])),
        pay(long(1), &b, "-1", json!([])),
        pay(long(1), &a, "1", json!([])),
        pay(long(1), &b, "1", json!([[b, "1"]])),
        pay(long(1), &b, "2", json!([["fees", "-1"]])),
        pay(long(1), &b, &most, json!([["fees", "1"]])),
    ] {
        it.fails(call, json!(["Invalid"])).await;
    }
    for account in [&a, &b] {
        it.gives(json!(["scan", account, "", "", false]), json!([])).await;
    }
    it.ok(pay(long(248), &b, "1", json!([]))).await;
}

/// UTF-16 has the last two texts in the other order.
async fn keys_are_shared(clients: &[Driver]) {
    let mut fees =
        [json!([[255, 44], "1"]), json!(["💶", "2"]), json!(["￥", "3"]), json!(["Z", "4"])];
    let terms =
        [r"30 to a\, 1 to \\$&, 4 to Z, 3 to ￥, 2 to 💶, 1 to ".as_bytes(), b"\xff\\,"].concat();
    for first in clients {
        let key = format!("clé-{first}");
        let mut pay = |amount| {
            fees.rotate_left(1);
            json!(["transfer", key, "sharer", r"a, 1 to \$&", amount, {"fees": fees, "floor": null}])
        };
        assert!(first.ok(pay("30")).await.is_string(), "{first}");
        for second in clients {
            second.gives(pay("30"), json!(null)).await;
            second.fails(pay("31"), json!(["KeyReused", terms])).await;
        }
    }
    clients[0].gives(json!(["get", "sharer", "balance"]), json!("-160")).await;
}

/// More than a page of each. The keys are as long as any may be, so the one after a page's last is longer.
async fn pages_join_up(clients: &[Driver], cluster: &Cluster) {
    let keys: Vec<_> = (0..1100).map(|number| format!("{number:0256}")).collect();
    let write = async |key: &String| {
        let ops = [Op::put(key.clone(), "v"), Op::add("n", 1, None)];
        cluster.client.execute("long", ops).await.unwrap();
    };
    stream::iter(&keys).for_each_concurrent(64, write).await;
    join_all(clients.iter().map(async |it| {
        let mut entries: Vec<_> = keys.iter().map(|key| json!([key, "v"])).collect();
        let mut sums: Vec<_> = (1..=keys.len()).map(|sum| json!(sum.to_string())).collect();
        for is_reverse in [false, true] {
            it.gives(json!(["scan", "long", "", "n", is_reverse]), json!(entries)).await;
            let lines = it.ok(json!(["statement", "long", null, null, is_reverse])).await;
            assert!(items(&lines).iter().map(|line| &line[3][1][1]).eq(&sums), "{it}");
            entries.reverse();
            sums.reverse();
        }
    }))
    .await;
}
