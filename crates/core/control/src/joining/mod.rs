//! How a node comes to be in a cluster, and where the others are.

pub(crate) mod addresses;
pub(crate) mod bootstrap;
pub(crate) mod identity;
pub(crate) mod incarnation_tables;
pub(crate) mod incarnations;
mod offers;
pub(crate) mod reach;
mod stale;
