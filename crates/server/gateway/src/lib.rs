//! Everything on a node's client port: gRPC and HTTP on one listener, plain or under mutual TLS.
//!
//! ```text
//! connection -> calls -+-> requests -> admission -> Backend::submit -> replies (Ticket::reply)
//!                      +-> admin, archive, changes, monitoring
//! ```
//!
//! `thread_assignment` decides which thread does this for each connection.
//!
//! The node is reached only through [`Backend`], so all of this is tested without one.

mod access;
mod admin;
mod admission;
mod archive;
mod backend;
mod calls;
mod changes;
mod connection;
mod group_reads;
mod monitoring;
mod node_calls;
mod now;
mod options;
mod peers;
mod replies;
mod requests;
mod shared;
mod tenancy;
mod wrong_cluster;

pub use admission::Credits;
pub use backend::{Admitted, Backend, ChangeBatches, Pieces, Removals, Room};
pub use connection::thread_assignment::{Lanes, run_ready_connections};
pub use monitoring::{process::resident_bytes, slow::slow_request_json};
pub use node_calls::{NodeCalls, Question, WithoutRoute};
pub use now::TimestampService;
pub use options::Options;
pub use replies::ticket::Ticket;

use admin::AdminService;
use axum::middleware::from_fn_with_state;
use connection::cross_site::guard_pages;
use monitoring::health::Readiness;
use monitoring::surveyor::Surveyor;
use peers::Peers;
use quillmark_proto::{
    DESCRIPTORS, accounts_server::AccountsServer, admin_server::AdminServer,
    archive_server::ArchiveServer, changes_server::ChangesServer, cluster_server::ClusterServer,
    limits::BATCH_BYTES,
};
use quillmark_telemetry::Telemetry;
use quillmark_time::Purpose;
use requests::service::LedgerService;
use shared::Shared;
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

/// The longest question that reflection takes.
const QUESTION_BYTES: usize = 4 << 10;

/// Where a gateway listens.
pub struct Ports {
    /// The client port.
    pub clients: TcpListener,
    /// A plain port, on which anyone may make the health checks and nothing else.
    pub probes: Option<TcpListener>,
}

impl From<TcpListener> for Ports {
    fn from(clients: TcpListener) -> Ports {
        Ports { clients, probes: None }
    }
}

/// Serves the client port until `shutdown` completes. Then it takes no more requests, allows a
/// second for the last replies to leave, and returns.
pub async fn serve<B: Backend>(
    ports: impl Into<Ports>,
    backend: Arc<B>,
    telemetry: Arc<Telemetry>,
    options: Options,
    shutdown: impl Future<Output = ()>,
) {
    let Ports { clients: listener, probes } = ports.into();
    monitoring::process::register(&telemetry, options.tls.as_ref());
    monitoring::slow::register(&telemetry);
    let closing = CancellationToken::new();
    let shared = Shared::new(&options, telemetry.clone());
    let node = backend.clone();
    let peers = Arc::new(Peers::new(options.tls.as_ref(), move || node.cluster()));
    let calls = Arc::new(NodeCalls::sharing(backend.clone(), peers.clone()));
    let surveyor = Surveyor::new(backend.clone(), calls.clone(), telemetry.clone());
    let timestamp_service = TimestampService::new(backend.clone(), calls.clone(), Purpose::Client);
    let ledger = LedgerService::new(
        backend.clone(),
        shared.clone(),
        peers,
        calls,
        &options,
        closing.clone(),
    );
    let admin = Arc::new(AdminService::new(
        backend.clone(),
        shared.clone(),
        surveyor,
        timestamp_service,
        &options,
    ));

    let is_plain_loopback = options.tls.is_none()
        && listener.local_addr().is_ok_and(|address| address.ip().to_canonical().is_loopback());
    let pages = monitoring::web::routes(admin.clone())
        .route_layer(from_fn_with_state(is_plain_loopback, guard_pages));

    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let node = backend.clone();
    let clock = Arc::new(move || node.unix_micros());
    let routes = Routes::new(HealthServer::new(Readiness(backend.clone())))
        .add_service(ClusterServer::from_arc(admin.clone()).max_decoding_message_size(BATCH_BYTES))
        .add_service(AdminServer::from_arc(admin.clone()).max_decoding_message_size(BATCH_BYTES))
        .add_service(AccountsServer::from_arc(admin.clone()).max_decoding_message_size(BATCH_BYTES))
        .add_service(ArchiveServer::from_arc(admin.clone()).max_decoding_message_size(BATCH_BYTES))
        .add_service(ChangesServer::from_arc(admin.clone()).max_decoding_message_size(BATCH_BYTES))
        .add_service(
            reflection()
                .build_v1()
                .expect("the descriptors are valid")
                .max_decoding_message_size(QUESTION_BYTES),
        )
        .add_service(
            reflection()
                .build_v1alpha()
                .expect("the descriptors are valid")
                .max_decoding_message_size(QUESTION_BYTES),
        )
        .into_axum_router()
        .route_layer(from_fn_with_state((shared.clone(), backend), calls::check_routed::<B>))
        .merge(pages)
        .fallback(monitoring::web::not_found);
    let routes = ledger.before(routes);

    let accepting =
        connection::listener::accept(listener, routes, clock, &options, shared, closing.clone());
    let probing = monitoring::probe_port::serve(probes, admin.clone(), closing.clone());
    tokio::join!(accepting, probing, async {
        tokio::select! {
            () = shutdown => {}
            () = admin.history.record(&telemetry) => {}
        }
        closing.cancel();
    });
}
