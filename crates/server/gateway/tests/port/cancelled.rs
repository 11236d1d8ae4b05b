//! Calls that are cancelled or held up, sent frame by frame.

use crate::{
    execute::{cluster, execute, forward, patient},
    harness::*,
    wire::*,
};
use quillmark_proto::{
    RequestBatch,
    ledger_client::LedgerClient,
    limits::{DEADLINE_AHEAD_MICROS, DEFAULT_DEADLINE_MICROS},
    unix_micros,
};
use std::time::Duration;

const TIMEOUT_MICROS: u64 = 50_000_000;

#[tokio::test]
async fn a_call_that_arrives_with_its_cancellation_is_not_started() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    wire.send([open(1, "Ledger/Execute"), message(1, patient()), cancel(1)]).await;
    wire.await_reading().await;
    wire.send([open(3, "Ledger/Execute"), message(3, write(1, "later"))]).await;
    assert_eq!(wire.served(&mut port).await.account, "later");
}

#[tokio::test]
async fn a_batch_that_arrives_with_its_streams_cancellation_is_not_started() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    wire.send([message(1, RequestBatch { requests: vec![patient()] }), cancel(1)]).await;
    wire.await_reading().await;
    wire.send([open(3, "Ledger/Execute"), message(3, write(1, "later"))]).await;
    assert_eq!(wire.served(&mut port).await.account, "later");
}

#[tokio::test]
async fn the_default_deadline_in_a_pipeline_counts_the_time_that_the_node_stood_still() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    wire.send([message(1, RequestBatch { requests: vec![write(1, "late")] })]).await;
    // The node shares this thread.
    std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
    tokio::select! {
        _ = wire.skip_to(HEADERS, END_HEADERS | END_STREAM) => {}
        _ = port.take() => panic!("it was started"),
    }
}

#[tokio::test]
async fn it_does_so_too_for_a_batch_that_http2_had_taken_before() {
    for has_newer_bytes in [false, true] {
        let mut port = Port::open().await;
        let mut wire = Wire::with_pipeline(&mut port).await;
        let batch = |requests| {
            let mut frame = message(1, RequestBatch { requests });
            frame[4] &= !END_STREAM;
            frame
        };
        // The reader lets others run several times within these, and the write waits behind them.
        let filler = batch(vec![Default::default(); 4_000]);
        wire.send([batch(vec![write(1, "first")]), filler, batch(vec![write(2, "late")])]).await;
        assert_eq!(port.take().await.0.account, "first");
        std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
        if has_newer_bytes {
            wire.send([batch(vec![])]).await;
        }
        let is_refused = || port.counter(r#"refusals_total{reason="expired"}"#) > 0;
        until(|| is_refused() || !port.submitted.is_empty()).await;
        assert!(port.submitted.is_empty(), "it was started");
    }
}

#[tokio::test]
async fn a_write_with_only_a_timeout_waits_for_a_cancellation_that_is_on_its_way() {
    let batch = RequestBatch { requests: vec![write(1, "late")] };
    for (method, late) in
        [("Ledger/Execute", message(1, write(1, "late"))), ("Ledger/Pipeline", message(1, batch))]
    {
        let mut port = Port::open().await;
        let mut wire = Wire::to(&port).await;
        wire.send([open(1, method), late]).await;
        tokio::select! {
            answer = wire.ping(0) => wire.send([cancel(1), answer]).await,
            _ = port.take() => panic!("{method} did not ask whether its caller still waits"),
        }
        wire.await_reading().await;
        wire.send([open(3, "Ledger/Execute"), message(3, write(1, "later"))]).await;
        assert_eq!(wire.served(&mut port).await.account, "later");
    }
}

#[tokio::test]
async fn the_limit_on_a_long_timeout_counts_the_wait_for_the_callers_answer() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    let batch = message(1, RequestBatch { requests: vec![write(1, "a")] });
    wire.send([open_with(1, "Ledger/Pipeline", ["grpc-timeout", "1H"]), batch]).await;
    let answer = wire.ping(0).await;
    let asked = unix_micros();
    // The kernel tells the time of an arrival only to some milliseconds.
    until(|| unix_micros() > asked + 100_000).await;
    wire.send([answer]).await;
    assert!(wire.served(&mut port).await.deadline_unix_micros <= asked + DEADLINE_AHEAD_MICROS);
}

#[tokio::test]
async fn a_timeout_counts_from_the_headers_and_not_from_the_message() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    wire.send([open(1, "Ledger/Execute")]).await;
    // The first may be answered before the call is taken up.
    wire.await_reading().await;
    wire.await_reading().await;
    let headers_read = unix_micros();
    wire.send([message(1, write(1, "a"))]).await;
    assert!(wire.served(&mut port).await.deadline_unix_micros <= headers_read + TIMEOUT_MICROS);
}

#[tokio::test]
async fn a_timeout_counts_the_time_that_the_node_stood_still() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    wire.send([open(1, "Ledger/Execute"), message(1, write(1, "a"))]).await;
    // The node shares this thread.
    std::thread::sleep(Duration::from_secs(3));
    let resumed = unix_micros();
    assert!(wire.served(&mut port).await.deadline_unix_micros < resumed + TIMEOUT_MICROS);
}

#[tokio::test]
async fn a_request_is_withdrawn_when_its_call_is_cancelled() {
    let mut port = Port::open().await;
    let call = execute(port.channel(), patient());
    let (_, ticket) = port.take().await;
    assert!(!ticket.is_withdrawn());
    call.abort();
    until(|| ticket.is_withdrawn()).await;

    let mut wire = Wire::to(&port).await;
    wire.send([open(1, "Ledger/Pipeline"), message(1, RequestBatch { requests: vec![patient()] })])
        .await;
    let ticket = loop {
        tokio::select! {
            (_, ticket) = port.take() => break ticket,
            answer = wire.ping(0) => wire.send([answer]).await,
        }
    };
    assert!(!ticket.is_withdrawn(), "it has only stopped sending");
    wire.send([cancel(1)]).await;
    until(|| ticket.is_withdrawn()).await;
}

#[tokio::test]
async fn a_forwarder_whose_clock_is_ahead_does_not_lengthen_a_timeout() {
    let [mut first, mut second, _] = cluster().await;
    *first.node.clock_error_micros.lock() = 600_000_000;
    let (mut call, channel) = (tonic::Request::new(write(1, "a")), first.channel());
    call.set_timeout(Duration::from_secs(30));
    tokio::spawn(async { LedgerClient::new(channel).execute(call).await });
    let (forwarded, _) = forward(&mut first, &mut second).await;
    assert!(forwarded.deadline_unix_micros <= unix_micros() + 31_000_000);
}

#[tokio::test]
async fn a_write_whose_deadline_is_by_the_forwarders_clock_waits_for_a_cancellation_too() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    let call = open_with(1, "Ledger/Execute", ["quillmark-deadline", "9000000000000000"]);
    wire.send([call, message(1, write(1, "late"))]).await;
    tokio::select! {
        answer = wire.ping(0) => wire.send([cancel(1), answer]).await,
        _ = port.take() => panic!("it did not ask whether the forwarder still waits"),
    }
    wire.await_reading().await;
    wire.send([open(3, "Ledger/Execute"), message(3, write(1, "later"))]).await;
    assert_eq!(wire.served(&mut port).await.account, "later");
}
