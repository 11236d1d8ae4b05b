//! What is counted about each node.

use crate::rebalance::{projected_usage::ProjectedUsage, space_report::ROOMY};
use quillmark_model::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// What has been counted.
pub(crate) type Tallies = BTreeMap<NodeId, Tally>;

#[derive(Default, Clone)]
pub(crate) struct Tally {
    pub(crate) open: bool,
    pub(crate) replicas: u64,
    pub(crate) leaders: u64,
    /// Leaves out moves that lack a majority, which would otherwise hold up all the others.
    pub(crate) arriving: u64,
    /// How many groups it shares with each peer.
    pub(crate) peers: BTreeMap<NodeId, u64>,
    /// The nodes that take over from it in the moves planned here.
    pub(crate) successors: BTreeSet<NodeId>,
    /// Its disk, if it has reported.
    pub(crate) fill: Option<ProjectedUsage>,
}

impl Tally {
    /// What new replicas may still take of its disk.
    pub(crate) fn room(&self) -> u64 {
        self.fill.as_ref().map_or(u64::MAX, ProjectedUsage::room)
    }

    /// Whether it can be given a replica of that size now.
    pub(crate) fn takes(&self, bytes: u64) -> bool {
        self.open && self.room() >= bytes
    }

    /// How full its disk will get, where 1 is full.
    pub(crate) fn share(&self) -> f64 {
        self.fill.as_ref().map_or(0.0, ProjectedUsage::peak_share)
    }

    /// The same in coarse steps, and alike for all disks that have plenty of room.
    pub(crate) fn pressure(&self) -> u64 {
        ((self.share() * 100.0) as u64).max(ROOMY) / 5
    }
}
