//! What operators ask of a node: moves, and its status.

pub(crate) mod departures;
pub(crate) mod moves;
pub(crate) mod removals;
pub(crate) mod status;
