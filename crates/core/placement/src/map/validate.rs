//! What makes a map or a delta acceptable. Both arrive from the network.

use crate::{
    DiskState, Invalid, Location, Map, NodeRecord, NodeState,
    map::{invalid::require, span::Pins},
};
use quillmark_model::{Assignment, GroupId, MapVersion, NodeId, ReplicaId};

// A replica's id has 20 bits for its node and 44 for its version.
pub(crate) const NODE_ID_LIMIT: NodeId = 1 << 20;
const VERSION_LIMIT: MapVersion = 1 << 43;
/// Keeps all arithmetic on counts of replicas far from overflow.
pub(crate) const MAX_GROUPS: u64 = 1 << 48;
/// The longest that an address, or the name of a zone, may be.
pub const MAX_NAME_BYTES: usize = 300;

pub(crate) fn is_admissible(node: NodeId, location: &Location) -> bool {
    let mut names = [&location.client, &location.peer].into_iter().chain(&location.zone);
    (1..NODE_ID_LIMIT).contains(&node) && names.all(|name| name.len() <= MAX_NAME_BYTES)
}

impl Map {
    pub(crate) fn validate(&self) -> Result<(), Invalid> {
        self.validate_version()?;
        require((1..=MAX_GROUPS).contains(&self.groups()), Invalid::Groups)?;
        self.bootstrap.validate(self.groups())?;
        self.nodes.iter().try_for_each(|(&node, record)| self.validate_node(node, record))?;
        self.validate_metadata(&self.metadata)?;
        self.spans().try_for_each(|span| self.validate_placement(&span.assignment, &span.pins))
    }

    pub(crate) fn validate_version(&self) -> Result<(), Invalid> {
        require((1..VERSION_LIMIT).contains(&self.version), Invalid::Version)
    }

    fn validate_node(&self, node: NodeId, record: &NodeRecord) -> Result<(), Invalid> {
        let sound = is_admissible(node, &record.location)
            && record.disks.first().is_some_and(|&(since, _)| since > 0)
            && record.disks.windows(2).all(|pair| pair[0].0 < pair[1].0)
            && record.since() <= self.version
            && record
                .inactive_disks()
                .all(|(disk, state)| state != DiskState::Active && record.state(disk).is_some());
        require(sound, Invalid::Node(node))
    }

    /// No change to a node may give a replica to another disk, bring back what is gone for good, or
    /// raise an old fence again.
    pub(crate) fn validate_node_change(
        &self,
        node: NodeId,
        old: Option<&NodeRecord>,
        new: &NodeRecord,
    ) -> Result<(), Invalid> {
        self.validate_node(node, new)?;
        let Some(old) = old else {
            return require(new.disks[0].0 == self.version, Invalid::Node(node));
        };
        let added = new.disks.strip_prefix(&old.disks[..]);
        let is_lasting =
            |(disk, state)| state != DiskState::Destroyed || new.state(disk) == Some(state);
        let is_timely = |(disk, state)| match state {
            DiskState::Fenced(since) => since == self.version || old.state(disk) == Some(state),
            _ => true,
        };
        let sound = added
            .is_some_and(|added| added.iter().all(|&(since, _)| since == self.version))
            && (old.standing != NodeState::Retired || new.standing == NodeState::Retired)
            && old.location.witness == new.location.witness
            && (!old.departed || new.departed)
            && old.inactive_disks().all(is_lasting)
            && new.inactive_disks().all(is_timely);
        require(sound, Invalid::Node(node))
    }

    pub(crate) fn validate_metadata(&self, metadata: &Assignment) -> Result<(), Invalid> {
        // A group that has no copy left lists only its destroyed replicas, which may be just two.
        let is_gone = || metadata.replicas().all(|id| self.is_destroyed(id));
        let size = metadata.wanted.len();
        require([3, 5].contains(&size) || size == 2 && is_gone(), Invalid::Assignment)?;
        self.validate_assignment(metadata)
    }

    pub(crate) fn validate_placement(
        &self,
        assignment: &Assignment,
        pins: &Pins,
    ) -> Result<(), Invalid> {
        require(
            assignment.wanted.len() == self.replicas() && pins.len() <= pins.inline_size(),
            Invalid::Assignment,
        )?;
        self.validate_assignment(assignment)
    }

    fn validate_assignment(&self, assignment: &Assignment) -> Result<(), Invalid> {
        let exists = |version| (1..=self.version).contains(&version);
        let sound =
            assignment.replicas().all(|id| exists(id.version()) && self.disk_of(id).is_some())
                && assignment.moving.map_or(assignment.leaving.is_empty(), exists)
                && distinct(assignment.replicas())
                && distinct(assignment.wanted.iter().map(|id| id.node()))
                && distinct(assignment.replicas().map(|id| self.disk_of(id)));
        require(sound, Invalid::Assignment)
    }

    /// Whether this version may turn `old` into `new`.
    pub(crate) fn validate_change(
        &self,
        group: GroupId,
        old: &Assignment,
        new: &Assignment,
    ) -> Result<(), Invalid> {
        let is_new = |id: &ReplicaId| id.version() == self.version;
        let same_wanted = old.wanted.len() == new.wanted.len()
            && old.wanted.iter().all(|id| new.wanted.contains(id));
        let same_move = (new.moving, &new.leaving) == (old.moving, &old.leaving);
        let marked =
            new.moving == Some(self.version) || same_wanted && (same_move || new.moving.is_none());
        let sound = marked
            && old.wanted.iter().all(|&id| new.replicas().any(|kept| kept == id))
            && new.wanted.iter().all(|id| is_new(id) || old.replicas().any(|known| known == *id))
            && new.leaving.iter().all(|&id| old.replicas().any(|known| known == id));
        require(sound, Invalid::Change(group))
    }
}

fn distinct<T: Ord>(items: impl Iterator<Item = T>) -> bool {
    let mut items: smallvec::SmallVec<[T; 8]> = items.collect();
    items.sort_unstable();
    items.windows(2).all(|pair| pair[0] != pair[1])
}
