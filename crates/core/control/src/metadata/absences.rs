//! The placement driver's record of which nodes are down, from their neighbours' reports.

use crate::{
    message::{Absent, Needs, PendingId},
    metadata::client::{ABSENCE_INTERVAL, SUSPECT_AFTER},
};
use quillmark_liveness::Monitor;
use quillmark_model::{Disk, Moment, NodeId};
use quillmark_placement::{Command, DiskState, Map, NodeRecord};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A report counts until this many of its successors have failed to arrive.
const MISSED_REPORTS: u32 = 3;
pub(crate) const REPORT_LIFE: Duration = ABSENCE_INTERVAL.saturating_mul(MISSED_REPORTS);
/// How long links and reports are given to settle when most of this node's neighbours were away, and
/// begin to return.
const REUNION: Duration = Duration::from_secs(2);
/// How long after the first report of a missing node the others are given to arrive.
pub(super) const GATHER: Duration = Duration::from_millis(150);

/// The latest report of each node that misses a neighbour.
#[derive(Debug, Default)]
pub(crate) struct Absences {
    reports: BTreeMap<NodeId, (Absent, Moment, PendingId)>,
    needs: BTreeMap<NodeId, (Needs, Moment)>,
    /// Until when each node that has just been missed, and not early, may still send a report of its own.
    expected: BTreeMap<NodeId, Moment>,
    /// Since when each node has been found down without a break, and when it last was.
    down: BTreeMap<NodeId, (Moment, Moment)>,
    /// How many neighbours this node itself missed at the last look.
    missed: usize,
    reunited_at: Moment,
}

/// What most of a node's live neighbours agree on. One node with a bad link quarantines nobody.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    pub(crate) down: BTreeSet<NodeId>,
    /// The nodes that must not be shut out, as a group may have no majority without them.
    pub(crate) needed: BTreeSet<NodeId>,
    /// The pairs that each report the other missing, and so both run. The lower is first.
    pub(crate) cut_links: BTreeSet<[NodeId; 2]>,
    /// What should be done about the nodes, until a round takes it.
    pub(crate) commands: Vec<Command>,
}

impl Absences {
    /// Takes a report, unless a later one has overtaken it. Returns whether it misses anyone new.
    pub(crate) fn record(
        &mut self,
        map: &Map,
        (reporter, id): (NodeId, PendingId),
        report: Absent,
        now: Moment,
    ) -> bool {
        let mut is_news = report.down.iter().any(|&node| !self.misses(reporter, node));
        let is_latest = self.reports.get(&reporter).is_none_or(|&(_, _, known)| known <= id);
        if is_latest && map.node(reporter).is_some() {
            for node in long_missed_in(&report) {
                let names_it = |(it, ..): &(Absent, _, _)| long_missed_in(it).any(|it| it == node);
                if !self
                    .reports
                    .get(&reporter)
                    .into_iter()
                    .chain(self.reports.values())
                    .any(names_it)
                {
                    self.expected.insert(node, now + GATHER);
                    is_news = true;
                }
            }
            self.reports.insert(reporter, (report, now, id));
        }
        is_news
    }

    pub(crate) fn hear(&mut self, map: &Map, reporter: NodeId, needs: Needs, now: Moment) {
        if map.node(reporter).is_some() {
            self.needs.insert(reporter, (needs, now));
        }
    }

    /// Notices the end of an outage. Its links return one by one, and until the last has, nodes that
    /// are running truly miss each other. Returns whether earlier findings are void.
    pub(crate) fn watch(&mut self, monitor: &Monitor, now: Moment) -> bool {
        let missed = monitor.absent_for(SUSPECT_AFTER).count();
        if missed < self.missed && self.missed > 1 && self.missed * 2 > monitor.neighbours() {
            self.reunited_at = now + REUNION;
        }
        self.missed = missed;
        now < self.reunited_at
    }

    /// Whether any report says that `node` is down.
    pub(crate) fn mentions(&self, node: NodeId) -> bool {
        self.reports.keys().any(|&reporter| self.misses(reporter, node))
    }

    /// When the reports that the last findings still expected will have had their time.
    pub(crate) fn gathers_until(&self) -> Option<Moment> {
        self.expected.values().copied().max()
    }

