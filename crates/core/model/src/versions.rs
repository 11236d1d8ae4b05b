//! The cluster's version, and the versions that a node can run.

use serde::{Deserialize, Serialize};
use std::fmt;

/// What nodes may send one another and store: Raft and control messages, entries, snapshots and
/// records.
///
/// The map holds one for the whole cluster, which only rises. Whatever a version adds is used only
/// once the cluster has reached it, so until then a node can go back to its earlier build.
pub type ClusterVersion = u16;

/// The versions that a node can run. Two nodes link only if their ranges overlap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Versions {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl Versions {
    /// That of Quillmark 0.4.0. A cluster reaches it from any earlier one by stopping every node.
    pub const BASE: ClusterVersion = 11;

    /// Those of this build.
    pub const BUILD: Versions = Versions::only(Versions::BASE);

    /// Those of a build that runs no other version.
    pub const fn only(version: ClusterVersion) -> Versions {
        Versions { oldest: version, newest: version }
    }

    /// Whether `version` is one of them.
    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Whether the two have a version in common.
    pub fn overlap(self, other: Versions) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Versions { oldest, newest } if oldest == newest => write!(out, "version {oldest}"),
            Versions { oldest, newest } => write!(out, "versions {oldest} to {newest}"),
        }
    }
}
