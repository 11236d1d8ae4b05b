//! Counts each call, and each piece of its reply until that has left.

use crate::{
    calls::turn_down,
    connection::{PIPELINE_PATH, caller::Caller, cross_site::is_grpc, slots::Pass},
    shared::{Shared, pool::Reservation, reserved_part::ReservedPart},
};
use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::{HeaderName, HeaderValue, StatusCode},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

/// About what an open call takes, with its task and the buffers of its codec.
const CALL_BYTES: usize = 24 << 10;
/// The same with ordinary headers.
const INCLUDED_BYTES: usize = CALL_BYTES + (2 << 10);
/// What a header, or a piece of a reply, takes beyond its own bytes.
const HEADER_BYTES: usize = 128;
const PIECE_BYTES: usize = 512;
/// How nodes learn that others are well. These share a connection with what the caller forwards,
/// and a refusal would make a busy node look dead.
const SURVEYS: [&str; 4] = [
    "/grpc.health.v1.Health/Check",
    "/quillmark.v1.Admin/GetCensus",
    "/quillmark.v1.Admin/GetFigures",
    "/quillmark.v1.Admin/GetHealth",
];

/// Gives the call a [`ReservedPart`], among its extensions, which lasts until its reply has left.
pub(crate) async fn count<F: Future<Output = Response>>(
    shared: &Shared,
    mut call: Request,
    next: impl FnOnce(Request) -> F,
) -> Response {
    let (reservation, pass): (Arc<Reservation>, Pass) =
        call.extensions_mut().remove().expect("the listener gives a lease");
    let claim = Arc::new(ReservedPart::on(reservation));
    let header = |(name, value): (&HeaderName, &HeaderValue)| {
        HEADER_BYTES + name.as_str().len() + value.len()
    };
    let target = call.uri().path_and_query().map_or(0, |it| it.as_str().len());
    let bytes = CALL_BYTES + target + call.headers().iter().map(header).sum::<usize>();
    let bytes = bytes.saturating_sub(if pass == Pass::Included { INCLUDED_BYTES } else { 0 });
    let caller: &Caller = call.extensions().get().expect("the listener names the caller");
    if caller.is_admin() && SURVEYS.contains(&call.uri().path()) {
        claim.set(bytes);
    } else if pass == Pass::Refused || !claim.try_grow(bytes) {
        if !is_grpc(call.headers()) {
            return StatusCode::SERVICE_UNAVAILABLE.into_response();
        }
        let status = if pass == Pass::Refused { shared.no_place() } else { shared.out_of_memory() };
        // The requests of a pipeline have no end to wait for.
        if call.uri().path() == PIPELINE_PATH {
            return status.into_http();
        }
        return turn_down(call.into_body(), &claim, status).await;
    }
    call.extensions_mut().insert(claim.clone());
    next(call).await.map(|body| Body::new(Counted { body, claim }))
}

struct Counted {
    body: Body,
    claim: Arc<ReservedPart>,
}

impl HttpBody for Counted {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(cx);
        frame.map_ok(|frame| frame.map_data(|data| Piece::counted(data, &self.claim)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// HTTP/2 drops this when it has sent the last of its bytes, which may be long after the call has ended.
struct Piece {
    data: Bytes,
    _claim: ReservedPart,
    _of_call: Arc<ReservedPart>,
}

impl Piece {
    fn counted(data: Bytes, call: &Arc<ReservedPart>) -> Bytes {
        let claim = call.another();
        claim.set(PIECE_BYTES + data.len());
        Bytes::from_owner(Piece { data, _claim: claim, _of_call: call.clone() })
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
