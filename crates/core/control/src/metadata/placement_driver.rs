//! Edits the map, on whichever node leads the metadata group.
//!
//! The placement driver has no state that matters and needs no election of its own. Each round plans against
//! the newest map known here, and counts only if the metadata group is still at that version. Even a
//! round that changes nothing checks this, so no verdict ever rests on a stale map.

use crate::{
    Action, Committed, Computed, Job,
    map::store::MapStore,
    message::{Body, MetadataRequest, PendingId},
    metadata::{
        absences::{Absences, Findings, GATHER, REPORT_LIFE},
        job::{Output, Work, attempt_at, round_size},
        layout::{self, Damaged, Found, Reading, Rewrite},
        load_reports::LoadReports,
        move_progress::MoveProgress,
        space_reports::SpaceReports,
    },
    outbox::Actions,
    pacing,
};
use quillmark_liveness::Monitor;
use quillmark_model::{Disk, MapVersion, Moment, NodeId, Versions};
use quillmark_placement::{Answer, Command, Conditions, Delta, Location, Map, Outcome, Refused};
use quillmark_proto::{Done, Op, Reply, Request, refusal::Reason, reply};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
    time::Duration,
};

/// The least time between rounds that answer metadata requests or edit the map.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// Every node fetches and checks each edit. So after a join, the next ones are gathered for this much longer.
const JOIN_GATHERING_PER_NODE: Duration = Duration::from_micros(150);
/// How often an idle member finds out whether it leads, and looks for missing nodes.
const ROUTINE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stream of metadata requests may keep the rebalancer waiting.
const REBALANCE_INTERVAL: Duration = Duration::from_millis(300);
const MAX_WAITING: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct PlacementDriver {
    /// Whether the last request found this node leading.
    leads: bool,
    /// The version of a leap that this incarnation has made, until the metadata group is found to
    /// have it.
    leap: Option<MapVersion>,
    /// Whether a record was found damaged, with no leap and no successful round since.
    has_met_damage: bool,
    /// Whether this incarnation has read the metadata group's records whole.
    has_read_map: bool,
    /// The member that it found leading instead, or 0.
    other_leader: NodeId,
    waiting: Vec<Waiting>,
    in_flight: Option<(u64, Step)>,
    /// Whether a job is running, even one that is no longer awaited.
    is_computing: bool,
    absences: Absences,
    findings: Findings,
    move_progress: MoveProgress,
    pub(crate) spaces: SpaceReports,
    pub(crate) load_reports: LoadReports,
    /// What each node last said that it can run, and when.
    versions: BTreeMap<NodeId, (Versions, Moment)>,
    next_round: Moment,
    next_routine: Moment,
    next_rebalance: Moment,
}

/// A metadata request that awaits its verdict. Without a command, it asks for the current version.
#[derive(Debug)]
struct Waiting {
    from: NodeId,
    /// The way back, if a copy of it was relayed.
    way: Vec<NodeId>,
    pending_id: PendingId,
    command: Option<Command>,
    /// What to relay if another member leads, since the reporter may be cut off from that one.
    report: Option<MetadataRequest>,
    /// The version of this node's incarnation table when the request came.
    table_version: u64,
}

impl Waiting {
    /// The disk that it asks to have let in, and where that is, if it says.
    fn newcomer(&self) -> Option<(Disk, Option<&Location>)> {
        match *self.command.as_ref()? {
            Command::Join { node, ref location, disk, .. } => {
                Some((Disk { node, id: disk }, Some(location)))
            }
            Command::Unfence(disk) => Some((disk, None)),
            _ => None,
        }
    }
}

