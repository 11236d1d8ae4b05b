//! The sender's incarnation and the version of its incarnation table, which every frame carries.

use crate::IncarnationId;
use serde::{Deserialize, Serialize};

/// Names the sending process, and how much it knew of all nodes' incarnations. The receiver must
/// know as much before it acts, or it might deal with a process that the sender has shut out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IncarnationStamp {
    /// The sender's incarnation.
    pub incarnation: IncarnationId,
    /// Rises, within that incarnation, whenever the sender learns of a later incarnation of any
    /// node.
    pub table_version: u64,
}
