//! What the rest of the node may know about the cluster.

use crate::rejoin::Verdict;
use quillmark_liveness::{
    FrameFilter, GrayFailureReason, Health, LinkQuality, LivenessSnapshot, PeerStatus,
};
use quillmark_model::{
    Assignment, Bootstrap, ClusterVersion, Disk, DiskId, GroupId, IncarnationId, LeaderEligibility,
    MapVersion, Moment, NodeId, PeerLogPosition, Presence, ReplicaId, World,
};
use quillmark_placement::{Map, NodeState};
use quillmark_time::TimeOfDay;
use rustc_hash::FxHashMap;
use std::{collections::BTreeSet, sync::Arc};

/// A durable map that admits this disk, and the state of the neighbours. It never changes.
#[derive(Debug)]
pub struct View {
    disk: Disk,
    /// All this node's replicas from this version on are on that disk.
    own_since: MapVersion,
    pub(crate) facts: Facts,
    /// Only for [`World::is_superseded`], which must not lag behind the frames.
    frame_filter: Arc<FrameFilter>,
    /// The disks that are fenced, destroyed or parted from. Most often there is none, which spares all lookups.
    shut_out: BTreeSet<Disk>,
    /// Whether this node or a neighbour refuses any data. Most often none does, which spares all lookups.
    is_room_short: bool,
    unwilling: BTreeSet<NodeId>,
    /// The neighbours in this node's zone. Most often there is none.
    zone_mates: BTreeSet<NodeId>,
    /// For each neighbour, the version that admitted its current disk, and the presence of the replicas since.
    /// A write asks for that dozens of times.
    presences: FxHashMap<NodeId, (MapVersion, Option<Presence>)>,
    /// A direct-mapped cache of those, by the low bits of a node's id.
    cached_presences: [Option<(NodeId, MapVersion, Option<Presence>)>; CACHED_PRESENCES],
}

/// Over twice the neighbours that a node usually has.
const CACHED_PRESENCES: usize = 32;

/// Everything that a view is made from.
#[derive(Debug)]
pub(crate) struct Facts {
    pub(crate) map: Arc<Map>,
    pub(crate) liveness_snapshot: LivenessSnapshot,
    pub(crate) verdict: Arc<Verdict>,
    pub(crate) enforced: MapVersion,
    pub(crate) ready: bool,
    pub(crate) is_retired: bool,
    pub(crate) is_editing: bool,
    pub(crate) has_met_damage: bool,
    pub(crate) current_as_of: Option<Moment>,
    pub(crate) time_of_day: TimeOfDay,
    /// It changes only with the map.
    pub(crate) marks_seen_at: Moment,
}

impl Facts {
    /// The map tells of a drain even where the node is no neighbour.
    fn unwilling(&self) -> BTreeSet<NodeId> {
        let nodes = self.map.nodes().iter();
        let drained =
            nodes.filter(|it| matches!(it.1.standing, NodeState::Drained | NodeState::Retiring));
        let says_so = |it: &&PeerStatus| {
            it.presence.is_some_and(|it| it.leader_eligibility == LeaderEligibility::Unwilling)
        };
        let neighbours = self.liveness_snapshot.iter().filter(says_so).map(|it| it.node);
        drained.map(|(&node, _)| node).chain(neighbours).collect()
    }
}

impl PartialEq for Facts {
    fn eq(&self, other: &Facts) -> bool {
        Arc::ptr_eq(&self.verdict, &other.verdict)
            && Arc::ptr_eq(&self.map, &other.map)
            && self.is_retired == other.is_retired
            && self.is_editing == other.is_editing
            && self.has_met_damage == other.has_met_damage
            && self.current_as_of == other.current_as_of
            && self.time_of_day == other.time_of_day
            && (self.enforced, self.ready, &self.liveness_snapshot)
                == (other.enforced, other.ready, &other.liveness_snapshot)
    }
}

