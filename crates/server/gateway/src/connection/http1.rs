//! Serves HTTP/1.1 on one connection, for the status page and the metrics.

use crate::connection::Failure;
use axum::{body::Body, extract::Request, response::Response};
use hyper::{body::Incoming, server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};

const BUFFER_BYTES: usize = 32 << 10;

/// After `stop`, it ends with the request that is under way.
pub(super) async fn serve<F: Future<Output = Result<Response, Infallible>>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    stall_timeout: Duration,
    call: impl Fn(Request) -> F,
    stop: impl Future<Output = ()>,
) -> Result<(), Failure> {
    let service = service_fn(move |request: Request<Incoming>| call(request.map(Body::new)));
    let connection = Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(stall_timeout)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = pin!(connection);
    tokio::select! {
        ended = connection.as_mut() => return Ok(ended?),
        () = stop => {}
    }
    connection.as_mut().graceful_shutdown();
    Ok(connection.await?)
}
