//! The versions of what nodes say to one another.

/// Rises with any change to what peers send one another: messages, notes, entries or snapshots.
pub type ProtocolVersion = u16;

/// The first in which a leader can ask for an entry's outcomes. An earlier node would close its link at that.
pub const CORROBORATING_PROTOCOL: ProtocolVersion = 8;
