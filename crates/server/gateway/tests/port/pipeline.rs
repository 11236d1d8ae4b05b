use crate::harness::*;
use quillmark_gateway::{Credits, Options, Ticket};
use quillmark_proto::{
    GroupWindow, Op, Request, RequestBatch, group_of, ledger_client::LedgerClient,
    refusal::Reason::*, unix_micros,
};
use tokio::{io::AsyncReadExt, net::TcpStream};
use tonic::Code;

#[tokio::test]
async fn replies_come_as_they_are_ready_and_the_stream_ends_after_the_last() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    let sent = unix_micros();
    pipeline.send([write(1, "a"), write(2, "b")]);
    pipeline.batches.close_channel();

    let ((request, first), (_, second)) = (port.take().await, port.take().await);
    assert!((sent..=unix_micros()).contains(&(request.deadline_unix_micros - 5_000_000)));
    second.reply(done());
    assert_eq!(pipeline.verdict().await, (2, None));
    drop(first);
    assert_eq!(pipeline.verdict().await, (1, Some(OutcomeUnknown)));
    assert_eq!(pipeline.next().await.unwrap(), None);
    assert_eq!(port.counter("admitted_bytes"), 0);
}

#[tokio::test]
async fn bad_and_late_requests_are_refused_and_the_stream_goes_on() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send([
        write(1, ""),
        Request { ops: vec![Op::put("k", vec![0; 60_000]); 5], ..write(2, "a") },
        Request { request_id: vec![0; 16].into(), ..write(3, "a") },
        Request { deadline_unix_micros: unix_micros() - 1, ..write(4, "a") },
        write(5, "a"),
    ]);
    let mut verdicts = [None; 4];
    for _ in 0..4 {
        let (tag, reason) = pipeline.verdict().await;
        verdicts[tag as usize - 1] = reason;
    }
    assert_eq!(verdicts, [Invalid, Invalid, Invalid, Expired].map(Some));
    assert_eq!(port.take().await.0.tag, 5);
    assert_eq!(port.counter(r#"refusals_total{reason="invalid"}"#), 3);
    assert_eq!(port.counter(r#"refusals_total{reason="expired"}"#), 1);
}

#[tokio::test]
async fn the_requests_of_an_oversized_batch_are_invalid_and_the_stream_goes_on() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    let large = Request { ops: vec![Op::put("k", vec![0; 1 << 20])], ..write(1, "a") };
    pipeline.send([large, write(2, "a")]);
    pipeline.send([write(3, "a")]);
    assert_eq!(pipeline.verdict().await, (1, Some(Invalid)));
    assert_eq!(pipeline.verdict().await, (2, Some(Invalid)));
    assert_eq!(port.take().await.0.tag, 3);
}

#[tokio::test]
async fn a_batch_too_large_to_read_ends_the_stream_only_after_earlier_requests_are_answered() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send([write(1, "a")]);
    pipeline.send([Request { ops: vec![Op::put("k", vec![0; 4 << 20])], ..write(2, "a") }]);
    port.take().await.1.reply(done());
    assert_eq!(pipeline.verdict().await, (1, None));
    assert_eq!(pipeline.next().await.unwrap_err().code(), Code::InvalidArgument);
}

#[tokio::test]
async fn a_full_group_is_refused_while_a_quiet_one_on_the_same_stream_goes_first() {
    let credits = Credits { group_bytes: 256 << 10, ..Credits::default() };
    let mut port = Port::with(Options { credits, ..Options::default() }).await;
    let mut pipeline = port.pipeline().await;
    pipeline.send((0..600).map(|tag| write(tag, "hot")).chain([write(999, "quiet")]));
    for _ in 512..600 {
        let reply = pipeline.next().await.unwrap().unwrap();
        assert!(reply.refusal().is_some_and(|r| r.reason() == Busy && r.retry_after_micros > 0));
    }
    let window = GroupWindow { group: group_of(b"hot", GROUPS), requests: 448 };
    assert_eq!(pipeline.windows.last(), Some(&window));
    let mut tickets = Vec::new();
    for _ in 0..=512 {
        tickets.push(port.take().await.1);
    }
    // The gateway shares this thread, so it finds all of these ready at once.
    tickets.sort_by_key(Ticket::hot);
    let quiet = tickets.remove(tickets.partition_point(|ticket| !ticket.hot()) - 1);
    tickets.drain(500..).chain([quiet]).for_each(|ticket| ticket.reply(done()));
    assert_eq!(pipeline.verdict().await, (999, None));
}

#[tokio::test]
async fn large_replies_are_split_into_batches_that_fit() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send((0..9).map(|tag| write(tag, tag)));
    for tag in 0..9 {
        port.take().await.1.reply(done_with(if tag < 8 { 900_000 } else { 1 << 20 }));
    }
    for tag in 0..9 {
        assert_eq!(pipeline.verdict().await, (tag, (tag == 8).then_some(OutcomeUnknown)));
    }
}

