//! One node's failure detector, for itself and all its neighbours.

mod symptoms;

use crate::{
    DiskReport, Duty, FrameFilter, HEARTBEAT_INTERVAL, Heartbeat, LinkQuality, LivenessSnapshot,
    PeerStatus, SUSPICION,
    eligibility::{Condition, LONGEST_STALL, ReportedEligibility, lags},
    heartbeat::Report,
    peer::Peer,
    round_trips::Times,
};
use quillmark_model::{
    Disk, IncarnationId, LeaderEligibility, MapVersion, Moment, NodeId, Presence,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// A gap this long between calls means that this node was not running.
const PAUSE: Duration = Duration::from_millis(250);

/// Decides which neighbours are present.
///
/// For each event, call [`advance`](Self::advance), then whatever reports the event, and then
/// [`heartbeats`](Self::heartbeats).
#[derive(Debug)]
pub struct Monitor {
    disk: Disk,
    incarnation: IncarnationId,
    frame_filter: Arc<FrameFilter>,
    condition: Condition,
    peers: BTreeMap<NodeId, Peer>,
    map_version: MapVersion,
    now: Moment,
    next_beat: Moment,
    beats: u64,
    drowsy_until: Moment,
    own_stalls: Times,
    /// Numbers both heartbeats and sessions.
    counter: u64,
    reported: Option<Report>,
    /// Whether a restarted node has yet to find any peer.
    returning: bool,
    is_waiting: bool,
    refused_accounts: Vec<u64>,
    /// The first heartbeat that said that this node is leaving.
    farewell: Option<u64>,
    probe_due: bool,
}

impl Monitor {
    /// A monitor with no neighbours yet. A node is `returning` unless its disk is new.
    pub fn new(disk: Disk, incarnation: IncarnationId, returning: bool, now: Moment) -> Monitor {
        Monitor {
            disk,
            incarnation,
            returning,
            is_waiting: false,
            refused_accounts: Vec::new(),
            frame_filter: Arc::default(),
            condition: Condition::new(),
            peers: BTreeMap::new(),
            map_version: 0,
            now,
            next_beat: now,
            beats: 0,
            drowsy_until: Moment(0),
            own_stalls: Times::default(),
            counter: 0,
            reported: None,
            farewell: None,
            probe_due: false,
        }
    }

    /// The frame filter that this monitor opens and shuts.
    pub fn frame_filter(&self) -> &Arc<FrameFilter> {
        &self.frame_filter
    }

    /// The disk that `node` runs on, if each of the two lets the other's frames in.
    pub fn linked_disk(&self, node: NodeId) -> Option<Disk> {
        Some(Disk { node, id: self.peers.get(&node)?.linked()?.disk })
    }

    /// The disk that `node` runs on, if every incarnation of it but `incarnation` has been shut
    /// out.
    pub fn disk_in(&self, node: NodeId, incarnation: IncarnationId) -> Option<Disk> {
        let latest =
            self.peers.get(&node)?.latest().filter(|latest| latest.incarnation == incarnation)?;
        Some(Disk { node, id: latest.disk })
    }

    /// The version of the map that `disk` last said it had stored.
    pub fn map_version_of(&self, disk: Disk) -> MapVersion {
        self.latest_from(disk).map_or(0, |latest| latest.report.map_version)
    }

    /// Whether `disk` is a neighbour's, and is present.
    pub fn is_present(&self, disk: Disk) -> bool {
        self.peers.get(&disk.node).and_then(Peer::present).is_some_and(|it| it.disk == disk.id)
    }

    /// Whether the neighbour `observer` is present, and says that `node` is.
    pub fn is_seen_by(&self, node: NodeId, observer: NodeId) -> bool {
        let latest = self.peers.get(&observer).and_then(Peer::present);
        latest.is_some_and(|it| it.report.sees.iter().any(|&(seen, _)| seen == node))
    }

    /// Whether `disk` was still running after this node had begun to leave.
    pub fn has_heard_farewell(&self, disk: Disk) -> bool {
        let heard = self.latest_from(disk).filter(|latest| latest.echo.is_some());
        heard.zip(self.farewell).is_some_and(|(latest, farewell)| latest.acknowledged >= farewell)
    }

    /// Whether `node` has been a neighbour too briefly for its silence to mean anything.
    pub fn is_new(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_new(self.now))
    }

    /// Whether `node` is a neighbour.
    pub fn watches(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    /// The neighbours.
    pub fn watched(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    /// How many neighbours there are.
    pub fn neighbours(&self) -> usize {
        self.peers.len()
    }

    /// Moves time on. Time in which this node did not run is not held against its peers.
    pub fn advance(&mut self, now: Moment) {
        let gap = now - self.now;
        self.now = self.now.max(now);
        self.note_gap(gap);
        if gap >= PAUSE {
            // One interval still counts, so that a node that is always late suspects the dead too.
            self.peers.values_mut().for_each(|peer| peer.excuse(gap - HEARTBEAT_INTERVAL));
            self.drowsy_until = now + SUSPICION;
        }
        if gap >= SUSPICION && self.present().next().is_some() {
            self.condition.unsettle(now);
        }
    }

    /// Follows a durable map.
    pub fn follow_map(&mut self, version: MapVersion, neighbours: &BTreeSet<NodeId>) {
        self.map_version = version;
        for (node, _) in self.peers.extract_if(.., |node, _| !neighbours.contains(node)) {
            self.frame_filter.close(node);
        }
        for &node in neighbours {
            self.peers.entry(node).or_insert_with(|| Peer::new(node, self.now));
        }
        self.judge();
    }

    /// Says what the operator wants of this node.
    pub fn set_duty(&mut self, duty: Duty) {
        self.condition.duty = duty;
        if duty == Duty::Leaving {
            self.farewell.get_or_insert(self.counter + 1);
        }
    }

    /// Says whether this node's wall clock is far from the cluster's.
    pub fn set_clock_wrong(&mut self, is_wrong: bool) {
        self.condition.is_clock_wrong = is_wrong;
    }

    /// Asks to be handed no leaderships for the next few seconds.
    pub fn unsettle(&mut self) {
        self.condition.unsettle(self.now);
    }

    /// Says whether a replica here is silent until another disk has answered.
    pub fn set_waiting(&mut self, is_waiting: bool) {
        self.is_waiting = is_waiting;
    }

    /// Notes that another node could not forward a request to this one's client port.
    pub fn hear_complaint(&mut self, from: NodeId) {
        self.condition.client_port.hear_complaint(from, self.now);
    }

    /// Notes that a client or another node has reached that port.
    pub fn note_call(&mut self) {
        self.condition.client_port.note_call();
    }

    /// Whether this node is unwilling to lead until then.
    pub fn is_unreachable(&self) -> bool {
        self.condition.client_port.is_unreachable
    }

    /// Takes in the state of the local log.
    pub fn observe_disk(&mut self, disk: DiskReport) {
        let mut peers: Vec<_> = self.present().map(|(_, latest)| latest.recent_sync).collect();
        // One that has only just started has too few syncs to tell.
        peers.retain(|time| !time.is_zero());
        peers.sort_unstable();
        self.condition.observe(disk, peers.get(peers.len() / 2).copied(), self.now);
    }

    /// How long recent syncs took, here and on the neighbours that are present.
    pub fn recent_syncs(&self) -> BTreeMap<NodeId, Duration> {
        let others = self.present().map(|(node, latest)| (node, latest.recent_sync));
        let all = others.chain([(self.disk.node, self.condition.disk.recent_sync)]);
        all.map(|(node, time)| (node, time.min(LONGEST_STALL))).collect()
    }

    /// How long the fastest heartbeats have lately taken to each neighbour that is present, and back.
    pub fn round_trips(&self) -> BTreeMap<NodeId, Duration> {
        self.peers.values().filter_map(Peer::link).map(|it| (it.node, it.timing.base)).collect()
    }

    /// The same for the slowest of the latest, which have waited behind all else on their links.
    pub fn link_delays(&self) -> BTreeMap<NodeId, Duration> {
        self.peers.iter().filter_map(|(&node, it)| Some((node, it.delay()?))).collect()
    }

    /// The delays that stand in the apply pools of the neighbours that are fit. Nobody waits for the others.
    pub fn backlogs(&self) -> BTreeMap<NodeId, Duration> {
        let counts = |it: &Heartbeat| {
            it.report.eligibility == ReportedEligibility::Fit && !it.backlog.is_zero()
        };
        self.present().filter(|(_, it)| counts(it)).map(|(node, it)| (node, it.backlog)).collect()
    }

    /// The hashes of the accounts that the local disk has no more room for.
    pub fn refused_accounts(&self) -> &[u64] {
        &self.refused_accounts
    }

    /// Tells the neighbours of those.
    pub fn refuse_accounts(&mut self, hashes: Vec<u64>) {
        self.refused_accounts = hashes;
    }

    /// Takes in a heartbeat.
    pub fn receive(&mut self, from: NodeId, mut heartbeat: Heartbeat) {
        heartbeat.echo.take_if(|echo| echo.incarnation != self.incarnation);
        if let Some(peer) = self.peers.get_mut(&from).filter(|peer| !peer.is_stale(&heartbeat)) {
            self.counter += 1;
            peer.meet(&heartbeat, self.counter, &self.frame_filter);
            peer.hear(heartbeat, self.now < self.drowsy_until, &self.frame_filter, self.now);
        }
    }

    /// Stops admitting `node`, if the incarnation that it was heard in is earlier than this one.
    pub fn shut_out_before(&mut self, node: NodeId, incarnation: IncarnationId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.shut_out_before(incarnation, &self.frame_filter);
        }
    }

    /// Has the next heartbeats go to every neighbour, though they are not due.
    pub fn beat_now(&mut self) {
        self.reported = None;
    }

    /// Suspects `node` at once, because its connection closed or was refused.
    pub fn link_reset(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.lose_link(self.counter + 1);
        }
    }

    /// Judges every neighbour, and returns the heartbeats that are due or have news.
    pub fn heartbeats(&mut self) -> Vec<(NodeId, Heartbeat)> {
        self.judge();
        let due = self.now >= self.next_beat;
        if due {
            self.next_beat = self.now + self.next_interval();
            self.probe_due = self.condition.needs_probing(self.now) || self.outpaces_a_slow_peer();
            self.compare_links();
        }
        let report = self.report();
        let to_all = due || self.reported.as_ref() != Some(&report);
        self.counter += 1;
        let mut heartbeats = Vec::new();
        for (&node, peer) in &mut self.peers {
            let echo = peer.echo(self.now);
            if peer.told.replace(echo) != Some(echo) || to_all {
                let heartbeat = Heartbeat {
                    disk: self.disk.id,
                    incarnation: self.incarnation,
                    sequence: self.counter,
                    acknowledged: peer.acknowledged(),
                    recent_sync: self.condition.disk.latency(),
                    backlog: self.condition.disk.backlog,
                    report: report.clone(),
                    echo,
                    sent_at: self.now.0,
                    one_way_delay: peer.take_one_way_delay(),
                };
                heartbeats.push((node, heartbeat));
            }
        }
        self.reported = Some(report);
        heartbeats
    }

    /// Whether the log should now be synced just to see how long that takes.
    pub fn take_probe(&mut self) -> bool {
        std::mem::take(&mut self.probe_due)
    }

    /// When [`heartbeats`](Self::heartbeats) must next be called.
    pub fn next_wake(&self) -> Moment {
        self.peers.values().filter_map(Peer::deadline).fold(self.next_beat, Moment::min)
    }

    /// The neighbours that have been absent for `period` without a break.
    pub fn absent_for(&self, period: Duration) -> impl Iterator<Item = NodeId> {
        let long = move |since| self.now - since >= period;
        let absent =
            self.peers.iter().filter(move |(_, peer)| peer.absent_since().is_some_and(long));
        absent.map(|(&node, _)| node)
    }

    /// Those of them that were present before.
    pub fn lost_for(&self, period: Duration) -> impl Iterator<Item = NodeId> {
        self.absent_for(period).filter(|node| self.peers[node].was_ever_present)
    }

    /// The neighbours that are present, and want to hand everything over.
    pub fn unwilling(&self) -> BTreeSet<NodeId> {
        let is_unwilling = |it: Presence| it.leader_eligibility == LeaderEligibility::Unwilling;
        let peer_statuses =
            self.peers.values().map(|peer| peer.peer_status(&self.condition, self.now));
        peer_statuses.filter(|it| it.presence.is_some_and(is_unwilling)).map(|it| it.node).collect()
    }

    /// The verdicts as of the last call to [`heartbeats`](Self::heartbeats).
    pub fn liveness_snapshot(&self) -> LivenessSnapshot {
        let Report { eligibility, is_disk_full, refused_accounts, is_waiting, sees, .. } =
            self.report();
        let (Disk { node, id }, incarnation) = (self.disk, self.incarnation);
        let own = PeerStatus {
            node,
            disk: Some(id),
            presence: eligibility.leader_eligibility().map(|leader_eligibility| Presence {
                incarnation,
                leader_eligibility,
                is_limping: eligibility == ReportedEligibility::Limping,
                is_disk_full,
                is_better_reached: false,
                is_unreachable: self.is_unreachable(),
                is_store_stalled: self.condition.disk.is_store_stalled,
            }),
            link: LinkQuality::Near,
            health: eligibility.into(),
            is_waiting,
            refused_accounts: refused_accounts.into(),
            sees,
        };
        let mut peer_statuses: Vec<_> =
            self.peers.values().map(|peer| peer.peer_status(&self.condition, self.now)).collect();
        peer_statuses.insert(peer_statuses.partition_point(|peer| peer.node < node), own);
        let symptom = self.condition.gray_failure.verdict;
        let is_slow_to_read = self.condition.is_slow_to_read(self.now);
        LivenessSnapshot { peer_statuses, is_slow_to_read, symptom }
    }

    fn judge(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.judge(self.now));
        self.excuse_shared_failures();
        self.detect_own_gray_failure();
        if self.returning {
            self.condition.unsettle(self.now);
            self.returning = self.peers.values().all(|peer| peer.present().is_none());
        }
    }

    fn latest_from(&self, disk: Disk) -> Option<&Heartbeat> {
        self.peers.get(&disk.node)?.latest().filter(|latest| latest.disk == disk.id)
    }

    fn present(&self) -> impl Iterator<Item = (NodeId, &Heartbeat)> {
        self.peers.iter().filter_map(|(&node, peer)| Some((node, peer.present()?)))
    }

    /// Such a peer is judged by this node's last syncs, which on an idle node may be long past.
    fn outpaces_a_slow_peer(&self) -> bool {
        let own = self.condition.disk.recent_sync;
        self.present().any(|(_, it)| {
            it.report.eligibility == ReportedEligibility::Slow && lags(it.recent_sync, own)
        })
    }

    fn report(&self) -> Report {
        Report {
            map_version: self.map_version,
            eligibility: self.condition.eligibility(self.now),
            is_disk_full: self.condition.disk.is_full,
            refused_accounts: self.refused_accounts.clone(),
            is_waiting: self.is_waiting,
            sees: self.present().map(|(node, latest)| (node, latest.incarnation)).collect(),
        }
    }
}
