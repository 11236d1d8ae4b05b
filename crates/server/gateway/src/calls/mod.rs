//! What every call passes: the check of its role, and the count of the memory that it holds.
//!
//! Each connection has a lease on one pool of memory. Once half of that is taken, the heaviest
//! callers are refused as busy whatever can still be refused. If it runs out all the same, the
//! heaviest connection is closed, since nothing else frees what HTTP/2 holds for it.

pub(crate) mod intake;
pub(crate) mod messages;
pub(crate) mod meter;

use crate::shared::claim::Claim;
use axum::{body::Body, response::Response};
use futures::StreamExt;
use std::time::Duration;
use tokio::time::timeout;
use tonic::Status;

/// How long a refusal waits for the end of its request, and what the call takes meanwhile.
const LINGER: Duration = Duration::from_secs(1);
const LINGER_BYTES: usize = 4 << 10;

/// Answers a call whose request is thrown away. Answering before that has ended would reset the
/// stream, and HTTP/2 ends a connection on which too much arrives for streams that were reset.
async fn turn_down(body: Body, claim: &Claim, status: Status) -> Response {
    let lingering = claim.another();
    lingering.set(LINGER_BYTES);
    let mut chunks = body.into_data_stream();
    _ = timeout(LINGER, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
    status.into_http()
}
