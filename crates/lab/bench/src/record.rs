//! Everything a run observed. Reports are computed from this alone, so records can be merged.

use crate::{histogram::Histogram, host::HostSample, scenario::Scenario};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

/// How many wrong answers are described. All are counted.
const EXAMPLES: usize = 10;

/// The observations of one load machine, or of several. Times are milliseconds into the run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    pub(crate) scenario: Scenario,
    pub(crate) started_unix_micros: u64,
    /// Which of `share_count` load machines are included.
    pub(crate) shares: Vec<usize>,
    pub(crate) share_count: usize,
    pub(crate) stressed: u32,
    pub(crate) slot_ms: u64,
    /// Requests by the slot of their intended send, under `LOAD/PART`.
    pub(crate) series: BTreeMap<String, Vec<Slot>>,
    /// How long after their intended time quiet writes were sent.
    pub(crate) lag: Histogram,
    /// Times without a successful quiet write, by the node that led the groups at first.
    pub(crate) gaps: BTreeMap<u32, Vec<Range<u64>>>,
    pub(crate) nodes: BTreeMap<u32, Vec<NodeSample>>,
    /// The machine of a cluster that the run started.
    #[serde(default)]
    pub(crate) host: Vec<HostSample>,
    pub(crate) windows: Vec<WindowRecord>,
    pub(crate) checks: Checks,
    /// What the load generator itself used, if one machine sent all the load.
    pub(crate) generator_cores: Option<f64>,
    /// Quiet writes through the bare probe, just before a cluster was started on this machine.
    pub(crate) limit: Slot,
    /// What kept the run from going as planned.
    pub(crate) failures: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Slot {
    /// The latencies of requests served by their deadline. All the others are misses.
    pub served: Histogram,
    pub busy: u64,
    /// Refused for another reason, answered late or wrongly, or of unknown outcome.
    pub failed: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeSample {
    pub at_ms: u64,
    pub cpu_micros: u64,
    pub resident_bytes: u64,
    pub elections: u64,
    pub handovers: u64,
    pub leaders: u64,
    pub cleanups_pending: u64,
    /// What its files take, if it is on this machine.
    pub disk_bytes: u64,
    /// Its counters of the steps of a write, and what its threads have used if it is on this machine.
    #[serde(default)]
    pub counts: BTreeMap<String, u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct WindowRecord {
    /// Its position among the scenario's windows.
    pub index: usize,
    pub span: Range<u64>,
    /// When its event was over, unless the wait was cut short.
    pub event_over_ms: Option<u64>,
    pub transfer: Transfer,
    /// The stressed node's own account of the window.
    pub inside: Inside,
}

/// The data that an event had to bring to a replica.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Transfer {
    /// How many replicas a wave moved.
    #[serde(default)]
    pub groups: u64,
    /// The keys and values that were lacking.
    pub entry_bytes: u64,
    /// The requests that wrote them.
    pub request_bytes: u64,
    /// What a node that caught up says it received from its peers.
    pub received_bytes: Option<u64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inside {
    pub stages: Vec<Stage>,
    pub counters: BTreeMap<String, u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub name: String,
    pub hot: bool,
    pub waits: Histogram,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Checks {
    pub answers: u64,
    pub accounts_read_back: u64,
    pub entries_read_back: u64,
    /// Accounts that gave no answer when they were to be read back.
    pub accounts_unread: u64,
    pub unknown_outcomes: u64,
    pub unknown_resolved: u64,
    pub wrong: u64,
    pub examples: Vec<String>,
}

impl Record {
    /// Joins the records of all the load machines of one run.
    pub fn merge(mut records: Vec<Record>) -> Result<Record> {
        records.sort_by_key(|record| record.shares.first().copied());
        let mut records = records.into_iter();
        let first = records.next().filter(|record| record.shares.first() == Some(&0));
        let Some(mut whole) = first else { anyhow::bail!("share 0 is needed: it has the windows") };
        records.try_for_each(|record| whole.absorb(record))?;
        let missing = whole.share_count - whole.shares.len();
        if missing > 0 {
            whole.failures.push(format!("{missing} of {} shares are missing", whole.share_count));
        }
        Ok(whole)
    }

    fn absorb(&mut self, other: Record) -> Result<()> {
        let run = |record: &Record| (record.started_unix_micros, record.share_count);
        ensure!(run(self) == run(&other), "the records are of different runs");
        ensure!(other.shares.iter().all(|s| !self.shares.contains(s)), "a share is given twice");
        self.shares.extend(other.shares);
        for (name, slots) in other.series {
            Slot::merge_each(self.series.entry(name).or_default(), &slots);
        }
        for (leader, gaps) in other.gaps {
            self.gaps.entry(leader).or_default().extend(gaps);
        }
        self.nodes.extend(other.nodes);
        self.lag.merge(&other.lag);
        self.generator_cores = None;
        self.checks.merge(other.checks);
        self.failures.extend(other.failures);
        Ok(())
    }

    /// The sum of the series whose names begin with any of `prefixes`.
    pub(crate) fn sum(&self, prefixes: &[impl AsRef<str>], span: &Range<u64>) -> Slot {
        let wanted = |name: &str| prefixes.iter().any(|prefix| name.starts_with(prefix.as_ref()));
        let series = self.series.iter().filter(|(name, _)| wanted(name));
        Slot::sum(series.flat_map(|(_, slots)| self.within(slots, span)))
    }

    pub(crate) fn within<'a>(&self, slots: &'a [Slot], span: &Range<u64>) -> &'a [Slot] {
        let index = |ms: u64| ((ms / self.slot_ms) as usize).min(slots.len());
        &slots[index(span.start)..index(span.end)]
    }

    /// The p99 below which no write on this machine could have been.
    pub(crate) fn limit_p99_ms(&self) -> Option<f64> {
        self.limit.quantile_ms(0.99)
    }

    /// From the start of the first window to the end of the last.
    pub(crate) fn measured(&self) -> Range<u64> {
        let start = self.windows.first().map_or(0, |window| window.span.start);
        start..self.windows.last().map_or(start, |window| window.span.end)
    }
}

impl Slot {
    pub(crate) fn sum<'a>(slots: impl IntoIterator<Item = &'a Slot>) -> Slot {
        let mut sum = Slot::default();
        slots.into_iter().for_each(|slot| sum.merge(slot));
        sum
    }

    pub(crate) fn missed(&self) -> u64 {
        self.busy + self.failed
    }

    pub(crate) fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        self.served.quantile_ms(quantile, self.missed())
    }

    pub(crate) fn merge_each(ours: &mut Vec<Slot>, theirs: &[Slot]) {
        ours.resize(ours.len().max(theirs.len()), Slot::default());
        ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    fn merge(&mut self, other: &Slot) {
        self.served.merge(&other.served);
        self.busy += other.busy;
        self.failed += other.failed;
    }
}

