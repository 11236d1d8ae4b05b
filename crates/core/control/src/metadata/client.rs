//! A node's client of the metadata group. A node that has joined, has free space and leads no hot
//! group sends it nothing.

use crate::{
    Action, CommandError, Committed,
    joining::reach::Reach,
    message::{Absent, MetadataRequest, Needs, PendingId},
    metadata::{
        absences::REPORT_LIFE,
        map_freshness::MapFreshness,
        pending_requests::{PendingRequests, Purpose},
        read_confirmations::ReadConfirmations,
    },
    outbox::Actions,
    pacing,
};
use quillmark_liveness::{Monitor, SUSPICION};
use quillmark_model::{Disk, GroupId, MapVersion, Moment, NodeId, Versions};
use quillmark_placement::{Command, DiskState, LoadReport, Location, Map, Refused, Space};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PENDING: usize = 1024;
/// The pause before a join is asked for once more. A fenced node serves nothing meanwhile.
const JOIN_REPEAT: Duration = Duration::from_millis(200);
/// Many nodes may return together. So a large cluster adds this much to that pause, and leaves as
/// long between a node's reports of its neighbours' returns.
const RETURN_PAUSE_PER_NODE: Duration = Duration::from_micros(500);
/// The pause before a repeated report of a completed move or of a destroyed disk.
const REPEAT: Duration = Duration::from_secs(1);
/// How long completed moves are gathered into one report.
const GATHER: Duration = Duration::from_millis(20);
const MAX_DONE_PER_REPORT: usize = 20_000;
/// How often missing neighbours are reported.
pub(crate) const ABSENCE_INTERVAL: Duration = Duration::from_secs(1);
/// How often a disk is reported, while that matters.
pub(crate) const SPACE_INTERVAL: Duration = Duration::from_secs(1);
/// How long neighbours must have been missing. Fencing a disk is safe at any time, but costs its node a
/// moment on its return.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct MetadataClient {
    disk: Disk,
    has_past: bool,
    location: Location,
    repair_after: Duration,
    versions: Versions,
    pub(crate) pending_requests: PendingRequests,
    /// A version that the metadata group called current during this incarnation.
    pub(crate) confirmed: Option<MapVersion>,
    /// The disks that replicas here wait for: see [`Needs::awaited`].
    pub(crate) awaited: BTreeSet<Disk>,
    pub(crate) read_confirmations: ReadConfirmations,
    pub(crate) map_freshness: MapFreshness,
    pub(crate) reach: Reach,
    /// The disk, once it has been measured.
    pub(crate) space: Option<Space>,
    /// The hot groups, once they have been measured.
    pub(crate) heat: Option<LoadReport>,
    is_heat_due: bool,
    /// Why the last join failed.
    pub(crate) refusal: Option<Refused>,
    /// Completed moves that the map does not show yet, and when to report each.
    sealed: BTreeMap<GroupId, (MapVersion, Moment)>,
    next_join: Moment,
    next_depart: Moment,
    next_done: Moment,
    next_absent: Moment,
    next_return: Moment,
    next_filling: Moment,
    next_destroy: Moment,
    next_needs: Moment,
    next_versions: Moment,
    reports_early_until: Moment,
    /// The last report on missing neighbours.
    reported: Absent,
    /// Whether the metadata group's leader has yet to answer that.
    is_unanswered: bool,
    /// When the last report that went to every member expires.
    held_by_all_until: Moment,
}

impl MetadataClient {
    pub(crate) fn new(
        (disk, has_past): (Disk, bool),
        location: Location,
        repair_after: Duration,
        versions: Versions,
        pending_requests: PendingRequests,
    ) -> MetadataClient {
        MetadataClient {
            disk,
            has_past,
            location,
            repair_after,
            versions,
            pending_requests,
            confirmed: None,
            awaited: BTreeSet::new(),
            read_confirmations: ReadConfirmations::default(),
            map_freshness: MapFreshness::default(),
            reach: Reach::default(),
            refusal: None,
            sealed: BTreeMap::new(),
            next_join: Moment(0),
            next_depart: Moment(0),
            next_done: Moment(0),
            next_absent: Moment(0),
            next_return: Moment(0),
            next_filling: Moment(0),
            space: None,
            heat: None,
            is_heat_due: false,
            next_destroy: Moment(0),
            next_needs: Moment(0),
            next_versions: Moment(0),
            reports_early_until: Moment(0),
            reported: Absent::default(),
            is_unanswered: false,
            held_by_all_until: Moment(0),
        }
    }

