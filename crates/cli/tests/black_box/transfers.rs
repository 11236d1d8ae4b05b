//! Payments as their users make them: from the Rust client, the command line and Python.

use crate::harness::{Cluster, run};
use crate::{python::python, python_use::check};
use futures::{TryStreamExt, future::join_all};
use quillmark_client::{Change, Error, Leg, Op, Paid, Period, Transfer};
use serde_json::{Value, json};

#[tokio::test]
async fn a_key_pays_once_from_any_client_and_after_any_restart() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.client.clone();
    let order = Transfer::new("alice", "shop", 30).fee("fees, \\é", 1).fee("tax", 2);
    client.add("alice", "balance", 32, None).await.unwrap();
    assert_eq!(
        client.transfer("order", &order).await,
        Err(Error::InsufficientFunds { balance: 32 })
    );
    client.add("alice", "balance", 1, None).await.unwrap();
    let racing = join_all((0..8).map(|_| client.transfer("order", &order))).await;
    let time = client.payment("alice", "order").await.unwrap().unwrap().time;
    let count = |paid| racing.iter().filter(|it| **it == Ok(paid)).count();
    assert_eq!([count(Paid::Now(time)), count(Paid::Earlier(Some(time)))], [1, 7], "{racing:?}");

    cluster.restart_all().await;
    let is_closed = order.clone().also("shop", [Op::expect("state", "open")]);
    assert_eq!(client.transfer("order", &is_closed).await, Ok(Paid::Earlier(Some(time))));
    let refused = client.transfer("another", &is_closed.floor(None)).await;
    assert!(matches!(refused, Err(Error::Aborted { leg: 1, op: 0, .. })), "{refused:?}");
    let mut repeat = python("clients/python/tests/payments.py");
    run(repeat.args(["repeat", &cluster.address(1)])).await.succeeds();
    cluster
        .shell("transfer alice shop 30 --key order")
        .await
        .fails_with("another transfer: 30 to shop, ");
    assert_eq!(client.get("alice", "balance").await.unwrap().unwrap(), "0");
    assert_eq!(client.get("shop", "balance").await.unwrap().unwrap(), "30");
}

#[tokio::test]
async fn no_names_make_two_transfers_one_or_strand_any() {
    let cluster = Cluster::start(3).await;
    let client = &cluster.client;
    let balance = async |account: &str| client.get(account.to_owned(), "balance").await.unwrap();
    let (long_key, long_name) = ("t".repeat(248), "p".repeat(256));
    let sound = [["eu/17", "acme"], ["17", "acme/eu"], [&long_key, "dave"], ["17", &long_name]];
    for [key, payer] in sound {
        client.put(payer.to_owned(), "balance", "100").await.unwrap();
        let paid = client.transfer(key, &Transfer::new(payer.to_owned(), "bob", 30)).await;
        assert!(matches!(paid, Ok(Paid::Now(_))), "{paid:?}");
        assert_eq!(balance(payer).await.unwrap(), "70");
    }

    client.put("erin", "balance", "much").await.unwrap();
    for payee in ["", "erin", "bob"] {
        let paid = client.transfer("1", &Transfer::new("bob", payee, 10)).await;
        assert!(matches!(paid, Err(Error::Invalid(_) | Error::Aborted { .. })), "{paid:?}");
    }
    assert_eq!(balance("bob").await.unwrap(), "120");
    client.transfer("1", &Transfer::new("bob", "fay", 10)).await.unwrap();
    assert_eq!([balance("bob").await.unwrap(), balance("fay").await.unwrap()], ["110", "10"]);
}

#[tokio::test]
async fn a_statement_of_many_pages_covers_one_period_in_either_direction() {
    let cluster = Cluster::start(3).await;
    let client = &cluster.client;
    let credit =
        || client.transact([Leg::new("shop", [Op::add("balance", 1, None)])], vec![0; 1024]);
    join_all((0..400).map(|_| credit())).await.into_iter().for_each(|it| _ = it.unwrap());
    let read =
        async |period| client.statement("shop", period).try_collect::<Vec<_>>().await.unwrap();
    let mut lines = read(Period { reverse: true, ..Period::default() }).await;
    lines.reverse();
    let balance = |it: &Change| it.keys[0].value.clone().unwrap();
    assert!(lines.iter().map(balance).eq((1..=400).map(|it| it.to_string())));

    let mut reading = client.statement("shop", Period::default());
    reading.try_next().await.unwrap();
    let last = credit().await.unwrap().time;
    assert_eq!(reading.try_collect::<Vec<_>>().await.unwrap(), lines[1..]);
    for (time, value) in [(0, None), (last - 1, Some("400".into())), (last, Some("401".into()))] {
        assert_eq!(client.get_at("shop", "balance", time).await, Ok(value));
    }
}

