//! All clients write while nodes are killed. What each was told is then held against the ledger.

use super::{
    clients,
    driver::Driver,
    rust::{items, number},
};
use crate::harness::{Cluster, TIMEOUT, until};
use futures::future::join_all;
use serde_json::{Value, json};
use std::{cell::Cell, collections::HashMap, time::Duration};

const WRITERS_PER_CLIENT: usize = 4;
/// Brief, so that calls end in errors too.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How many writes each client must get done between one fault and the next.
const PROGRESS: u64 = 40;

#[tokio::test]
async fn each_write_runs_once_and_the_books_balance_while_nodes_are_killed() {
    write_through_faults(Cluster::start(3).await).await;
}

#[tokio::test]
async fn the_same_holds_with_tls() {
    write_through_faults(Cluster::start_secure().await).await;
}

/// A client, and how its calls have ended so far.
struct Watched {
    client: Driver,
    done: Cell<u64>,
    failed: Cell<u64>,
}

#[derive(Debug, PartialEq)]
enum Told {
    Done(Value),
    NotRun,
    Unknown,
}

/// What one writer was told.
#[derive(Default)]
struct Record {
    account: String,
    /// The time of each payment, if it was told one. Payment `n` is of `n + 1`, and has a fee of 1.
    payments: Vec<Value>,
    /// Each added 1 to a key of its own. Only its request id keeps it from running twice.
    additions: Vec<Told>,
}

async fn write_through_faults(mut cluster: Cluster) {
    let watch = |client| Watched { client, done: 0.into(), failed: 0.into() };
    let all: Vec<_> = clients(&cluster, CALL_TIMEOUT).await.into_iter().map(watch).collect();
    let is_over = Cell::new(false);
    let writers = (0..all.len() * WRITERS_PER_CLIENT).map(|writer| write(&all, writer, &is_over));
    let faults = async {
        hurt(&mut cluster, &all).await;
        is_over.set(true);
    };
    let (records, ()) = tokio::join!(join_all(writers), faults);

    let readers = clients(&cluster, TIMEOUT).await;
    let pairs = records.iter().zip(readers.iter().cycle().skip(1));
    let spent: usize =
        join_all(pairs.map(|(record, reader)| check(record, reader))).await.iter().sum();
    let fees: usize = records.iter().map(|it| it.payments.len()).sum();
    for (account, balance) in [("shop", spent - fees), ("fees", fees)] {
        readers[0].gives(json!(["get", account, "balance"]), json!(balance.to_string())).await;
    }
}

async fn hurt(cluster: &mut Cluster, all: &[Watched]) {
    let progress = || each_counts(all, "gets writes done", PROGRESS, |it| &it.done);
    progress().await;
    for node in cluster.nodes.ids() {
        cluster.kill(node).await;
        progress().await;
        cluster.restart(node).await;
        until("it votes again", async || cluster.status(node, &[]).await.waiting.is_empty()).await;
    }
    cluster.pause(1).await;
    progress().await;
    cluster.nodes.resume(1).unwrap();
    progress().await;
    cluster.nodes.kill_all().await.unwrap();
    each_counts(all, "gives up", 1, |it| &it.failed).await;
    cluster.restart_all().await;
    progress().await;
}

async fn each_counts(all: &[Watched], what: &str, more: u64, count: fn(&Watched) -> &Cell<u64>) {
    let goals: Vec<_> = all.iter().map(|it| count(it).get() + more).collect();
    for (it, goal) in all.iter().zip(goals) {
        until(&format!("{} {what}", it.client), async || count(it).get() >= goal).await;
    }
}

async fn write(all: &[Watched], writer: usize, is_over: &Cell<bool>) -> Record {
    let own = &all[writer % all.len()];
    let mut record = Record { account: format!("{}-{writer}", own.client), ..Record::default() };
    let Record { account, payments, additions } = &mut record;
    let pay = async {
        while !is_over.get() {
            let (key, amount) = (payments.len().to_string(), (payments.len() + 1).to_string());
            let more = json!({"fees": [["fees", "1"]], "floor": null, "memo": key});
            let call = json!(["transfer", key, account, "shop", amount, more]);
            payments.push(insist(all.iter().cycle().skip(writer), &call).await);
        }
    };
    let add = async {
        while !is_over.get() {
            let call = json!(["add", format!("{account}-sums"), additions.len().to_string(), "1"]);
            additions.push(own.tell(&call).await);
        }
    };
    tokio::join!(pay, add);
    record
}

/// After each error, the client in the next language repeats the transfer.
async fn insist(clients: impl Iterator<Item = &Watched>, call: &Value) -> Value {
    let mut may_have_run = false;
    for it in clients.take(100) {
        match it.tell(call).await {
            Told::Done(time) => {
                assert!(time.is_string() || may_have_run, "{}: {call} was a repeat", it.client);
                return time;
            }
            told => may_have_run |= told == Told::Unknown,
        }
    }
    panic!("{call} never got through");
}

impl Watched {
    async fn tell(&self, call: &Value) -> Told {
        let outcome = self.client.call(call).await;
        if outcome.is_ok() { &self.done } else { &self.failed }.update(|count| count + 1);
        outcome.map_or_else(
            |failure| match failure.error[0].as_str() {
                Some("OutcomeUnknown") => Told::Unknown,
                Some("NotRun" | "Busy") => Told::NotRun,
                _ => panic!("{}: {call}: {failure:?}", self.client),
            },
            Told::Done,
        )
    }
}

/// Returns what the writer has spent.
async fn check(Record { account, payments, additions }: &Record, reader: &Driver) -> usize {
    let lines = reader.ok(json!(["statement", account, null, null, false])).await;
    assert_eq!(items(&lines).len(), payments.len(), "{account}");
    let mut spent = 0;
    for (key, (line, time)) in items(&lines).iter().zip(payments).enumerate() {
        spent += key + 2;
        let balance = json!(["balance", format!("-{spent}"), format!("-{}", key + 2)]);
        let terms =
            json!([format!("payment/{key}"), format!("{} to shop, 1 to fees", key + 1), null]);
        let time = if time.is_null() { &line[0] } else { time };
        assert_eq!(*line, json!([time, 3, key.to_string(), [balance, terms]]), "{account}");
    }
    reader.gives(json!(["get", account, "balance"]), json!(format!("-{spent}"))).await;

    let entries = reader.ok(json!(["scan", format!("{account}-sums"), "", "", false])).await;
    let sums: HashMap<usize, u32> = items(&entries)
        .iter()
        .map(|it| (number(&it[0]).unwrap(), number(&it[1]).unwrap()))
        .collect();
    for (key, told) in additions.iter().enumerate() {
        let runs = sums.get(&key).copied().unwrap_or(0);
        let is_true = match told {
            Told::Done(sum) => runs == 1 && sum == "1",
            Told::NotRun => runs == 0,
            Told::Unknown => runs <= 1,
        };
        assert!(is_true, "{account} was told {told:?} of addition {key}, which ran {runs} times");
    }
    spent
}
