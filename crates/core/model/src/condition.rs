//! How a replica is doing.

use crate::{NodeId, Replicas};

/// What one replica can tell about itself and its group, without sending a message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Condition {
    /// It leads, and all of these, the other voters, have caught up.
    Leading(Replicas),
    /// It leads a majority with these, but some voter is absent or behind.
    LeadingShort(Replicas),
    /// It votes, and follows a live leader on this node.
    Following(NodeId),
    /// It votes, and knows of no live leader, but with any one of these it could elect one.
    Leaderless(Replicas),
    /// It is out of touch with a majority, or cannot get its votes, or cannot get entries stored by it.
    /// Or it leads, and the only other voter that answers disagrees with it about a write.
    NoQuorum,
    /// It has restarted, and has yet to hear from the other members or to get back what they hold.
    /// Or its copy is quarantined, so that it serves nothing.
    Recovering,
    /// The map has put it here, but it has no copy or no vote yet.
    Joining,
    /// It votes, but its node's state store has stalled, so it can answer nothing. Or it leads, and its
    /// work has long got no further, or its node can date no write.
    Stalled,
}

/// How far a node's state store is from keeping up. With any backpressure, the node hands its
/// groups over.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backpressure {
    /// It keeps up.
    None,
    /// Large writes have long been waiting for a flush.
    Late,
    /// Compaction is so far behind that writes which add data are refused.
    Overrun,
    /// A read has long been waiting for the disk.
    SlowToRead,
    /// It takes no writes or a read hangs, and all requests are refused.
    Stalled,
}

impl Backpressure {
    /// Every kind of backpressure, in the order of its number.
    pub const ALL: [Backpressure; 5] = [
        Backpressure::None,
        Backpressure::Late,
        Backpressure::Overrun,
        Backpressure::SlowToRead,
        Backpressure::Stalled,
    ];

    /// What an operator is told.
    pub fn complaint(self) -> Option<&'static str> {
        match self {
            Backpressure::None => None,
            Backpressure::Late => Some("its state store is slow to flush"),
            Backpressure::Overrun => Some("its state store is too far behind with compaction"),
            Backpressure::SlowToRead => Some("its state store is slow to read"),
            Backpressure::Stalled => Some("its state store has stalled"),
        }
    }
}

impl Condition {
    /// The name of each kind of condition, in the admin API and in metrics.
    pub const NAMES: [&str; 8] = [
        "leading",
        "leading_short",
        "following",
        "leaderless",
        "no_quorum",
        "recovering",
        "joining",
        "stalled",
    ];

    /// The same replica's condition if its store knows its copy to be bad, as the replica may not yet.
    pub fn with_bad_copy(self) -> Condition {
        match self {
            Condition::Leading(others) => Condition::LeadingShort(others),
            Condition::Following(_) => Condition::Recovering,
            other => other,
        }
    }

    /// Its place in [`Condition::NAMES`].
    pub fn kind(&self) -> usize {
        match self {
            Condition::Leading(_) => 0,
            Condition::LeadingShort(_) => 1,
            Condition::Following(_) => 2,
            Condition::Leaderless(_) => 3,
            Condition::NoQuorum => 4,
            Condition::Recovering => 5,
            Condition::Joining => 6,
            Condition::Stalled => 7,
        }
    }
}
