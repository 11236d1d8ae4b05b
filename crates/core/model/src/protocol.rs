//! The versions of what nodes say to one another.

/// Rises with any change to what peers send one another: messages, notes, entries or snapshots.
pub type ProtocolVersion = u16;