impl View {
    pub(crate) fn new(disk: Disk, facts: Facts, frame_filter: Arc<FrameFilter>) -> View {
        let mapped = facts.map.inactive_disks().filter(|(_, state)| state.is_shut_out());
        let declared = facts.verdict.declared_destroyed().iter().copied();
        let parted = facts.verdict.parted().iter().copied();
        let shut_out = mapped.map(|(disk, _)| disk).chain(declared).chain(parted).collect();
        let is_room_short = facts.liveness_snapshot.iter().any(|it| {
            !it.refused_accounts.is_empty() || it.presence.is_some_and(|it| it.is_disk_full)
        });
        let unwilling = facts.unwilling();
        let zone_of = |node| facts.map.node(node)?.location.zone();
        let own_zone = zone_of(disk.node);
        let neighbours = facts.liveness_snapshot.iter().map(|it| it.node);
        let zone_mates =
            neighbours.filter(|&it| own_zone.is_some() && zone_of(it) == own_zone).collect();
        let record = facts.map.node(disk.node).filter(|it| it.disk() == disk.id);
        let mut view = View {
            disk,
            own_since: record.map_or(MapVersion::MAX, |it| it.since()),
            facts,
            frame_filter,
            shut_out,
            is_room_short,
            unwilling,
            zone_mates,
            presences: FxHashMap::default(),
            cached_presences: [None; CACHED_PRESENCES],
        };
        let presences =
            view.facts.liveness_snapshot.iter().filter_map(|&PeerStatus { node, .. }| {
                let record = view.map().node(node)?;
                Some((node, (record.since(), view.presence_on(Disk { node, id: record.disk() }))))
            });
        view.presences = presences.collect();
        for (&node, &(since, presence)) in &view.presences {
            view.cached_presences[node as usize % CACHED_PRESENCES] = Some((node, since, presence));
        }
        view
    }

    #[inline(never)]
    fn uncached_presence(&self, replica: ReplicaId) -> Option<Presence> {
        match self.presences.get(&replica.node()) {
            Some(&(since, presence)) if since <= replica.version() => presence,
            _ => self.presence_on_any_disk(replica),
        }
    }

    #[cold]
    fn presence_on_any_disk(&self, replica: ReplicaId) -> Option<Presence> {
        self.presence_on(self.map().disk_of(replica)?)
    }

    fn presence_on(&self, disk: Disk) -> Option<Presence> {
        let peer_status = self.facts.liveness_snapshot.get(disk.node)?;
        let is_admitted = !self.shut_out.contains(&disk) && !self.is_fenced();
        peer_status.presence.filter(|_| peer_status.disk == Some(disk.id) && is_admitted)
    }

    /// The disk that this node runs on.
    pub fn disk(&self) -> Disk {
        self.disk
    }

    /// Whether that disk is too full to take more data, as the other nodes are told.
    pub fn is_disk_full(&self) -> bool {
        let own = self.facts.liveness_snapshot.get(self.disk.node).and_then(|it| it.presence);
        own.is_some_and(|it| it.is_disk_full)
    }

    /// The hashes of the accounts that this disk has no more room for, as the other nodes are told.
    pub fn refused_accounts(&self) -> &[u64] {
        self.facts.liveness_snapshot.get(self.disk.node).map_or(&[], |it| &it.refused_accounts)
    }

    /// The map.
    #[inline]
    pub fn map(&self) -> &Arc<Map> {
        &self.facts.map
    }

    /// Whether the node has met its neighbours and has their word, or has given them a moment to show up.
    pub fn ready(&self) -> bool {
        self.facts.ready
    }

    /// Every replica that this version removes from this node has stopped for good.
    pub fn enforced_map_version(&self) -> MapVersion {
        self.facts.enforced
    }

    /// The state of any node, as far as it is known here.
    pub fn health(&self, node: NodeId) -> Health {
        self.facts
            .liveness_snapshot
            .get(node)
            .map_or(Health::Unknown, |peer_status| peer_status.health)
    }

    /// How the link to `node` compares with the others.
    pub fn link_to(&self, node: NodeId) -> LinkQuality {
        self.facts
            .liveness_snapshot
            .get(node)
            .map_or(LinkQuality::Near, |peer_status| peer_status.link)
    }

