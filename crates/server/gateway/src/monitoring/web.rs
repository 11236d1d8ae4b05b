//! Plain HTTP: metrics, probes, and the status page with its data.

use crate::{
    Backend,
    admin::AdminService,
    connection::cross_site::is_grpc,
    monitoring::overview::{Member, hot_spot},
    tenancy::keep_from_pages,
};
use axum::{
    Router,
    extract::State,
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    middleware::from_fn,
    response::{Html, IntoResponse, Response},
    routing::get,
};
use futures::{StreamExt, stream};
use quillmark_health::Verdict;
use quillmark_proto::{
    GetFiguresRequest, Inspection, ListSlowRequest, NodeStatus, NodeView, StageWait,
};
use serde_json::{Value, json};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const PAGE: &str = include_str!("status.html");
/// How old a survey of the cluster may be, for each of those who ask again and again.
const SURVEYS_FOR_A_NO: usize = 3;
const MAX_AGE_FOR_HEALTHZ: Duration = Duration::from_secs(1);
const MAX_AGE_FOR_PAGE: Duration = Duration::from_secs(4);
const FIGURES_TIMEOUT: Duration = Duration::from_secs(2);
/// So that asking a large cluster never holds a thread's clients up for long.
const ASKED_AT_ONCE: usize = 32;
const SLOW_SHOWN: u32 = 10;

type Node<B> = State<Arc<AdminService<B>>>;

pub(crate) fn routes<B: Backend>(admin: Arc<AdminService<B>>) -> Router {
    Router::new()
        .route("/", get(Html(PAGE)))
        .route("/status.json", get(status::<B>))
        .route("/cluster.json", get(overview::<B>))
        .route("/metrics", get(metrics::<B>))
        .route("/health.json", get(cluster_health::<B>))
        .route_layer(from_fn(keep_from_pages))
        .with_state(admin.clone())
        .merge(probes(admin))
}

pub(super) fn probes<B: Backend>(admin: Arc<AdminService<B>>) -> Router {
    Router::new()
        .route("/livez", get("ok\n"))
        .route("/healthz", get(serving::<B>))
        .route("/readyz", get(safe_to_stop_another::<B>))
        .with_state(admin)
}

pub(crate) async fn not_found(headers: HeaderMap) -> Response {
    if is_grpc(&headers) {
        return tonic::Status::unimplemented("no such method").into_http();
    }
    (StatusCode::NOT_FOUND, "Try /, /status.json, /metrics, /livez, /healthz or /readyz.\n")
        .into_response()
}

async fn serving<B: Backend>(State(admin): Node<B>) -> (StatusCode, String) {
    probe(&admin, Verdict::Degraded, MAX_AGE_FOR_HEALTHZ).await
}

/// Somebody is about to act on a yes, so only a survey begun after the question will do.
async fn safe_to_stop_another<B: Backend>(State(admin): Node<B>) -> (StatusCode, String) {
    // A survey sees nodes at slightly different moments, so a leader transfer can look like no leader.
    for _ in 1..SURVEYS_FOR_A_NO {
        let (began, answer) =
            (Instant::now(), probe(&admin, Verdict::Healthy, Duration::ZERO).await);
        if answer.0 == StatusCode::OK || began.elapsed() > MAX_AGE_FOR_HEALTHZ {
            return answer;
        }
    }
    probe(&admin, Verdict::Healthy, Duration::ZERO).await
}

/// Succeeds if this node takes requests, and the cluster's verdict is `needed` or better.
async fn probe<B: Backend>(
    admin: &AdminService<B>,
    needed: Verdict,
    max_age: Duration,
) -> (StatusCode, String) {
    let status = admin.backend.status(&[]);
    let health = if status.ready { admin.surveyor.health(max_age).await } else { None };
    let failure = StatusCode::SERVICE_UNAVAILABLE;
    let (code, headline, details) = match health {
        Some(health) if Verdict::of(&health) == Verdict::Healthy => {
            (StatusCode::OK, "ok".into(), Vec::new())
        }
        Some(health) if Verdict::of(&health) >= needed => {
            (StatusCode::OK, "ok".into(), health.waiting)
        }
        Some(health) => (failure, Verdict::summary(&health), Verdict::details(&health)),
        None => (failure, "not ready".into(), status.waiting),
    };
    let lines = [headline].into_iter().chain(details);
    (code, lines.map(|line| line + "\n").collect())
}

async fn cluster_health<B: Backend>(
    State(admin): Node<B>,
) -> Result<impl IntoResponse, StatusCode> {
    let health = admin.surveyor.health(MAX_AGE_FOR_PAGE).await;
    let health = health.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let report = json!({
        "verdict": Verdict::of(&health).name(),
        "groups_unavailable": health.unavailable,
        "groups_under_replicated": health.under_replicated,
        "summary": Verdict::summary(&health),
        "details": Verdict::details(&health),
    });
    Ok(([(CONTENT_TYPE, "application/json")], report.to_string()))
}

async fn metrics<B: Backend>(State(admin): Node<B>) -> Result<impl IntoResponse, StatusCode> {
    admin.surveyor.refresh_metrics().await;
    let text = admin.describe(|_, shared| shared.telemetry.prometheus()).await;
    let text = text.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

async fn overview<B: Backend>(State(admin): Node<B>) -> Result<impl IntoResponse, StatusCode> {
    let text = admin.overview.json(members(admin.clone())).await;
    let text = text.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(CONTENT_TYPE, "application/json")], text))
}

async fn members<B: Backend>(admin: Arc<AdminService<B>>) -> Vec<Member> {
    let (admin, own) = (&admin, admin.backend.status(&[]).id);
    let member = |id| async move {
        let figures = match id == own {
            true => admin.figures().await.ok(),
            false => admin.surveyor.calls.ask(id, GetFiguresRequest {}, FIGURES_TIMEOUT).await,
        };
        Member { id, zone: admin.backend.zone(id), figures }
    };
    let asked = stream::iter(admin.backend.members()).map(member).buffer_unordered(ASKED_AT_ONCE);
    let mut members: Vec<_> = asked.collect().await;
    members.sort_unstable_by_key(|it| it.id);
    members
}

async fn status<B: Backend>(State(admin): Node<B>) -> Result<impl IntoResponse, StatusCode> {
    let inspection = admin.inspection().await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    let history = admin.history.seconds();
    let text = admin.describe(move |backend, shared| {
        let mut report = report(&backend.status(&[]), &inspection, &history);
        let latest = ListSlowRequest { limit: SLOW_SHOWN, ..ListSlowRequest::default() };
        let slow = shared.telemetry.recorder.findings().list(&latest);
        report["slow"] = slow.iter().map(super::slow::slow_request_json).collect();
        report.to_string()
    });
    let text = text.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(CONTENT_TYPE, "application/json")], text))
}

fn report(status: &NodeStatus, inspection: &Inspection, history: &[Option<u64>]) -> Value {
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
        "metadata": inspection.metadata,
        "quiet_p99_history_micros": history,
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

fn stage(waits: &StageWait) -> Value {
    json!({
        "stage": waits.stage,
        "hot": waits.hot,
        "bounds_micros": waits.bounds_micros,
        "counts": waits.counts,
    })
}
