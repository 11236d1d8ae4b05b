//! The commands that measure and test a cluster.

pub(super) mod bench;
pub(super) mod chaos;
pub(super) mod limit;
