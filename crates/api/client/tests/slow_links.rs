//! The client at the end of a link that is sound, but narrow or long.

#[expect(dead_code, reason = "the tests of routing use the rest")]
mod fake;

use fake::{Act, FakeCluster};
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_client::{Client, Options, proto::Refusal};
use std::{io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep_until},
};

/// All connections share its rate.
struct Line {
    bytes_per_second: f64,
    delay: Duration,
    free_at: Mutex<Instant>,
}

impl Line {
    /// Puts one before every node that listens.
    async fn lay(cluster: &FakeCluster, bytes_per_second: f64, delay: Duration) {
        let line = Arc::new(Line { bytes_per_second, delay, free_at: Instant::now().into() });
        for index in 0..4 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let near = listener.local_addr().unwrap().to_string();
            let far = std::mem::replace(&mut cluster.map.lock().nodes[index].client_address, near);
            let line = line.clone();
            tokio::spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(line.clone().join(client, far.clone()));
                }
            });
        }
    }

    async fn join(self: Arc<Line>, mut client: TcpStream, node: String) -> io::Result<()> {
        let mut node = TcpStream::connect(node).await?;
        let ((from_client, to_client), (from_node, to_node)) = (client.split(), node.split());
        tokio::select! {
            ended = self.carry(from_client, to_node) => ended,
            ended = self.carry(from_node, to_client) => ended,
        }
    }

    async fn carry(
        &self,
        mut from: impl AsyncReadExt + Unpin,
        mut to: impl AsyncWriteExt + Unpin,
    ) -> io::Result<()> {
        let mut chunk = vec![0; 16 << 10];
        while let length @ 1.. = from.read(&mut chunk).await? {
            let passed_at = {
                let mut free_at = self.free_at.lock();
                let time = Duration::from_secs_f64(length as f64 / self.bytes_per_second);
                *free_at = Instant::now().max(*free_at) + time;
                *free_at
            };
            sleep_until(passed_at + self.delay).await;
            to.write_all(&chunk[..length]).await?;
        }
        Ok(())
    }
}

fn led_by(leader: u32, node: u32, act: Act) -> Act {
    if node == leader { act } else { Act::Refuse(Refusal::not_leader(leader)) }
}

async fn patient_client(cluster: &FakeCluster) -> Client {
    cluster.client(Options { timeout: Duration::from_secs(55), ..Options::default() }).await
}

async fn put_large_values(client: &Client, count: u32) -> Vec<u64> {
    let writes = (0..count).map(|account| client.put(account.to_string(), "key", vec![0; 60_000]));
    join_all(writes).await.into_iter().map(Result::unwrap).collect()
}

#[tokio::test]
async fn writes_that_fill_the_link_for_seconds_are_done() {
    let cluster = FakeCluster::start(|node, _| led_by(1, node, Act::Commit));
    Line::lay(&cluster, 250e3, Duration::ZERO).await;
    assert_eq!(put_large_values(&patient_client(&cluster).await, 20).await, [1; 20]);
}

#[tokio::test]
async fn a_reply_that_takes_longer_than_a_probe_may_arrives() {
    let cluster = FakeCluster::start(|node, _| led_by(1, node, Act::Return(900_000)));
    Line::lay(&cluster, 500e3, Duration::ZERO).await;
    let value = patient_client(&cluster).await.get("alice", "key").await.unwrap();
    assert_eq!(value.unwrap().len(), 900_000);
}

#[tokio::test]
async fn a_map_is_refreshed_though_a_greeting_takes_over_a_second() {
    let cluster = FakeCluster::start(|node, _| led_by(4, node, Act::Commit));
    Line::lay(&cluster, 1e9, Duration::from_millis(510)).await;
    let newcomer = cluster.map.lock().nodes.remove(3);
    let client = patient_client(&cluster).await;
    cluster.map.lock().nodes.push(newcomer);
    cluster.place([4, 2, 3]);
    assert_eq!(client.put("alice", "key", "value").await, Ok(4));
}

#[tokio::test]
async fn all_large_writes_leave_a_node_that_answers_only_probes() {
    let cluster = FakeCluster::start(|node, request| match node {
        1 if !request.ops.is_empty() => Act::Ignore,
        _ => led_by(2, node, Act::Commit),
    });
    assert_eq!(put_large_values(&patient_client(&cluster).await, 50).await, [2; 50]);
}

#[tokio::test]
async fn a_batch_of_the_feed_that_takes_seconds_arrives() {
    let cluster = FakeCluster::start(|node, _| led_by(1, node, Act::Commit));
    Line::lay(&cluster, 60e3, Duration::ZERO).await;
    let mut feed = patient_client(&cluster).await.follow(Default::default());
    assert_eq!(feed.next().await.unwrap().unwrap().changes.len(), 1);
}
