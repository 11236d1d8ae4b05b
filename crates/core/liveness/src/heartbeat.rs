//! What neighbours tell each other about ten times a second.

use crate::{GrayFailureReason, ReportedEligibility, round_trips::OneWayDelay};
use quillmark_model::{DiskId, IncarnationId, MapVersion, NodeId};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// One heartbeat. It may be lost, delayed, repeated or reordered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub(crate) disk: DiskId,
    pub(crate) incarnation: IncarnationId,
    /// Rises with each heartbeat of an incarnation.
    pub(crate) sequence: u64,
    /// The latest `sequence` heard from the incarnation named in `echo`.
    pub(crate) acknowledged: u64,
    /// Or the longest recent read, if that took longer.
    pub(crate) recent_sync: Duration,
    /// The delay that stands in the sender's apply pool.
    pub(crate) backlog: Duration,
    pub(crate) report: Report,
    pub(crate) echo: Option<HeartbeatReply>,
    /// The sender's monotonic clock.
    pub(crate) sent_at: u64,
    /// How long the heartbeats of the incarnation named in `echo` took, since the sender last said.
    pub(crate) one_way_delay: Option<OneWayDelay>,
}

impl Heartbeat {
    /// The sender's incarnation.
    pub fn incarnation(&self) -> IncarnationId {
        self.incarnation
    }
}

/// What a node tells all its neighbours alike. A change is sent at once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) map_version: MapVersion,
    pub(crate) eligibility: ReportedEligibility,
    pub(crate) is_disk_full: bool,
    /// The hashes of the accounts that its disk has no more room for.
    pub(crate) refused_accounts: Vec<u64>,
    /// Whether it has restarted, and still awaits another disk's answer.
    pub(crate) is_waiting: bool,
    /// The peers that it holds to be present.
    pub(crate) sees: Arc<[(NodeId, IncarnationId)]>,
}

/// What a node tells one incarnation of one neighbour. A change is sent at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    /// The receiver's incarnation. Any other incarnation must ignore all of this.
    pub(crate) incarnation: IncarnationId,
    /// Chosen after the receiver's earlier incarnations were shut out.
    pub(crate) session: u64,
    /// The receiver's own session, repeated to prove that the sender is alive now.
    pub(crate) answers: Option<u64>,
    /// Whether the sender hears the receiver, and admits its frames.
    pub(crate) listening: bool,
    /// What the sender finds wrong with the receiver.
    pub(crate) symptom: Option<GrayFailureReason>,
}
