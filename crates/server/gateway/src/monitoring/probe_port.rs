//! The health checks, for a supervisor that has no certificate.

use crate::{
    Backend, Options,
    admin::AdminService,
    calls,
    connection::listener,
    monitoring::{health::Readiness, web},
    shared::Shared,
};
use axum::{middleware::map_response, response::Response};
use quillmark_telemetry::Telemetry;
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

const CONNECTIONS: usize = 32;
const CALL_BYTES: u64 = 2 << 20;
/// A check names a service, and nothing else.
const QUESTION_BYTES: usize = 256;

/// Serves until `closing`. Its callers are strangers, so they share no limit with the client port's,
/// and are not told why a check has failed.
pub(crate) async fn serve<B: Backend>(
    port: Option<TcpListener>,
    admin: Arc<AdminService<B>>,
    closing: CancellationToken,
) {
    let Some(port) = port else { return };
    let options =
        Options { connections: CONNECTIONS, call_bytes: CALL_BYTES, ..Options::default() };
    let shared = Shared::new(&options, Arc::new(Telemetry::new()));
    let health = HealthServer::new(Readiness(admin.backend.clone()));
    let routes = Routes::new(health.max_decoding_message_size(QUESTION_BYTES))
        .into_axum_router()
        .merge(web::probes(admin).layer(map_response(async |it: Response| it.status())))
        .fallback(axum::http::StatusCode::NOT_FOUND);
    let routes = Arc::new(move |request| calls::route(&routes, request));
    let clock = Arc::new(quillmark_proto::unix_micros);
    listener::accept(port, routes, clock, &options, shared, closing).await;
}