#[derive(Debug)]
enum Step {
    /// A job plans against `version`, for this many of the first `metadata_requests`.
    Plan {
        version: MapVersion,
        metadata_requests: usize,
        is_routine: bool,
    },
    /// If it succeeds, the map is at `version` and the first metadata requests have these `results`.
    Round {
        delta: Option<Arc<Delta>>,
        version: MapVersion,
        results: Vec<Answer>,
    },
    /// The version's record is written anew, since it was plain or damaged.
    Upgrade,
    /// That record is damaged, and is about to be mended.
    ReadLastEdit,
    /// The metadata group seems to be behind the map, at this version. If so, it has no later delta.
    CheckBehind(MapVersion),
    ReadDeltas,
    ReadMap(Reading),
    RestoreMap,
    Rewrite(Rewrite),
}

/// What a placement driver works with.
pub(crate) struct PlannerContext<'a> {
    pub(crate) node: NodeId,
    pub(crate) stored_table_version: u64,
    pub(crate) map_store: &'a mut MapStore,
    pub(crate) monitor: &'a Monitor,
    pub(crate) outbox: &'a mut Actions,
    pub(crate) now: Moment,
    pub(crate) unix_micros: u64,
    pub(crate) command_time: Option<Duration>,
}

impl PlannerContext<'_> {
    fn map(&self) -> Arc<Map> {
        self.map_store.latest().expect("a member of the metadata group has a map").clone()
    }

    /// Applies committed deltas. Returns false if they leave a gap, or do not fit the map here.
    fn follow(&mut self, deltas: impl IntoIterator<Item = Arc<Delta>>) -> bool {
        let store = &mut *self.map_store;
        deltas.into_iter().all(|delta| delta.version() <= store.version() || store.extend(delta))
    }

    /// A relayed request is answered directly too, so that its sender finds out when the link is back.
    fn answer(
        &mut self,
        (to, way): (NodeId, &[NodeId]),
        pending_id: PendingId,
        verdict: Result<Committed, Refused>,
    ) {
        self.outbox.send(to, Body::Verdict(pending_id, verdict.clone()));
        self.outbox.send_by(way, Body::Verdict(pending_id, verdict));
    }
}

impl PlacementDriver {
    pub(crate) fn receive(
        &mut self,
        (from, way): (NodeId, &[NodeId]),
        pending_id: PendingId,
        metadata_request: MetadataRequest,
        mut context: PlannerContext,
    ) {
        // Even by a member that has yet to find out that it leads.
        self.take_report((from, pending_id), &metadata_request, &context);
        let mut report = None;
        let command = match metadata_request {
            MetadataRequest::Absent(_)
            | MetadataRequest::Needs(_)
            | MetadataRequest::Filling(_)
            | MetadataRequest::Hot(_)
                if self.leads =>
            {
                let version = context.map_store.version();
                let noted = Committed { outcome: Outcome::Recorded, version };
                return context.answer((from, way), pending_id, Ok(noted));
            }
            // It is answered like a confirmation, so that the reporter finds the leader.
            MetadataRequest::Absent(_)
            | MetadataRequest::Needs(_)
            | MetadataRequest::Filling(_)
            | MetadataRequest::Hot(_) => {
                report = Some(metadata_request);
                None
            }
            MetadataRequest::Confirm(versions) => {
                self.versions.insert(from, (versions, context.now));
                None
            }
            MetadataRequest::Command(command) => Some(command),
        };
        let repeated =
            self.waiting.iter().position(|it| (it.from, it.pending_id) == (from, pending_id));
        if let Some(known) = repeated.map(|index| &mut self.waiting[index]) {
            if known.way.is_empty() {
                known.way = way.to_vec();
            }
        } else if self.waiting.len() < MAX_WAITING {
            let (way, table_version) = (way.to_vec(), context.outbox.tables.table_version());
            self.waiting.push(Waiting { from, way, pending_id, command, report, table_version });
        }
    }

