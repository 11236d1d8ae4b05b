//! How nodes notice that a peer's disk has gone back in time.

use crate::{BootId, DiskId, NodeId};
use serde::{Deserialize, Serialize};

/// How far the sender's disk had got. Every frame of messages carries one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The sender's present boot.
    pub boot: BootId,
    /// How many syncs that held more than witnesses its disk has ever completed.
    pub syncs: u64,
}

/// The latest stamp seen from a peer. It is stored no later than anything written because of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Witness {
    pub node: NodeId,
    pub disk: DiskId,
    pub stamp: Stamp,
}