    /// The neighbours that this node takes to be down.
    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        self.facts.liveness_snapshot.iter().filter(|it| it.health == Health::Down).map(|it| it.node)
    }

    /// The nodes that are present here, and say that `node` is present to them.
    pub fn observers(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let sees_it = move |it: &&PeerStatus| it.sees.iter().any(|&(seen, _)| seen == node);
        self.facts.liveness_snapshot.iter().filter(sees_it).map(|it| it.node)
    }

    /// Whether this node has given up its leaderships for being slower than its neighbours.
    pub fn is_slow(&self) -> bool {
        matches!(self.health(self.disk.node), Health::Slow | Health::Limping)
    }

    /// Whether its disk's reads are a reason.
    pub fn is_slow_to_read(&self) -> bool {
        self.facts.liveness_snapshot.is_slow_to_read()
    }

    /// Why this node limps, if it does.
    pub fn symptom(&self) -> Option<GrayFailureReason> {
        self.facts.liveness_snapshot.symptom()
    }

    /// The nodes that are known to be giving up all their leaderships.
    pub fn unwilling(&self) -> &BTreeSet<NodeId> {
        &self.unwilling
    }

    /// The nodes that hold `group`, the likeliest leader first. One may come twice.
    pub fn likely_leaders(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let assignment = self.assignment(group);
        [false, true].into_iter().flat_map(move |is_unwilling| {
            let all =
                assignment.into_iter().flat_map(|it| it.interim_leaders().chain(it.replicas()));
            all.map(ReplicaId::node).filter(move |it| self.unwilling.contains(it) == is_unwilling)
        })
    }

    /// What this node takes the time to be. Every deadline is set and judged by it.
    pub fn time_of_day(&self) -> TimeOfDay {
        self.facts.time_of_day
    }

    /// When this incarnation first saw the latest edit of the map's [marks](Map::marks).
    pub fn marks_seen_at(&self) -> Moment {
        self.facts.marks_seen_at
    }

    /// Whether `replica` is present, or would be but that its log has stalled.
    pub fn hears(&self, replica: ReplicaId) -> bool {
        let node = replica.node();
        let is_running = |disk: Disk| self.running_disk(node) == Some(disk.id);
        self.presence(replica).is_some()
            || self.health(node) == Health::Stalled
                && self.map().disk_of(replica).is_some_and(is_running)
                && !self.is_out_of_bounds(replica)
                && !self.is_fenced()
    }

    /// The nodes that are present on their current disks, with their incarnations.
    pub fn present_nodes(&self) -> impl Iterator<Item = (NodeId, IncarnationId)> {
        self.presences
            .iter()
            .filter_map(|(&node, (_, presence))| Some((node, (*presence)?.incarnation)))
    }

    /// Whether `node`, which is present, is in this node's zone.
    pub fn shares_zone_with(&self, node: NodeId) -> bool {
        self.zone_mates.contains(&node)
    }

    /// Whether every replica that the current map has here has its peer log position.
    pub fn vouches_for_all(&self) -> bool {
        self.verdict().silent == 0 && self.is_map_current()
    }

    /// The nodes that some replica here waits for, after a restart.
    pub fn awaited(&self) -> BTreeSet<NodeId> {
        let others = self.verdict().awaited.iter().filter(|&&disk| disk != self.disk);
        others.map(|disk| disk.node).collect()
    }

    /// The disk that `node` has lately been heard to run on.
    pub fn running_disk(&self, node: NodeId) -> Option<DiskId> {
        self.facts.liveness_snapshot.get(node)?.disk
    }

    /// Whether this node would hear `disk` if it ran, or knows already that it is destroyed.
    pub fn can_judge(&self, disk: Disk) -> bool {
        self.facts.liveness_snapshot.get(disk.node).is_some() || self.is_destroyed(disk)
    }

    /// Whether an operator has declared `disk` destroyed.
    pub fn is_destroyed(&self, disk: Disk) -> bool {
        self.verdict().is_destroyed(disk)
    }

    /// Whether the map is known to have been the newest at some time in this incarnation.
    pub fn is_map_current(&self) -> bool {
        self.verdict().is_map_current()
    }

    /// The map has every edit that was committed before this moment. Only an
    /// [`Event::ConfirmMap`](crate::Event::ConfirmMap) moves it on.
    pub fn current_as_of(&self) -> Option<Moment> {
        self.facts.current_as_of
    }

    /// Whether this node may yet come by an edit of the map that a destroyed disk helped to make.
    pub fn is_editing(&self) -> bool {
        self.facts.is_editing
    }

    /// Whether this node, when it last led the metadata group, could not go on for a damaged record.
    pub fn has_met_damage(&self) -> bool {
        self.facts.has_met_damage
    }

    /// Whether this disk is fenced, and so can do nothing until the metadata group lets it in again.
    pub fn is_fenced(&self) -> bool {
        self.shut_out.contains(&self.disk)
    }

    /// Whether nothing may be sent to `replica`, as its disk is fenced, destroyed or parted from.
    #[inline]
    pub fn is_out_of_bounds(&self, replica: ReplicaId) -> bool {
        !self.shut_out.is_empty()
            && self.map().disk_of(replica).is_some_and(|disk| self.shut_out.contains(&disk))
    }

    /// Whether this node has retired. It then holds nothing, though its last map may still list it.
    #[inline]
    pub fn is_retired(&self) -> bool {
        self.facts.is_retired
    }

    pub(crate) fn verdict(&self) -> &Verdict {
        &self.facts.verdict
    }
}

