//! The versions of what nodes say to one another.

use std::ops::RangeInclusive;

/// Rises with any change to what peers send one another: messages, notes, entries or snapshots.
pub type ProtocolVersion = u16;

/// The versions that this build speaks.
///
/// Two nodes connect if their ranges overlap. Versions 4 and 5 are left out, because a node that speaks
/// them lacks rules on which the others' safety rests.
pub const PROTOCOL_VERSIONS: RangeInclusive<ProtocolVersion> = 6..=8;

/// The first in which a leader can ask for an entry's outcomes. An earlier node would close its link at that.
pub const CORROBORATING_PROTOCOL: ProtocolVersion = 8;

/// The versions that a stored map may name. A map names the newest at its bootstrap, and a cluster
/// that began with version 4 speaks a later one once its nodes have been upgraded.
pub const MAP_PROTOCOL_VERSIONS: RangeInclusive<ProtocolVersion> = 4..=*PROTOCOL_VERSIONS.end();
