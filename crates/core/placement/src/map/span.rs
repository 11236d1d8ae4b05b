//! A run of groups that are placed alike.

use quillmark_model::{Assignment, GroupId, NodeId, Replicas};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;

/// The nodes that an operator has moved a group off or onto, oldest first.
pub(crate) type Pins = SmallVec<[NodeId; 4]>;

/// Consecutive groups that are placed alike.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Never empty.
    pub groups: Range<GroupId>,
    /// Where they belong.
    pub assignment: Assignment,
    /// Evening out moves these groups neither off nor onto these nodes, as an operator has decided.
    pub pins: Pins,
}

impl Clone for Span {
    fn clone(&self) -> Span {
        let Assignment { wanted, leaving, moving } = &self.assignment;
        let (wanted, leaving) = (Replicas::from_slice(wanted), Replicas::from_slice(leaving));
        let assignment = Assignment { wanted, leaving, moving: *moving };
        Span { groups: self.groups.clone(), assignment, pins: Pins::from_slice(&self.pins) }
    }
}

impl Span {
    /// Whether the operator's latest move was off or onto `node`. Earlier ones yield to the need to part zones.
    pub(crate) fn was_last_pinned(&self, node: NodeId) -> bool {
        self.pins.iter().rev().take(2).any(|&pinned| pinned == node)
    }

    /// How many groups it covers.
    pub fn count(&self) -> u64 {
        self.groups.end - self.groups.start
    }

    /// The same placement for other groups.
    pub(crate) fn over(&self, groups: Range<GroupId>) -> Span {
        Span { groups, ..self.clone() }
    }

    /// Splits off the first `most` groups, which may leave this span empty.
    pub(crate) fn take_front(&mut self, most: u64) -> Span {
        let start = self.groups.start;
        self.groups.start += most.min(self.count());
        self.over(start..self.groups.start)
    }

    /// Its parts, with each of `groups`, which must be ascending and within it, as one of its own.
    pub(crate) fn apart_from(&self, groups: impl Iterator<Item = GroupId>) -> Vec<Span> {
        let cuts = groups.flat_map(|group| [group, group + 1]).chain([self.groups.end]);
        let mut start = self.groups.start;
        let parts = cuts.map(|end| std::mem::replace(&mut start, end)..end);
        parts.filter(|part| !part.is_empty()).map(|part| self.over(part)).collect()
    }

    /// The part of it that lies within `groups`.
    pub(crate) fn cut_to(&self, groups: &Range<GroupId>) -> Span {
        self.over(self.groups.start.max(groups.start)..self.groups.end.min(groups.end))
    }

    pub(crate) fn placed_like(&self, other: &Span) -> bool {
        self.assignment == other.assignment && self.pins == other.pins
    }
}
