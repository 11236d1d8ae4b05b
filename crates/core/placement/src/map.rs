//! The map, and the questions that it answers.

pub(super) mod bootstrap_record;
pub(super) mod checksum;
pub(super) mod cluster_version;
pub(super) mod copyset;
pub(super) mod damage;
pub(super) mod delta;
pub(super) mod edit;
pub(super) mod invalid;
pub(super) mod mounts;
pub(super) mod node;
pub(super) mod pages;
pub(super) mod partitioning;
pub(super) mod policy_violations;
pub(super) mod quorum;
pub(super) mod rebalancer_state;
pub(super) mod retention;
pub(super) mod rewrites;
pub(super) mod span;
pub(super) mod spans;
pub(super) mod totals;
pub(super) mod tree;
pub(super) mod validate;
pub(super) mod zones;

use crate::{
    DiskState, Load, NodeRecord, Span, Sum,
    map::{bootstrap_record::BootstrapRecord, rebalancer_state::Rebalancer, spans::Spans},
};
use quillmark_model::{
    Assignment, ClusterId, ClusterVersion, Disk, GroupId, METADATA_GROUP, MapVersion, NodeId,
    ReplicaId,
};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// The caller's name for a command, which makes repeating it harmless.
pub type CommandId = [u8; 16];

/// Where every replica belongs. Cheap to clone, and validated when it is decoded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Map {
    /// It comes first in every format. Read it through [`Map::cluster_version`].
    pub(crate) cluster_version: ClusterVersion,
    pub(crate) version: MapVersion,
    pub(crate) bootstrap: Arc<BootstrapRecord>,
    pub(crate) nodes: Arc<BTreeMap<NodeId, NodeRecord>>,
    pub(crate) spans: Spans,
    pub(crate) metadata: Assignment,
    pub(crate) rebalancer: Rebalancer,
    pub(crate) recent_commands: Arc<BTreeMap<CommandId, RecentCommand>>,
    /// The running sum of all but the spans.
    #[serde(skip)]
    pub(crate) head_sum: Sum,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecentCommand {
    pub(crate) version: MapVersion,
    pub(crate) time: Duration,
}

impl RecentCommand {
    /// A time over an hour ahead came from a wrong clock, and must not keep the command for ever.
    pub(crate) fn is_old(&self, now: Duration) -> bool {
        now.abs_diff(self.time) > Duration::from_secs(3600)
    }
}

impl Map {
    /// How many edits it has had, counting the bootstrap.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// The cluster that it describes.
    pub fn cluster(&self) -> ClusterId {
        self.bootstrap.cluster
    }

    /// How many data groups there are.
    pub fn groups(&self) -> u64 {
        self.spans.end()
    }

    /// How many replicas each of them has, three or five, and so the fewest data nodes that the cluster can have.
    pub fn replicas(&self) -> usize {
        self.bootstrap.replicas()
    }

    /// Every node that was ever admitted.
    pub fn nodes(&self) -> &BTreeMap<NodeId, NodeRecord> {
        &self.nodes
    }

    /// One of those nodes.
    pub fn node(&self, node: NodeId) -> Option<&NodeRecord> {
        self.nodes.get(&node)
    }

    /// Whether `node` was admitted, and is neither retired nor declared dead.
    pub fn is_in_cluster(&self, node: NodeId) -> bool {
        self.node(node).is_some_and(|record| !record.is_gone())
    }

    /// Where a data group, or the [`METADATA_GROUP`], belongs.
    pub fn assignment(&self, group: GroupId) -> Option<&Assignment> {
        if group == METADATA_GROUP {
            return Some(&self.metadata);
        }
        self.spans.get(group).map(|span| &span.assignment)
    }

    /// Where the metadata group belongs.
    pub fn metadata(&self) -> &Assignment {
        &self.metadata
    }

