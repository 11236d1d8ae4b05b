//! Keeps the details of a status away from tonic, which panics if they are not base64.
//!
//! Any server could end its caller's process that way. This API never sends details.

use http_body_util::BodyExt;
use tonic::{body::Body, codegen::http::Response, transport::Channel};
use tower::util::MapResponse;

const DETAILS: &str = "grpc-status-details-bin";

/// A channel whose answers have no details.
pub(crate) type WithoutDetails = MapResponse<Channel, fn(Response<Body>) -> Response<Body>>;

pub(crate) fn without_details(channel: Channel) -> WithoutDetails {
    MapResponse::new(channel, |mut response| {
        response.headers_mut().remove(DETAILS);
        response.map(|body| {
            Body::new(body.map_frame(|mut frame| {
                frame.trailers_mut().map(|trailers| trailers.remove(DETAILS));
                frame
            }))
        })
    })
}
