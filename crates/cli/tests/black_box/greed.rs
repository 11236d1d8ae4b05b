//! One caller takes neither a node's memory nor every other caller's place.

use crate::harness::{Cluster, Filling, GROUPS, UNTHROTTLED, account_in, request, until};
use futures::{
    StreamExt,
    future::{OptionFuture, join, join_all},
    stream,
};
use quillmark_proto::{
    GetStatusRequest, Op, ReadGroupsRequest, RequestBatch, WantedGroup, ledger_client::LedgerClient,
};
use std::{cell::Cell, fs, time::Duration};
use tokio::time::sleep;
use tonic::transport::{Channel, Endpoint};

const MEMORY: &str = "--memory=512MiB";

/// A connection on which no reply is read.
fn deaf(cluster: &Cluster, node: u32) -> Channel {
    deaf_endpoint(cluster, node).connect_lazy()
}

fn deaf_endpoint(cluster: &Cluster, node: u32) -> Endpoint {
    let endpoint = Endpoint::from_shared(format!("http://{}", cluster.address(node))).unwrap();
    endpoint.initial_stream_window_size(0)
}

fn assert_within_memory(cluster: &Cluster) {
    assert_within(cluster, 512);
}

fn assert_within(cluster: &Cluster, mebibytes: u64) {
    assert_node_within(cluster, 1, mebibytes);
}

pub(crate) fn assert_node_within(cluster: &Cluster, node: u32, mebibytes: u64) {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.nodes.pid(node).unwrap()));
    let status = status.unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let kibibytes: u64 = peak.trim().trim_end_matches(" kB").parse().unwrap();
    assert!(kibibytes >> 10 <= mebibytes, "the node has used {} MiB", kibibytes >> 10);
}

/// Sends a call, and returns what holds it open once the node has begun to answer.
async fn begin<M: prost::Message + 'static>(
    channel: &Channel,
    method: &'static str,
    message: M,
) -> impl Sized + use<M> {
    let mut grpc = tonic::client::Grpc::new(channel.clone());
    let codec = tonic_prost::ProstCodec::<_, ()>::default();
    grpc.ready().await.ok()?;
    grpc.server_streaming(tonic::Request::new(message), method.parse().unwrap(), codec).await.ok()
}

#[tokio::test]
async fn replies_that_are_not_read_stay_within_memory() {
    let cluster = Cluster::start_with(3, &[MEMORY, UNTHROTTLED]).await;
    let account = account_in(cluster.group_led_by(1), "photos");
    cluster.client.put(account.clone(), "photo", vec![7; 64 << 10]).await.unwrap();
    let (channel, mut open) = (deaf(&cluster, 1), Vec::new());
    for _ in 0..700 {
        let read = request(&account, vec![Op::get("photo"); 15]);
        open.push(begin(&channel, "/quillmark.v1.Ledger/Execute", read).await);
    }
    assert_within_memory(&cluster);

    let (channel, mut open) = (deaf(&cluster, 1), Vec::new());
    for groups in [1_000_000, 100_000].repeat(40) {
        let status = GetStatusRequest { groups: vec![1; groups] };
        open.push(begin(&channel, "/quillmark.v1.Cluster/GetStatus", status).await);
    }
    assert_within_memory(&cluster);
    cluster.client.put(account, "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_caller_that_leaves_reads_of_groups_unread_stays_within_memory_and_stops_no_backup() {
    let cluster = Cluster::start_with(3, &[MEMORY]).await;
    let group = cluster.group_led_by(1);
    // Less than an idle node flushes.
    Filling::write(&cluster, group, 6).await;
    let groups = vec![WantedGroup { group, ..WantedGroup::default() }];
    let read = ReadGroupsRequest { groups, inspects: true, ..ReadGroupsRequest::default() };
    let mut open = Vec::new();
    for channel in [1, 2, 3].map(|node| deaf(&cluster, node)) {
        for _ in 0..300 {
            open.push(begin(&channel, "/quillmark.v1.Archive/ReadGroups", read.clone()).await);
        }
    }
    cluster.shell(&format!("backup {}", cluster.path("backups").display())).await.succeeds();
    assert_within_memory(&cluster);
}

#[tokio::test]
async fn the_smallest_node_stays_within_memory_beside_writers_and_replies_that_are_not_read() {
    let cluster = Cluster::start_with(3, &["--memory=256MiB", UNTHROTTLED]).await;
    let account = account_in(cluster.group_led_by(1), "photos");
    cluster.client.put(account.clone(), "photo", vec![7; 64 << 10]).await.unwrap();
    let (written, value) = (Cell::new(0), (0..60_000).map(|_| rand::random()).collect::<Vec<u8>>());
    let write = async |writer: u32| {
        for key in (0..150).cycle() {
            let puts = [0, 1, 2, 3].map(|part| Op::put(format!("{key}-{part}"), value.clone()));
            let outcome = cluster.client.execute(format!("writer-{writer}"), puts).await;
            written.set(written.get() + u32::from(outcome.is_ok()));
        }
    };
    let leave_unread = async {
        until("the store's share is full", async || written.get() >= 400).await;
        let mut open = Vec::new();
        let (read, host) = (request(&account, vec![Op::get("photo"); 15]), [127, 0, 0, 2].into());
        for reader in 0..900 {
            let channel = deaf_endpoint(&cluster, 1).local_address(Some(host)).connect_lazy();
            let (mut ledger, read) = (LedgerClient::new(channel.clone()), read.clone());
            let batch = RequestBatch { requests: vec![read.clone(); 8] };
            let batches = stream::iter([batch]).chain(stream::pending());
            let groups =
                (reader % GROUPS..GROUPS).map(|group| WantedGroup { group, ..<_>::default() });
            let groups =
                ReadGroupsRequest { groups: groups.collect(), inspects: true, ..<_>::default() };
            // A task that has ended keeps its calls open, for as long as its handle is kept.
            open.push(tokio::spawn(async move {
                let others = async {
                    let execute = begin(&channel, "/quillmark.v1.Ledger/Execute", read);
                    join(execute, begin(&channel, "/quillmark.v1.Archive/ReadGroups", groups)).await
                };
                let others = OptionFuture::from((reader % 4 == 0).then_some(others));
                join(ledger.pipeline(batches), others).await
            }));
            sleep(Duration::from_millis(20)).await;
            assert_within(&cluster, 256);
        }
    };
    tokio::select! {
        _ = join_all((0..24).map(write)) => {}
        () = leave_unread => {}
    }
    cluster.client.get(account, "photo").await.unwrap();
    assert_within(&cluster, 256);
}

#[tokio::test]
async fn idle_pipelines_do_not_shut_out_a_writer() {
    let (cluster, mut open) = (Cluster::start(3).await, Vec::new());
    for channel in [1; 5].map(|node| deaf(&cluster, node)) {
        for _ in 0..1_000 {
            open.push(LedgerClient::new(channel.clone()).pipeline(stream::pending()).await);
        }
    }
    let account = account_in(cluster.group_led_by(1), "alice");
    cluster.shell(&format!("put {account} key value")).await.succeeds();
}
