use crate::harness::*;
use prost::Message;
use quillmark_gateway::{Credits, Options, Ticket};
use quillmark_proto::{
    Op, Refusal, Reply, Request, ledger_client::LedgerClient, limits, refusal::Reason::*,
    unix_micros,
};
use std::{net::SocketAddr, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, sleep_until},
};
use tonic::{Status, transport::Channel};

pub(crate) fn execute(channel: Channel, request: Request) -> JoinHandle<Result<Reply, Status>> {
    tokio::spawn(async { Ok(LedgerClient::new(channel).execute(request).await?.into_inner()) })
}

/// A write that can outlast any slowness of the test.
pub(crate) fn patient() -> Request {
    Request { deadline_unix_micros: unix_micros() + 50_000_000, ..write(7, "a") }
}

fn with_id() -> Request {
    Request { request_id: vec![1; 16].into(), ..patient() }
}

pub(crate) async fn cluster() -> [Port; 3] {
    let ports = [Port::open().await, Port::open().await, Port::open().await];
    for port in &ports {
        *port.node.peers.lock() = ports.iter().map(|port| port.address).collect();
    }
    ports
}

pub(crate) async fn redirect(port: &mut Port, leader: u32) {
    port.take().await.1.reply(Refusal::not_leader(leader).into());
}

/// Has `first` name node 2 until the call reaches it. After a stall the call rightly comes back, since a
/// probe has timed out. It must not come back without having tried.
pub(crate) async fn forward(first: &mut Port, second: &mut Port) -> (Request, Ticket) {
    redirect(first, 2).await;
    loop {
        tokio::select! {
            biased;
            arrived = second.take() => return arrived,
            () = redirect(first, 2) => assert_has_tried(first),
        }
    }
}

fn assert_has_tried(port: &Port) {
    let has_forwarded = port.counter("requests_forwarded_total") > 0;
    assert!(has_forwarded || port.node.has_complained.load(Relaxed), "it ignored the hint");
    assert!(port.opened.elapsed() >= Duration::from_millis(250), "no probe can have timed out");
}

fn assert_probe_timed_out(port: &Port) {
    assert!(port.node.has_complained.load(Relaxed), "it ignored the hint");
    assert_has_tried(port);
}

#[tokio::test]
async fn the_first_node_follows_hints_to_the_leader() {
    let [mut first, mut second, mut third] = cluster().await;
    let request = patient();
    let call = execute(first.channel(), request.clone());
    redirect(&mut first, 0).await;
    let (forwarded, ticket) = loop {
        forward(&mut first, &mut second).await.1.reply(Refusal::not_leader(3).into());
        tokio::select! {
            arrived = third.take() => break arrived,
            () = redirect(&mut first, 0) => assert_probe_timed_out(&first),
        }
    };
    assert_eq!(forwarded, request);
    ticket.reply(done());
    assert_eq!(call.await.unwrap().unwrap(), Reply { tag: 7, ..done() });
    assert_eq!(second.counter("requests_forwarded_total"), 0);
}

#[tokio::test]
async fn a_request_without_a_deadline_takes_the_calls() {
    let mut port = Port::open().await;
    let mut call = tonic::Request::new(write(1, "a"));
    call.set_timeout(Duration::from_secs(30));
    let (sent, channel) = (unix_micros(), port.channel());
    tokio::spawn(async { LedgerClient::new(channel).execute(call).await });
    let deadline = port.take().await.0.deadline_unix_micros;
    assert!((sent..=unix_micros()).contains(&(deadline - 30_000_000)));
}

#[tokio::test]
async fn refusals_are_statuses_that_name_their_reason() {
    let [mut first, mut second, _] = cluster().await;
    assert_eq!(refusal(execute(first.channel(), write(1, "")).await.unwrap()), Some(Invalid));

    let call = execute(first.channel(), patient());
    forward(&mut first, &mut second).await.1.reply(Refusal::busy(1).into());
    assert_eq!(refusal(call.await.unwrap()), Some(Busy));
}

#[tokio::test]
async fn a_write_without_an_id_is_not_resent_after_an_unknown_outcome() {
    let [mut first, mut second, _] = cluster().await;
    let call = execute(first.channel(), patient());
    drop(forward(&mut first, &mut second).await);
    assert_eq!(refusal(call.await.unwrap()), Some(OutcomeUnknown));
    assert!(first.submitted.is_empty() && second.submitted.is_empty());
}

#[tokio::test]
async fn nor_is_one_whose_refusal_came_through_a_proxy_between_nodes() {
    let [mut first, mut second, _] = cluster().await;
    let proxy = tonic::transport::server::TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    first.node.peers.lock()[1] = proxy.local_addr().unwrap();
    tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(second.channel(), proxy));
    let call = execute(first.channel(), patient());
    forward(&mut first, &mut second).await.1.reply(Refusal::not_leader(0).into());
    tokio::select! {
        outcome = call => assert_eq!(refusal(outcome.unwrap()), Some(OutcomeUnknown)),
        _ = first.take() => panic!("it may run twice"),
    }
}

