//! gRPC's framing of messages.
//!
//! Tonic's own makes room for a message before anyone can object, and keeps the largest buffer
//! that a stream has ever needed.

use crate::connection::cancellation_check::CancellationCheck;
use axum::{
    body::{Body, BodyDataStream},
    http::{HeaderMap, HeaderValue, header::CONTENT_TYPE},
    response::Response,
};
use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use std::{future::poll_fn, task::Poll};
use tonic::{Code, Status};

pub(crate) const PREFIX_BYTES: usize = 5;
pub(crate) const UNCOMPRESSED: &str = "messages must not be compressed";

/// The messages of one call, as they arrive.
pub(crate) struct Messages {
    chunks: BodyDataStream,
    /// Of the latest chunk.
    rest: Bytes,
    connection: CancellationCheck,
    /// Of all that the connection has received, how much cannot be waiting here.
    accounted_for: u64,
}

impl Messages {
    pub(crate) fn new(body: Body, connection: CancellationCheck) -> Messages {
        Messages {
            chunks: body.into_data_stream(),
            rest: Bytes::new(),
            connection,
            accounted_for: 0,
        }
    }

    /// The length of the next message, which must be read next. `None` at the end.
    pub(crate) async fn next_length(&mut self) -> Result<Option<usize>, Status> {
        if !self.fill().await? {
            return Ok(None);
        }
        let mut prefix = self.read(PREFIX_BYTES).await?;
        match prefix.get_u8() {
            0 => Ok(Some(prefix.get_u32() as usize)),
            _ => Err(Status::unimplemented(UNCOMPRESSED)),
        }
    }

    pub(crate) async fn read(&mut self, length: usize) -> Result<Bytes, Status> {
        if self.rest.len() >= length {
            return Ok(self.rest.split_to(length));
        }
        let mut message = Vec::with_capacity(length);
        while message.len() < length {
            if !self.fill().await? {
                return Err(Status::internal("the stream ended within a message"));
            }
            message.put(self.rest.split_to(self.rest.len().min(length - message.len())));
        }
        Ok(message.into())
    }

    /// The most that HTTP/2 may have received for this call, and still holds.
    pub(crate) fn backlog(&self) -> usize {
        self.connection.received().saturating_sub(self.accounted_for) as usize
    }

    /// The most that has been received and not read, if the stream has this `window`.
    pub(crate) fn unread(&self, window: usize) -> usize {
        self.rest.len() + self.backlog().min(window)
    }

    /// Whatever has not been read.
    pub(crate) fn into_body(self) -> Body {
        Body::from_stream(self.chunks)
    }

    /// False at the end.
    async fn fill(&mut self) -> Result<bool, Status> {
        while self.rest.is_empty() {
            let next = poll_fn(|cx| {
                let next = self.chunks.poll_next_unpin(cx);
                if next.is_pending() {
                    self.accounted_for = self.connection.received();
                }
                next
            });
            let Some(chunk) = next.await else { return Ok(false) };
            self.rest = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
            self.accounted_for += self.rest.len() as u64;
        }
        Ok(true)
    }
}

/// What goes before a message of this length.
pub(crate) fn prefix(length: usize) -> [u8; PREFIX_BYTES] {
    let [a, b, c, d] = (length as u32).to_be_bytes();
    [0, a, b, c, d]
}

/// The reply to a call, which ends with the first error among `messages`. Each has its [`prefix`].
pub(crate) fn respond(
    messages: impl Stream<Item = Result<Bytes, Status>> + Send + Unpin + 'static,
) -> Response {
    let mut open = Some(messages);
    let frames = stream::poll_fn(move |cx| {
        let Some(messages) = &mut open else { return Poll::Ready(None) };
        messages.poll_next_unpin(cx).map(|next| next.unwrap_or_else(|| Err(Status::ok("")))).map(
            |next| {
                open.take_if(|_| next.is_err());
                Some(next.map_or_else(trailers, |message| Ok(Frame::data(message))))
            },
        )
    });
    let mut response = Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

/// The reply to a call that has only one.
pub(crate) fn respond_once(message: impl Message) -> Response {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.extend(prefix(length));
    message.encode_raw(&mut bytes);
    respond(stream::iter([Ok(bytes.into())]))
}

fn trailers(status: Status) -> Result<Frame<Bytes>, Status> {
    let mut trailers = HeaderMap::new();
    if status.code() == Code::Ok {
        trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"));
    } else {
        status.add_header(&mut trailers)?;
    }
    Ok(Frame::trailers(trailers))
}
