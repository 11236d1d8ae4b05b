//! A client that speaks HTTP/2 frame by frame.

use crate::{execute::patient, harness::*};
use prost::Message;
use quillmark_proto::{Request, RequestBatch};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

pub(crate) const DATA: u8 = 0;
pub(crate) const HEADERS: u8 = 1;
pub(crate) const RESET: u8 = 3;
pub(crate) const SETTINGS: u8 = 4;
pub(crate) const PING: u8 = 6;
/// It also marks the answer to a PING.
pub(crate) const END_STREAM: u8 = 1;
pub(crate) const END_HEADERS: u8 = 4;

pub(crate) fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub(crate) fn open(stream: u32, method: &str) -> Vec<u8> {
    open_with(stream, method, ["grpc-timeout", "50S"])
}

pub(crate) fn open_with(stream: u32, method: &str, field: [&str; 2]) -> Vec<u8> {
    let path = format!("/quillmark.v1.{method}");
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

/// As gRPC sends it.
pub(crate) fn framed(message: impl Message) -> Vec<u8> {
    let length = (message.encoded_len() as u32).to_be_bytes();
    [&[0], &length[..], &message.encode_to_vec()].concat()
}

pub(crate) fn message(stream: u32, message: impl Message) -> Vec<u8> {
    frame(DATA, END_STREAM, stream, &framed(message))
}

pub(crate) fn cancel(stream: u32) -> Vec<u8> {
    frame(RESET, 0, stream, &8u32.to_be_bytes())
}

pub(crate) struct Wire(pub(crate) TcpStream);

impl Wire {
    pub(crate) async fn unopened(port: &Port) -> Wire {
        let wire = Wire(TcpStream::connect(port.address).await.unwrap());
        wire.0.set_nodelay(true).unwrap();
        wire
    }

    pub(crate) async fn to(port: &Port) -> Wire {
        let mut wire = Wire::unopened(port).await;
        wire.send([b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into(), frame(SETTINGS, 0, 0, &[])]).await;
        wire.await_reading().await;
        wire
    }

    /// Its stream 1 is a pipeline with no timeout, which the node has begun to serve.
    pub(crate) async fn with_pipeline(port: &mut Port) -> Wire {
        let mut wire = Wire::to(port).await;
        let mut first = message(1, RequestBatch { requests: vec![patient()] });
        first[4] &= !END_STREAM;
        wire.send([open_with(1, "Ledger/Pipeline", ["te", "trailers"]), first]).await;
        wire.served(port).await;
        wire.await_reading().await;
        wire.await_reading().await;
        wire
    }

    pub(crate) async fn send<const N: usize>(&mut self, frames: [Vec<u8>; N]) {
        self.0.write_all(&frames.concat()).await.unwrap();
    }

    /// Skips to the next PING with these flags, and returns the frame that would answer it.
    pub(crate) async fn ping(&mut self, flags: u8) -> Vec<u8> {
        frame(PING, END_STREAM, 0, &self.skip_to(PING, flags).await)
    }

    /// The payload of the next such frame.
    pub(crate) async fn skip_to(&mut self, kind: u8, flags: u8) -> Vec<u8> {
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
    pub(crate) async fn await_reading(&mut self) {
        self.send([frame(PING, 0, 0, &[0; 8])]).await;
        self.ping(END_STREAM).await;
    }

    /// The next request to reach the node, while this client answers as any would.
    pub(crate) async fn served(&mut self, port: &mut Port) -> Request {
        loop {
            tokio::select! {
                (request, _) = port.take() => return request,
                answer = self.ping(0) => self.send([answer]).await,
            }
        }
    }
}
