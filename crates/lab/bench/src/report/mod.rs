//! Judges a record against its scenario's thresholds, and presents it as text, JSON or HTML.

mod causes;
mod costs;
mod figures;
mod host;
mod html;
mod judged;
mod nodes;
mod plot;
mod tables;
#[cfg(test)]
mod tests;
mod text;
mod verdict;

pub(crate) use causes::is_sampled;
pub use verdict::Verdict;

use crate::record::Record;
use anyhow::Result;
use judged::Judged;
use nodes::NodeFigures;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A record and its verdict.
#[derive(Debug, Serialize)]
pub struct Report {
    verdict: Verdict,
    /// The headline. In JSON, a figure that misses have made infinite is `null`.
    quiet_p99_ms: Option<f64>,
    /// The windows in the order they ran, and last the whole run.
    windows: Vec<Judged>,
    nodes: BTreeMap<u32, NodeFigures>,
    record: Record,
}

impl Report {
    /// Computes every figure, and holds it against the thresholds.
    pub fn new(record: Record) -> Report {
        let scenario = &record.scenario;
        let mut windows = Vec::new();
        for (position, ran) in record.windows.iter().enumerate() {
            let window = &scenario.windows[ran.index];
            let mut judged = Judged::new(&record, &window.name, &ran.span);
            judged.cut_short = window.event.is_some() && ran.event_over_ms.is_none();
            judged.figures.extend(figures::of_event(&record, position));
            judged.judge(&window.promises, &window.aims, &windows, &record);
            windows.push(judged);
        }
        let mut whole = Judged::new(&record, "whole run", &record.measured());
        whole.judge(&scenario.promises, &scenario.aims, &windows, &record);
        windows.push(whole);

        Report {
            verdict: Verdict::of(&record, &windows),
            quiet_p99_ms: headline(&windows),
            nodes: nodes::of_nodes(&record, &record.measured()),
            windows,
            record,
        }
    }

    /// Whether the promises held.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// The figures and the verdicts, with the record they came from.
    pub fn to_json(&self) -> Result<String> {
        Ok(serde_json::to_string(self)?)
    }
}

impl Record {
    /// Reads the record out of [`Report::to_json`].
    pub fn from_json(report: &str) -> Result<Record> {
        #[derive(Deserialize)]
        struct Saved {
            record: Record,
        }
        Ok(serde_json::from_str::<Saved>(report)?.record)
    }
}

/// The worst p99 that a threshold asks about: on the stressed node, if any threshold does.
fn headline(windows: &[Judged]) -> Option<f64> {
    let worst = |suffix: &str| {
        let thresholds = windows.iter().flat_map(|window| &window.thresholds);
        let asked = thresholds.filter(|it| it.threshold.figure.ends_with(suffix));
        asked.filter_map(|it| it.value).reduce(f64::max)
    };
    let asked = ["stressed.p99_ms", "quiet.p99_ms", ".p99_ms"].into_iter().find_map(worst);
    asked.or(windows.last()?.figure("quiet.p99_ms"))
}