    /// Takes in a report on a disk, on hot groups, or on missing or needed nodes, from its reporter or through another member.
    pub(crate) fn take_report(
        &mut self,
        (reporter, pending_id): (NodeId, PendingId),
        report: &MetadataRequest,
        context: &PlannerContext,
    ) {
        match report {
            MetadataRequest::Absent(absent) => {
                let (map, absent) = (context.map(), absent.clone());
                if self.absences.record(&map, (reporter, pending_id), absent, context.now) {
                    self.next_routine = self.next_routine.min(context.now + GATHER);
                }
            }
            MetadataRequest::Needs(needs) => {
                self.absences.hear(&context.map(), reporter, needs.clone(), context.now);
            }
            MetadataRequest::Hot(heat) => {
                self.load_reports.record(reporter, heat.clone(), context.now)
            }
            MetadataRequest::Filling(space) => {
                self.spaces.record(reporter, space.clone(), context.now)
            }
            _ => {}
        }
    }

    /// Refuses each disk that asks to come back as it was, although most of its neighbours cannot hear
    /// it. Letting it in would only interrupt its repair.
    fn refuse_the_missing(&mut self, map: &Map, context: &mut PlannerContext) {
        let Findings { down, needed, .. } = &self.findings;
        let is_missing = |(disk, location): (Disk, Option<&Location>)| {
            down.contains(&disk.node)
                && !needed.contains(&disk.node)
                && map.node(disk.node).is_some_and(|it| {
                    it.disk() == disk.id && location.is_none_or(|at| it.location == *at)
                })
        };
        for it in self.waiting.extract_if(.., |it| it.newcomer().is_some_and(is_missing)) {
            context.answer((it.from, &it.way), it.pending_id, Err(Refused::StillMissing(it.from)));
            self.next_round = context.now + ROUND_INTERVAL;
        }
    }

    /// Sends every metadata client on to `leader`, and forgets the request in flight.
    pub(crate) fn step_down(&mut self, leader: NodeId, outbox: &mut Actions) {
        (self.leads, self.other_leader, self.in_flight) = (false, leader, None);
        for Waiting { from, pending_id, report, .. } in self.waiting.drain(..) {
            if let Some(report) = report.filter(|_| leader != 0) {
                outbox.send(leader, Body::RelayedReport(from, pending_id, report));
            }
            outbox.send(from, Body::Redirect(pending_id, leader));
        }
    }

    pub(crate) fn next_wake(&self, stored_table_version: u64) -> Option<Moment> {
        (!self.is_busy() && !self.answerable(stored_table_version).is_empty())
            .then_some(self.next_round)
    }

    /// The requests whose senders' incarnations are stored here. A round leaves those stored on a
    /// majority of the metadata group, so whichever member later lifts a fence knows of them.
    fn answerable(&self, stored_table_version: u64) -> &[Waiting] {
        &self.waiting[..self.waiting.partition_point(|it| it.table_version <= stored_table_version)]
    }

    pub(crate) fn note_leap(&mut self, to: MapVersion) {
        (self.leap, self.has_met_damage) = (Some(to), false);
    }

    pub(crate) fn leads(&self) -> bool {
        self.leads
    }

    pub(crate) fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    pub(crate) fn other_leader(&self) -> NodeId {
        self.other_leader
    }

    fn is_busy(&self) -> bool {
        self.in_flight.is_some() || self.is_computing
    }

