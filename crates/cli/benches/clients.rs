//! Times the same calls through each client, by turns, on a cluster that is already running.
//!
//! `cargo bench --profile quick --bench clients -- HOST:PORT…`, after `scripts/setup --tests`.
//! It writes to accounts whose names begin with `timing-`. All times but Rust's include the pipe to a driver.

#[allow(dead_code)]
#[path = "../tests/black_box/conformance/driver.rs"]
mod driver;
#[path = "../tests/black_box/conformance/rust.rs"]
mod rust;

use driver::{Driver, Language};
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

const ROUNDS: usize = 5;
const LONG: usize = 20_000;

/// Its name, how many calls a round has, how many of them are open at once, and the call with a number.
type Load = (&'static str, usize, usize, fn(u32) -> Value);

const LOADS: [Load; 10] = [
    ("get", 200, 1, get),
    ("transfer", 100, 1, transfer),
    ("put of 64 KiB", 20, 1, |n| json!(["put", account(n), "large", "x".repeat(64 << 10)])),
    ("256 gets", 50, 1, |n| json!(["execute", account(n), vec![["get", "balance"]; 256]])),
    ("scan of 20,000", 1, 1, |_| json!(["scan", "timing-long", "", "", false])),
    ("statement of 20,000", 1, 1, |_| json!(["statement", "timing-long", null, null, false])),
    ("get, 64 at once", 4000, 64, get),
    ("get, 10,000 at once", 10_000, 10_000, get),
    ("transfer, 64 at once", 1500, 64, transfer),
    ("transfer, 3,000 at once", 3000, 3000, transfer),
];

fn account(number: u32) -> String {
    format!("timing-{number}")
}

fn get(number: u32) -> Value {
    json!(["get", account(number), "balance"])
}

fn transfer(number: u32) -> Value {
    json!(["transfer", "key", account(number), account(!number), "1", {"floor": null}])
}

#[tokio::main]
async fn main() {
    let addresses: Vec<_> = std::env::args().skip(1).filter(|it| it.contains(':')).collect();
    if addresses.is_empty() {
        return eprintln!("give the addresses of a cluster");
    }
    let drivers = Language::ALL.map(Driver::start);
    for it in &drivers {
        it.connect(&addresses, Duration::from_secs(5), None).await.unwrap();
    }
    let fill = async |key: usize| {
        let ops = json!([["expect", key.to_string(), null], ["put", key.to_string(), "value"]]);
        let outcome = drivers[0].call(&json!(["execute", "timing-long", ops])).await;
        assert!(outcome.err().is_none_or(|it| it.error[0] == "Aborted"));
    };
    stream::iter(0..LONG).for_each_concurrent(64, fill).await;

    println!("The least, the median and the most of {ROUNDS} rounds.");
    for load @ (name, _, at_once, _) in LOADS {
        println!("{name}, {}", if at_once == 1 { "median ms" } else { "done a second" });
        let mut rounds = Language::ALL.map(|_| Vec::new());
        for turn in (0..drivers.len()).cycle().take(ROUNDS * drivers.len()) {
            rounds[turn].push(round(&drivers[turn], load).await);
        }
        for (it, mut rounds) in drivers.iter().zip(rounds) {
            rounds.sort_by(|a, b| a.0.total_cmp(&b.0));
            let [least, median, most] = [0, ROUNDS / 2, ROUNDS - 1].map(|place| rounds[place].0);
            let failed: usize = rounds.iter().map(|it| it.1).sum();
            println!("  {it:10} {least:9.2} {median:9.2} {most:9.2} {failed:6} failed");
        }
    }
}

/// Its figure, and how many calls failed.
async fn round(driver: &Driver, (_, count, at_once, call): Load) -> (f64, usize) {
    let calls: Vec<_> = (0..count).map(|_| call(rand::random())).collect();
    let time = async |call| {
        let began = Instant::now();
        driver.obey(call, true).await.ok().map(|_| began.elapsed())
    };
    let began = Instant::now();
    let times: Vec<_> = stream::iter(&calls).map(time).buffer_unordered(at_once).collect().await;
    let (seconds, mut times) =
        (began.elapsed().as_secs_f64(), Vec::from_iter(times.into_iter().flatten()));
    times.sort();
    let median = times.get(times.len() / 2).map_or(f64::NAN, |it| it.as_secs_f64() * 1e3);
    (if at_once == 1 { median } else { times.len() as f64 / seconds }, count - times.len())
}