#[tokio::test]
async fn the_commands_pay_and_show_what_was_paid() {
    let cluster = Cluster::start(3).await;
    let shell = async |line: &str| cluster.shell(line).await.succeeds().trim().to_owned();
    let funded = shell("transfer bank alice 100 --no-floor").await;
    let tea = "transfer alice shop 30 --fee fees 1 --floor -5 --memo tea --key -X17";
    let paid = shell(tea).await;
    assert_eq!(shell(tea).await, paid);
    for (line, code, words) in [
        (
            "transfer alice shop 69 --fee fees 1 --floor 0",
            1,
            "insufficient funds: the payer has 69",
        ),
        ("transfer alice shop 70 --floor 0 --key 18", 1, "the payer has 69"),
        ("transfer alice shop 70", 1, "the payer has 69"),
        ("transfer alice shop 70 --key 18", 1, "the payer has 69"),
        ("transfer alice shop 70 --floor 0 --no-floor", 2, "cannot be used with"),
        ("transfer alice shop 1 --key --no-floor", 2, "the key is missing"),
        ("transfer alice shop 10000000000000000000", 2, "too large"),
        ("statement alice --through 2026-12-31", 2, "2026-12-31T23:59:59.999999999"),
        ("changes --through 2026-12-31", 2, "2026-12-31T00:00"),
        ("history expire --through 2020-12-31 --yes", 2, "a date alone"),
        ("trial-balance --at 2020-12-31", 2, "a date alone"),
        ("transfer alice alice 1", 1, "must differ"),
        ("transfer alice shop 0", 2, "positive"),
        ("transfer alice shop -1", 2, "positive"),
        ("transfer alice shop 1.50", 2, "whole number"),
        ("transfer alice shop 5 --fee fees -1", 2, "positive"),
        ("transfer alice -h 5", 2, "nothing was done"),
        (
            "transact on alice add balance -1 on shop expect state open",
            1,
            "account `shop`: aborted",
        ),
        ("transact on alice add balance -1 on shop get balance", 1, "no Get"),
        ("transact add balance 1", 2, "on ACCOUNT"),
        ("statement alice --after yesterday", 2, "a date and time"),
        (
            "get alice balance --at 2020-01-01T00:00",
            1,
            "had no key `balance` at 2020-01-01T00:00:00Z",
        ),
    ] {
        cluster.shell(line).await.exits_with(code, words);
    }
    cluster
        .shell_within("get alice balance --at 2500-01-01T00:00", "3s")
        .await
        .exits_with(5, "future");
    shell("transact --memo back on shop add balance -9 floor 0 on alice add balance 9").await;
    assert_eq!(
        shell("transact on alice get balance get none on shop get balance").await,
        "78\n\n21"
    );
    assert_eq!(shell(&format!("get alice balance --at {paid}")).await, "69");

    let statement = async |flags: &str| -> Vec<Value> {
        shell(&format!("statement alice {flags}"))
            .await
            .lines()
            .map(|it| it.parse().unwrap())
            .collect()
    };
    let all = statement("--reverse").await;
    assert!(all.iter().map(|it| &it["memo"]).eq(&["back", "tea", ""]));
    assert_eq!((&all[1]["time"], &all[1]["accounts"]), (&json!(paid), &json!(3)));
    assert_eq!(all[1]["keys"][0], json!({"key": "balance", "value": "69", "delta": -31}));
    let date = all[1]["date"].as_str().unwrap();
    assert_eq!(statement(&format!("--after {funded} --through {date}")).await, all[1..2]);
}

#[tokio::test]
async fn no_command_takes_a_name_with_a_line_end_unless_it_is_escaped() {
    let cluster = Cluster::start(3).await;
    for line in [
        "transfer @ shop 1 --no-floor",
        "transfer bank @ 1 --no-floor",
        "transfer bank shop 1 --no-floor --fee @ 1",
        "transfer bank shop 1 --no-floor --key @",
        "transact on @ add n 1",
        "transact on a expect-missing @ put k v",
        "execute @ get k",
        "execute a put @ v",
        "add @ @ 1",
        "put @ k v",
        "get @ k",
        "delete a @",
        "scan @",
        "statement @",
        "trial-balance @",
    ] {
        let words = line.split(' ').map(|word| word.replace('@', "may\r"));
        let mut command = crate::harness::quillmark("");
        command.args(words).args(["--address", &cluster.address(1)]);
        run(&mut command).await.exits_with(2, r"`may\r` has a control character");
        cluster.shell(&format!("{} --escaped", line.replace('@', r"may\r"))).await.succeeds();
    }
    assert_eq!(cluster.client.get("may\r", "may\r").await.unwrap().unwrap(), "1");
    assert_eq!(cluster.client.get("shop", "balance").await.unwrap().unwrap(), "3");
}

#[tokio::test]
async fn pythons_mistaken_payments_are_named_and_change_nothing() {
    check("payments", "mistakes").await;
}

#[tokio::test]
async fn pythons_statements_are_paged_in_either_direction() {
    check("payments", "pages").await;
}

#[tokio::test]
async fn a_transfer_that_is_repeated_after_each_timeout_pays_once() {
    check("payments", "timeouts").await;
}

#[tokio::test]
async fn pythons_feed_leaves_a_node_that_falls_silent_and_misses_nothing() {
    let cluster = Cluster::start(3).await;
    let nodes =
        (1..=3).map(|it| format!("{}={}", cluster.address(it), cluster.nodes.pid(it).unwrap()));
    run(python("clients/python/tests/payments.py").arg("feed").args(nodes)).await.succeeds();
}

#[tokio::test]
async fn pythons_feed_begins_at_the_very_date_through_which_history_has_expired() {
    let cluster = Cluster::start(3).await;
    let write = async || cluster.client.execute("a", [Op::add("n", 1, None)]).await.unwrap().time;
    let first = write().await;
    let (date, last) = (first.next_multiple_of(1_000), write().await);
    cluster.shell(&format!("history expire --through {date} --yes")).await.succeeds();
    let is_gone = async || cluster.client.get_at("a", "n", first - 1).await == Err(Error::TooOld);
    crate::harness::until("the first change expires", is_gone).await;
    let arguments = ["expired".into(), cluster.address(1), date.to_string(), last.to_string()];
    run(python("clients/python/tests/payments.py").args(arguments)).await.succeeds();
}

#[tokio::test]
async fn the_guides_code_runs_and_its_recipes_survive_races_and_repeats() {
    check("guide", "recipes").await;
}

#[tokio::test]
async fn the_readmes_code_runs() {
    check("guide", "readmes").await;
}

#[tokio::test]
async fn each_recipe_that_tigerbeetle_publishes_has_a_counterpart() {
    check("ledger_recipes", "all").await;
}
