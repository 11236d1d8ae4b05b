//! How two copies find out that they have worked out the same.

use crate::Position;
use serde::{Deserialize, Serialize};

/// A hash of a copy's head, and of every entry and reply up to it. Two copies whose receipts are
/// equal have agreed on all entries so far.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[derive(Hash)]
pub struct Receipt {
    pub position: Position,
    pub hash: u64,
}

/// A member's latest receipt, as it tells the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[derive(Hash)]
pub struct Opinion {
    pub receipt: Receipt,
    /// Whether two copies have had it. Otherwise it is of a draft.
    pub is_agreed: bool,
}
