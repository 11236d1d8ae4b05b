//! The versions of what nodes say to one another.

use serde::{Deserialize, Serialize};
use std::{fmt, ops::RangeInclusive};

/// Rises with any change to what peers send one another: messages, notes, entries or snapshots.
pub type ProtocolVersion = u16;

/// The versions that a node can run. Two nodes link only if their ranges overlap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Versions {
    pub oldest: ProtocolVersion,
    pub newest: ProtocolVersion,
}

impl Versions {
    /// Those of this build.
    pub const BUILD: Versions = Versions { oldest: 9, newest: 9 };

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

/// The first in which a leader can ask for an entry's outcomes. An earlier node would close its link at that.
pub const CORROBORATING_PROTOCOL: ProtocolVersion = 8;

/// The versions that a stored map may name. A map names the newest at its bootstrap, and a cluster
/// that began with version 4 speaks a later one once its nodes have been upgraded.
pub const MAP_PROTOCOL_VERSIONS: RangeInclusive<ProtocolVersion> = 4..=Versions::BUILD.newest;
