//! What neighbours tell each other about ten times a second.

use crate::{Fitness, Symptom, round_trips::Transit};
use quillmark_model::{BootId, DiskId, MapVersion, NodeId};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// One heartbeat. It may be lost, delayed, repeated or reordered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub(crate) disk: DiskId,
    pub(crate) boot: BootId,
    /// Rises with each heartbeat of a boot.
    pub(crate) sequence: u64,
    /// The latest `sequence` heard from the boot named in `echo`.
    pub(crate) acknowledged: u64,
    /// Or the longest recent read, if that took longer.
    pub(crate) recent_sync: Duration,
    /// The delay that stands in the sender's apply pool.
    pub(crate) backlog: Duration,
    pub(crate) report: Report,
    pub(crate) echo: Option<Echo>,
    /// The sender's monotonic clock.
    pub(crate) sent_at: u64,
    /// How long the heartbeats of the boot named in `echo` took, since the sender last said.
    pub(crate) transit: Option<Transit>,
}

impl Heartbeat {
    /// The sender's boot.
    pub fn boot(&self) -> BootId {
        self.boot
    }
}

/// What a node tells all its neighbours alike. A change is sent at once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) map_version: MapVersion,
    pub(crate) fitness: Fitness,
    pub(crate) is_disk_full: bool,
    /// The hashes of the accounts that its disk has no more room for.
    pub(crate) refused_accounts: Vec<u64>,
    /// Whether it has restarted, and still awaits another disk's answer.
    pub(crate) is_waiting: bool,
    /// The peers that it holds to be present.
    pub(crate) sees: Arc<[(NodeId, BootId)]>,
}

/// What a node tells one boot of one neighbour. A change is sent at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Echo {
    /// The receiver's boot. Any other boot must ignore all of this.
    pub(crate) boot: BootId,
    /// Chosen after the receiver's earlier boots were shut out.
    pub(crate) session: u64,
    /// The receiver's own session, repeated to prove that the sender is alive now.
    pub(crate) answers: Option<u64>,
    /// Whether the sender hears the receiver, and admits its frames.
    pub(crate) listening: bool,
    /// What the sender finds wrong with the receiver.
    pub(crate) symptom: Option<Symptom>,
}
