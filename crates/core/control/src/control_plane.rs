//! The state machine that ties the parts together.

mod clock;
mod forced_recovery;
mod heartbeats;
mod messages;
mod old_disks;
mod relays;
mod removal_ack;
mod shutdown;
mod upkeep;

use crate::{
    Action, CommandError, Counts, Event, Settings, StartError, StopReason, View,
    joining::{
        addresses::Addresses, bootstrap::Unbootstrapped, identity, incarnations::Incarnations,
    },
    map::{
        check::MapCheck,
        gossip::Gossip,
        store::{MapStore, Stored},
    },
    message::Body,
    metadata::{
        client::MetadataClient,
        pending_requests::PendingRequests,
        placement_driver::{PlacementDriver, PlannerContext},
    },
    outbox::{Actions, Storing},
    pacing::Jitter,
    rejoin::{Rejoin, Responder},
    reviews::publisher::Publisher,
    waiting,
};
use bytes::Bytes;
use quillmark_liveness::{Duty, FrameFilter, HEARTBEAT_INTERVAL, Monitor};
use quillmark_model::{ClusterId, Disk, LatestObserved, METADATA_GROUP, Moment, NodeId, World};
use quillmark_placement::{Command, CommandClock, HeatGauge, Refused, UsageRange};
use quillmark_time::{ClusterClock, WallTime};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A node's control plane. After each [`handle`](Self::handle), and after
/// [`start`](Self::start), call [`poll`](Self::poll) until it returns `None`.
#[derive(Debug)]
pub struct ControlPlane {
    settings: Settings,
    disk: Disk,
    phase: Phase,
    timestamp_bound: Option<LatestObserved>,
    now: Moment,
    unix_micros: u64,
    clock: ClusterClock,
    next_clock_question: Moment,
    /// How much later than that the question is asked, once that has been drawn.
    clock_question_delay: Option<Duration>,
    jitter: Jitter,
    command_clock: CommandClock,
    usage_range: UsageRange,
    heat_gauge: HeatGauge,
    outbox: Actions,
    monitor: Monitor,
    incarnations: Incarnations,
    /// Whether the table has changed since heartbeats were last sent for its sake.
    has_untold_incarnations: bool,
    next_telling: Moment,
    map_store: MapStore,
    map_check: MapCheck,
    addresses: Addresses,
    /// Present until a map is known.
    unbootstrapped: Option<Unbootstrapped>,
    rejoin: Rejoin,
    responder: Responder,
    gossip: Gossip,
    metadata_client: MetadataClient,
    placement_driver: PlacementDriver,
    publisher: Publisher,
    departure: removal_ack::Departure,
    /// The nodes in the file that last spoke for another cluster.
    strangers: BTreeMap<NodeId, ClusterId>,
    /// When the node was asked to stop.
    leaving_since: Option<Moment>,
    next_fence_request: Moment,
    rebuilt: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// No peer may hear of a new disk until it is sure to remember its identity.
    StoringIdentity,
    /// Until then its clock is behind the ledger time that it begins with.
    AwaitingTimestampBound(Moment),
    Running,
    /// The node is about to stop.
    Over,
}