impl World for View {
    fn node(&self) -> NodeId {
        self.disk.node
    }

    fn cluster_version(&self) -> ClusterVersion {
        self.facts.map.cluster_version()
    }

    #[inline]
    fn assignment(&self, group: GroupId) -> Option<&Assignment> {
        self.facts.map.assignment(group)
    }

    #[inline]
    fn own_in(&self, assignment: &Assignment) -> Option<ReplicaId> {
        let is_own = |id: &ReplicaId| {
            id.node() == self.disk.node
                && (self.own_since <= id.version() || self.map().disk_of(*id) == Some(self.disk))
        };
        let find = |among: &[ReplicaId]| among.iter().copied().find(is_own);
        find(&assignment.wanted)
            .or_else(|| find(&assignment.leaving))
            .filter(|_| !self.is_retired())
    }

    fn proves_dropped(&self, group: GroupId, replica: ReplicaId) -> bool {
        // One that is listed seems to be on another disk, and that is for the head to say.
        let is_listed = |it: &Assignment| it.replicas().any(|listed| listed == replica);
        self.is_retired()
            || self.map().is_sound_for(group)
                && (!self.assignment(group).is_some_and(is_listed) || self.map().is_head_sound())
    }

    fn bootstrap(&self, group: GroupId) -> Option<Bootstrap> {
        let bootstrap = self.facts.map.bootstrap(group)?;
        let is_own = |&voter: &ReplicaId| self.map().disk_of(voter) == Some(self.disk);
        bootstrap.voters.iter().any(is_own).then_some(bootstrap)
    }

    fn vouched(&self, group: GroupId) -> bool {
        self.verdict().vouches_for(group)
    }

    fn peer_position(&self, group: GroupId) -> PeerLogPosition {
        self.verdict().peer_position(group)
    }

    #[inline]
    fn presence(&self, replica: ReplicaId) -> Option<Presence> {
        match self.cached_presences[replica.node() as usize % CACHED_PRESENCES] {
            Some((node, since, presence))
                if node == replica.node() && since <= replica.version() =>
            {
                presence
            }
            _ => self.uncached_presence(replica),
        }
    }

    fn is_room_short(&self) -> bool {
        self.is_room_short
    }

    fn refuses_account(&self, replica: ReplicaId, hash: u64) -> bool {
        let peer_status = self.facts.liveness_snapshot.get(replica.node());
        peer_status.is_some_and(|it| it.refused_accounts.contains(&hash))
            && self.presence(replica).is_some()
    }

    fn is_waiting(&self, node: NodeId) -> bool {
        self.facts.liveness_snapshot.get(node).is_some_and(|it| it.is_waiting)
    }

    fn is_provisional(&self, replica: ReplicaId) -> bool {
        self.map().is_provisional(replica)
    }

    fn shuts_out(&self, group: GroupId, replica: ReplicaId) -> bool {
        let is_listed = |it: &Assignment| it.replicas().any(|listed| listed == replica);
        self.is_out_of_bounds(replica)
            || replica.version() <= self.map().version()
                && !self.assignment(group).is_some_and(is_listed)
    }

    fn is_superseded(&self, node: NodeId, incarnation: IncarnationId) -> bool {
        !self.frame_filter.admits(node, incarnation)
    }

    fn sees_any_incarnation(&self, observer: NodeId, subject: NodeId) -> bool {
        let peer_status = self.facts.liveness_snapshot.get(observer);
        peer_status.is_some_and(|it| it.sees.iter().any(|&(node, _)| node == subject))
    }

    fn sees(&self, observer: NodeId, subject: NodeId, incarnation: IncarnationId) -> bool {
        self.facts
            .liveness_snapshot
            .get(observer)
            .is_some_and(|it| it.sees.contains(&(subject, incarnation)))
    }
}
