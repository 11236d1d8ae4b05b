//! The CPU that a posting takes in the gateway and in the Rust client, by the size of its batch, and as an `Execute` call.
//!
//! The node is a stand-in that answers at once. Run with `cargo bench -p quillmark-gateway --bench postings`.
//! With `CALLS` set to a number, it makes only so many calls, which suits callgrind.

mod stand_in;

use quillmark_client::Client;
use quillmark_gateway::{Options, Ticket};
use quillmark_proto::{Done, Op, OpResult, Reply, Request, reply::Outcome, unix_micros};
use stand_in::{cpu_seconds, threads};
use std::{env, sync::Arc};
use tokio::sync::Semaphore;

/// As in the `quillmark` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn posting(number: u32) -> Request {
    let key = "entry/0123456789abcdef01234567";
    let ops =
        vec![Op::expect_missing(key), Op::put(key, &[0; 200][..]), Op::add("balance", 1, None)];
    Request { account: number.to_le_bytes().to_vec().into(), ops, ..Request::default() }
}

fn done() -> Reply {
    let balance = OpResult { value: Some("1234".into()), ..OpResult::default() };
    let results = vec![OpResult::default(), OpResult::default(), balance];
    Reply { version: 70_000, outcome: Some(Outcome::Done(Done { results })), ..Reply::default() }
}

async fn post(client: Client, batch: u32, postings: u32) {
    let answered = Arc::new(Semaphore::new(0));
    for number in 1..=postings {
        let counted = answered.clone();
        client.submit(posting(number), move |reply| {
            assert!(reply.refusal().is_none());
            counted.add_permits(1);
        });
        if number % batch == 0 {
            answered.acquire_many(batch).await.unwrap().forget();
        }
    }
}

async fn call(client: Client, calls: u32) {
    let mut ledger = client.node(1).await.unwrap().ledger();
    for number in 0..calls {
        let request = Request {
            request_id: u128::from(number).to_le_bytes().to_vec().into(),
            deadline_unix_micros: unix_micros() + 10_000_000,
            ..posting(number)
        };
        ledger.execute(request).await.unwrap();
    }
}

/// Another thread answers, so that each call has to wait, as it does in a node.
fn time_calls(calls: u32) {
    let (gateway, clients) = (threads("gateway", 1), threads("client", 1));
    let node = clients.handle().clone();
    let address = stand_in::serve(&gateway, Options::default(), move |batch| {
        node.spawn(async { Ticket::reply_all(batch.into_iter().map(|it| (it.ticket, done()))) });
    });
    let client = clients.block_on(Client::connect([address], <_>::default())).unwrap();
    clients.block_on(clients.spawn(call(client, calls))).unwrap();
    println!("a call: gateway {:.2} µs", cpu_seconds("gateway") * 1e6 / f64::from(calls));
}

fn main() {
    if let Ok(calls) = env::var("CALLS") {
        return time_calls(calls.parse().expect("CALLS is a number"));
    }
    time_calls(50_000);
    for (batch, postings) in [(1, 50_000), (8, 300_000), (256, 1_000_000)] {
        let (gateway, clients) = (threads("gateway", 1), threads("client", 1));
        let address = stand_in::serve(&gateway, Options::default(), |batch| {
            Ticket::reply_all(batch.into_iter().map(|it| (it.ticket, done())));
        });
        let client = clients.block_on(Client::connect([address], <_>::default())).unwrap();
        clients.block_on(clients.spawn(post(client, batch, postings))).unwrap();
        let [gateway, client] =
            ["gateway", "client"].map(|name| cpu_seconds(name) * 1e6 / f64::from(postings));
        println!("{batch:3} at once: gateway {gateway:.2} µs, client {client:.2} µs");
    }
}