#[tokio::test]
async fn a_client_that_stops_reading_is_paused_and_harms_nobody_else() {
    const FLOOD: u64 = 500_000;
    let mut port = Port::open().await;
    let mut deaf = port.pipeline().await;
    deaf.send((0..FLOOD).map(|_| Request::default()));
    until(|| port.counter(r#"refusals_total{reason="invalid"}"#) > 0).await;

    // Each of these round trips gives the flood's reader several turns on this one thread.
    let mut other = port.pipeline().await;
    for tag in 0..5_000 {
        other.send([write(tag, tag)]);
        port.take().await.1.reply(done());
        assert_eq!(other.verdict().await, (tag, None));
    }
    assert!(port.counter(r#"refusals_total{reason="invalid"}"#) < FLOOD / 2);
    assert_eq!(port.counter("admitted_bytes"), 0);

    for _ in 0..FLOOD {
        assert_eq!(deaf.verdict().await, (0, Some(Invalid)));
    }
}

#[tokio::test]
async fn results_that_a_client_does_not_collect_are_bounded() {
    let mut port = Port::open().await;
    let pipeline = port.pipeline().await;
    pipeline.send((0..100).map(|tag| Request { ops: vec![Op::get("k")], ..write(tag, tag) }));
    for _ in 0..100 {
        port.take().await.1.reply(done_with(1_000_000));
    }
    assert!(port.counter(r#"refusals_total{reason="busy"}"#) > 20);
}

#[tokio::test]
async fn many_clients_that_do_not_read_share_one_bound_and_alone_pay_for_it() {
    let reads =
        |count| (0..count).map(|tag| Request { ops: vec![Op::get("k")], ..write(tag, tag) });
    let (mut port, large) = (Port::open().await, done_with(1_000_000));
    let (mut healthy, mut deaf) = (port.pipeline().await, Vec::new());
    for _ in 0..12 {
        let pipeline = port.pipeline().await;
        pipeline.send(reads(50));
        deaf.push(pipeline);
        for _ in 0..50 {
            port.take().await.1.reply(large.clone());
            assert!(port.counter("unsent_reply_bytes") <= 256 << 20);
        }
        healthy.send(reads(20));
        for _ in 0..20 {
            port.take().await.1.reply(large.clone());
        }
        for _ in 0..20 {
            assert_eq!(healthy.verdict().await.1, None);
        }
    }
    // The error is no refusal, since the requests that it leaves unanswered have run.
    let end = loop {
        match deaf[0].next().await {
            Ok(reply) => assert_eq!(reply.unwrap().refusal(), None),
            Err(status) => break status,
        }
    };
    assert_eq!(end.code(), Code::Unavailable);
    assert_eq!(refusal::<()>(Err(end)), None);
    drop(deaf);
    until(|| port.counter("unsent_reply_bytes") == 0).await;
}

#[tokio::test]
async fn streams_and_connections_are_bounded() {
    let port = Port::with(Options { connections: 2, pipelines: 1, ..Options::default() }).await;
    let first = port.pipeline().await;
    let mut second = LedgerClient::new(port.channel());
    let nothing = futures::stream::empty::<RequestBatch>;
    assert_eq!(refusal(second.pipeline(nothing()).await), Some(Busy));

    let mut third = TcpStream::connect(port.address).await.unwrap();
    assert_eq!(soon(third.read(&mut [0])).await.unwrap(), 0);
    drop(first);
    soon(async { while second.pipeline(nothing()).await.is_err() {} }).await;
}

#[tokio::test]
async fn a_connection_that_never_asks_is_closed_and_one_in_use_is_not() {
    let stall_timeout = std::time::Duration::from_secs(1);
    let mut port = Port::with(Options { stall_timeout, ..Options::default() }).await;
    let mut pipeline = port.pipeline().await;
    for opening in ["", "PRI * HTTP/2", "GET / HT"] {
        let mut socket = TcpStream::connect(port.address).await.unwrap();
        tokio::io::AsyncWriteExt::write_all(&mut socket, opening.as_bytes()).await.unwrap();
        soon(socket.read_to_end(&mut Vec::new())).await.unwrap();
    }
    pipeline.send([write(1, "a")]);
    port.take().await.1.reply(done());
    assert_eq!(pipeline.verdict().await, (1, None));
}

#[tokio::test]
async fn stopping_still_delivers_the_replies_that_are_owed() {
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send([write(1, "a")]);
    let (_, ticket) = port.take().await;
    port.running = None;
    soon(async { while TcpStream::connect(port.address).await.is_ok() {} }).await;
    ticket.reply(done());
    assert_eq!(pipeline.verdict().await, (1, None));
    assert_eq!(pipeline.next().await.unwrap_err().code(), Code::Unavailable);
}

#[tokio::test]
async fn a_default_deadline_runs_while_its_request_waits_behind_unread_replies() {
    const READS: u64 = 40;
    let mut port = Port::open().await;
    let mut pipeline = port.pipeline().await;
    pipeline.send((0..READS).map(|tag| Request { ops: vec![Op::get("k")], ..write(tag, tag) }));
    for _ in 0..READS {
        port.take().await.1.reply(done_with(1_000_000));
    }
    // The reader stops within these, and the write waits behind them.
    pipeline.send((0..1_000).map(|_| Request::default()));
    pipeline.send([write(READS, "late")]);
    until(|| port.counter(r#"refusals_total{reason="invalid"}"#) > 0).await;
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    assert!(port.submitted.is_empty());

    let verdict = async {
        loop {
            if let (READS, verdict) = pipeline.verdict().await {
                return verdict;
            }
        }
    };
    tokio::select! {
        verdict = verdict => assert_eq!(verdict, Some(Expired)),
        _ = port.take() => panic!("it was run"),
    }
}
