//! Calls that are cancelled or held up, sent frame by frame.

use crate::{
    execute::{execute, patient},
    harness::*,
};
use prost::Message;
use quillmark_proto::{Request, RequestBatch, limits::DEFAULT_DEADLINE_MICROS, unix_micros};
use std::time::Duration;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
/// It also marks the answer to a PING.
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const TIMEOUT_MICROS: u64 = 50_000_000;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn open(stream: u32, method: &str) -> Vec<u8> {
    open_with(stream, method, ["grpc-timeout", "50S"])
}

fn open_with(stream: u32, method: &str, field: [&str; 2]) -> Vec<u8> {
    let path = format!("/quillmark.v1.Ledger/{method}");
    let fields = [
        [":method", "POST"],
        [":scheme", "http"],
        [":path", &path],
        [":authority", "node"],
        ["content-type", "application/grpc"],
        field,
    ];
    let counted = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let block = fields.map(|[name, value]| [vec![0], counted(name), counted(value)].concat());
    frame(HEADERS, END_HEADERS, stream, &block.concat())
}

fn message(stream: u32, message: impl Message) -> Vec<u8> {
    let length = (message.encoded_len() as u32).to_be_bytes();
    frame(DATA, END_STREAM, stream, &[&[0], &length[..], &message.encode_to_vec()].concat())
}

fn cancel(stream: u32) -> Vec<u8> {
    frame(RESET, 0, stream, &8u32.to_be_bytes())
}

struct Wire(TcpStream);

impl Wire {
    async fn to(port: &Port) -> Wire {
        let mut wire = Wire(TcpStream::connect(port.address).await.unwrap());
        wire.0.set_nodelay(true).unwrap();
        wire.send([b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into(), frame(SETTINGS, 0, 0, &[])]).await;
        wire.await_reading().await;
        wire
    }

    /// Its stream 1 is a pipeline with no timeout, which the node has begun to serve.
    async fn with_pipeline(port: &mut Port) -> Wire {
        let mut wire = Wire::to(port).await;
        let mut first = message(1, RequestBatch { requests: vec![patient()] });
        first[4] &= !END_STREAM;
        wire.send([open_with(1, "Pipeline", ["te", "trailers"]), first]).await;
        wire.served(port).await;
        wire.await_reading().await;
        wire.await_reading().await;
        wire
    }

    async fn send<const N: usize>(&mut self, frames: [Vec<u8>; N]) {
        self.0.write_all(&frames.concat()).await.unwrap();
    }

    /// Skips to the next PING with these flags, and returns the frame that would answer it.
    async fn ping(&mut self, flags: u8) -> Vec<u8> {
        frame(PING, END_STREAM, 0, &self.skip_to(PING, flags).await)
    }

    /// The payload of the next such frame.
    async fn skip_to(&mut self, kind: u8, flags: u8) -> Vec<u8> {
        loop {
            let mut header = [0; 9];
            soon(self.0.read_exact(&mut header)).await.unwrap();
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            soon(self.0.read_exact(&mut payload)).await.unwrap();
            if header[3..5] == [kind, flags] {
                return payload;
            }
        }
    }

    /// Returns when the node has read all that was sent.
    async fn await_reading(&mut self) {
        self.send([frame(PING, 0, 0, &[0; 8])]).await;
        self.ping(END_STREAM).await;
    }

    /// The next request to reach the node, while this client answers as any would.
    async fn served(&mut self, port: &mut Port) -> Request {
        loop {
            tokio::select! {
                (request, _) = port.take() => return request,
                answer = self.ping(0) => self.send([answer]).await,
            }
        }
    }
}

#[tokio::test]
async fn a_call_that_arrives_with_its_cancellation_is_not_started() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    wire.send([open(1, "Execute"), message(1, patient()), cancel(1)]).await;
    wire.await_reading().await;
    wire.send([open(3, "Execute"), message(3, write(1, "later"))]).await;
    assert_eq!(wire.served(&mut port).await.account, "later");
}

#[tokio::test]
async fn a_batch_that_arrives_with_its_streams_cancellation_is_not_started() {
    let mut port = Port::open().await;
    let mut wire = Wire::with_pipeline(&mut port).await;
    wire.send([message(1, RequestBatch { requests: vec![patient()] }), cancel(1)]).await;
    wire.await_reading().await;
    wire.send([open(3, "Execute"), message(3, write(1, "later"))]).await;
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
async fn a_write_with_only_a_timeout_waits_for_a_cancellation_that_is_on_its_way() {
    let batch = RequestBatch { requests: vec![write(1, "late")] };
    for (method, late) in
        [("Execute", message(1, write(1, "late"))), ("Pipeline", message(1, batch))]
    {
        let mut port = Port::open().await;
        let mut wire = Wire::to(&port).await;
        wire.send([open(1, method), late]).await;
        tokio::select! {
            answer = wire.ping(0) => wire.send([cancel(1), answer]).await,
            _ = port.take() => panic!("{method} did not ask whether its caller still waits"),
        }
        wire.await_reading().await;
        wire.send([open(3, "Execute"), message(3, write(1, "later"))]).await;
        assert_eq!(wire.served(&mut port).await.account, "later");
    }
}

#[tokio::test]
async fn a_timeout_counts_from_the_headers_and_not_from_the_message() {
    let mut port = Port::open().await;
    let mut wire = Wire::to(&port).await;
    wire.send([open(1, "Execute")]).await;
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
    wire.send([open(1, "Execute"), message(1, write(1, "a"))]).await;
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
    wire.send([open(1, "Pipeline"), message(1, RequestBatch { requests: vec![patient()] })]).await;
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
