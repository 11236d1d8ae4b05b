//! Requests that lay in a socket while the node stood still, with newer bytes behind them.

use crate::{harness::*, wire::*};
use quillmark_proto::{RequestBatch, limits::DEFAULT_DEADLINE_MICROS, unix_micros};
use std::time::Duration;

const NO_TIMEOUT: [&str; 2] = ["te", "trailers"];

fn batch(stream: u32, account: &str) -> Vec<u8> {
    let mut frame = message(stream, RequestBatch { requests: vec![write(1, account)] });
    frame[4] &= !END_STREAM;
    frame
}

/// Stops the node, which shares this thread, and sends more just before it goes on.
async fn stand_still(wire: &mut Wire) {
    std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
    wire.send([frame(PING, 0, 0, &[0; 8])]).await;
}

async fn assert_expired(port: &Port, count: u64) {
    let is_refused = || port.counter(r#"refusals_total{reason="expired"}"#) == count;
    until(|| is_refused() || !port.submitted.is_empty()).await;
    assert!(port.submitted.is_empty(), "it was started");
}

#[tokio::test]
async fn newer_bytes_do_not_make_a_batch_look_fresh() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    wire.send([batch(1, "late")]).await;
    stand_still(&mut wire).await;
    assert_expired(&port, 1).await;

    // Only what was waiting is aged.
    wire.await_reading().await;
    wire.await_reading().await;
    wire.send([batch(1, "later")]).await;
    assert_eq!(wire.served(&mut port).await.account, "later");
}

#[tokio::test]
async fn newer_bytes_do_not_make_a_call_look_fresh() {
    let port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    let execute = |stream, field| {
        [open_with(stream, "Ledger/Execute", field), message(stream, write(1, "late"))].concat()
    };
    wire.send([execute(1, NO_TIMEOUT), execute(3, ["grpc-timeout", "5S"])]).await;
    stand_still(&mut wire).await;
    tokio::select! {
        () = assert_expired(&port, 2) => {}
        _ = wire.ping(0) => panic!("it would be started once its caller had answered"),
    }
}

#[tokio::test]
async fn nor_on_a_connection_that_was_yet_to_be_accepted() {
    let port = Port::open().await;
    // Then it is serving.
    Wire::to(&port).await;
    let mut socket = std::net::TcpStream::connect(port.address).unwrap();
    let (preface, settings) = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frame(SETTINGS, 0, 0, &[]));
    let call = open_with(1, "Ledger/Pipeline", NO_TIMEOUT);
    let frames = [preface.into(), settings, call, batch(1, "late")].concat();
    std::io::Write::write_all(&mut socket, &frames).unwrap();
    std::thread::sleep(Duration::from_micros(DEFAULT_DEADLINE_MICROS + 1_000_000));
    std::io::Write::write_all(&mut socket, &frame(PING, 0, 0, &[0; 8])).unwrap();
    assert_expired(&port, 1).await;
}

#[tokio::test]
async fn a_connection_that_was_only_idle_has_nothing_refused() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    let began = unix_micros();
    until(|| unix_micros() > began + DEFAULT_DEADLINE_MICROS + 1_000_000).await;
    wire.send([batch(1, "sound")]).await;
    assert_eq!(wire.served(&mut port).await.account, "sound");
}
