//! The one conclusion of a run, which the answers and the promises decide. Aims play no part.

use super::{
    figures::number,
    judged::{Judged, JudgedThreshold},
};
use crate::record::Record;
use serde::Serialize;
use std::fmt::{self, Display, Formatter};

/// How a run ended. Displaying it gives the last line of the report.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "outcome", content = "reason")]
pub enum Verdict {
    /// Every answer was right and every promise held.
    Passed,
    /// A promise did not hold, or the run did not go as planned.
    Failed(String),
    /// The machine could not have shown either.
    NotJudged(String),
}

impl Verdict {
    /// What the benchmark's process exits with.
    pub fn exit_code(&self) -> u8 {
        match self {
            Verdict::Passed => 0,
            Verdict::Failed(_) => 1,
            Verdict::NotJudged(_) => 3,
        }
    }

    /// The verdict on a run that ended with `error` and so has no report.
    pub fn of_error(error: &anyhow::Error) -> Verdict {
        let reason = first_line(&error.to_string());
        match error.is::<crate::machine::Unfit>() {
            true => Verdict::NotJudged(reason),
            false => Verdict::Failed(reason),
        }
    }

    pub(super) fn of(record: &Record, windows: &[Judged]) -> Verdict {
        let checks = &record.checks;
        if checks.wrong > 0 {
            return Verdict::Failed(format!("{} answers were wrong", checks.wrong));
        }
        if checks.accounts_unread > 0 {
            return Verdict::Failed(format!("{} accounts were unreadable", checks.accounts_unread));
        }
        if let Some(failure) = record.failures.first() {
            return Verdict::Failed(first_line(failure));
        }
        // No node can be faster than the machine, so a latency beyond its reach says nothing.
        let limit_ms = record.limit_p99_ms();
        let is_out_of_reach = |it: &JudgedThreshold| {
            it.threshold.bounds_latency() && limit_ms.is_some_and(|ms| ms >= it.threshold.limit)
        };
        let thresholds =
            windows.iter().flat_map(|window| window.thresholds.iter().map(move |it| (window, it)));
        let broken = thresholds.filter(|(_, it)| it.is_promise && it.met == Some(false));
        match broken.min_by_key(|(_, it)| is_out_of_reach(it)) {
            None => Verdict::Passed,
            Some((_, it)) if is_out_of_reach(it) => Verdict::NotJudged(format!(
                "this machine is too slow for {} ms: its own limit has a p99 of {} ms",
                it.threshold.limit,
                number(limit_ms),
            )),
            Some((window, it)) => Verdict::Failed(format!(
                "the promise `{}` did not hold in {} ({})",
                it.threshold.text,
                window.name,
                number(it.value),
            )),
        }
    }
}

/// Leaves out the end of a node's log, which follows the news that it exited.
fn first_line(trouble: &str) -> String {
    trouble.lines().next().unwrap_or_default().trim_end_matches(". Its log ends:").into()
}

impl Display for Verdict {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Verdict::Passed => write!(out, "PASSED: every answer was right and every promise held"),
            Verdict::Failed(reason) => write!(out, "FAILED: {reason}"),
            Verdict::NotJudged(reason) => write!(out, "NOT JUDGED: {reason}"),
        }
    }
}
