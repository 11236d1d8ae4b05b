//! What a light client sees while others flood the port, and what a refusal costs.
//!
//! The node is a stand-in: one first-in-first-out queue that takes 2 ms and serves at most 80,000
//! requests a second. Run with `cargo bench -p quillmark-gateway`.

mod stand_in;

use futures::stream;
use hdrhistogram::Histogram;
use quillmark_gateway::{Admitted, Credits, Options, Ticket};
use quillmark_proto::{ledger_client::LedgerClient, reply::Outcome, *};
use stand_in::{cpu_seconds, threads};
use std::{
    net::SocketAddr,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use tokio::time::sleep_until;

const COMMIT_TIME: Duration = Duration::from_millis(2);
const SERVICE_TIME: Duration = Duration::from_nanos(12_500);
const MILLISECONDS: u32 = 5_000;

fn start_node() -> impl Fn(Vec<Admitted>) {
    let (queue, queued) = mpsc::channel::<(Instant, Ticket)>();
    thread::spawn(move || {
        let mut free = Instant::now();
        for (arrived, ticket) in queued {
            free = free.max(arrived) + SERVICE_TIME;
            thread::sleep(free + COMMIT_TIME - Instant::now());
            let outcome = Some(Outcome::Done(Done::default()));
            ticket.reply(Reply { outcome, ..Reply::default() });
        }
    });
    move |batch| batch.into_iter().for_each(|it| _ = queue.send((Instant::now(), it.ticket)))
}

/// One connection's load.
#[derive(Clone, Copy)]
struct Load {
    name: &'static str,
    per_millisecond: u32,
    accounts: u32,
}

impl Load {
    /// Each request's tag is the millisecond in which it should be sent.
    fn batch(self, millisecond: u32) -> RequestBatch {
        let ops = vec![
            Op::expect_missing("entry/0123456789"),
            Op::put("entry/0123456789", &[0; 200][..]),
            Op::add("balance", 1, None),
        ];
        let request = |n| Request {
            tag: millisecond.into(),
            account: format!("{}-{}", self.name, n % self.accounts).into(),
            ops: ops.clone(),
            ..Request::default()
        };
        let first = millisecond * self.per_millisecond;
        RequestBatch { requests: (first..first + self.per_millisecond).map(request).collect() }
    }

    /// Sends open loop. Returns the microseconds from each intended send to its success.
    async fn run(self, address: SocketAddr) -> Histogram<u64> {
        let mut client = LedgerClient::connect(format!("http://{address}")).await.unwrap();
        let began = Instant::now();
        let due = move |millisecond| began + Duration::from_millis(millisecond);
        let batches = stream::unfold(0, move |millisecond: u32| async move {
            sleep_until(due(millisecond.into()).into()).await;
            (millisecond < MILLISECONDS).then(|| (self.batch(millisecond), millisecond + 1))
        });
        let mut replies = client.pipeline(batches).await.unwrap().into_inner();
        let (mut served, mut answered) = (Histogram::new(2).unwrap(), 0);
        while let Some(batch) = replies.message().await.unwrap() {
            answered += batch.replies.len() as u32;
            for reply in batch.replies.iter().filter(|reply| reply.refusal().is_none()) {
                served += due(reply.tag).elapsed().as_micros() as u64;
            }
        }
        assert_eq!(answered, self.per_millisecond * MILLISECONDS);
        served
    }
}

fn measure(flood: Load) {
    let (gateway, clients) = (threads("gateway", 4), threads("client", 6));
    // The stand-in does not pace hot groups as a node does, so it needs a smaller pool for them.
    let credits = Credits { hot_bytes: 256 << 10, ..Credits::default() };
    let address =
        stand_in::serve(&gateway, Options { credits, ..Options::default() }, start_node());

    let light = Load { name: "light", per_millisecond: 7, accounts: u32::MAX };
    let runs = [light, flood, flood, flood, flood].map(|load| clients.spawn(load.run(address)));
    let [light_served, floods @ ..] = runs.map(|run| clients.block_on(run).unwrap());
    let flood_served: Histogram<u64> = floods.into_iter().sum();
    let offered = |per_millisecond| u64::from(per_millisecond * MILLISECONDS);
    let millis =
        |served: &Histogram<u64>, quantile| served.value_at_quantile(quantile) as f64 / 1e3;
    println!(
        "{:6} light: {:4} refused, p50 {:4.1} p90 {:4.1} p99 {:4.1} ms | flood: {:5} served/s, p50 {:4.1} ms | \
         {:.1} µs of CPU a request",
        flood.name,
        offered(light.per_millisecond) - light_served.len(),
        millis(&light_served, 0.5),
        millis(&light_served, 0.9),
        millis(&light_served, 0.99),
        flood_served.len() * 1_000 / u64::from(MILLISECONDS),
        millis(&flood_served, 0.5),
        cpu_seconds("gateway") * 1e6
            / offered(light.per_millisecond + 4 * flood.per_millisecond) as f64,
    );
}

fn main() {
    measure(Load { name: "calm", per_millisecond: 0, accounts: 1 });
    measure(Load { name: "hot", per_millisecond: 125, accounts: 5 });
    measure(Load { name: "spread", per_millisecond: 125, accounts: u32::MAX });
}
