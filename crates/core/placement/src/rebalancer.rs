//! What the map tells the rebalancer. Its [`Retention`] and [`Rewrites`] are stored in the same record.

use crate::{Retention, rewrites::Rewrites};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub(crate) struct Rebalancer {
    pub(crate) paused: bool,
    /// Set when a node joins, leaves or changes its zone, or the leader zones change. Cleared once the
    /// consequences are dealt with.
    pub(crate) has_work: bool,
    /// The zones in which an operator wants the leaders. Empty if any will do.
    pub(crate) leader_zones: BTreeSet<String>,
    pub(crate) retention: Retention,
    pub(crate) rewrites: Rewrites,
}

/// Quillmark 0.2 stored two flags. The tags of the first two variants are the bytes of its `paused`.
#[derive(Serialize, Deserialize)]
enum Encoded {
    Running {
        has_work: bool,
    },
    Paused {
        has_work: bool,
    },
    Whole {
        paused: bool,
        has_work: bool,
        leader_zones: BTreeSet<String>,
        retention: Retention,
    },
    /// Since cluster version 10.
    Rewritten {
        paused: bool,
        has_work: bool,
        leader_zones: BTreeSet<String>,
        retention: Retention,
        rewrites: Rewrites,
    },
}

impl From<Rebalancer> for Encoded {
    fn from(rebalancer: Rebalancer) -> Encoded {
        let Rebalancer { paused, has_work, leader_zones, retention, rewrites } = rebalancer;
        if rewrites != Rewrites::default() {
            return Encoded::Rewritten { paused, has_work, leader_zones, retention, rewrites };
        }
        match (leader_zones.is_empty() && retention == Retention::default(), paused) {
            (true, false) => Encoded::Running { has_work },
            (true, true) => Encoded::Paused { has_work },
            (false, _) => Encoded::Whole { paused, has_work, leader_zones, retention },
        }
    }
}

impl From<Encoded> for Rebalancer {
    fn from(encoded: Encoded) -> Rebalancer {
        match encoded {
            Encoded::Running { has_work } => Rebalancer { has_work, ..<_>::default() },
            Encoded::Paused { has_work } => Rebalancer { paused: true, has_work, ..<_>::default() },
            Encoded::Whole { paused, has_work, leader_zones, retention } => {
                Rebalancer { paused, has_work, leader_zones, retention, ..<_>::default() }
            }
            Encoded::Rewritten { paused, has_work, leader_zones, retention, rewrites } => {
                Rebalancer { paused, has_work, leader_zones, retention, rewrites }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_leader_zones_it_is_stored_as_two_flags() {
        for (paused, has_work) in [(false, false), (false, true), (true, false), (true, true)] {
            let rebalancer = Rebalancer { paused, has_work, ..<_>::default() };
            let flags = postcard::to_stdvec(&(paused, has_work)).unwrap();
            assert_eq!(postcard::to_stdvec(&rebalancer).unwrap(), flags);
            assert_eq!(postcard::from_bytes(&flags), Ok(rebalancer));
        }
    }
}