    /// Begins a round, if there is reason to.
    pub(crate) fn pursue(&mut self, mut context: PlannerContext) {
        let now = context.now;
        if self.absences.watch(context.monitor, now) {
            self.findings = Findings::default();
        }
        if self.is_busy() || now < self.next_round {
            return;
        }
        let routine = now >= self.next_routine;
        let is_asked = !self.answerable(context.stored_table_version).is_empty();
        if !(routine || is_asked || self.leads && now >= self.next_rebalance) {
            return;
        }
        let map = context.map();
        let is_doubted = |node| self.findings.down.contains(&node) || self.absences.mentions(node);
        let mut newcomers = self.waiting.iter().filter_map(Waiting::newcomer);
        if routine || self.leads && newcomers.any(|(disk, _)| is_doubted(disk.node)) {
            self.findings = self.absences.judge(&map, now);
        }
        if routine {
            // It waits for a heartbeat to wake the node, which must not slow its pace.
            let next = now + (ROUTINE_INTERVAL - (now - self.next_routine).min(ROUND_INTERVAL));
            self.next_routine = self.absences.gathers_until().unwrap_or(next);
        }
        let version = map.version();
        // The metadata group's own records decide, since a single neighbour cannot.
        let is_unconfirmed = context.map_store.is_unconfirmed() && !self.has_read_map;
        if self.leads && (!context.map_store.check_sum() || is_unconfirmed) {
            self.read_map(Reading::default(), &mut context);
        } else if self.leads {
            self.refuse_the_missing(&map, &mut context);
            let answerable = self.answerable(context.stored_table_version);
            let metadata_requests = round_size(answerable.iter().map(|it| it.command.as_ref()));
            let work = self.next_work(map, metadata_requests, &mut context);
            self.compute(
                Step::Plan { version, metadata_requests, is_routine: routine },
                work,
                &mut context,
            );
        } else {
            let step = Step::Round { delta: None, version, results: Vec::new() };
            self.request(step, vec![layout::expect(version)], &mut context);
        }
    }

    /// What to plan: the rebalancer's step if it is due, or else the first `metadata_requests`.
    fn next_work(
        &mut self,
        map: Arc<Map>,
        metadata_requests: usize,
        context: &mut PlannerContext,
    ) -> Work {
        // The others' reports of a death take seconds. But a node that misses this one in turn is running.
        let (own, cut_links) = (context.node, &self.findings.cut_links);
        let missed_here = (context.monitor.absent_for(Duration::ZERO))
            .filter(|&node| !cut_links.contains(&[own.min(node), own.max(node)]));
        self.versions.retain(|_, (_, at)| context.now - *at <= REPORT_LIFE);
        let mut conditions = Conditions {
            versions: self.versions.iter().map(|(&node, &(it, _))| (node, it)).collect(),
            down: self.findings.down.iter().copied().chain(missed_here).collect(),
            cut_links: cut_links.clone(),
            unwilling: context.monitor.unwilling(),
            now: context.command_time.unwrap_or(Duration::from_micros(context.unix_micros)),
            heats: self.load_reports.gather(&map, context.now, context.outbox),
            ..self.spaces.gather(&map, context.now, context.outbox)
        };
        let slowest_sync = context.monitor.recent_syncs().into_values().max().unwrap_or_default();
        self.move_progress.judge(&map, &mut conditions, slowest_sync, context.now);
        let rebalances = context.now >= self.next_rebalance;
        let batch = &self.waiting[..metadata_requests];
        // A node that joins in this batch may be back, or on a disk that the reports are not about.
        // Only the fence of another node cannot wait until all that are returning have joined.
        let joining: BTreeSet<_> =
            batch.iter().filter_map(Waiting::newcomer).map(|(disk, _)| disk.node).collect();
        let stands = |finding: &&Command| match finding {
            Command::Suspect(node) => !joining.contains(node),
            _ => joining.is_empty(),
        };
        let findings = self.findings.commands.iter().filter(stands).map(|it| (it.clone(), None));
        let asked = |it: &Waiting| {
            let command = it.command.as_ref()?;
            Some((command.clone(), attempt_at(command, it.from, it.pending_id)))
        };
        let commands = batch.iter().filter_map(asked).chain(findings).collect();
        Work::Plan { map, conditions: Box::new(conditions), rebalances, commands }
    }

