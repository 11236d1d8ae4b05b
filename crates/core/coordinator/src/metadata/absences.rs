//! Which nodes are down, by the word of their neighbours.

use crate::{message::Absent, metadata::client::ABSENCE_INTERVAL};
use quillmark_model::{Moment, NodeId};
use quillmark_placement::{Command, DiskState, Map};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A report counts until this many of its successors have failed to arrive.
const MISSED_REPORTS: u32 = 3;
pub(crate) const REPORT_LIFE: Duration = ABSENCE_INTERVAL.saturating_mul(MISSED_REPORTS);

/// The latest report of each node that misses a neighbour.
#[derive(Debug, Default)]
pub(crate) struct Absences {
    reports: BTreeMap<NodeId, (Absent, Moment)>,
}

/// What most of a node's live neighbours agree on. One node with a bad link condemns nobody.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    pub(crate) down: BTreeSet<NodeId>,
    /// What should be done about those, until a round takes it.
    pub(crate) commands: Vec<Command>,
}

impl Absences {
    pub(crate) fn record(&mut self, map: &Map, reporter: NodeId, report: Absent, now: Moment) {
        if map.node(reporter).is_some() {
            self.reports.insert(reporter, (report, now));
        }
    }

    /// Whether any report says that `node` is down.
    pub(crate) fn mentions(&self, node: NodeId) -> bool {
        self.reports.values().any(|(report, _)| report.down.contains(&node))
    }

    pub(crate) fn judge(&mut self, map: &Map, now: Moment) -> Findings {
        self.reports.retain(|_, (_, at)| now - *at <= REPORT_LIFE);
        let reports = || self.reports.values().map(|(report, _)| report);
        let suspects: BTreeSet<_> = reports().flat_map(|report| &report.down).copied().collect();
        // A neighbour is live if it reports, or if nobody misses it.
        let is_live = |node: &&NodeId| self.reports.contains_key(node) || !suspects.contains(node);
        let mut findings = Findings::default();
        for (node, neighbours) in neighbours_of(&suspects, map) {
            let Some(record) = map.node(node) else { continue };
            let most_say = |list: fn(&Absent) -> &[NodeId]| {
                let reports = neighbours.iter().filter_map(|neighbour| self.reports.get(neighbour));
                let about_this_disk =
                    reports.filter(|(report, _)| report.version >= record.since());
                let agreeing = about_this_disk.filter(|(report, _)| list(report).contains(&node));
                agreeing.count() * 2 > neighbours.iter().filter(is_live).count()
            };
            if most_say(|report| &report.down) {
                findings.down.insert(node);
                if !record.state(record.disk()).is_some_and(DiskState::is_shut_out) {
                    findings.commands.push(Command::Suspect(node));
                }
            }
            if most_say(|report| &report.overdue) && !record.is_gone() {
                findings.commands.push(Command::GiveUp(node));
            }
        }
        findings
    }
}

/// For each of `suspects`, the other nodes in the cluster that exchange heartbeats with it.
fn neighbours_of(suspects: &BTreeSet<NodeId>, map: &Map) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let neighbours = |node| map.neighbours(node).into_iter().filter(|&it| map.is_in_cluster(it));
    suspects.iter().map(|&node| (node, neighbours(node).collect())).collect()
}
