//! The names of things.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A node, as numbered in `cluster.toml`. Never 0.
pub type NodeId = u32;
/// A consensus group: a data group below the cluster's count, or [`METADATA_GROUP`].
pub type GroupId = u64;
/// A leader's term, and the number of one of its rounds of reads.
pub type ReadRound = (u64, u64);

/// Rises by one with each edit to the map, or by a [`LEAP`]. The bootstrap map is version 1.
pub type MapVersion = u64;

/// The least by which the version rises when the map goes on without a metadata group that was lost.
/// At ten edits a second, that group would have needed three years to make as many.
pub const LEAP: MapVersion = 1 << 30;

/// The group that keeps the map.
pub const METADATA_GROUP: GroupId = u64::MAX;

/// One member of a group: its node, and the map version that put it there. Never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    const NODE_BITS: u32 = 20;

    /// The replica that map `version` adds on `node`.
    pub fn new(node: NodeId, version: MapVersion) -> ReplicaId {
        assert!(node != 0 && node >> Self::NODE_BITS == 0, "node id {node} is out of range");
        ReplicaId(version << Self::NODE_BITS | u64::from(node))
    }

    /// The node that hosts it.
    #[inline]
    pub fn node(self) -> NodeId {
        (self.0 & ((1 << Self::NODE_BITS) - 1)) as NodeId
    }

    /// The map version that added it.
    #[inline]
    pub fn version(self) -> MapVersion {
        self.0 >> Self::NODE_BITS
    }
}

impl fmt::Debug for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.node(), self.version())
    }
}

macro_rules! opaque_id {
    ($(#[$documentation:meta] $name:ident),+) => {$(
        #[$documentation]
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);
    )+};
}

opaque_id! {
    /// Drawn at random when the cluster is bootstrapped.
    ClusterId,
    /// Drawn at random when a node starts on an empty directory.
    DiskId,
    /// One life of a node's process. It supersedes every lower one of that node.
    IncarnationId,
    /// One copy of a group's data on a node. Never reused, so late cleanup cannot hit a successor.
    CopyId
}

impl fmt::Display for DiskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A disk and its node. A group's members are disks: an empty one never speaks for an old one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Disk {
    pub node: NodeId,
    pub id: DiskId,
}

impl CopyId {
    /// The empty copy that an initial replica starts from.
    pub const BOOTSTRAP: CopyId = CopyId(0);
}
