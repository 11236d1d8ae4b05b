//! The failure detector's output at one moment.

use crate::{GrayFailureReason, ReportedEligibility};
use quillmark_model::{DiskId, IncarnationId, NodeId, Presence};
use smallvec::SmallVec;
use std::sync::Arc;

/// What a node holds true of itself and of its neighbours.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct LivenessSnapshot {
    /// Ascending by node.
    pub(crate) peer_statuses: Vec<PeerStatus>,
    pub(crate) is_slow_to_read: bool,
    pub(crate) symptom: Option<GrayFailureReason>,
}

/// What is held true of one node.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct PeerStatus {
    pub node: NodeId,
    /// The disk that it runs on, if it has been heard lately.
    pub disk: Option<DiskId>,
    pub presence: Option<Presence>,
    pub health: Health,
    /// Whether it is present, and says that it still awaits another disk's answer after a restart.
    pub is_waiting: bool,
    /// The hashes of the accounts that its disk has no more room for. Empty unless it is present.
    ///
    /// Statuses are compared after every event, and `memcmp` is slow on an empty `Vec`'s dangling
    /// pointer.
    pub refused_accounts: SmallVec<[u64; 2]>,
    /// Whom it reports as present. Empty unless it is present itself.
    pub sees: Arc<[(NodeId, IncarnationId)]>,
    /// How the link to it compares with this node's others.
    pub link: LinkQuality,
}

/// How good a link is for work that could take another, the best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkQuality {
    /// Like the others.
    Near,
    /// Even its fastest round trips take far longer than the nearest neighbour's.
    Far,
    /// It is often much later than its distance explains, as one that loses packets is.
    Late,
}

/// A node's state, as shown to an operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Health {
    Healthy,
    Slow,
    Limping,
    Stalled,
    WrongClock,
    Leaving,
    Down,
    /// It is not a neighbour.
    Unknown,
}

impl LivenessSnapshot {
    /// What is held true of `node`, if it is this node or a neighbour.
    pub fn get(&self, node: NodeId) -> Option<&PeerStatus> {
        let index =
            self.peer_statuses.binary_search_by_key(&node, |peer_status| peer_status.node).ok()?;
        Some(&self.peer_statuses[index])
    }

    /// Why this node limps, if it does.
    pub fn symptom(&self) -> Option<GrayFailureReason> {
        self.symptom
    }

    /// Whether this node's disk has lately kept reads waiting, whether or not it leads.
    pub fn is_slow_to_read(&self) -> bool {
        self.is_slow_to_read
    }

    /// This node and its neighbours, ascending.
    pub fn iter(&self) -> impl Iterator<Item = &PeerStatus> {
        self.peer_statuses.iter()
    }
}

impl Health {
    /// Its name in the admin API.
    pub fn name(self) -> &'static str {
        match self {
            Health::Healthy => "healthy",
            Health::Slow => "slow",
            Health::Limping => "limping",
            Health::Stalled => "stalled",
            Health::WrongClock => "wrong clock",
            Health::Leaving => "leaving",
            Health::Down => "down",
            Health::Unknown => "unknown",
        }
    }
}

impl From<ReportedEligibility> for Health {
    fn from(eligibility: ReportedEligibility) -> Health {
        match eligibility {
            ReportedEligibility::Fit
            | ReportedEligibility::Settling
            | ReportedEligibility::Drained => Health::Healthy,
            ReportedEligibility::Slow => Health::Slow,
            ReportedEligibility::Limping => Health::Limping,
            ReportedEligibility::WrongClock => Health::WrongClock,
            ReportedEligibility::Leaving => Health::Leaving,
            ReportedEligibility::Stalled => Health::Stalled,
        }
    }
}
