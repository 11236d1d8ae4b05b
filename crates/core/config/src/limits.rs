//! The bounds on a cluster's nodes.

/// The fewest nodes that can hold a group's three replicas.
pub const MIN_NODES: usize = 3;
/// How many replicas a group has, unless the file says otherwise. It then survives one failure.
pub const DEFAULT_REPLICAS: usize = 3;
/// The only other choice, which survives two.
pub const MAX_REPLICAS: usize = 5;
/// Every node id is below this.
pub const NODE_ID_LIMIT: u32 = 1 << 20;
