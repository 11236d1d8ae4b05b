//! The calls of the `Ledger` service, routed by hand because the generated server decodes whole batches.

use crate::{
    Backend,
    calls::messages::respond,
    connection::{EXECUTE_PATH, PIPELINE_PATH},
    requests::{execute, pipeline, service::LedgerService, wire::Undecoded},
};
use axum::{
    Router,
    extract::{Request, State},
    response::IntoResponse,
    routing::post,
};
use quillmark_proto::limits::BATCH_BYTES;
use std::sync::Arc;
use tower::service_fn;

impl<B: Backend> LedgerService<B> {
    pub(crate) fn routes(self) -> Router {
        Router::new()
            .route(EXECUTE_PATH, post(Self::execute))
            .route(PIPELINE_PATH, post(Self::pipeline))
            .with_state(Arc::new(self))
    }

    async fn execute(State(ledger): State<Arc<Self>>, request: Request) -> impl IntoResponse {
        let service = service_fn(|call| execute::run(&ledger, call));
        Undecoded::grpc(BATCH_BYTES).unary(service, request).await
    }

    async fn pipeline(State(ledger): State<Arc<Self>>, request: Request) -> impl IntoResponse {
        let call = tonic::Request::from_http(request);
        pipeline::open(ledger, call).map_or_else(tonic::Status::into_http, respond)
    }
}
