//! Every consumer that keeps reading gets there, and one that cannot is told.

use crate::{
    addresses::found_another,
    feed::{now, read_all, span, trade},
    harness::{Cluster, GROUPS, TIMEOUT, account_in, find, until},
    partitions::cut,
    python::python,
};
use futures::{StreamExt, stream};
use quillmark_client::{FeedError, NodeConnection};
use quillmark_proto::{Change, FollowRequest, follow_request::Start};
use quillmark_tls::{Identity, Role};
use std::{collections::BTreeSet, process::Stdio, time::Duration};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
    time::{sleep, timeout},
};
use tonic::{Code, Status};

pub(crate) fn follow_in_python(mut command: Command) -> (Child, Lines<BufReader<ChildStdout>>) {
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines)
}

/// All that one stream gives.
pub(crate) async fn read_at(
    node: &NodeConnection,
    request: FollowRequest,
) -> Result<Vec<Change>, Status> {
    let (mut stream, mut changes) = (node.changes().follow(request).await?.into_inner(), vec![]);
    let read = async {
        while let Some(batch) = stream.message().await? {
            changes.extend(batch.changes);
        }
        Ok(changes)
    };
    timeout(TIMEOUT, read).await.expect("the stream neither gets on nor ends")
}

pub(crate) async fn write_many(
    cluster: &Cluster,
    accounts: impl Iterator<Item = String>,
    bytes: usize,
) {
    let put = async |(number, account): (usize, String)| {
        cluster.client.put(account, number.to_string(), vec![b'v'; bytes]).await.unwrap();
    };
    stream::iter(accounts.enumerate()).for_each_concurrent(32, put).await;
}

#[tokio::test]
async fn consumers_are_told_when_only_another_cluster_answers() {
    let mut lost = Cluster::start(3).await;
    let mut script = python("clients/python/tests/follow.py");
    script.args(lost.nodes.client_addresses());
    let (_script, mut said) = follow_in_python(script);
    assert_eq!(said.next_line().await.unwrap().unwrap(), "following");
    let mut feed = lost.client.follow(FollowRequest::default());
    feed.next().await.unwrap();
    lost.nodes.kill_all().await.unwrap();
    let _other = found_another(&lost, &[1, 2, 3]).await;
    until("it is told", async || matches!(feed.next().await, Err(FeedError::CursorVoid(_)))).await;
    assert_eq!(said.next_line().await.unwrap().unwrap(), "CursorVoid");
}

#[tokio::test]
async fn a_stream_gets_round_cut_links() {
    let cluster = cut(5, 5, &[]).await;
    write_many(&cluster, (0..GROUPS).map(|group| account_in(group, "a")), 1).await;
    let (node, through) = (cluster.connect(5).await, now(&cluster).await);
    for other in [1, 2] {
        cluster.nodes.network().cut(5, other);
        cluster.nodes.network().cut(other, 5);
    }
    assert_eq!(read_at(&node, span(0, through)).await.unwrap().len() as u64, GROUPS);
}

#[tokio::test]
async fn a_node_that_is_cut_off_ends_its_streams() {
    let cluster = cut(3, 3, &[1, 2]).await;
    let end = read_at(&cluster.connect(3).await, FollowRequest::default()).await;
    assert_eq!(end.unwrap_err().code(), Code::Unavailable);
}

#[tokio::test]
async fn a_consumer_that_returns_gets_the_sound_groups_while_others_are_down() {
    let mut cluster = Cluster::start(5).await;
    cluster.shell("cluster wait").await.succeeds();
    let (start, sound) = (now(&cluster).await, cluster.groups_on_first_three());
    for node in [4, 5] {
        cluster.kill(node).await;
    }
    for _ in 0..3 {
        sleep(Duration::from_millis(500)).await;
        write_many(&cluster, sound.iter().map(|&group| account_in(group, "a")), 1).await;
    }
    let (mut feed, mut seen) = (cluster.client.follow(span(start, 0)), BTreeSet::new());
    until("all have come", async || {
        let changes = feed.next().await.unwrap().unwrap().changes;
        seen.extend(changes.into_iter().map(|it| (it.account, it.time)));
        seen.len() == 3 * sound.len()
    })
    .await;
}

