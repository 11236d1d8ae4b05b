//! How a node comes to be in a cluster, and where the others are.

pub(crate) mod addresses;
pub(crate) mod boots;
pub(crate) mod bootstrap;
pub(crate) mod identity;
mod offers;
pub(crate) mod reach;
pub(crate) mod rolls;
mod stale;
