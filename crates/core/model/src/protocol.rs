//! The versions of what nodes say to one another.

use std::ops::RangeInclusive;

/// Rises with any change to what peers send one another: messages, notes, entries or snapshots.
pub type ProtocolVersion = u16;

/// The versions that this build speaks.
///
/// Two nodes connect if their ranges overlap. Version 4 is left out, because a node that speaks it
/// lacks rules on which the others' safety rests.
pub const PROTOCOL_VERSIONS: RangeInclusive<ProtocolVersion> = 5..=5;

/// The versions that a stored map may name. A map names the newest at its bootstrap, and a cluster
/// that began with version 4 speaks 5 once its nodes have been upgraded.
pub const MAP_PROTOCOL_VERSIONS: RangeInclusive<ProtocolVersion> = 4..=*PROTOCOL_VERSIONS.end();
