//! What the map tells the rebalancer. Its [`Retention`], [`Rewrites`] and [`AgeMarks`] are stored
//! in the same record.

use crate::{Retention, map::rewrites::Rewrites};
use quillmark_time::AgeMarks;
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
    pub(crate) marks: AgeMarks,
    /// It is not among the `rewrites`, whose encoding has been released.
    pub(crate) restored_through: u64,
}

impl Rebalancer {
    /// The past may change. That ends the feed's cursors, and all that was known of the age of history.
    pub(crate) fn note_recovery(&mut self) {
        self.retention.recoveries = self.retention.recoveries.saturating_add(1);
        self.marks.clear();
    }

    /// The map's latest edits may be lost.
    pub(crate) fn note_leap(&mut self) {
        self.note_recovery();
        self.retention.keep(self.retention.keep_for(), true);
    }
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
    /// Since cluster version 11.
    Marked {
        paused: bool,
        has_work: bool,
        leader_zones: BTreeSet<String>,
        retention: Retention,
        rewrites: Rewrites,
        marks: AgeMarks,
    },
    /// Since cluster version 11.
    Restored {
        paused: bool,
        has_work: bool,
        leader_zones: BTreeSet<String>,
        retention: Retention,
        rewrites: Rewrites,
        marks: AgeMarks,
        restored_through: u64,
    },
}

impl From<Rebalancer> for Encoded {
    fn from(rebalancer: Rebalancer) -> Encoded {
        let Rebalancer {
            paused,
            has_work,
            leader_zones,
            retention,
            rewrites,
            marks,
            restored_through,
        } = rebalancer;
        if restored_through > 0 {
            return Encoded::Restored {
                paused,
                has_work,
                leader_zones,
                retention,
                rewrites,
                marks,
                restored_through,
            };
        }
        if marks != AgeMarks::default() {
            return Encoded::Marked { paused, has_work, leader_zones, retention, rewrites, marks };
        }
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
                Rebalancer { paused, has_work, leader_zones, retention, rewrites, ..<_>::default() }
            }
            Encoded::Marked { paused, has_work, leader_zones, retention, rewrites, marks } => {
                Rebalancer {
                    paused,
                    has_work,
                    leader_zones,
                    retention,
                    rewrites,
                    marks,
                    restored_through: 0,
                }
            }
            Encoded::Restored {
                paused,
                has_work,
                leader_zones,
                retention,
                rewrites,
                marks,
                restored_through,
            } => Rebalancer {
                paused,
                has_work,
                leader_zones,
                retention,
                rewrites,
                marks,
                restored_through,
            },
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
