//! What goes with everything that one node's replicas send to another's.

use crate::BootId;
use serde::{Deserialize, Serialize};

/// Names the sending process, and how much it knew of all nodes' boots. The receiver must know as
/// much before it acts, or it might deal with a process that the sender has shut out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// The sender's boot.
    pub boot: BootId,
    /// Rises, within that boot, whenever the sender learns of a later boot of any node.
    pub edition: u64,
}