    pub(crate) fn computed(
        &mut self,
        Computed { token, output }: Computed,
        mut context: PlannerContext,
    ) {
        self.is_computing = false;
        let step = self.in_flight.take_if(|(awaited, _)| *awaited == token);
        match (step.map(|(_, step)| step), output) {
            (
                Some(Step::Plan { version, metadata_requests, is_routine }),
                Output::Planned { edit, results, rebalanced },
            ) => {
                if rebalanced {
                    self.next_rebalance = context.now + REBALANCE_INTERVAL;
                }
                let results =
                    results.map_or_else(Vec::new, |it| self.verdicts(metadata_requests, it));
                if edit.is_some() || !results.is_empty() {
                    let has_join =
                        self.waiting[..results.len()].iter().any(|it| it.newcomer().is_some());
                    let per_node = if has_join { JOIN_GATHERING_PER_NODE } else { Duration::ZERO };
                    let gathering = pacing::for_each_node(&context.map(), per_node);
                    self.next_round = context.now + ROUND_INTERVAL + gathering;
                } else if !is_routine {
                    return;
                }
                context.outbox.counts.metadata_writes += u64::from(edit.is_some());
                let (version, delta, ops) = match edit {
                    Some((delta, ops)) => (delta.version(), Some(delta), ops),
                    None => (version, None, vec![layout::expect(version)]),
                };
                self.request(Step::Round { delta, version, results }, ops, &mut context);
            }
            (Some(_), Output::Unsound) => context.map_store.quarantine("fails its proof"),
            (Some(_), Output::Restored(Err(Damaged))) => self.reject_copy(&mut context),
            (Some(_), Output::Restored(Ok(map))) => {
                self.has_read_map = true;
                map.iter().for_each(|map| context.map_store.confirm(map));
                self.caught_up(map.is_some_and(|map| context.map_store.replace(map)), context.now);
            }
            _ => {}
        }
    }

    /// What the `results` of the planned commands mean for the first `metadata_requests`.
    fn verdicts(&mut self, metadata_requests: usize, results: Vec<Answer>) -> Vec<Answer> {
        self.findings.commands.clear();
        let mut results = results.into_iter();
        let result = |waiting: &Waiting| match waiting.command {
            Some(_) => results.next().expect("each command has a result"),
            None => Some(Ok(Outcome::Recorded)),
        };
        self.waiting[..metadata_requests].iter().map(result).collect()
    }

    pub(crate) fn reply(&mut self, token: u64, reply: Reply, mut context: PlannerContext) {
        let Some((_, step)) = self.in_flight.take_if(|(awaited, _)| *awaited == token) else {
            return;
        };
        match reply.outcome {
            Some(reply::Outcome::Done(done)) => {
                self.complete(step, &done, reply.version, &mut context)
            }
            Some(reply::Outcome::Aborted(aborted)) => match (layout::version_in(&aborted), step) {
                // Whatever it said is before the leap, and there is no other copy to replace this one.
                (Err(Damaged), Step::Round { version, .. }) if self.leap == Some(version) => {
                    self.request(
                        Step::ReadLastEdit,
                        layout::read_last_edit(&aborted),
                        &mut context,
                    );
                }
                (Err(Damaged), _) => self.reject_copy(&mut context),
                (Ok(Found::Plain(found)), _) => {
                    self.request(Step::Upgrade, layout::upgrade(found), &mut context);
                }
                (Ok(Found::Checked(found)), Step::Round { delta, version, .. })
                    if found < version - u64::from(delta.is_some()) =>
                {
                    let ops = [vec![layout::expect(found)], layout::read_deltas_after(found)];
                    self.request(Step::CheckBehind(found), ops.concat(), &mut context);
                }
                (Ok(Found::Checked(_)), _) => {
                    let ops = layout::read_deltas_after(context.map_store.version());
                    self.request(Step::ReadDeltas, ops, &mut context);
                }
            },
            Some(reply::Outcome::Refusal(refusal)) if refusal.reason() == Reason::NotLeader => {
                self.step_down(refusal.leader, context.outbox);
            }
            // Should a write of unknown outcome have committed, the next round aborts and reads it.
            _ => self.step_down(context.node, context.outbox),
        }
    }

