//! The calls of the `Ledger` service, which are routed by hand.
//!
//! The generated server decodes whole batches. And a router copies each of its layers for every call, which
//! costs an `Execute` call more than all its checks do.

use crate::{
    Backend,
    calls::{
        self, Service,
        intake::Content,
        messages::{respond, respond_once},
    },
    connection::{EXECUTE_PATH, PIPELINE_PATH},
    requests::{execute, pipeline, service::LedgerService},
};
use axum::{
    Router,
    extract::Request,
    http::{Method, StatusCode, header::ALLOW},
    response::{IntoResponse, Response},
};
use futures::future::BoxFuture;
use std::sync::Arc;
use tonic::Status;

/// Each call allocates and copies all of its state, even that of the steps which it never reaches.
const MAX_CALL_BYTES: usize = 4 << 10;

fn boxed<F: Future<Output = Response> + Send + 'static>(call: F) -> BoxFuture<'static, Response> {
    const { assert!(size_of::<F>() <= MAX_CALL_BYTES, "give a call's rare steps boxes of their own") };
    Box::pin(call)
}

impl<B: Backend> LedgerService<B> {
    /// Answers its own calls, and leaves the rest to `others`.
    pub(crate) fn before(self, others: Router) -> Service {
        let ledger = Arc::new(self);
        Arc::new(move |call| match call.uri().path() {
            EXECUTE_PATH | PIPELINE_PATH => boxed(ledger.clone().check(call)),
            _ => calls::route(&others, call),
        })
    }

    async fn check(self: Arc<Self>, call: Request) -> Response {
        calls::check(&self.shared, &*self.backend, call, |call| self.answer(call)).await
    }

    async fn answer(self: &Arc<Self>, call: Request<Content>) -> Response {
        let (head, content) = call.into_parts();
        if head.method != Method::POST {
            return (StatusCode::METHOD_NOT_ALLOWED, [(ALLOW, "POST")]).into_response();
        }
        let call = tonic::Request::from_http(Request::from_parts(head, ()));
        let answer = match content {
            Content::Message(it) => execute::run(self, call.map(|()| it)).await.map(respond_once),
            Content::Stream(it) => pipeline::open(self.clone(), call.map(|()| it)).map(respond),
        };
        answer.unwrap_or_else(Status::into_http)
    }
}