    pub(crate) fn forward(
        &mut self,
        token: u64,
        mut command: Command,
        now: Moment,
        outbox: &mut Actions,
    ) {
        if self.pending_requests.count() >= MAX_PENDING {
            return outbox.push(Action::Answer { token, result: Err(CommandError::Busy) });
        }
        let pending_id = self.pending_requests.pending_id(outbox);
        if let Command::Move { move_id: id, .. } | Command::Change { id, .. } = &mut command {
            // Forwarding may repeat the command, and only one with an id can be repeated safely.
            let unique = u128::from(pending_id.incarnation.0) << 64 | u128::from(pending_id.number);
            id.get_or_insert(unique.to_be_bytes());
        }
        let metadata_request = MetadataRequest::Command(command);
        self.pending_requests.start(
            pending_id,
            Purpose::Operator(token),
            metadata_request,
            now + TIMEOUT,
        );
    }

    /// Has the neighbours that are lost by now reported early, for as long as they stay lost.
    pub(crate) fn urge(&mut self, now: Moment) {
        self.reports_early_until = now + SUSPECT_AFTER;
    }

    pub(crate) fn seal(&mut self, group: GroupId, epoch: MapVersion, now: Moment) {
        if self.sealed.get(&group).is_none_or(|&(known, _)| known < epoch) {
            self.sealed.insert(group, (epoch, now));
        }
    }

    pub(crate) fn settle(
        &mut self,
        (from, way, pending_id): (NodeId, &[NodeId], PendingId),
        verdict: Result<Committed, Refused>,
        now: Moment,
        outbox: &mut Actions,
    ) {
        match self.pending_requests.finish(pending_id, from, way, now) {
            Some(Purpose::Operator(token)) => {
                outbox.push(Action::Answer { token, result: verdict.map_err(Into::into) });
            }
            Some(Purpose::Voucher) => {
                outbox.push(Action::Vouched(self.read_confirmations.take_answered()))
            }
            Some(Purpose::MapFreshness) => {
                self.map_freshness.hear(verdict.ok().map(|it| it.version))
            }
            Some(Purpose::Absent) => self.is_unanswered = false,
            Some(Purpose::Join) => self.refusal = verdict.err(),
            Some(Purpose::Confirm) => self.confirmed = verdict.ok().map(|it| it.version),
            Some(
                Purpose::Versions
                | Purpose::Done
                | Purpose::Needs
                | Purpose::Filling
                | Purpose::Hot
                | Purpose::Depart
                | Purpose::Destroy,
            )
            | None => {}
        }
    }

    /// Gives up on whatever is due by `deadline`. All but operators' commands are begun anew.
    pub(crate) fn expire(&mut self, deadline: Moment, outbox: &mut Actions) {
        for purpose in self.pending_requests.expire(deadline) {
            if let Purpose::Operator(token) = purpose {
                outbox.push(Action::Answer { token, result: Err(CommandError::TimedOut) });
            }
        }
    }

    /// Begins the pending requests that are called for, given the durable `map`, and sends what is due.
    pub(crate) fn pursue(
        &mut self,
        map: &Map,
        monitor: &Monitor,
        destroyed: Vec<Disk>,
        now: Moment,
        outbox: &mut Actions,
    ) {
        self.pending_requests.back_off(map, now);
        self.expire(now, outbox);
        self.reach.pursue(self.disk.node, map, now, outbox);
        if !self.pending_requests.is_pausing(now) {
            self.begin_requests(map, monitor, destroyed, now, outbox);
        }
        self.pending_requests.pursue(map, monitor, now, outbox);
    }

