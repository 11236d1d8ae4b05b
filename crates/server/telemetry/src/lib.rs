//! What a node measures about itself: the wait in each stage of a request's way, and named
//! counters and gauges. Recording takes no lock and allocates nothing. Its log goes by way of the [`Console`].

mod console;
mod histogram;
mod metric;
mod prometheus;
mod stage;
mod stripes;

pub use console::{Console, last_words};
pub use histogram::quantile_micros;
pub use metric::{Counter, Gauge, Series};
pub use stage::Stage;

use histogram::Histogram;
use metric::{Metric, Source};
use parking_lot::Mutex;
use quillmark_proto::StageWait;
use quillmark_recorder::Recorder;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// One node's measurements. Share it by `Arc`.
#[derive(Default)]
pub struct Telemetry {
    /// What explains the slow requests among those that the histograms count.
    pub recorder: Recorder,
    /// By stage, then quiet and hot.
    waits: [[Histogram; 2]; Stage::ALL.len()],
    metrics: Mutex<BTreeMap<Series, Metric>>,
}

impl Telemetry {
    /// Nothing measured yet.
    pub fn new() -> Telemetry {
        Telemetry::default()
    }

    /// Notes one wait in `stage`, by a quiet or a hot group.
    pub fn record(&self, stage: Stage, hot: bool, wait: Duration) {
        self.record_many(stage, hot, wait, 1);
    }

    /// The same for `count` waits of one length.
    pub fn record_many(&self, stage: Stage, hot: bool, wait: Duration, count: u64) {
        self.histogram(stage, hot).record(wait, count);
    }

    /// Every wait so far in one stage.
    pub fn stage(&self, stage: Stage, hot: bool) -> StageWait {
        let (bounds_micros, counts) = self.histogram(stage, hot).buckets().unzip();
        StageWait { stage: stage.name().to_owned(), hot, bounds_micros, counts }
    }

    /// Every wait so far, in every stage.
    pub fn stages(&self) -> Vec<StageWait> {
        Stage::with_classes().map(|(stage, hot)| self.stage(stage, hot)).collect()
    }

    /// The counter called `name`, which must end in `_total`. It is made on first use.
    pub fn counter(&self, name: impl Into<Series>, help: &str) -> Counter {
        let name = name.into();
        assert!(name.name.ends_with("_total"), "the counter {name} must end in _total");
        match self.register(&name, help, || Source::Counter(Counter::default())) {
            Source::Counter(counter) => counter,
            _ => panic!("{name} is not a counter"),
        }
    }

    /// The gauge called `name`. It is made on first use.
    pub fn gauge(&self, name: impl Into<Series>, help: &str) -> Gauge {
        let name = name.into();
        match self.register(&name, help, || Source::Gauge(Gauge::default())) {
            Source::Gauge(gauge) => gauge,
            _ => panic!("{name} is not a gauge"),
        }
    }

    /// Reports whatever `read` returns: as a counter if `name` ends in `_total`, else as a gauge.
    pub fn gauge_with(
        &self,
        name: impl Into<Series>,
        help: &str,
        read: impl Fn() -> u64 + Send + Sync + 'static,
    ) {
        let metric = Metric { help: help.to_owned(), source: Source::Function(Arc::new(read)) };
        self.metrics.lock().insert(name.into(), metric);
    }

    /// Leaves `name` out of all reports, until it is made again.
    pub fn remove(&self, name: impl Into<Series>) {
        self.metrics.lock().remove(&name.into());
    }

    /// The present value of every counter and gauge.
    pub fn counters(&self) -> BTreeMap<String, u64> {
        self.metrics()
            .into_iter()
            .map(|(name, metric)| (name.to_string(), metric.source.read()))
            .collect()
    }

    fn histogram(&self, stage: Stage, hot: bool) -> &Histogram {
        &self.waits[stage as usize][usize::from(hot)]
    }

    fn register(&self, name: &Series, help: &str, make: impl FnOnce() -> Source) -> Source {
        let new = || Metric { help: help.to_owned(), source: make() };
        self.metrics.lock().entry(name.clone()).or_insert_with(new).source.clone()
    }

    /// A copy, so that no reader's function runs under the lock.
    fn metrics(&self) -> BTreeMap<Series, Metric> {
        self.metrics.lock().clone()
    }
}
