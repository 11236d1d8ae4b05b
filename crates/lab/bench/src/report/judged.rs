//! One window's figures, held against its thresholds.

use super::figures::{self, Figures};
use crate::{record::Record, scenario::Threshold};
use serde::Serialize;
use std::ops::Range;

/// How a threshold names the machine's limit. A cluster that was already running has none.
const LIMIT: (&str, &str) = ("limit", "p99_ms");

#[derive(Debug, Serialize)]
pub(super) struct Judged {
    pub(super) name: String,
    pub(super) span: Range<u64>,
    /// Whether the window ended before its event was over.
    pub(super) cut_short: bool,
    pub(super) figures: Figures,
    pub(super) thresholds: Vec<JudgedThreshold>,
}

#[derive(Debug, Serialize)]
pub(super) struct JudgedThreshold {
    pub(super) threshold: Threshold,
    /// Otherwise it is an aim.
    pub(super) is_promise: bool,
    pub(super) value: Option<f64>,
    pub(super) limit: Option<f64>,
    /// `None` if the run was sized down or cut short in a way that leaves the threshold unjudged.
    pub(super) met: Option<bool>,
}

impl Judged {
    pub(super) fn new(record: &Record, name: &str, span: &Range<u64>) -> Judged {
        let (name, figures) = (name.into(), figures::of_span(record, span));
        Judged { name, span: span.clone(), cut_short: false, figures, thresholds: Vec::new() }
    }

    pub(super) fn figure(&self, name: &str) -> Option<f64> {
        self.figures.get(name).copied()
    }

    pub(super) fn judge(
        &mut self,
        promises: &[Threshold],
        aims: &[Threshold],
        earlier: &[Judged],
        record: &Record,
    ) {
        for (position, threshold) in promises.iter().chain(aims).enumerate() {
            let is_promise = position < promises.len();
            let unit =
                threshold.relative_to.as_ref().map_or(Some(1.0), |(window, figure)| {
                    match (window.as_str(), figure.as_str()) {
                        LIMIT => record.limit_p99_ms(),
                        _ => earlier.iter().find(|it| it.name == *window)?.figure(figure),
                    }
                });
            let (value, limit) =
                (self.figure(&threshold.figure), unit.map(|unit| unit * threshold.limit));
            let holds =
                value.zip(limit).is_some_and(|(value, limit)| threshold.holds(value, limit));
            // An event that was cut short has its times so far, which can only have been too long.
            let is_open = self.cut_short && threshold.figure.starts_with("event.");
            let lacks_limit =
                unit.is_none() && threshold.relative_to.as_ref().is_some_and(|it| it.0 == LIMIT.0);
            let is_unjudged = lacks_limit
                || (record.scenario.sized_down && threshold.needs_full_size())
                || (is_open && (holds || value.is_none()));
            let met = (!is_unjudged).then_some(holds);
            self.thresholds.push(JudgedThreshold {
                threshold: threshold.clone(),
                is_promise,
                value,
                limit,
                met,
            });
        }
    }
}