    fn begin_requests(
        &mut self,
        map: &Map,
        monitor: &Monitor,
        destroyed: Vec<Disk>,
        now: Moment,
        outbox: &mut Actions,
    ) {
        let unconfirmed = self.confirmed.is_none() && self.has_past;
        let confirm = unconfirmed && !self.pending_requests.is_running(Purpose::Confirm);
        // A join comes second, so that the replicas which it brings are known to have no past.
        let join = if unconfirmed { None } else { self.join(map, now) };
        let absent = self.absent(map, monitor, now);
        let is_asking = self.pending_requests.is_running(Purpose::Voucher);
        let mut voucher = !is_asking && self.read_confirmations.ask();
        if voucher && ReadConfirmations::are_gone(map) {
            voucher = false;
            outbox.push(Action::Vouched(self.read_confirmations.take_answered()));
        }
        let map_freshness =
            !self.pending_requests.is_running(Purpose::MapFreshness) && self.map_freshness.ask(now);
        let question = MetadataRequest::Confirm(self.versions);
        let metadata_requests = [
            (Purpose::Confirm, confirm.then(|| question.clone()), TIMEOUT),
            (Purpose::Voucher, voucher.then(|| question.clone()), TIMEOUT),
            (Purpose::MapFreshness, map_freshness.then(|| question.clone()), TIMEOUT),
            (Purpose::Versions, self.offers_upgrade(map, now).then_some(question), REPEAT),
            (Purpose::Needs, self.needs(map, monitor, now), REPEAT),
            (Purpose::Join, join.map(MetadataRequest::Command), TIMEOUT),
            (Purpose::Done, self.done(map, now).map(MetadataRequest::Command), TIMEOUT),
            (Purpose::Absent, absent.map(MetadataRequest::Absent), REPEAT),
            (Purpose::Filling, self.filling(now), REPEAT),
            (Purpose::Hot, self.hot(), REPEAT),
            (Purpose::Destroy, self.destroy(destroyed, now).map(MetadataRequest::Command), TIMEOUT),
        ];
        for (purpose, metadata_request, timeout) in metadata_requests {
            if let Some(metadata_request) = metadata_request {
                let pending_id = self.pending_requests.pending_id(outbox);
                self.pending_requests.start(pending_id, purpose, metadata_request, now + timeout);
            }
        }
    }

    /// Passes on the last word of a retired `disk`, which repeats it until it is in the map.
    pub(crate) fn record_departure(&mut self, disk: Disk, now: Moment, outbox: &mut Actions) {
        if now >= self.next_depart && !self.pending_requests.is_running(Purpose::Depart) {
            self.next_depart = now + REPEAT;
            let word = MetadataRequest::Command(Command::Depart { node: disk.node, disk: disk.id });
            let pending_id = self.pending_requests.pending_id(outbox);
            self.pending_requests.start(pending_id, Purpose::Depart, word, now + TIMEOUT);
        }
    }

    /// In place of [`pursue`](Self::pursue) on a retired node, whose requests nobody takes.
    pub(crate) fn stand_down(&mut self, outbox: &mut Actions) {
        self.expire(Moment(u64::MAX), outbox);
        self.sealed.clear();
    }

    pub(crate) fn next_wake(&self, now: Moment) -> Option<Moment> {
        let reporting = !self.sealed.is_empty()
            && !self.pending_requests.is_running(Purpose::Done)
            && !self.pending_requests.is_pausing(now);
        self.pending_requests
            .next_wake(now)
            .into_iter()
            .chain(reporting.then_some(self.next_done))
            .min()
    }

    fn join(&mut self, map: &Map, now: Moment) -> Option<Command> {
        let Disk { node, id: disk } = self.disk;
        let own = map.node(node).filter(|own| own.disk() == disk && own.location == self.location);
        let stays_empty = own.is_some() && !self.reach.unreached.is_empty();
        let recorded = own.is_some_and(|own| !own.is_missing() && (!own.given_up || stays_empty));
        if recorded || now < self.next_join || self.pending_requests.is_running(Purpose::Join) {
            return None;
        }
        self.next_join = now + JOIN_REPEAT + pacing::for_each_node(map, RETURN_PAUSE_PER_NODE);
        if stays_empty {
            // Its groups may need it until they have moved.
            return Some(Command::Unfence(self.disk));
        }
        let replaces = map.node(node).map(|own| own.since());
        Some(Command::Join { node, location: self.location.clone(), disk, replaces })
    }

    fn destroy(&mut self, disks: Vec<Disk>, now: Moment) -> Option<Command> {
        if disks.is_empty()
            || now < self.next_destroy
            || self.pending_requests.is_running(Purpose::Destroy)
        {
            return None;
        }
        self.next_destroy = now + REPEAT;
        Some(Command::Destroy(disks))
    }