    pub(crate) fn judge(&mut self, map: &Map, now: Moment) -> Findings {
        self.reports.retain(|_, (_, at, _)| now - *at <= REPORT_LIFE);
        self.needs.retain(|_, (_, at)| now - *at <= REPORT_LIFE);
        self.expected.retain(|_, until| now < *until);
        let earlier = std::mem::take(&mut self.down);
        let mut findings = Findings::default();
        if now < self.reunited_at {
            return findings;
        }
        for (&one, (report, ..)) in &self.reports {
            let others = report.down.iter().filter(|&&it| one < it && self.misses(it, one));
            findings.cut_links.extend(others.map(|&other| [one, other]));
        }
        let reports = self.reports.values();
        let suspects: BTreeSet<_> = reports.flat_map(|(it, ..)| &it.down).copied().collect();
        // A neighbour is live if it reports, or if nobody misses it.
        let is_live = |node: NodeId| self.reports.contains_key(&node) || !suspects.contains(&node);
        // One that is missed only early or just now has not had to report yet. The reporter may be the one that is cut off.
        let long_missed: BTreeSet<_> =
            self.reports.values().flat_map(|(it, ..)| long_missed_in(it)).collect();
        let has_say = |node: NodeId| {
            is_live(node) || !long_missed.contains(&node) || self.expected.contains_key(&node)
        };
        let mut overdue = BTreeSet::new();
        for (node, neighbours) in neighbours_of(&suspects, map) {
            let Some(record) = map.node(node) else { continue };
            let most_say = |list: fn(&Absent) -> &[NodeId]| {
                let reports = neighbours.iter().filter_map(|neighbour| self.reports.get(neighbour));
                let about_this_disk = reports.filter(|(it, ..)| it.version >= record.since());
                let agreeing = about_this_disk.filter(|(it, ..)| list(it).contains(&node));
                agreeing.count() * 2 > neighbours.iter().filter(|&&it| has_say(it)).count()
            };
            findings.down.extend(most_say(|report| &report.down).then_some(node));
            overdue.extend(most_say(|report| &report.overdue).then_some(node));
        }
        // A fenced node may be cut off from this one, and so unable to ask, though few miss it.
        let heard = self.needs.values().flat_map(|(it, _)| &it.heard).map(|disk| disk.node);
        let fenced = heard.filter(|&node| map.node(node).is_some_and(is_shut_out));
        let mut needed: BTreeSet<_> = fenced.chain(findings.down.iter().copied()).collect();
        needed.retain(|&node| self.is_needed(node, map, &findings, is_live));
        findings.needed = needed;
        for &node in &findings.needed {
            let record = &map.nodes()[&node];
            let unfence = Command::Unfence(Disk { node, id: record.disk() });
            findings.commands.extend(is_shut_out(record).then_some(unfence));
        }
        for &node in findings.down.difference(&findings.needed) {
            let record = &map.nodes()[&node];
            findings.commands.extend((!is_shut_out(record)).then_some(Command::Suspect(node)));
            let unbroken = earlier.get(&node).filter(|(_, last)| now - *last <= REPORT_LIFE);
            let since = unbroken.map_or(now, |&(since, _)| since);
            self.down.insert(node, (since, now));
            // By then every report that counts was made after the first that did.
            if now - since > REPORT_LIFE && overdue.contains(&node) && !record.is_gone() {
                findings.commands.push(Command::GiveUp(node));
            }
        }
        findings
    }

    /// Whether `node` has a link to a neighbour that cannot count on some third node which both have
    /// groups with. Those two may then be a group's only majority. Or that neighbour may itself wait
    /// for an entry that only `node` holds.
    fn is_needed(
        &self,
        node: NodeId,
        map: &Map,
        findings: &Findings,
        is_live: impl Fn(NodeId) -> bool,
    ) -> bool {
        let (record, metadata) = (&map.nodes()[&node], map.metadata());
        // A move of the metadata group would wait for it in vain, and hold up every other fence.
        if metadata.moving.is_some() && metadata.replicas().any(|id| id.node() == node) {
            return false;
        }
        let disk = Disk { node, id: record.disk() };
        let needs = |other| self.needs.get(&other).map(|(needs, _)| needs);
        let hears_it = |other| needs(other).is_some_and(|it| it.heard.contains(&disk));
        let awaits_it = |other| needs(other).is_some_and(|it| it.awaited.contains(&disk));
        let is_linked = |&&other: &&NodeId| {
            // A new neighbour misses nobody at first, which is no reason to lift a fence. Nor does
            // one that has just restarted, but that says whom it waits for.
            let may_hear_it = is_live(other) && !awaits_it(other)
                || self.reports.contains_key(&node) && !self.misses(node, other);
            !self.misses(other, node)
                && if is_shut_out(record) { hears_it(other) } else { may_hear_it }
        };
        let neighbours = map.neighbours(node);
        let mut thirds = BTreeSet::new();
        let has_lone_link = neighbours.iter().filter(is_linked).any(|&other| {
            let shared = &map.neighbours(other) & &neighbours;
            thirds.extend(&shared);
            awaits_it(other) && hears_it(other) || shared.iter().any(|&it| self.misses(other, it))
        });
        has_lone_link
            || thirds.into_iter().any(|third| {
                needs(third).is_some_and(|it| !it.awaited.is_empty())
                    || findings.down.contains(&third)
                    || map.node(third).is_some_and(NodeRecord::is_missing)
                    || map.lists_earlier_disk(third)
            })
    }

    fn misses(&self, reporter: NodeId, node: NodeId) -> bool {
        self.reports.get(&reporter).is_some_and(|(report, ..)| report.down.contains(&node))
    }
}

fn long_missed_in(report: &Absent) -> impl Iterator<Item = NodeId> {
    report.down.iter().copied().filter(|node| !report.early.contains(node))
}

fn is_shut_out(record: &NodeRecord) -> bool {
    record.state(record.disk()).is_some_and(DiskState::is_shut_out)
}

/// For each of `suspects`, the other nodes in the cluster that exchange heartbeats with it.
fn neighbours_of(suspects: &BTreeSet<NodeId>, map: &Map) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let neighbours = |node| map.watched(node).into_iter().filter(|&it| map.is_in_cluster(it));
    suspects.iter().map(|&node| (node, neighbours(node).collect())).collect()
}