#[tokio::test]
async fn a_write_with_an_id_leaves_a_silent_leader_and_stays_in_doubt() {
    let [mut first, mut second, _] = cluster().await;
    let call = execute(first.channel(), with_id());
    let _never_answered = forward(&mut first, &mut second).await;
    first.take().await.1.reply(Refusal::new(Expired, "").into());
    assert_eq!(refusal(call.await.unwrap()), Some(OutcomeUnknown));
}

#[tokio::test]
async fn a_read_never_ends_as_an_unknown_outcome() {
    let mut port = Port::open().await;
    let read = Request { ops: vec![Op::get("k")], ..write(1, "a") };
    let unanswered = Request { deadline_unix_micros: unix_micros() + 500_000, ..read.clone() };
    let reason = refusal(soon(execute(port.channel(), unanswered)).await.unwrap());
    assert_eq!(reason, Some(if port.submitted.is_empty() { Expired } else { NotLeader }));

    port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send([read]);
    drop(port.take().await);
    assert_eq!(pipeline.next().await.unwrap().unwrap().refusal().unwrap().reason(), NotLeader);
}

#[tokio::test]
async fn a_read_with_no_room_to_look_for_a_leader_does_not_end_as_an_unknown_outcome() {
    let credits = Credits { node_bytes: 8 << 10, ..Credits::default() };
    let port = Port::with(Options { credits, ..Options::default() }).await;
    while port.submitted.is_empty() {
        let deadline_unix_micros = unix_micros() + 500_000;
        let read = Request { ops: vec![Op::get("k")], deadline_unix_micros, ..write(1, "a") };
        let reason = refusal(soon(execute(port.channel(), read)).await.unwrap());
        assert_eq!(reason, Some(if port.submitted.is_empty() { Expired } else { Busy }));
    }
}

#[tokio::test]
async fn an_oversized_request_is_invalid() {
    let port = Port::open().await;
    for bytes in [300 << 10, 1 << 20, 20 << 20] {
        let request = Request { ops: vec![Op::put("k", vec![0; bytes])], ..write(1, "a") };
        assert_eq!(refusal(execute(port.channel(), request).await.unwrap()), Some(Invalid));
    }
}

#[tokio::test]
async fn a_call_whose_deadline_ends_its_wait_for_a_probe_complains_too() {
    let complains = async || {
        let mut port = Port::open().await;
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        *port.node.peers.lock() = vec![silent.local_addr().unwrap()];
        let hasty = Request { deadline_unix_micros: unix_micros() + 200_000, ..write(1, "a") };
        let mut call = execute(port.channel(), hasty);
        tokio::select! {
            _ = &mut call => {}
            () = redirect(&mut port, 1) => drop(call.await),
        }
        port.node.has_complained.load(Relaxed)
    };
    // On a slow machine a call may expire before it gets that far.
    soon(async { while !complains().await {} }).await;
}

#[tokio::test]
async fn a_write_is_not_risked_on_a_paused_or_dead_node() {
    let mut port = Port::open().await;
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dead = "127.0.0.1:1".parse().unwrap();
    *port.node.peers.lock() = vec![paused.local_addr().unwrap(), dead];
    let call = execute(port.channel(), patient());
    for leader in [1, 2, 99] {
        redirect(&mut port, leader).await;
    }
    port.take().await.1.reply(done());
    assert!(call.await.unwrap().is_ok());
}

#[tokio::test]
async fn a_node_that_never_answers_costs_only_the_deadline() {
    let port = Port::open().await;
    let request = Request { deadline_unix_micros: unix_micros() + 500_000, ..write(1, "a") };
    let reason = refusal(soon(execute(port.channel(), request)).await.unwrap());
    assert_eq!(reason, Some(if port.submitted.is_empty() { Expired } else { OutcomeUnknown }));
}

#[tokio::test]
async fn forwarding_keeps_a_request_valid_and_its_deadline_the_same() {
    let [mut first, mut second, _] = cluster().await;
    let put = |bytes| Op::put("k", vec![0; bytes]);
    let mut largest = Request { ops: vec![put(65_000); 4], ..write(1, "a") };
    largest.ops.push(put(1_000));
    largest.ops[4] = put(1_000 + limits::REQUEST_BYTES - largest.encoded_len());
    assert_eq!(largest.encoded_len(), limits::REQUEST_BYTES);
    let mut call = tonic::Request::new(largest);
    call.set_timeout(Duration::from_secs(120));
    let channel = first.channel();
    let mut call = tokio::spawn(async { LedgerClient::new(channel).execute(call).await });
    let (request, ticket) = first.take().await;
    ticket.reply(Refusal::not_leader(2).into());
    loop {
        tokio::select! {
            (forwarded, _) = second.take() => return assert!(forwarded == request),
            () = redirect(&mut first, 2) => assert_probe_timed_out(&first),
            ended = &mut call => panic!("{ended:?}"),
        }
    }
}

