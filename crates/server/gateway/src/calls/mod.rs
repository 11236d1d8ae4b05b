//! What every call passes: the check of its role, and the count of the memory that it holds.
//!
//! Each connection has a reservation on one pool of memory. Once half of that is taken, the
//! heaviest callers are refused as busy whatever can still be refused. If it runs out all the same,
//! the heaviest connection is closed, since nothing else frees what HTTP/2 holds for it.

pub(crate) mod intake;
pub(crate) mod messages;
pub(crate) mod meter;

use crate::{
    Backend,
    connection::cross_site::guard_calls,
    shared::{Shared, reserved_part::ReservedPart},
    wrong_cluster::turn_away,
};
use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, HeaderValue},
    middleware::Next,
    response::Response,
};
use futures::{FutureExt, StreamExt, future::BoxFuture};
use intake::Content;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;
use tonic::Status;
use tower::ServiceExt;

/// How long a refusal waits for the end of its request, and what the call takes meanwhile.
const LINGER: Duration = Duration::from_secs(1);
const LINGER_BYTES: usize = 4 << 10;

/// Answers the requests of a port.
pub(crate) type Service = Arc<dyn Fn(Request) -> BoxFuture<'static, Response> + Send + Sync>;

/// The first header of this `name`, which must be in lower case. A call has so few that a scan is quicker than a lookup,
/// which would parse and hash the name.
pub(crate) fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a HeaderValue> {
    headers.keys().find(|it| it.as_str() == name).and_then(|it| headers.get(it))
}

/// The answer that `routes` give.
pub(crate) fn route(routes: &Router, request: Request) -> BoxFuture<'static, Response> {
    routes.clone().oneshot(request).map(|Ok(response)| response).boxed()
}

/// Has `next` answer a gRPC call, unless one of the checks refuses it.
pub(crate) async fn check<F: Future<Output = Response>>(
    shared: &Shared,
    backend: &impl Backend,
    call: Request,
    next: impl FnOnce(Request<Content>) -> F,
) -> Response {
    match guard_calls(&call).or_else(|| turn_away(backend, &call)) {
        Some(refusal) => refusal,
        None => intake::check(shared, call, next).await,
    }
}

/// The same, as a router's layer.
pub(crate) async fn check_routed<B: Backend>(
    State((shared, backend)): State<(Arc<Shared>, Arc<B>)>,
    call: Request,
    next: Next,
) -> Response {
    check(&shared, &*backend, call, |call| next.run(call.map(Content::into_body))).await
}

/// Answers a call whose request is thrown away. Answering before that has ended would reset the
/// stream, and HTTP/2 ends a connection on which too much arrives for streams that were reset.
async fn turn_down(body: Body, claim: &ReservedPart, status: Status) -> Response {
    let lingering = claim.another();
    lingering.set(LINGER_BYTES);
    let mut chunks = body.into_data_stream();
    _ = timeout(LINGER, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
    status.into_http()
}
