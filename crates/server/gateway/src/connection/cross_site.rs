//! Keeps web pages out. Any page can have its visitor's browser call a loopback port, or one for
//! which the browser holds a certificate.

use axum::{
    extract::{Request, State},
    http::{
        HeaderMap, StatusCode, Version,
        header::{CONTENT_TYPE, HOST, ORIGIN},
        uri::Authority,
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::net::IpAddr;

pub(crate) fn is_grpc(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

/// The answer to whatever no gRPC client sends. A page cannot give this content type to another
/// site without its consent, and cannot leave out its origin.
pub(crate) fn guard_calls(request: &Request) -> Option<Response> {
    let headers = request.headers();
    if headers.contains_key(ORIGIN) {
        return Some((StatusCode::FORBIDDEN, "Web pages may not call this.\n").into_response());
    }
    if request.version() != Version::HTTP_2 || !is_grpc(headers) {
        let refusal = (StatusCode::UNSUPPORTED_MEDIA_TYPE, "This takes only gRPC.\n");
        return Some(refusal.into_response());
    }
    None
}

/// A port that only its being on loopback protects shows nothing under any other name. A site that
/// points its own name at loopback could otherwise read the answers.
pub(crate) async fn guard_pages(
    State(is_plain_loopback): State<bool>,
    request: Request,
    next: Next,
) -> Response {
    if is_plain_loopback && !names_no_site(&request) {
        let advice = "Without TLS, ask for this as localhost, or by an IP address.\n";
        return (StatusCode::FORBIDDEN, advice).into_response();
    }
    next.run(request).await
}

fn names_no_site(request: &Request) -> bool {
    request.headers().get(HOST).is_none_or(|host| {
        Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
            let host = authority.host().trim_matches(['[', ']']);
            host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
        })
    })
}
