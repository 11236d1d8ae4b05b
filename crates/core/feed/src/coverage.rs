//! How far a stream has got with each of its groups, and the watermark that follows.
//!
//! Nearly all groups are *closed*: every change that is known has been sent, and a leader and a follower vouch that
//! there is no other. Those are only counted, by the nodes that vouch. The work follows the others, which are *open*.

use crate::{ReplicaRole, ReplicaTerms, majority::closed_by_majority, sources::Sources};
use quillmark_model::{GroupId, NodeId};
use smallvec::SmallVec;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// A leader's node, and those of its followers that are in its term. Any other is 0.
type Quorum = (NodeId, SmallVec<[NodeId; 4]>);

pub(crate) struct Coverage {
    pub(crate) groups: Range<GroupId>,
    each: Vec<Progress>,
    quorums: BTreeMap<Quorum, u32>,
    open: BTreeSet<GroupId>,
    /// The group that last held the watermark back, and most likely still does.
    laggard: GroupId,
    watermark: u64,
}

#[derive(Default, Clone)]
pub(crate) struct Progress {
    /// Every change up to this time has been sent, and there will never be another.
    pub(crate) sent: u64,
    /// The latest that is known.
    pub(crate) last_change: u64,
    /// There is none between that and this time.
    final_through: u64,
    /// The node that leads in the latest term that is known, or 0.
    pub(crate) leader: NodeId,
    /// Whether it is open though it has a quorum, since that has stopped closing.
    is_apart: bool,
    term: u64,
    followers: ReplicaTerms,
    /// As the other nodes have told them.
    replica_terms: ReplicaTerms,
}

impl Progress {
    fn quorum(&self) -> Option<Quorum> {
        let node =
            |it: &crate::ReplicaTerm| if self.replica_terms.contains(it) { it.node } else { 0 };
        let nodes: SmallVec<_> = self.followers.iter().map(node).collect();
        let in_term = nodes.iter().filter(|&&it| it != 0).count();
        (in_term > 0 && 2 * in_term >= nodes.len()).then_some((self.leader, nodes))
    }

    fn take(&mut self, node: NodeId, replica_role: ReplicaRole) {
        self.replica_terms.retain(|replica_term| replica_term.node != node);
        if self.leader == node {
            (self.leader, self.followers) = Default::default();
        }
        match replica_role {
            ReplicaRole::Absent => {}
            ReplicaRole::Following(replica_term) => self.replica_terms.push(replica_term),
            ReplicaRole::Leading(lead) => {
                self.last_change = self.last_change.max(lead.last_change);
                self.final_through = self.final_through.max(lead.final_through);
                if lead.term >= self.term {
                    (self.leader, self.term) = (node, lead.term);
                    self.followers = lead.followers;
                }
            }
        }
    }
}

impl Coverage {
    /// Roughly the most memory that it takes for a group.
    pub(crate) const GROUP_BYTES: usize = size_of::<Progress>() + 32;

    pub(crate) fn new(groups: Range<GroupId>, after: u64) -> Coverage {
        let each = vec![Progress { sent: after, ..Progress::default() }; groups.clone().count()];
        let (open, quorums) = (groups.clone().collect(), BTreeMap::new());
        Coverage { groups, each, quorums, open, laggard: 0, watermark: after }
    }

    pub(crate) fn watermark(&self) -> u64 {
        self.watermark
    }

    pub(crate) fn of(&self, group: GroupId) -> &Progress {
        &self.each[(group - self.groups.start) as usize]
    }

    /// The time up to which a group's changes have been sent.
    pub(crate) fn sent(&self, group: GroupId) -> u64 {
        self.of(group).sent.max(self.watermark)
    }

    /// Whether it is known to have a change that has not been.
    pub(crate) fn is_behind(&self, group: GroupId) -> bool {
        self.of(group).last_change > self.sent(group)
    }

    pub(crate) fn open(&self) -> impl ExactSizeIterator<Item = GroupId> {
        self.open.iter().copied()
    }

    /// How far the watermark could go, if it were for this group alone.
    pub(crate) fn bound(&self, group: GroupId, sources: &Sources) -> u64 {
        let progress = self.of(group);
        match self.is_behind(group) {
            true => self.sent(group),
            false => self.sent(group).max(final_through(progress, sources)),
        }
    }

    pub(crate) fn note_role(
        &mut self,
        node: NodeId,
        group: GroupId,
        replica_role: ReplicaRole,
        sources: &Sources,
    ) {
        self.edit(group, |progress| {
            progress.final_through = final_through(progress, sources);
            progress.take(node, replica_role);
        });
    }

    /// Opens the groups whose quorums have not closed `time`, so that each can get on by itself. Closes them
    /// again once those have.
    pub(crate) fn regroup(&mut self, time: u64, sources: &Sources) {
        let lags = |quorum: &Quorum| closed(quorum, sources) < time;
        let groups: Vec<_> = match self.quorums.keys().any(lags) {
            true => self.groups.clone().collect(),
            false => self.open().collect(),
        };
        for group in groups {
            let is_apart = self.of(group).quorum().as_ref().is_some_and(lags);
            if is_apart != self.of(group).is_apart {
                self.edit(group, |progress| progress.is_apart = is_apart);
            }
        }
    }

    /// Drops all that `node` has said of itself.
    pub(crate) fn forget(&mut self, node: NodeId, sources: &Sources) {
        for group in self.groups.clone() {
            let Progress { leader, replica_terms, .. } = self.of(group);
            if *leader == node || replica_terms.iter().any(|replica_term| replica_term.node == node)
            {
                self.note_role(node, group, ReplicaRole::Absent, sources);
            }
        }
    }

    pub(crate) fn edit(&mut self, group: GroupId, edit: impl FnOnce(&mut Progress)) {
        let progress = &mut self.each[(group - self.groups.start) as usize];
        let counted = |it: &Progress| it.quorum().filter(|_| !it.is_apart);
        let old = counted(progress);
        edit(progress);
        let new = counted(progress);
        if old != new {
            new.iter().for_each(|new| *self.quorums.entry(new.clone()).or_default() += 1);
            if let Some((old, count @ 2..)) = old.and_then(|old| self.quorums.remove_entry(&old)) {
                self.quorums.insert(old, count - 1);
            }
        }
        match new.is_none() || self.is_behind(group) {
            true => self.open.insert(group),
            false => self.open.remove(&group),
        };
    }

    /// Raises the watermark as far as it can go, up to `limit`. Returns whether it has risen.
    pub(crate) fn advance(&mut self, limit: u64, sources: &Sources) -> bool {
        let mut least = limit;
        for &group in self.open.range(self.laggard..).chain(self.open.range(..self.laggard)) {
            let bound = self.bound(group, sources);
            if bound < least {
                (least, self.laggard) = (bound, group);
            }
            if least <= self.watermark {
                return false;
            }
        }
        let least = self.quorums.keys().map(|it| closed(it, sources)).fold(least, u64::min);
        let has_risen = least > self.watermark;
        self.watermark = self.watermark.max(least);
        has_risen
    }
}

fn final_through(progress: &Progress, sources: &Sources) -> u64 {
    progress.final_through.max(progress.quorum().map_or(0, |it| closed(&it, sources)))
}

fn closed((leader, followers): &Quorum, sources: &Sources) -> u64 {
    closed_by_majority(*leader, followers, |one, other| sources.closed_by(one, other))
}
