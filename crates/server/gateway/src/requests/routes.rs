//! The calls of the `Ledger` service, routed by hand because the generated server decodes whole batches.

use crate::{
    Backend,
    connection::PIPELINE_PATH,
    requests::{execute, pipeline, service::LedgerService, wire::Undecoded},
};
use axum::{
    Router,
    extract::{Request, State},
    response::IntoResponse,
    routing::post,
};
use quillmark_proto::limits::BATCH_BYTES;
use std::{future, sync::Arc};
use tower::service_fn;

impl<B: Backend> LedgerService<B> {
    pub(crate) fn routes(self) -> Router {
        Router::new()
            .route("/quillmark.v1.Ledger/Execute", post(Self::execute))
            .route(PIPELINE_PATH, post(Self::pipeline))
            .with_state(Arc::new(self))
    }

    async fn execute(State(ledger): State<Arc<Self>>, request: Request) -> impl IntoResponse {
        // Read as a stream, so that an oversized request can be refused in our own words.
        let service = service_fn(|call| execute::run(&ledger, call));
        Undecoded::grpc(BATCH_BYTES).client_streaming(service, request).await
    }

    async fn pipeline(State(ledger): State<Arc<Self>>, request: Request) -> impl IntoResponse {
        let open = |call| pipeline::open(ledger.clone(), call).map(tonic::Response::new);
        let service = service_fn(|call| future::ready(open(call)));
        Undecoded::grpc(pipeline::MAX_READ_BYTES).streaming(service, request).await
    }
}
