//! Turns away calls that name another cluster, before anything of them is read.

use crate::Backend;
use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use quillmark_proto::{CLUSTER_HEADER, ClusterName};
use std::sync::Arc;

/// What a node that has no cluster answers all the same, so that an operator can see why it waits.
/// Any other call might still be open when the node joins some cluster.
const DESCRIPTIONS: [&str; 4] = [
    "/quillmark.v1.Cluster/GetStatus",
    "/quillmark.v1.Admin/Inspect",
    "/quillmark.v1.Admin/GetCensus",
    "/grpc.health.v1.Health/Check",
];

pub(crate) async fn turn_away<B: Backend>(
    State(backend): State<Arc<B>>,
    call: Request,
    next: Next,
) -> Response {
    if let Some(meant) = call.headers().get(CLUSTER_HEADER).filter(|name| !name.is_empty()) {
        let own = backend.cluster();
        let only_describes = own.is_empty() && DESCRIPTIONS.contains(&call.uri().path());
        if *meant != own && !only_describes {
            return ClusterName::new(&own).refusal().into_http();
        }
    }
    next.run(call).await
}
