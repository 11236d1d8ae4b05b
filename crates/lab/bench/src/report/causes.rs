//! What the nodes' flight recorders say made requests slow.
//!
//! It comes from their counters, so a cluster on many machines has it too.

use super::{
    Report,
    costs::counted,
    figures::{Figures, number},
    judged::Judged,
    tables::Table,
};
use crate::record::Record;
use std::{collections::BTreeSet, ops::Range};

/// The recorder's counters, each with the name of its figures and what it is divided by.
const COUNTERS: [(&str, &str, f64); 4] = [
    ("slow_requests_total{", "slow", 1.0),
    ("slow_request_stages_total{", "slow_stage", 1.0),
    ("stalled_micros_total{", "stalled_ms", 1e3),
    ("slow_sync_micros_total{", "slow_sync_ms", 1e3),
];
const CAUSES: [&str; 5] = ["work", "core", "disk", "network", "host"];
/// A recorder counts a slow request about this long after its answer.
const LAG_MS: u64 = 300;

/// Whether a sample is to keep a node's `counter`, as one of its recorder's. Most are 0, and a long run has
/// many samples. So only the causes of slow requests are kept at that.
pub(crate) fn is_sampled(counter: &str, count: u64) -> bool {
    figure_of(counter).is_some_and(|(name, _)| count > 0 || name.starts_with("slow."))
}

/// The name of a counter's figure, which ends with the values of its labels, and its divisor.
fn figure_of(counter: &str) -> Option<(String, f64)> {
    COUNTERS.iter().find_map(|&(prefix, figure, divisor)| {
        let values = counter.strip_prefix(prefix)?.split('"').skip(1).step_by(2);
        Some((Vec::from_iter([figure].into_iter().chain(values)).join("."), divisor))
    })
}

/// Such as `slow.quiet.disk`, `slow_stage.payment.log`, `stalled_ms.lane.core` and
/// `slow_sync_ms.discards`, over all nodes.
pub(super) fn of_span(record: &Record, span: &Range<u64>) -> Figures {
    let names = record.nodes.values().filter_map(|it| it.last()).flat_map(|it| it.counts.keys());
    let figure = |counter: &String| {
        let (name, divisor) = figure_of(counter)?;
        let lag =
            if name.starts_with("stalled") || name.starts_with("slow_sync") { 0 } else { LAG_MS };
        let span = span.start + lag..span.end + lag;
        Some((name, counted(record, &span, counter)?.total / divisor))
    };
    BTreeSet::from_iter(names).into_iter().filter_map(figure).collect()
}

impl Report {
    pub(super) fn slow_table(&self) -> Table {
        let row = |window: &Judged, class: &str| {
            let counts = CAUSES.map(|cause| window.figure(&format!("slow.{class}.{cause}")));
            let all: f64 = counts.iter().flatten().sum();
            let stages = largest(window, &format!("slow_stage.{class}."));
            let stages =
                stages.map(|(stage, count)| format!("{stage} {:.0}%", 100.0 * count / all));
            let counts = [Some(all)].into_iter().chain(counts).map(number);
            let cells = [window.name.clone(), class.into()].into_iter().chain(counts);
            (all > 0.0).then(|| cells.chain([Vec::from_iter(stages).join(", ")]).collect())
        };
        let rows = self.listed_windows().iter().flat_map(|window| {
            ["quiet", "payment", "hot"].into_iter().filter_map(move |class| row(window, class))
        });
        let headings = [&["window", "requests", "slow"][..], &CAUSES, &["main stages"]].concat();
        Table::new(
            "Requests that took over 10 ms inside any node, by their main cause",
            &headings,
            rows,
        )
    }

    pub(super) fn stall_table(&self) -> Table {
        let row = |window: &Judged| {
            let stalls = largest(window, "stalled_ms.").map(|(what, ms)| format!("{what} {ms:.0}"));
            let stalls = Some(Vec::from_iter(stalls).join(", ")).filter(|it| !it.is_empty())?;
            let syncs = ["discards", "bulk_writes", "nothing"].map(|beside| {
                number(window.figure(&format!("slow_sync_ms.{beside}")).map(f64::round))
            });
            Some([window.name.clone(), stalls].into_iter().chain(syncs).collect())
        };
        let headings =
            ["window", "most stalled", "slow syncs beside discards", "bulk writes", "neither"];
        let title = "Stalls of all nodes' threads, in ms";
        Table::new(title, &headings, self.listed_windows().iter().filter_map(row))
    }
}

/// The three largest figures under a `prefix`, by the rest of their names.
fn largest<'a>(window: &'a Judged, prefix: &str) -> impl Iterator<Item = (&'a str, f64)> + use<'a> {
    let all =
        window.figures.iter().filter_map(|(name, &it)| Some((name.strip_prefix(prefix)?, it)));
    let mut all = Vec::from_iter(all.filter(|it| it.1 > 0.0));
    all.sort_by(|one, other| other.1.total_cmp(&one.1));
    all.into_iter().take(3)
}
