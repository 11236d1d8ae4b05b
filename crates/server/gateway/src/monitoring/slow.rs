//! The flight recorder's findings, as metrics and as JSON.

use quillmark_proto::{SlowPart, SlowRequest};
use quillmark_recorder::{Cause, Class, Findings, Stage};
use quillmark_telemetry::{Series, Telemetry};
use serde_json::{Value, json};
use std::sync::Arc;

pub(crate) fn register(telemetry: &Arc<Telemetry>) {
    for class in Class::ALL {
        for cause in Cause::ALL {
            let series = Series::labelled("slow_requests_total", "class", class.name());
            let help = "Requests that took over 10 ms, by their main cause";
            watch(telemetry, series.and("cause", cause.name()), help, move |it| {
                Stage::ALL.into_iter().map(|stage| it.slow_requests(class, stage, cause)).sum()
            });
        }
        for stage in Stage::ALL {
            let series = Series::labelled("slow_request_stages_total", "class", class.name());
            let help =
                "Requests that took over 10 ms, by the stage in which their main cause held them";
            watch(telemetry, series.and("stage", stage.name()), help, move |it| {
                Cause::ALL.into_iter().map(|cause| it.slow_requests(class, stage, cause)).sum()
            });
        }
    }
    for stage in Stage::METERED {
        for cause in Cause::ALL.into_iter().filter(|&it| it != Cause::Network) {
            let series = Series::labelled("stalled_micros_total", "stage", stage.name());
            let help = "Time in rounds, syncs and turns that took far too long";
            watch(telemetry, series.and("cause", cause.name()), help, move |it| {
                it.stalled_micros(stage, cause)
            });
        }
    }
    for (index, beside) in Findings::BESIDE.into_iter().enumerate() {
        let series = Series::labelled("slow_sync_micros_total", "beside", beside);
        let help =
            "Time for which the disk stalled the log, by what else the node had just asked of it";
        watch(telemetry, series, help, move |it| it.slow_sync_micros(index));
    }
}

fn watch(
    telemetry: &Arc<Telemetry>,
    series: Series,
    help: &str,
    read: impl Fn(&Findings) -> u64 + Send + Sync + 'static,
) {
    let own = Arc::downgrade(telemetry);
    telemetry.gauge_with(series, help, move || {
        own.upgrade().map_or(0, |it| read(it.recorder.findings()))
    });
}

/// A slow request as `quillmark slow` and the status page show it.
pub fn slow_request_json(request: &SlowRequest) -> Value {
    let ms = |micros: u64| micros as f64 / 1e3;
    let part = |it: &SlowPart| {
        let mut part =
            json!({ "stage": it.stage, "cause": it.cause, "node": it.node, "ms": ms(it.micros) });
        if it.stage == Stage::Log.name() {
            part["bulk_bytes"] = it.bulk_bytes.into();
            part["discarded_bytes"] = it.discarded_bytes.into();
        }
        part
    };
    let date = i64::try_from(request.unix_micros).ok().map(jiff::Timestamp::from_microsecond);
    json!({
        "date": date.and_then(Result::ok).map(|it| it.to_string()),
        "node": request.node,
        "request_id": String::from_iter(request.request_id.iter().map(|it| format!("{it:02x}"))),
        "kind": request.kind,
        "hot": request.hot,
        "group": request.group,
        "other_groups": request.other_groups,
        "outcome": request.outcome,
        "ms": ms(request.micros),
        "stage": request.stage,
        "cause": request.cause,
        "stages": Value::from_iter(request.parts.iter().map(part)),
    })
}