impl ControlPlane {
    /// Starts from what earlier incarnations stored.
    pub fn start(
        settings: Settings,
        recovered: BTreeMap<String, Bytes>,
        now: Moment,
    ) -> Result<ControlPlane, StartError> {
        let Settings { node, incarnation, repair_after, .. } = settings;
        let location = settings.location()?;
        let found = identity::recover(&settings, &recovered)?;
        let (disk, has_past) = (found.unwrap_or(Disk { node, id: settings.disk }), found.is_some());
        let map_store = MapStore::recover(&recovered)?;
        map_store.durable().map_or(Ok(()), |map| identity::check(&settings, disk, map))?;

        let incarnations = Incarnations::recover(&recovered, (node, incarnation))?;
        let mut outbox = Actions::new(node, incarnations.first_table(incarnation));
        outbox.disk = Some(disk.id);
        let timestamp_bound = crate::timestamp_bound::recover(&recovered)?;
        outbox.actions.extend(timestamp_bound.map(Action::Observe));
        outbox.header.address = Some(location.peer.clone());
        let addresses = Addresses::new(node, &settings.file, &mut outbox);
        identity::store(disk, &incarnations, &mut outbox);
        let unbootstrapped = || Unbootstrapped::new(&settings, location.clone(), disk.id);
        let monitor = Monitor::new(disk, incarnation, has_past, now);
        Ok(ControlPlane {
            disk,
            phase: Phase::StoringIdentity,
            timestamp_bound,
            now,
            unix_micros: 0,
            clock: ClusterClock::new(node, incarnation, now),
            next_clock_question: now,
            clock_question_delay: None,
            jitter: Jitter::new(incarnation),
            command_clock: CommandClock::default(),
            usage_range: UsageRange::default(),
            heat_gauge: HeatGauge::default(),
            outbox,
            rejoin: Rejoin::new((disk, incarnation), has_past, &recovered)?,
            responder: Responder::default(),
            publisher: Publisher::new(disk, monitor.frame_filter().clone()),
            monitor,
            incarnations,
            has_untold_incarnations: false,
            next_telling: now,
            unbootstrapped: map_store.durable().is_none().then(unbootstrapped),
            map_store,
            map_check: MapCheck::default(),
            addresses,
            gossip: Gossip::new(node, incarnation, settings.file.nodes.len(), now),
            metadata_client: MetadataClient::new(
                (disk, has_past),
                location,
                repair_after,
                settings.versions,
                PendingRequests::new(node, incarnation),
            ),
            placement_driver: PlacementDriver::default(),
            departure: removal_ack::Departure::recover(&recovered)?,
            strangers: BTreeMap::new(),
            leaving_since: None,
            next_fence_request: now,
            rebuilt: false,
            settings,
        })
    }

    /// Takes in `event`, and does whatever else is due. The wall clock is compared with
    /// the cluster's, and otherwise only passed on in deadlines.
    pub fn handle(&mut self, event: Event, now: Moment, unix_micros: u64) {
        (self.now, self.unix_micros) = (self.now.max(now), unix_micros);
        self.monitor.advance(self.now);
        if self.clock.advance(self.now, WallTime(unix_micros)) {
            self.monitor.beat_now();
        }
        self.dispatch(event);
        if matches!(self.phase, Phase::AwaitingTimestampBound(until) if until <= self.now) {
            self.phase = Phase::Running;
            self.follow_map();
        }
        while self.phase == Phase::Running {
            self.upkeep();
            if self.outbox.loopback.is_empty() {
                break;
            }
            for body in std::mem::take(&mut self.outbox.loopback) {
                self.act_on(self.disk, &[], self.map_store.version(), body);
            }
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
    }

    /// When to give [`Event::Tick`], if nothing else happens first. At most 110 ms ahead.
    pub fn next_wake(&self) -> Moment {
        match self.phase {
            Phase::Running => {}
            Phase::AwaitingTimestampBound(until) => {
                return until.min(self.now + HEARTBEAT_INTERVAL);
            }
            Phase::StoringIdentity | Phase::Over => return self.now + HEARTBEAT_INTERVAL,
        }
        let wakes = [
            self.publisher.next_wake(),
            self.map_store.durable().and(self.metadata_client.next_wake(self.now)),
            self.placement_driver.next_wake(self.incarnations.stored_table_version()),
            self.has_untold_incarnations.then_some(self.next_telling),
        ];
        wakes.into_iter().flatten().fold(self.monitor.next_wake(), Moment::min)
    }

    /// How long recent syncs took, here and on the neighbours that are present.
    pub fn recent_syncs(&self) -> BTreeMap<NodeId, Duration> {
        self.monitor.recent_syncs()
    }

    /// Says how many groups wait for a turn in the queue that reviews join. They are held back while that is long.
    pub fn set_review_queue(&mut self, groups: usize) {
        self.publisher.set_queued(groups);
    }

    /// How long the fastest heartbeats have lately taken to each neighbour that is present, and back.
    pub fn round_trips(&self) -> BTreeMap<NodeId, Duration> {
        self.monitor.round_trips()
    }

    /// The same for the slowest of the latest.
    pub fn link_delays(&self) -> BTreeMap<NodeId, Duration> {
        self.monitor.link_delays()
    }

    /// The delays that stand in the apply pools of the neighbours that are fit.
    pub fn backlogs(&self) -> BTreeMap<NodeId, Duration> {
        self.monitor.backlogs()
    }

    /// The frame filter for the network threads.
    pub fn frame_filter(&self) -> Arc<FrameFilter> {
        self.monitor.frame_filter().clone()
    }

    /// Whether this node exchanges heartbeats with `node`.
    pub(crate) fn watches(&self, node: NodeId) -> bool {
        self.monitor.watches(node)
    }

    /// The disk that this node runs on.
    pub fn disk(&self) -> Disk {
        self.disk
    }

    /// The view last published. There is none until a durable map admits this disk.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.publisher.view()
    }

