//! Finds the local groups that a change of liveness concerns, a few spans at a time.
//!
//! A fragmented map takes tens of milliseconds to read, and one failure changes the view again as
//! each neighbour notices it. Reading the map at each change would hold up heartbeats for seconds.

use crate::{View, reviews::sweep::Sweeps};
use quillmark_model::{Assignment, GroupId, Moment, NodeId, World};
use std::{collections::BTreeSet, mem, time::Duration};

const SLICE: Duration = Duration::from_millis(2);
/// Takes about a millisecond.
const SPANS_PER_SLICE: usize = 32_768;

/// Each pair says that what the first node sees of the second has changed. A node is paired with
/// itself if its own presence has.
pub(crate) type Pairs = BTreeSet<(NodeId, NodeId)>;

#[derive(Debug, Default)]
pub(crate) struct Scan {
    /// What this pass looks for.
    pairs: Pairs,
    /// What came up since it began, for the next pass.
    queued: Pairs,
    cursor: GroupId,
    next_slice: Moment,
}

impl Scan {
    pub(crate) fn add(&mut self, pairs: Pairs) {
        self.queued.extend(pairs);
    }

    pub(crate) fn next_wake(&self) -> Option<Moment> {
        (!self.pairs.is_empty() || !self.queued.is_empty()).then_some(self.next_slice)
    }

    /// Reads one slice of the map if that is due, and queues reviews of what it finds.
    pub(crate) fn advance(&mut self, view: &View, now: Moment, sweeps: &mut Sweeps) {
        if self.next_wake().is_none_or(|due| now < due) {
            return;
        }
        if self.pairs.is_empty() {
            self.pairs = mem::take(&mut self.queued);
            self.cursor = 0;
            if self.concerns(view, view.map().metadata()) {
                sweeps.add(None);
            }
        }
        for span in view.map().spans_in(self.cursor..view.map().groups()).take(SPANS_PER_SLICE) {
            self.cursor = span.groups.end;
            if self.concerns(view, &span.assignment) {
                sweeps.add_affected(Some(span.groups.clone()), &span.assignment, view);
            }
        }
        if self.cursor == view.map().groups() {
            self.pairs.clear();
        }
        if self.next_wake().is_some() {
            self.next_slice = now + SLICE;
        }
    }

    fn concerns(&self, view: &View, assignment: &Assignment) -> bool {
        let nodes = || assignment.replicas().map(|replica| replica.node());
        view.own_in(assignment).is_some()
            && nodes().any(|one| nodes().any(|other| self.pairs.contains(&(one, other))))
    }
}

/// How the liveness snapshots of two views differ, as far as any replica could tell.
pub(crate) fn differences(old: &View, new: &View) -> Pairs {
    let mut pairs = Pairs::new();
    for (one, other) in [(old, new), (new, old)] {
        for peer_status in one.facts.liveness_snapshot.iter() {
            let counterpart = other.facts.liveness_snapshot.get(peer_status.node);
            if peer_status.presence != counterpart.and_then(|it| it.presence)
                || peer_status.disk != counterpart.and_then(|it| it.disk)
            {
                pairs.insert((peer_status.node, peer_status.node));
            }
            let sees = counterpart.map_or(&[][..], |it| &it.sees);
            if *peer_status.sees != *sees {
                let unseen = peer_status.sees.iter().filter(|seen| !sees.contains(seen));
                pairs.extend(unseen.map(|&(subject, _)| (peer_status.node, subject)));
            }
        }
    }
    pairs
}
