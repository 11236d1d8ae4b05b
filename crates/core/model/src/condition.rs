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
    NoQuorum,
    /// It has restarted, and has yet to hear from the other members or to get back what they hold.
    /// Or it leads with a condemned copy, and so serves nothing.
    Recovering,
    /// The map has put it here, but it has no copy or no vote yet.
    Joining,
}

impl Condition {
    /// The name of each kind of condition, in the admin API and in metrics.
    pub const NAMES: [&str; 7] = [
        "leading",
        "leading_short",
        "following",
        "leaderless",
        "no_quorum",
        "recovering",
        "joining",
    ];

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
        }
    }
}
