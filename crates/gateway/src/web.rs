//! Plain HTTP: metrics, a health check, and the status page with its data.

use crate::{Backend, admin::AdminService};
use axum::{
    Router,
    extract::State,
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    response::{Html, IntoResponse, Response},
    routing::get,
};
use quillmark_proto::{HotSpot, Inspection, NodeStatus, NodeView, StageWait};
use serde_json::{Value, json};
use std::sync::Arc;

const PAGE: &str = include_str!("status.html");

type Node<B> = State<Arc<AdminService<B>>>;

pub(crate) fn routes<B: Backend>(admin: Arc<AdminService<B>>) -> Router {
    Router::new()
        .route("/", get(Html(PAGE)))
        .route("/status.json", get(status::<B>))
        .route("/metrics", get(metrics::<B>))
        .route("/healthz", get(health::<B>))
        .with_state(admin)
}

pub(crate) async fn not_found(headers: HeaderMap) -> Response {
    if headers
        .get(CONTENT_TYPE)
        .is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
    {
        return tonic::Status::unimplemented("no such method").into_http();
    }
    (StatusCode::NOT_FOUND, "Try /, /status.json, /metrics or /healthz.\n").into_response()
}

async fn health<B: Backend>(State(admin): Node<B>) -> (StatusCode, String) {
    let status = admin.backend.status(&[]);
    if status.ready {
        return (StatusCode::OK, "ok\n".into());
    }
    let reasons: String = status.waiting.iter().flat_map(|reason| [reason, "\n"]).collect();
    (StatusCode::SERVICE_UNAVAILABLE, format!("not ready\n{reasons}"))
}

async fn metrics<B: Backend>(State(admin): Node<B>) -> Result<impl IntoResponse, StatusCode> {
    let text = admin.describe(|_, door| door.telemetry.prometheus()).await;
    let text = text.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

async fn status<B: Backend>(State(admin): Node<B>) -> Result<impl IntoResponse, StatusCode> {
    let inspection = admin.inspection().await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    let text =
        admin.describe(move |backend, _| report(&backend.status(&[]), &inspection).to_string());
    let text = text.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(CONTENT_TYPE, "application/json")], text))
}

fn report(status: &NodeStatus, inspection: &Inspection) -> Value {
    json!({
        "id": status.id,
        "ready": status.ready,
        "waiting": status.waiting,
        "replicas": status.replicas,
        "leaders": status.leaders,
        "elections": status.elections,
        "handovers": status.handovers,
        "cleanups_pending": status.cleanups_pending,
        "map_version": status.map_version,
        "uptime_micros": inspection.uptime_micros,
        "cpu_micros": inspection.cpu_micros,
        "resident_bytes": inspection.resident_bytes,
        "groups_moving": inspection.groups_moving,
        "rebalancer_paused": inspection.rebalancer_paused,
        "directory": inspection.directory,
        "counters": inspection.counters,
        "nodes": Value::from_iter(inspection.nodes.iter().map(node)),
        "hottest": Value::from_iter(inspection.hottest.iter().map(hot_spot)),
        "stages": Value::from_iter(inspection.stages.iter().map(stage)),
    })
}

fn node(node: &NodeView) -> Value {
    json!({
        "id": node.id,
        "client_address": node.client_address,
        "zone": node.zone,
        "standing": node.standing,
        "health": node.health,
        "replicas": node.replicas,
        "leaders": node.leaders,
        "replicas_leaving": node.replicas_leaving,
    })
}

fn hot_spot(spot: &HotSpot) -> Value {
    json!({
        "group": spot.group,
        "account": spot.account.escape_ascii().to_string(),
        "requests_per_second": spot.requests_per_second,
    })
}

fn stage(waits: &StageWait) -> Value {
    json!({
        "stage": waits.stage,
        "backlogged": waits.backlogged,
        "bounds_micros": waits.bounds_micros,
        "counts": waits.counts,
    })
}
