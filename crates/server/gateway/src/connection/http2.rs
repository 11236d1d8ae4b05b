//! Serves HTTP/2 on one connection, with a task for each stream.
//!
//! hyper's server gives a client room for more whenever a frame is taken from h2. With that, small
//! frames could not be [both joined and held back](super::inflow).

use crate::connection::{
    EXECUTE_PATH, Failure, STREAMS_PER_CONNECTION,
    backlog::Backlog,
    cancellation_check::CancellationCheck,
    inflow::{self, Gatherer},
    proxy_detection::note_indirect,
    thread_assignment::ThreadAssignment,
};
use axum::{
    body::{Body, HttpBody},
    extract::Request,
    response::Response,
};
use bytes::Bytes;
use futures::FutureExt;
use h2::{
    Ping, PingPong, Reason, SendStream,
    server::{Builder, SendResponse},
};
use http_body_util::BodyExt;
use std::{convert::Infallible, future::poll_fn, pin::pin, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{sleep, timeout},
};

/// A connection's window, in those of its streams.
const WINDOWS_PER_CONNECTION: u32 = 4;
/// For h2's records of small frames, at 256 bytes each. They are gathered long before that.
const FRAME_RECORD_BYTES: usize = 4 << 20;
const HEADER_LIST_BYTES: u32 = 16 << 10;
const PING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Http2 {
    pub(super) stream_window: u32,
    /// For the answer to a PING.
    pub(super) stall_timeout: Duration,
    pub(super) assignment: ThreadAssignment,
    pub(super) cancellation_check: CancellationCheck,
}

impl Http2 {
    /// After `stop`, it takes no more calls, and ends when those that are open have.
    pub(super) async fn serve<F>(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        backlog: &Backlog,
        call: impl Fn(Request) -> F,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Failure>
    where
        F: Future<Output = Result<Response, Infallible>> + Send + 'static,
    {
        let handshake = Builder::new()
            .initial_window_size(self.stream_window)
            .initial_connection_window_size(self.stream_window * WINDOWS_PER_CONNECTION)
            .max_concurrent_streams(STREAMS_PER_CONNECTION)
            // After a pause, every call that timed out meanwhile arrives already cancelled.
            .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize)
            .max_header_list_size(HEADER_LIST_BYTES)
            .data_frame_budget(FRAME_RECORD_BYTES)
            .handshake(stream);
        let mut stop = pin!(stop.fuse());
        let mut connection = tokio::select! {
            shaken = handshake => shaken?,
            () = &mut stop => return Ok(()),
        };
        let pings = connection.ping_pong().expect("nothing else has taken them");
        let mut silence = pin!(self.silence(pings));
        loop {
            let accepted = tokio::select! {
                biased;
                accepted = connection.accept() => accepted,
                () = &mut stop => {
                    connection.graceful_shutdown();
                    continue;
                }
                () = &mut silence => return Err("it did not answer a PING".into()),
            };
            let Some((request, mut reply)) = accepted.transpose()? else { return Ok(()) };
            let (head, body) = request.into_parts();
            let (body, gatherer) = inflow::split(body);
            // An answer before the end of its request would reset the stream.
            if head.uri.path() == EXECUTE_PATH && backlog.is_full() && gatherer.has_all() {
                let mut refusal = backlog.refuse().into_http();
                if !self.cancellation_check.is_direct() {
                    note_indirect(refusal.headers_mut());
                }
                _ = reply.send_response(refusal, true);
                continue;
            }
            let response = call(Request::from_parts(head, Body::new(body)));
            self.assignment.detach(answer(gatherer, response, reply));
        }
    }

    /// Ends when the client has sent nothing at all for a while after a PING.
    async fn silence(&self, mut pings: PingPong) {
        loop {
            sleep(PING_INTERVAL).await;
            let (mut answer, mut before) =
                (pin!(pings.ping(Ping::opaque())), self.cancellation_check.received());
            while timeout(self.stall_timeout, &mut answer).await.is_err() {
                if self.cancellation_check.received() == before {
                    return;
                }
                before = self.cancellation_check.received();
            }
        }
    }
}

async fn answer(
    request: Gatherer,
    response: impl Future<Output = Result<Response, Infallible>>,
    mut reply: SendResponse<Bytes>,
) {
    let mut answered = pin!(async {
        let Ok(response) = tokio::select! {
            biased;
            _ = poll_fn(|context| reply.poll_reset(context)) => return Ok(()),
            response = response => response,
        };
        let (head, body) = response.into_parts();
        let stream = reply.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
        send(body, stream).await
    });
    let answered = poll_fn(|context| {
        request.gather(context);
        answered.as_mut().poll(context)
    });
    if let Err(error) = answered.await {
        tracing::debug!(%error, "a client's stream failed");
    }
}

/// A piece is handed over only when there is room for some of it, so a client that does not read
/// holds up the body, and fills no buffer.
async fn send(mut body: Body, mut stream: SendStream<Bytes>) -> Result<(), h2::Error> {
    let mut has_ended = body.is_end_stream();
    while !has_ended {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return Ok(()),
            frame = body.frame() => frame,
        };
        let Some(frame) = frame else { return stream.send_data(Bytes::new(), true) };
        let Ok(frame) = frame else {
            stream.send_reset(Reason::INTERNAL_ERROR);
            return Ok(());
        };
        let data = match frame.into_data() {
            Ok(data) => data,
            Err(frame) => return stream.send_trailers(frame.into_trailers().unwrap_or_default()),
        };
        stream.reserve_capacity(data.len().min(1));
        while !data.is_empty() && stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::CANCEL)??;
        }
        has_ended = body.is_end_stream();
        stream.send_data(data, has_ended)?;
    }
    Ok(())
}