    /// `writes` is the ledger's count of them, which is not the map's version.
    fn complete(&mut self, step: Step, done: &Done, writes: u64, context: &mut PlannerContext) {
        match step {
            Step::Round { delta, version, results } => {
                (self.leads, self.leap, self.has_met_damage) = (true, None, false);
                if !context.follow(delta) {
                    return self.read_map(Reading::default(), context);
                }
                for (waiting, result) in self.waiting.drain(..results.len()).zip(results) {
                    let Some(result) = result else { continue };
                    let verdict = result.map(|outcome| Committed { outcome, version });
                    context.answer((waiting.from, &waiting.way), waiting.pending_id, verdict);
                }
            }
            Step::Upgrade => self.caught_up(true, context.now),
            Step::ReadLastEdit if self.leap == Some(context.map_store.version()) => {
                let mend = layout::mend(&context.map(), done, writes, context.unix_micros);
                self.send(Step::Upgrade, mend, context);
            }
            Step::ReadLastEdit => self.caught_up(false, context.now),
            Step::CheckBehind(found) => match layout::deltas_in(done).as_deref() {
                Ok([]) if !context.map().is_sound() => {
                    context.map_store.quarantine("fails its proof")
                }
                Ok([]) => self.rewrite(Rewrite::new(context.map(), found), context),
                _ => self.reject_copy(context),
            },
            Step::ReadDeltas => {
                let known = context.map_store.version();
                let Ok(deltas) = layout::deltas_in(done) else { return self.reject_copy(context) };
                if !context.follow(deltas) {
                    return self.read_map(Reading::default(), context);
                }
                self.caught_up(context.map_store.version() > known, context.now);
            }
            Step::ReadMap(reading) => match reading.add(done) {
                ControlFlow::Continue(reading) => self.read_map(reading, context),
                ControlFlow::Break(all) => {
                    self.compute(Step::RestoreMap, Work::Restore(all), context)
                }
            },
            Step::Rewrite(rewrite) => self.rewrite(rewrite, context),
            Step::Plan { .. } | Step::RestoreMap => unreachable!("a job's token is its own"),
        }
    }

    /// Takes nothing from a damaged copy. Another member's, or a neighbour's map, will have the edit.
    fn reject_copy(&mut self, context: &mut PlannerContext) {
        self.has_met_damage = true;
        context.outbox.push(Action::QuarantineMetadata);
        self.step_down(context.node, context.outbox);
        self.next_round = context.now + ROUTINE_INTERVAL;
    }

    fn rewrite(&mut self, mut rewrite: Rewrite, context: &mut PlannerContext) {
        match rewrite.next_write() {
            Some(ops) => self.request(Step::Rewrite(rewrite), ops, context),
            None => self.caught_up(true, context.now),
        }
    }

    fn read_map(&mut self, reading: Reading, context: &mut PlannerContext) {
        let ops = reading.read_next();
        self.request(Step::ReadMap(reading), ops, context);
    }

    fn compute(&mut self, step: Step, work: Work, context: &mut PlannerContext) {
        let token = context.outbox.token();
        (self.in_flight, self.is_computing) = (Some((token, step)), true);
        context.outbox.push(Action::Compute(Job { token, work }));
    }

    /// Goes on at once after a read that made `progress`, and otherwise takes care not to spin.
    fn caught_up(&mut self, progress: bool, now: Moment) {
        self.next_round = if progress { now } else { now + ROUND_INTERVAL };
        self.next_routine = now;
    }

    fn request(&mut self, step: Step, ops: Vec<Op>, context: &mut PlannerContext) {
        self.send(step, layout::request(ops, context.unix_micros), context);
    }

    fn send(&mut self, step: Step, request: Request, context: &mut PlannerContext) {
        let token = context.outbox.token();
        self.in_flight = Some((token, step));
        context.outbox.push(Action::Metadata { token, request });
    }
}
