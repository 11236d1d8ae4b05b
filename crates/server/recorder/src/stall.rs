//! Where time can go, and why.

use crate::time::{Micros, length};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A part of a request's way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// In its socket, while the thread that reads it was stalled. Its length is an upper bound.
    Unread,
    /// From its arrival until it was in its group's mailbox.
    Admission,
    /// Until its group's next turn.
    RunQueue,
    /// Its leader held it back, for its group's pace or until the group could take it.
    Proposal,
    /// Its messages waited for a long round of a lane.
    Lane,
    /// Its entry waited for a sync.
    Log,
    /// It waited for the apply pool, which reads the disk.
    Apply,
    /// All the rest of the way to a majority and back.
    Replication,
    /// It waited for the other groups or nodes of its transaction, or for a conflict to end.
    Transaction,
    /// Its reply waited for its connection.
    Reply,
}

impl Stage {
    /// Every stage, in order.
    pub const ALL: [Stage; 10] = [
        Stage::Unread,
        Stage::Admission,
        Stage::RunQueue,
        Stage::Proposal,
        Stage::Lane,
        Stage::Log,
        Stage::Apply,
        Stage::Replication,
        Stage::Transaction,
        Stage::Reply,
    ];

    /// Those whose threads have a [`Meter`](crate::Meter).
    pub const METERED: [Stage; 4] = [Stage::Lane, Stage::Log, Stage::Apply, Stage::Transaction];

    /// Its name in the API and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Stage::Unread => "unread",
            Stage::Admission => "admission",
            Stage::RunQueue => "run_queue",
            Stage::Proposal => "proposal",
            Stage::Lane => "lane",
            Stage::Log => "log",
            Stage::Apply => "apply",
            Stage::Replication => "replication",
            Stage::Transaction => "transaction",
            Stage::Reply => "reply",
        }
    }
}

/// Why time went by.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The node's own threads were running, or its own queues and locks made the request wait.
    Work,
    /// A thread was ready, and waited for a core.
    Core,
    /// A thread waited for the disk.
    Disk,
    /// Messages were on their way, or another node could not be reached.
    Network,
    /// The hypervisor ran something else, or the process was paused.
    Host,
}

impl Cause {
    /// Every cause.
    pub const ALL: [Cause; 5] =
        [Cause::Work, Cause::Core, Cause::Disk, Cause::Network, Cause::Host];

    /// Its name in the API and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Cause::Work => "work",
            Cause::Core => "core",
            Cause::Disk => "disk",
            Cause::Network => "network",
            Cause::Host => "host",
        }
    }
}

/// A span of a thread's work that took far too long, or several in a row that had one cause.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub(crate) stage: Stage,
    pub(crate) cause: Cause,
    pub(crate) span: Range<Micros>,
    /// The length of the longest span in it.
    pub(crate) longest: Micros,
    /// The one group that it held up, unless it held up all.
    pub(crate) group: Option<u64>,
    /// For the log: the bytes written in bulk and those discarded, during it and just before.
    pub(crate) beside: [u64; 2],
}

impl Stall {
    pub(crate) fn new(stage: Stage, cause: Cause, span: Range<Micros>) -> Stall {
        Stall { stage, cause, longest: length(&span), span, group: None, beside: [0; 2] }
    }
}
