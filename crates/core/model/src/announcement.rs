//! What a node tells its neighbour before it pays under standing prepares.

use crate::{GroupId, IncarnationId};
use serde::{Deserialize, Serialize};

/// Payments are about to be proposed in some groups.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Announcement {
    /// No other incarnation of the receiver may answer.
    pub neighbour: IncarnationId,
    /// The ledger time at which the last of them was born.
    pub serial: u64,
    pub groups: Vec<GroupId>,
    /// What the receiver may forget.
    pub checkpoint: Checkpoint,
}

/// Of a node's payments that were `born_before` one ledger time, none commits at a time beyond `through`.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Checkpoint {
    pub born_before: u64,
    pub through: u64,
}
