//! Counters and gauges.

use crate::stripes::{STRIPES, own_stripe};
use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    },
};

/// A metric's name, with labels if it has several series. A plain name converts into one.
///
/// Values are whole numbers. A name that has `_micros` or `_percent` in it is exported to Prometheus
/// in `_seconds` or as a `_ratio`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Series {
    pub(crate) name: String,
    pub(crate) labels: Vec<(&'static str, String)>,
}

impl Series {
    /// The series of the metric `name` in which `label` has this `value`.
    pub fn labelled(name: &str, label: &'static str, value: &str) -> Series {
        Series::from(name).and(label, value)
    }

    /// The same with one more label.
    pub fn and(mut self, label: &'static str, value: &str) -> Series {
        self.labels.push((label, value.to_owned()));
        self
    }
}

impl<T: AsRef<str> + ?Sized> From<&T> for Series {
    fn from(name: &T) -> Series {
        Series { name: name.as_ref().to_owned(), labels: Vec::new() }
    }
}

impl fmt::Display for Series {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", self.name)?;
        let pairs = self.labels.iter().map(|(label, value)| format!("{label}={value:?}"));
        match Vec::from_iter(pairs).join(",") {
            none if none.is_empty() => Ok(()),
            pairs => write!(out, "{{{pairs}}}"),
        }
    }
}

/// A number that only rises. Clones share it.
#[derive(Debug, Clone, Default)]
pub struct Counter(Arc<[Stripe; STRIPES]>);

#[derive(Debug, Default)]
#[repr(align(64))]
struct Stripe(AtomicU64);

impl Counter {
    /// Raises it by `amount`.
    pub fn add(&self, amount: u64) {
        self.0[own_stripe()].0.fetch_add(amount, Relaxed);
    }

    /// Its present value.
    pub fn get(&self) -> u64 {
        self.0.iter().map(|stripe| stripe.0.load(Relaxed)).fold(0, u64::wrapping_add)
    }
}

/// A number that rises and falls. Clones share it.
#[derive(Debug, Clone, Default)]
pub struct Gauge(Arc<AtomicI64>);

impl Gauge {
    /// Replaces its value.
    pub fn set(&self, value: u64) {
        self.0.store(i64::try_from(value).unwrap_or(i64::MAX), Relaxed);
    }

    /// Raises it, or lowers it if `change` is negative.
    pub fn add(&self, change: i64) {
        self.0.fetch_add(change, Relaxed);
    }

    /// Its present value; 0 while one thread's fall has overtaken another's rise.
    pub fn get(&self) -> u64 {
        u64::try_from(self.0.load(Relaxed)).unwrap_or(0)
    }
}

#[derive(Clone)]
pub(crate) struct Metric {
    pub(crate) help: String,
    pub(crate) source: Source,
}

#[derive(Clone)]
pub(crate) enum Source {
    Counter(Counter),
    Gauge(Gauge),
    Function(Arc<dyn Fn() -> u64 + Send + Sync>),
}

impl Source {
    pub(crate) fn read(&self) -> u64 {
        match self {
            Source::Counter(counter) => counter.get(),
            Source::Gauge(gauge) => gauge.get(),
            Source::Function(read) => read(),
        }
    }
}
