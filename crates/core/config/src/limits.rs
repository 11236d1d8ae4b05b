//! The bounds on a cluster's nodes.

/// The fewest nodes that can hold a group's three replicas.
pub const MIN_NODES: usize = 3;
/// Every node id is below this.
pub const NODE_ID_LIMIT: u32 = 1 << 20;