    /// Why this node or some of its groups cannot serve, whether or not there is a view yet.
    pub fn waiting(&self) -> Vec<String> {
        if self.is_retired() {
            return vec![
                "this node is retired, and exits once the metadata group has its word".into(),
            ];
        }
        if self.map_store.is_quarantined() {
            return vec![
                "the map in this node's memory is damaged, and no other node has replaced it yet"
                    .into(),
            ];
        }
        match (self.view(), &self.unbootstrapped, &self.metadata_client.refusal) {
            (Some(view), ..) => {
                let obstructing = self.rejoin.obstructing(&self.monitor, self.now).collect();
                let unreached = self.metadata_client.reach.waiting();
                waiting::reasons(view, obstructing).into_iter().chain(unreached).collect()
            }
            (_, Some(unbootstrapped), _) => vec![unbootstrapped.waiting(self.now)],
            (_, _, Some(refusal)) => {
                vec![format!("the cluster will not admit this disk: {refusal}")]
            }
            _ => {
                vec!["waiting to be admitted, which needs a majority of the metadata group".into()]
            }
        }
    }

    /// The cluster whose map is on this disk.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.map_store.durable().map(|map| map.cluster())
    }

    /// Totals for metrics.
    pub fn counts(&self) -> Counts {
        self.outbox.counts
    }

    fn dispatch(&mut self, event: Event) {
        let running = self.phase == Phase::Running;
        match event {
            Event::Stored(token) => self.stored(token),
            Event::Disk(report) => self.observe_disk(report),
            Event::Space(space) => self.observe_space(space),
            Event::HotWork(work) => self.observe_hot_work(work),
            Event::Init(cluster) => {
                self.unbootstrapped.iter_mut().for_each(|it| it.init(cluster, self.now));
            }
            Event::Leave => {
                self.leaving_since.get_or_insert(self.now);
                self.publisher.hurry();
                self.monitor.set_duty(Duty::Leaving);
            }
            Event::Command { token, command: Command::Destroy(disks) } if running => {
                self.declare_destroyed(token, disks);
            }
            Event::Command { token, command }
                if running && self.view().is_some() && !self.is_retired() =>
            {
                self.metadata_client.forward(token, command, self.now, &mut self.outbox);
            }
            Event::Command { token, .. } => {
                self.outbox.push(Action::Answer { token, result: Err(CommandError::NotJoined) });
            }
            _ if !running => {}
            Event::Tick => {}
            Event::Remember(key, value) => {
                self.outbox.store(Storing::Memo, vec![(key.into(), Some(value))]);
            }
            Event::DamageMap(damage) => self.map_store.damage(damage),
            Event::Leap { from, is_last } => self.leap(from, is_last),
            Event::Newest(version) => self.rejoin.take_as_newest(version),
            Event::Trust(incarnation) => {
                self.publisher
                    .view()
                    .into_iter()
                    .for_each(|view| self.rejoin.trust(incarnation, view));
            }
            Event::AskRemovalAck(node) => drop(self.outbox.send(node, Body::AskRemovalAck)),
            Event::ControlMessage { from, bytes } => self.read_message(from, &[], &bytes),
            Event::Called => self.monitor.note_call(),
            Event::Unreached(node) => drop(self.outbox.send(node, Body::Unreached)),
            Event::LinkReset(node) => self.monitor.link_reset(node),
            Event::DialFailed { node, address, failure } => {
                self.addresses.note_failure(node, &address, failure);
            }
            Event::Sealed { group, epoch } => self.metadata_client.seal(group, epoch, self.now),
            Event::Unvouched { group, round } => {
                self.metadata_client.read_confirmations.wait(group, round);
            }
            Event::ConfirmMap => self.metadata_client.map_freshness.is_wanted = true,
            Event::Enforced { group, version } => self.publisher.enforced(group, version),
            // Its replicas are gone, and its map is too old to tell a restarted node that.
            Event::Measured { .. } if self.is_retired() => {}
            Event::Measured { requester, summaries, latest_observed } => {
                self.rejoin.note_own_logs(requester, &summaries);
                self.responder.answer(requester, summaries, latest_observed, &mut self.outbox);
            }
            Event::Computed(computed) => {
                let (placement_driver, context) = self.placement_driver_at_desk();
                placement_driver.computed(computed, context);
            }
            Event::Obstructed(group) => self.rejoin.note_obstruction(group, self.now),
            Event::MetadataReply { token, reply } => {
                let (placement_driver, context) = self.placement_driver_at_desk();
                placement_driver.reply(token, reply, context);
            }
        }
    }

    fn stored(&mut self, token: u64) {
        match self.outbox.stored(token) {
            Some(Storing::Successor) => self.stop(StopReason::Superseded),
            Some(Storing::Banishment) => self.stop(StopReason::Destroyed),
            _ if self.phase == Phase::Over => {}
            Some(Storing::Identity) => {
                let wait = crate::timestamp_bound::wait_for(self.timestamp_bound, self.unix_micros);
                self.phase = Phase::AwaitingTimestampBound(self.now + wait);
            }
            Some(Storing::Incarnations) => self.incarnations_stored(),
            Some(Storing::Map) => {
                let stored = self.map_store.finish_store();
                if stored == Stored::Repair {
                    tracing::info!(version = self.map_store.version(), "the map has been replaced");
                    self.outbox.counts.maps_repaired += 1;
                    self.publisher.note_repair();
                }
                (stored != Stored::Nothing).then(|| self.follow_map());
            }
            Some(Storing::Retirement) => self.retirement_stored(),
            Some(Storing::FenceRecords) => self.rejoin.fence_records.finish_store(),
            Some(Storing::Destroyed) => {
                self.rejoin.destroyed.finish_store(self.map_store.version(), &mut self.outbox);
            }
            Some(Storing::ShutdownFence | Storing::Memo | Storing::Probe) | None => {}
        }
    }

    /// This takes no part of the metadata group, which may be waiting for one of these very disks.
    fn declare_destroyed(&mut self, token: u64, disks: Vec<Disk>) {
        match disks.iter().find(|&&disk| disk == self.disk || self.monitor.is_present(disk)) {
            Some(running) => {
                let result = Err(Refused::Running(running.node).into());
                self.outbox.push(Action::Answer { token, result });
            }
            None => self.rejoin.destroyed.declare(disks, Some(token)),
        }
    }

    fn stop(&mut self, reason: StopReason) {
        self.fall_silent();
        self.outbox.push(Action::Stop(reason));
    }

    fn fall_silent(&mut self) {
        self.phase = Phase::Over;
        self.monitor.follow_map(0, &Default::default());
        self.metadata_client.expire(Moment(u64::MAX), &mut self.outbox);
    }

    fn keeps_metadata(&self) -> bool {
        !self.map_store.is_quarantined()
            && self
                .view()
                .is_some_and(|view| view.ready() && view.own_replica(METADATA_GROUP).is_some())
    }

    fn observe_commands(&mut self) {
        if let Some(map) = self.map_store.latest() {
            self.command_clock.observe(map, self.now);
        }
    }

    fn placement_driver_at_desk(&mut self) -> (&mut PlacementDriver, PlannerContext<'_>) {
        self.observe_commands();
        let context = PlannerContext {
            command_time: self.command_clock.read(self.now),
            node: self.disk.node,
            stored_table_version: self.incarnations.stored_table_version(),
            map_store: &mut self.map_store,
            monitor: &self.monitor,
            outbox: &mut self.outbox,
            now: self.now,
            unix_micros: self.clock.current().for_deadlines(self.now, WallTime(self.unix_micros)).0,
        };
        (&mut self.placement_driver, context)
    }
}
