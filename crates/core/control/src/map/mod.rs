//! The cluster's map on this node: how it is stored, and how it spreads.

pub(crate) mod batch;
pub(crate) mod check;
pub(crate) mod gossip;
pub(crate) mod records;
pub(crate) mod shares;
pub(crate) mod store;
pub(crate) mod transfer;
