//! Hands the measurements to the Prometheus library, in its units and by its conventions.
//!
//! They are copied at each scrape, so recording stays a matter of one atomic addition.

use crate::{Stage, Telemetry};
use prometheus::{
    TextEncoder,
    proto::{self, Bucket, LabelPair, MetricFamily, MetricType},
};
use std::collections::BTreeMap;

const MICROS_PER_SECOND: f64 = 1e6;
/// The units in which whole numbers are recorded, their base units, and how many make one.
const UNITS: [(&str, &str, f64); 2] =
    [("_micros", "_seconds", MICROS_PER_SECOND), ("_percent", "_ratio", 100.0)];

/// A few of the histogram's own bounds: every one exported costs a time series in each stage.
const EXPORTED_MICROS: [u64; 14] = [
    50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000,
    5_000_000,
];

impl Telemetry {
    /// Everything, in Prometheus's text format.
    pub fn prometheus(&self) -> String {
        let mut families = BTreeMap::new();
        for (series, metric) in self.metrics() {
            let (name, divisor) = exported_name(&series.name);
            let value = metric.source.read() as f64 / divisor;
            let mut sample =
                labelled(series.labels.iter().map(|(key, value)| (*key, value.as_str())));
            let kind = if name.ends_with("_total") {
                let mut counter = proto::Counter::default();
                counter.set_value(value);
                sample.set_counter(counter);
                MetricType::COUNTER
            } else {
                let mut gauge = proto::Gauge::default();
                gauge.set_value(value);
                sample.set_gauge(gauge);
                MetricType::GAUGE
            };
            let entry = families.entry(name.clone());
            entry.or_insert_with(|| family(name, metric.help, kind)).mut_metric().push(sample);
        }
        let families: Vec<_> = families.into_values().chain([stage_waits(self)]).collect();
        TextEncoder::new()
            .encode_to_string(&families)
            .expect("every family has a name and a sample")
    }
}

/// Also returns what a recorded value must be divided by.
fn exported_name(name: &str) -> (String, f64) {
    // Prometheus has standard names for these.
    let prefix = if name.starts_with("process_") { "" } else { "quillmark_" };
    let name = format!("{prefix}{name}");
    match UNITS.into_iter().find(|(recorded, ..)| name.contains(recorded)) {
        Some((recorded, base, divisor)) => (name.replace(recorded, base), divisor),
        None => (name, 1.0),
    }
}

fn stage_waits(telemetry: &Telemetry) -> MetricFamily {
    let help = "Time spent in each stage of a request's way";
    let mut waits =
        family("quillmark_stage_wait_seconds".into(), help.into(), MetricType::HISTOGRAM);
    for (stage, hot) in Stage::with_classes() {
        let recorded = telemetry.histogram(stage, hot);
        let buckets: Vec<_> = recorded.buckets().collect();
        let up_to = |limit| buckets.iter().filter(|b| b.0 <= limit).map(|b| b.1).sum::<u64>();
        let bucket = |limit| {
            let mut bucket = Bucket::default();
            bucket.set_upper_bound(limit as f64 / MICROS_PER_SECOND);
            bucket.set_cumulative_count(up_to(limit));
            bucket
        };
        let mut histogram = proto::Histogram::default();
        histogram.set_bucket(EXPORTED_MICROS.map(bucket).into());
        histogram.set_sample_count(up_to(u64::MAX));
        histogram.set_sample_sum(recorded.sum_micros() as f64 / MICROS_PER_SECOND);
        let class = if hot { "hot" } else { "quiet" };
        let mut sample = labelled([("stage", stage.name()), ("class", class)]);
        sample.set_histogram(histogram);
        waits.mut_metric().push(sample);
    }
    waits
}

fn family(name: String, help: String, kind: MetricType) -> MetricFamily {
    let mut family = MetricFamily::default();
    family.set_name(name);
    family.set_help(help);
    family.set_field_type(kind);
    family
}

fn labelled<'a>(labels: impl IntoIterator<Item = (&'a str, &'a str)>) -> proto::Metric {
    let pair = |(key, value): (&str, &str)| {
        let mut pair = LabelPair::default();
        pair.set_name(key.into());
        pair.set_value(value.into());
        pair
    };
    proto::Metric::from_label(labels.into_iter().map(pair).collect())
}