    /// All the data groups, ascending.
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.spans.iter()
    }

    /// The spans that overlap `groups`, uncut.
    pub fn spans_in(&self, groups: Range<GroupId>) -> impl Iterator<Item = &Span> {
        self.spans.overlapping(groups)
    }

    /// The spans with a replica on `node`, wanted or leaving, on any disk. On a fragmented map this
    /// visits most spans.
    pub fn spans_of(&self, node: NodeId) -> impl Iterator<Item = &Span> {
        self.spans.listing(node)
    }

    /// The spans that are in mid-move. The cost follows their number.
    pub fn moving_spans(&self) -> impl Iterator<Item = &Span> {
        self.spans.moving()
    }

    /// The disk that `replica` was made on. No other may ever act or answer for it.
    pub fn disk_of(&self, replica: ReplicaId) -> Option<Disk> {
        let node = replica.node();
        Some(Disk { node, id: self.node(node)?.disk_at(replica.version())? })
    }

    /// The state of `disk`, if it was ever admitted.
    pub fn state_of(&self, disk: Disk) -> Option<DiskState> {
        self.node(disk.node)?.state(disk.id)
    }

    /// Every disk that is not [`DiskState::Active`], ascending.
    pub fn inactive_disks(&self) -> impl Iterator<Item = (Disk, DiskState)> {
        self.nodes.iter().flat_map(|(&node, record)| {
            record.states.iter().map(move |(&id, &state)| (Disk { node, id }, state))
        })
    }

    /// Whether an operator has declared the disk of `replica` destroyed.
    pub fn is_destroyed(&self, replica: ReplicaId) -> bool {
        self.disk_of(replica).and_then(|disk| self.state_of(disk)) == Some(DiskState::Destroyed)
    }

    /// Whether every disk of the metadata group is destroyed, so that it will never answer again.
    pub fn is_metadata_destroyed(&self) -> bool {
        self.metadata.replicas().all(|id| self.is_destroyed(id))
    }

    /// Whether the disk of `replica` is its node's current one.
    pub fn is_current(&self, replica: ReplicaId) -> bool {
        self.node(replica.node()).is_some_and(|it| it.disk_at(replica.version()) == Some(it.disk()))
    }

    /// Whether `replica` should be replaced, as its node was declared dead or now has another disk.
    pub fn needs_repair(&self, replica: ReplicaId) -> bool {
        !(self.is_in_cluster(replica.node()) && self.is_current(replica))
    }

    /// Whether `group` is moving off such a replica, and so is short of a copy until it has.
    pub fn is_under_repair(&self, group: GroupId) -> bool {
        self.assignment(group).is_some_and(|it| it.leaving.iter().any(|&id| self.needs_repair(id)))
    }

    /// The replica of `group`, wanted or leaving, that belongs on the current disk of `node`.
    pub fn replica_on(&self, group: GroupId, node: NodeId) -> Option<ReplicaId> {
        self.assignment(group)?.replicas().find(|&id| id.node() == node && self.is_current(id))
    }

    /// The other nodes that some group, or the metadata group, lists beside `node`.
    pub fn neighbours(&self, node: NodeId) -> BTreeSet<NodeId> {
        let share = self.spans.totals().share(node);
        let mut neighbours: BTreeSet<_> =
            share.iter().flat_map(|share| share.peers.keys().copied()).collect();
        let keepers = || self.metadata.replicas().map(ReplicaId::node);
        if keepers().any(|keeper| keeper == node) {
            neighbours.extend(keepers().filter(|&keeper| keeper != node));
        }
        neighbours
    }

    /// The nodes that `node` exchanges heartbeats with. They are its neighbours, but that the metadata
    /// group's members also watch each node that has none, and whose death nobody would notice.
    pub fn watched(&self, node: NodeId) -> BTreeSet<NodeId> {
        let keepers: BTreeSet<_> = self.metadata.replicas().map(ReplicaId::node).collect();
        let is_alone = |node: &NodeId| {
            let share = self.spans.totals().share(*node);
            share.is_none_or(|it| it.peers.is_empty())
                && !keepers.contains(node)
                && self.is_in_cluster(*node)
        };
        if is_alone(&node) {
            return keepers;
        }
        let mut watched = self.neighbours(node);
        if keepers.contains(&node) {
            watched.extend(self.nodes.keys().copied().filter(is_alone));
        }
        watched
    }

    /// Every node's share.
    pub fn loads(&self) -> BTreeMap<NodeId, Load> {
        let load = |node| self.spans.totals().share(node).map(|share| share.load);
        self.nodes.keys().map(|&node| (node, load(node).unwrap_or_default())).collect()
    }

    /// The data groups that are placed differently than in `earlier`, ascending. Between maps of
    /// which one was cloned from the other, the cost follows the size of the change.
    ///
    /// Compare [`Map::metadata`] and [`Map::nodes`] too: fencing a disk changes no span.
    pub fn changed_since(&self, earlier: &Map) -> Vec<Range<GroupId>> {
        // Pins concern only the planners.
        let is_moved = |span: &Span| {
            earlier.spans_in(span.groups.clone()).any(|old| old.assignment != span.assignment)
        };
        let changed = self.spans.changed_since(&earlier.spans).into_iter();
        changed.filter(is_moved).map(|span| span.groups).collect()
    }

    /// Whether an operator has paused the rebalancer.
    pub fn is_paused(&self) -> bool {
        self.rebalancer.paused
    }

    /// Whether the rebalancer has yet to finish with the last node that joined, left or changed its zone.
    pub fn is_rebalancing(&self) -> bool {
        self.rebalancer.has_work
    }

    /// Each span's first group and assignment, and then the metadata group's.
    pub(crate) fn assignments(&self) -> impl Iterator<Item = (GroupId, &Assignment)> {
        let spans = self.spans().map(|span| (span.groups.start, &span.assignment));
        spans.chain([(METADATA_GROUP, &self.metadata)])
    }
}

/// How to decode a map that nobody has validated yet.
#[derive(Deserialize)]
#[serde(remote = "Map")]
struct Unchecked {
    cluster_version: ClusterVersion,
    version: MapVersion,
    bootstrap: Arc<BootstrapRecord>,
    nodes: Arc<BTreeMap<NodeId, NodeRecord>>,
    spans: Spans,
    metadata: Assignment,
    rebalancer: Rebalancer,
    recent_commands: Arc<BTreeMap<CommandId, RecentCommand>>,
    #[serde(skip)]
    head_sum: Sum,
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Map, D::Error> {
        let map = Unchecked::deserialize(deserializer)?;
        map.validate().map_err(D::Error::custom)?;
        Ok(map.with_head_summed())
    }
}