#[tokio::test]
async fn an_expiry_that_takes_nothing_refuses_no_consumer() {
    let cluster = Cluster::start(3).await;
    let before = now(&cluster).await;
    trade(&cluster, 0).await;
    let through = now(&cluster).await;
    let all = read_all(&cluster, span(0, through)).await.unwrap();
    cluster.shell(&format!("history expire --through {before} --yes")).await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    for after in [0, before - 1] {
        assert!(read_all(&cluster, span(after, through)).await.unwrap() == all);
    }
}

#[tokio::test]
async fn a_burst_after_a_quiet_spell_comes_in_steps_and_without_repeats() {
    const BURST: usize = 6_000;
    let cluster = Cluster::start(3).await;
    for number in 0..20 {
        cluster.client.put("kiosk", number.to_string(), "").await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    // One group has several pages of accounts.
    let account =
        |it| account_in(if it % 2 == 0 { 0 } else { it % GROUPS }, &format!("a{}-", it % 1_500));
    write_many(&cluster, (0..BURST as u64).map(account), 400).await;
    let mut request = span(0, now(&cluster).await);
    let whole = read_at(&cluster.connect(1).await, request.clone()).await.unwrap();
    assert_eq!(whole.len(), BURST + 20);

    let (mut seen, mut taken) = (BTreeSet::new(), 0);
    while seen.len() < whole.len() {
        assert!(taken < 6 * BURST, "{taken} changes have brought only {}", seen.len());
        let (mut feed, end) = (cluster.client.follow(request.clone()), taken + BURST / 2);
        while taken < end && seen.len() < whole.len() {
            let batch = feed.next().await.unwrap().expect("a change is missing");
            taken += batch.changes.len();
            seen.extend(batch.changes.into_iter().map(|it| (it.account, it.request_id)));
            request.start = Some(Start::Cursor(batch.cursor));
        }
    }
}

#[tokio::test]
async fn a_certificate_that_has_every_place_in_the_feed_gives_one_up() {
    let cluster = Cluster::start_secure().await;
    let credentials = Identity::load(&cluster.path("certs"), Role::Client).unwrap().credentials();
    let greedy = NodeConnection::open(&cluster.address(1), Some(&credentials)).await.unwrap();
    let (through, mut held) = (now(&cluster).await, Vec::new());
    let refusal = find("the node is full", async || {
        greedy.changes().follow(FollowRequest::default()).await.map(|it| held.push(it)).err()
    });
    assert_eq!(refusal.await.code(), Code::ResourceExhausted);
    read_at(&cluster.connect(1).await, span(0, through)).await.unwrap();
}

#[tokio::test]
async fn a_consumer_whose_reader_is_slow_keeps_its_stream() {
    let cluster = Cluster::start_with(3, &[crate::harness::UNTHROTTLED]).await;
    // It is more than all buffers on the way hold.
    write_many(&cluster, (0..400).map(|it| format!("a{it}")), 60_000).await;
    let mut command = cluster.command(&format!("changes --through {}", now(&cluster).await));
    let consumer = command.stdout(Stdio::piped()).spawn().unwrap();
    // A node pings after a minute, and waits 20 s for the answer.
    sleep(Duration::from_secs(85)).await;
    let output = timeout(TIMEOUT, consumer.wait_with_output()).await.unwrap().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap().lines().count(), 400);
    let mut sent = Vec::new();
    for node in 1..=3 {
        sent.push(cluster.count(node, "feed_changes_total").await);
    }
    sent.sort_unstable();
    assert_eq!(sent, [0, 0, 400]);
}
