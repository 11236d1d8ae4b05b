//! A real HTTP/2 client whose link is so slow that its frames queue up inside it.

use crate::{harness::*, wire::*};
use bytes::Bytes;
use h2::{
    SendStream,
    client::{ResponseFuture, SendRequest},
};
use prost::Message;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    task::yield_now,
};

/// As much as the client's socket takes.
const SOCKET_BYTES: usize = 4 << 10;

/// Nothing passes it but what the test passes on.
struct Link {
    client: DuplexStream,
    node: Wire,
}

impl Link {
    async fn to(port: &Port) -> (Link, SendRequest<Bytes>) {
        let (near, client) = duplex(SOCKET_BYTES);
        let (calls, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        (Link { client, node: Wire::unopened(port).await }, calls)
    }

    /// Passes on one piece, either way.
    async fn step(&mut self, is_client_told: bool) {
        let (mut up, mut down) = ([0; SOCKET_BYTES], [0; 256]);
        tokio::select! {
            biased;
            read = self.node.0.read(&mut down), if is_client_told => {
                self.client.write_all(&down[..read.unwrap()]).await.unwrap();
            }
            read = self.client.read(&mut up) => {
                self.node.0.write_all(&up[..read.unwrap()]).await.unwrap();
            }
        }
        // The node is faster than the link.
        for _ in 0..20 {
            yield_now().await;
        }
    }

    /// The account of the next request to reach the node.
    async fn served(&mut self, port: &mut Port) -> Bytes {
        while port.submitted.is_empty() {
            soon(self.step(true)).await;
        }
        port.take().await.0.account
    }
}

fn call(
    calls: &mut SendRequest<Bytes>,
    method: &str,
    message: impl Message,
) -> (ResponseFuture, SendStream<Bytes>) {
    let head = hyper::Request::post(format!("http://node/quillmark.v1.Ledger/{method}"))
        .header("content-type", "application/grpc")
        .header("grpc-timeout", "50S");
    let (response, mut body) = calls.send_request(head.body(()).unwrap(), false).unwrap();
    body.send_data(framed(message).into(), method == "Execute").unwrap();
    (response, body)
}

/// Makes a write. Before the client hears the node's PING, it has a long queue of other calls.
async fn write_before_a_queue(is_cancelled: bool) -> Bytes {
    let mut port = Port::open().await;
    let (mut link, mut calls) = Link::to(&port).await;
    let _opening = call(&mut calls, "Execute", write(0, "opening"));
    link.served(&mut port).await;

    let (_response, mut first) = call(&mut calls, "Execute", write(1, "first"));
    link.step(false).await;
    // A batch with no requests, but a long field of some later version.
    let filler = quillmark_proto::Put { key: Bytes::new(), value: vec![0; 40_000].into() };
    let _queue = [(); 20].map(|()| call(&mut calls, "Pipeline", filler.clone()));
    for _ in 0..100 {
        link.step(false).await;
    }
    if is_cancelled {
        first.send_reset(h2::Reason::CANCEL);
    }
    let _later = is_cancelled.then(|| call(&mut calls, "Execute", write(2, "later")));
    link.served(&mut port).await
}

#[tokio::test]
async fn a_cancellation_that_the_answer_to_a_ping_overtakes_still_stops_its_write() {
    assert_eq!(write_before_a_queue(true).await, "later");
}

#[tokio::test]
async fn a_congested_callers_write_runs_if_it_is_not_cancelled() {
    assert_eq!(write_before_a_queue(false).await, "first");
}
