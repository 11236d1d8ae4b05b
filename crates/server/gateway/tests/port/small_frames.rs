//! A client that sends each tiny batch in a frame of its own, faster than the node reads them.

use crate::{harness::*, wire::framed};
use bytes::{Buf, Bytes, BytesMut};
use h2::{Ping, PingPong, RecvStream, SendStream, client::SendRequest};
use prost::Message;
use quillmark_gateway::Options;
use quillmark_proto::{Op, ReplyBatch, Request, RequestBatch};
use tokio::net::TcpStream;

/// More than fill a stream's window on the smallest node.
const BATCHES: u64 = 60_000;
const LARGE_REPLIES: u64 = 8;
const INVALID: &str = r#"refusals_total{reason="invalid"}"#;

async fn connect(port: &Port) -> (SendRequest<Bytes>, PingPong) {
    let socket = TcpStream::connect(port.address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut builder = h2::client::Builder::new();
    builder.data_frame_budget(1 << 30).initial_connection_window_size(1 << 30);
    let (calls, mut connection) = builder.handshake(socket).await.unwrap();
    let pings = connection.ping_pong().unwrap();
    tokio::spawn(connection);
    (calls, pings)
}

struct Stream {
    requests: SendStream<Bytes>,
    replies: RecvStream,
}

impl Stream {
    async fn on(calls: &mut SendRequest<Bytes>) -> Stream {
        let head = hyper::Request::post("http://node/quillmark.v1.Ledger/Pipeline")
            .header("content-type", "application/grpc");
        let (response, requests) = calls.send_request(head.body(()).unwrap(), false).unwrap();
        Stream { requests, replies: soon(response).await.unwrap().into_body() }
    }

    /// One that leaves so many replies unread that its tiny batches have to wait.
    async fn stalled(
        port: &mut Port,
        (calls, pings): &mut (SendRequest<Bytes>, PingPong),
    ) -> Stream {
        let mut stream = Stream::on(calls).await;
        let read = |tag| Request { ops: vec![Op::get("k")], ..write(tag, tag) };
        stream.send((0..LARGE_REPLIES).map(read).collect());
        for _ in 0..LARGE_REPLIES {
            port.take().await.1.reply(done_with(1_000_000));
        }
        stream.send_tiny_batches();
        // Each gives both ends a turn.
        for _ in 0..500 {
            soon(pings.ping(Ping::opaque())).await.unwrap();
        }
        stream
    }

    fn send(&mut self, requests: Vec<Request>) {
        self.requests.send_data(framed(RequestBatch { requests }).into(), false).unwrap();
    }

    /// Each is refused as invalid.
    fn send_tiny_batches(&mut self) {
        (0..BATCHES).for_each(|tag| self.send(vec![Request { tag, ..Request::default() }]));
    }

    /// Ends the stream, and counts all its replies.
    async fn finish(mut self) -> u64 {
        self.requests.send_data(Bytes::new(), true).unwrap();
        let (mut bytes, mut replies) = (BytesMut::new(), 0);
        while let Some(chunk) = soon(self.replies.data()).await {
            let chunk = chunk.unwrap();
            self.replies.flow_control().release_capacity(chunk.len()).unwrap();
            bytes.extend_from_slice(&chunk);
        }
        while !bytes.is_empty() {
            let (_, length) = (bytes.get_u8(), bytes.get_u32());
            replies += ReplyBatch::decode(bytes.split_to(length as usize)).unwrap().replies.len();
        }
        replies as u64
    }
}

fn smallest() -> Options {
    Options { call_bytes: 16 << 20, ..Options::default() }
}

#[tokio::test]
async fn every_one_of_a_burst_of_tiny_batches_is_answered() {
    for options in [smallest(), Options::default()] {
        let port = Port::with(options).await;
        let mut stream = Stream::on(&mut connect(&port).await.0).await;
        stream.send_tiny_batches();
        assert_eq!(stream.finish().await, BATCHES);
    }
}

#[tokio::test]
async fn tiny_batches_behind_unread_replies_are_held_back_and_then_answered() {
    let mut port = Port::with(smallest()).await;
    let mut client = connect(&port).await;
    let mut stream = Stream::stalled(&mut port, &mut client).await;
    assert!(port.counter(INVALID) < BATCHES / 10, "the reader did not stop");
    stream.requests.reserve_capacity(1);
    assert_eq!(stream.requests.capacity(), 0, "the client was not held back");
    assert_eq!(stream.finish().await, LARGE_REPLIES + BATCHES);
}

#[tokio::test]
async fn what_cancelled_streams_left_unread_does_not_use_up_their_connections_window() {
    let mut port = Port::with(smallest()).await;
    let mut client = connect(&port).await;
    for _ in 0..6 {
        Stream::stalled(&mut port, &mut client).await.requests.send_reset(h2::Reason::CANCEL);
    }
    let mut stream = Stream::on(&mut client.0).await;
    stream.send_tiny_batches();
    assert_eq!(stream.finish().await, BATCHES);
}