impl Inside {
    /// What happened after `earlier`. Counters that can fall keep their latest value.
    pub(crate) fn since(&self, earlier: &Inside) -> Inside {
        let mut change = self.clone();
        for stage in &mut change.stages {
            let same = |old: &&Stage| old.name == stage.name && old.hot == stage.hot;
            if let Some(old) = earlier.stages.iter().find(same) {
                stage.waits = stage.waits.since(&old.waits);
            }
        }
        for (name, value) in change.counters.iter_mut().filter(|(n, _)| n.contains("_total")) {
            *value = rise(earlier.counters.get(name).copied().unwrap_or(0), *value);
        }
        change
    }
}

/// How much a counter rose, given that a restart sets it back to zero.
pub(crate) fn rise(before: u64, after: u64) -> u64 {
    after.checked_sub(before).unwrap_or(after)
}

impl Checks {
    pub(crate) fn note_wrong(&mut self, description: String) {
        self.merge(Checks { wrong: 1, examples: vec![description], ..Checks::default() });
    }

    pub(crate) fn merge(&mut self, other: Checks) {
        self.answers += other.answers;
        self.accounts_read_back += other.accounts_read_back;
        self.accounts_unread += other.accounts_unread;
        self.entries_read_back += other.entries_read_back;
        self.unknown_outcomes += other.unknown_outcomes;
        self.unknown_resolved += other.unknown_resolved;
        self.wrong += other.wrong;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
    }
}
