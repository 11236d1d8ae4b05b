//! Decides which replicas must re-evaluate their state after a change, and when.
//!
//! Raft libraries tick every group. Our replicas have no ticks, so a change of the map or of
//! liveness gives a turn to just the groups that it concerns. That turn is a *review*.

pub(crate) mod changes;
pub(crate) mod publisher;
pub(crate) mod scan;
pub(crate) mod sweep;
