//! The hashes by which two replicas check that they have computed the same state.

use crate::Position;
use serde::{Deserialize, Serialize};

/// A hash of a copy's head, and of every entry and reply up to it. Two copies whose state hashes
/// are equal have agreed on all entries so far.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[derive(Hash)]
pub struct StateHash {
    pub position: Position,
    pub hash: u64,
}

/// A member's latest state hash, as it tells the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[derive(Hash)]
pub struct ReportedHash {
    pub state_hash: StateHash,
    /// Whether two copies have had it. Otherwise it is of a draft.
    pub is_agreed: bool,
}
