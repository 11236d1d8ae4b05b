//! The verdict on a run, for people and for programs.

use crate::{Fault, Findings, Violation};
use serde::Serialize;
use std::{collections::BTreeMap, fmt, path::PathBuf};
use strum::IntoEnumIterator;

/// What a run did and found.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    /// Whether every promise held.
    pub passed: bool,
    /// Repeats the run's choices, though not its timing.
    pub seed: u64,
    /// How many nodes the cluster began with.
    pub nodes: usize,
    /// How many groups it has.
    pub groups: u64,
    /// How long load and faults went on.
    pub seconds: f64,
    /// How often each fault was injected.
    pub faults: BTreeMap<Fault, u64>,
    /// Violations and counts.
    #[serde(flatten)]
    pub findings: Findings,
    /// After a failure, where the history, the logs and the nodes' data were left.
    pub evidence: Option<PathBuf>,
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { seed, nodes, groups, seconds, findings, .. } = self;
        for (kind, violations) in &findings.violations {
            for example in &violations.examples {
                let group = example.group.map(|group| format!(", group {group}"));
                writeln!(out, "{kind}{}: {}\n", group.unwrap_or_default(), example.detail)?;
            }
        }
        writeln!(out, "Seed {seed}: {nodes} nodes, {groups} groups, {seconds:.0} s\n")?;
        for (name, count) in &findings.counts {
            writeln!(out, "{count:>11}  {name}")?;
        }
        writeln!(out, "\n{:>11}  faults injected", self.faults.values().sum::<u64>())?;
        for (fault, count) in &self.faults {
            writeln!(out, "{count:>11}    {fault}")?;
        }
        writeln!(out)?;
        for kind in Violation::iter() {
            let count = findings.violations.get(&kind).map_or(0, |violations| violations.count);
            writeln!(out, "{count:>11}  {kind}")?;
        }
        match &self.evidence {
            None => write!(out, "\nPASSED"),
            Some(path) => write!(out, "\nFAILED. The evidence is in {}", path.display()),
        }
    }
}