/// So it looks to a leader whose clock is behind that of the node which forwards.
#[tokio::test]
async fn a_forwarded_deadline_that_lies_too_far_ahead_is_brought_forward() {
    let mut port = Port::open().await;
    let (mut call, sent) = (tonic::Request::new(write(1, "a")), unix_micros());
    call.metadata_mut().insert("quillmark-deadline", (sent + 600_000_000).into());
    let channel = port.channel();
    tokio::spawn(async { LedgerClient::new(channel).execute(call).await });
    let deadline = port.take().await.0.deadline_unix_micros;
    assert!((sent..=unix_micros()).contains(&(deadline - limits::DEADLINE_AHEAD_MICROS)));
}

#[tokio::test]
async fn a_node_that_holds_no_replica_tries_each_holder_when_its_guess_is_dead() {
    let [mut first, mut second, mut third] = cluster().await;
    first.node.peers.lock().push("127.0.0.1:1".parse().unwrap());
    *first.node.holders.lock() = vec![4, 2, 3];
    let mut call = execute(first.channel(), patient());
    let ended = loop {
        tokio::select! {
            (_, ticket) = first.take() => ticket.reply(Refusal::not_leader(4).into()),
            (_, ticket) = second.take() => ticket.reply(Refusal::not_leader(0).into()),
            (_, ticket) = third.take() => ticket.reply(done()),
            ended = &mut call => break ended,
        }
    };
    ended.unwrap().unwrap();
}

#[tokio::test]
async fn calls_that_come_faster_than_their_thread_works_are_busy_and_hold_up_no_other_caller() {
    const FLOOD: u64 = 1_000;
    let mut port = Port::open().await;
    let [heavy, light] = [port.channel(), port.channel()];
    for channel in [&heavy, &light] {
        let call = execute(channel.clone(), patient());
        port.take().await.1.reply(done());
        call.await.unwrap().unwrap();
    }
    // Serving them all would take longer than they have.
    *port.node.submit_time.lock() = Duration::from_millis(25);
    let deadline_unix_micros = unix_micros() + 20_000_000;
    let call = |tag| execute(heavy.clone(), Request { deadline_unix_micros, ..write(tag, tag) });
    let flood: Vec<_> = (0..FLOOD).map(call).collect();
    port.take().await.1.reply(done());

    let light = execute(light, Request { tag: FLOOD, ..patient() });
    let serve = tokio::spawn(async move {
        while let Some((_, ticket)) = port.submitted.recv().await {
            ticket.reply(done());
        }
        drop(port);
    });
    soon(light).await.unwrap().unwrap();
    assert!(unix_micros() < deadline_unix_micros, "it has waited for the whole flood");
    let mut refusals = Vec::new();
    for call in flood {
        refusals.extend(soon(call).await.unwrap().err().map(|why| refusal::<()>(Err(why))));
    }
    assert!(!refusals.is_empty() && refusals.iter().all(|&it| it == Some(Busy)), "{refusals:?}");
    serve.abort();
}

#[tokio::test]
async fn a_write_with_an_id_is_answered_by_a_leader_that_takes_a_second_over_each_copy() {
    let [mut first, mut second, _] = cluster().await;
    let deadline_unix_micros = unix_micros() + 30_000_000;
    let mut call = execute(first.channel(), Request { deadline_unix_micros, ..with_id() });
    loop {
        tokio::select! {
            answer = &mut call => return assert_eq!(refusal(answer.unwrap()), None),
            () = redirect(&mut first, 2) => {}
            (_, ticket) = second.take() => drop(tokio::spawn(async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                ticket.reply(done());
            })),
        }
    }
}

/// An address that leads to `target`, with a `delay` each way.
async fn far_from(target: SocketAddr, delay: Duration) -> SocketAddr {
    let carry = move |mut from: OwnedReadHalf, mut to: OwnedWriteHalf| async move {
        let (sender, mut under_way) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
            }
        });
        while let Some((due, bytes)) = under_way.recv().await {
            sleep_until(due).await;
            _ = to.write_all(&bytes).await;
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let (from_caller, to_caller) = caller.into_split();
            let (from_callee, to_callee) = TcpStream::connect(target).await.unwrap().into_split();
            tokio::spawn(carry(from_caller, to_callee));
            tokio::spawn(carry(from_callee, to_caller));
        }
    });
    address
}

#[tokio::test]
async fn a_write_is_forwarded_over_a_long_round_trip() {
    let (mut near, mut far) = (Port::open().await, Port::open().await);
    let detour = far_from(far.address, Duration::from_millis(300)).await;
    *near.node.peers.lock() = vec![near.address, detour];
    let call = execute(near.channel(), patient());
    tokio::spawn(async move {
        loop {
            redirect(&mut near, 2).await;
        }
    });
    far.take().await.1.reply(done());
    assert!(call.await.unwrap().is_ok());
}
