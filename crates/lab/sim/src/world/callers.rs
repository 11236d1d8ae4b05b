//! What clients and the operator remember.

use crate::{
    event_queue::Micros,
    oracle::{AttemptId, OperationId},
};
use quillmark_control::RemovalWatch;
use quillmark_model::{Disk, GroupId, IncarnationId, NodeId};
use quillmark_placement::Command;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Clients {
    /// The node that last answered for each group.
    pub(crate) leaders: BTreeMap<GroupId, NodeId>,
    pub(crate) attempts: BTreeMap<OperationId, u8>,
    /// The attempts that went to a node whose every replica of the group had been removed.
    pub(crate) to_removed: BTreeSet<AttemptId>,
    pub(crate) clock_error: i64,
}

/// A call, which lasts as long as the process that took it.
pub(crate) struct Call {
    pub(crate) command: Command,
    pub(crate) from: NodeId,
    pub(crate) node: NodeId,
    pub(crate) incarnation: IncarnationId,
    pub(crate) token: u64,
    /// Present once the metadata group has recorded the move.
    pub(crate) watch: Option<RemovalWatch>,
}

#[derive(Default)]
pub(crate) struct Rescue {
    pub(crate) next_action: Option<Micros>,
    pub(crate) swaps: u32,
    pub(crate) has_acted: bool,
    /// Every disk that was ever at fault, with each group that it had.
    pub(crate) blamed: Vec<(GroupId, Disk)>,
    /// The disks that were put back or cloned, and have not been seen to recover since.
    pub(crate) gone_back: Vec<Disk>,
}