    fn done(&mut self, map: &Map, now: Moment) -> Option<Command> {
        if self.sealed.is_empty()
            || now < self.next_done
            || self.pending_requests.is_running(Purpose::Done)
        {
            return None;
        }
        self.next_done = now + GATHER;
        self.sealed.retain(|&group, &mut (epoch, _)| {
            let pending = map.assignment(group).is_some_and(|it| it.moving == Some(epoch));
            pending || map.version() < epoch
        });
        let mut reports = Vec::new();
        let due = self.sealed.iter_mut().filter(|(_, (_, at))| *at <= now);
        for (&group, (epoch, report_at)) in due.take(MAX_DONE_PER_REPORT) {
            *report_at = now + REPEAT;
            reports.push((group, *epoch));
        }
        (!reports.is_empty()).then_some(Command::Done(reports))
    }

    /// The metadata group's leader hears only its own neighbours, so a node that is filling up tells it.
    fn filling(&mut self, now: Moment) -> Option<MetadataRequest> {
        let space = self.space.as_ref().filter(|it| it.is_filling() && now >= self.next_filling)?;
        self.next_filling = now + SPACE_INTERVAL;
        Some(MetadataRequest::Filling(space.clone()))
    }

    pub(crate) fn set_heat(&mut self, heat: LoadReport) {
        self.is_heat_due = heat.lasting().next().is_some();
        self.heat = Some(heat);
    }

    fn hot(&mut self) -> Option<MetadataRequest> {
        let is_due = std::mem::take(&mut self.is_heat_due);
        self.heat.as_ref().filter(|_| is_due).cloned().map(MetadataRequest::Hot)
    }

    /// A node that could run a later version keeps saying so, since it may be replaced by one that cannot.
    fn offers_upgrade(&mut self, map: &Map, now: Moment) -> bool {
        let is_due = self.versions.newest > map.cluster_version() && now >= self.next_versions;
        if is_due {
            self.next_versions = now + ABSENCE_INTERVAL;
        }
        is_due
    }

    /// A fenced disk may be cut off from the metadata group, and yet be needed here.
    fn needs(&mut self, map: &Map, monitor: &Monitor, now: Moment) -> Option<MetadataRequest> {
        if now < self.next_needs {
            return None;
        }
        self.next_needs = now + ABSENCE_INTERVAL;
        let fenced = map.inactive_disks().filter(|(_, it)| matches!(it, DiskState::Fenced(_)));
        let heard: Vec<_> = fenced.map(|it| it.0).filter(|&it| monitor.is_present(it)).collect();
        let awaited: Vec<_> = self.awaited.iter().copied().collect();
        (heard.len() + awaited.len() > 0)
            .then_some(MetadataRequest::Needs(Needs { heard, awaited }))
    }

    /// A report goes out as soon as it names anyone new, and soon after a return. It is repeated until it is answered, and for as long
    /// as it names anyone.
    fn absent(&mut self, map: &Map, monitor: &Monitor, now: Moment) -> Option<Absent> {
        let mut down: Vec<_> = monitor.absent_for(SUSPECT_AFTER.min(self.repair_after)).collect();
        let lost = monitor.lost_for(SUSPICION).filter(|_| now < self.reports_early_until);
        let early: Vec<_> = lost.filter(|node| !down.contains(node)).collect();
        down.extend(&early);
        down.sort_unstable();
        let overdue: Vec<_> = monitor.absent_for(self.repair_after).collect();
        let last = &self.reported;
        let is_news = (&down, &early, &overdue) != (&last.down, &last.early, &last.overdue);
        let lists = [(&down, &last.down), (&early, &last.early), (&overdue, &last.overdue)];
        let has_grown = lists.iter().any(|(new, old)| new.iter().any(|it| !old.contains(it)));
        let is_repeated = (!down.is_empty() || self.is_unanswered) && now >= self.next_absent;
        if !(has_grown || is_repeated || is_news && now >= self.next_return) {
            return None;
        }
        if is_news {
            self.next_return = now + pacing::for_each_node(map, RETURN_PAUSE_PER_NODE);
        }
        // The leader may be among the missing. A return concerns the other members only while they
        // hold a report that says otherwise.
        if has_grown
            || self.is_unanswered && now >= self.next_absent
            || is_news && now <= self.held_by_all_until
        {
            self.pending_requests.tell_all();
            self.held_by_all_until = now + REPORT_LIFE;
        }
        self.next_absent = now + ABSENCE_INTERVAL;
        self.pending_requests.cancel(Purpose::Absent);
        self.is_unanswered = true;
        self.reported = Absent { version: map.version(), down, early, overdue };
        Some(self.reported.clone())
    }
}
