//! Replacement disks, which may only be standing in for a disk that failed to mount.
//!
//! A node on an empty directory looks the same whether its disk was replaced or is merely unmounted.
//! In the second case the directory will be thrown away, and so may several at once. Hence a disk is
//! *provisional* while an earlier disk of its node has not been declared destroyed, and no group is
//! given a second replica on such a disk, unless it needs repair and has nowhere else to go.

use crate::{
    DiskState, Map, NodeRecord,
    map::{copyset::Copyset, edit::MapEdit},
};
use quillmark_model::{Assignment, Disk, DiskId, NodeId, ReplicaId};
use std::collections::BTreeSet;

impl NodeRecord {
    /// The disks that came before `disk` and may yet return. It is provisional if there are any.
    pub fn predecessors(&self, disk: DiskId) -> impl Iterator<Item = DiskId> {
        let earlier = self.disks().take_while(move |&other| other != disk);
        earlier.filter(|other| self.states.get(other) != Some(&DiskState::Destroyed))
    }

    /// Whether the current disk is provisional.
    pub fn is_provisional(&self) -> bool {
        self.predecessors(self.disk()).next().is_some()
    }
}

impl Map {
    /// Whether the disk that `replica` was made on is provisional.
    pub fn is_provisional(&self, replica: ReplicaId) -> bool {
        let disk = self.disk_of(replica);
        disk.is_some_and(|it| self.nodes[&it.node].predecessors(it.id).next().is_some())
    }

    /// The nodes whose current disks are provisional.
    pub(crate) fn provisional_nodes(&self) -> BTreeSet<NodeId> {
        self.nodes.iter().filter(|(_, it)| it.is_provisional()).map(|(&node, _)| node).collect()
    }

    /// Whether the node that runs on `disk` has had others, and no group lists one of them any more.
    pub fn has_replaced_other_disks(&self, Disk { node, id }: Disk) -> bool {
        self.node(node).is_some_and(|own| own.disk() == id && own.disks().count() > 1)
            && !self.lists_earlier_disk(node)
    }

    /// Whether some group lists a disk that `node` no longer runs on.
    pub fn lists_earlier_disk(&self, node: NodeId) -> bool {
        // A span that still waits for its repair lists the old disk without moving. But those that
        // move are quicker to find, and usually settle the question.
        let spans = self.moving_spans().chain(self.spans_of(node)).map(|span| &span.assignment);
        let mut replicas = [&self.metadata].into_iter().chain(spans).flat_map(Assignment::replicas);
        self.node(node).is_some_and(|own| own.disks().count() > 1)
            && replicas.any(|replica| replica.node() == node && !self.is_current(replica))
    }

    /// How many groups, the metadata group among them, list a replica on `disk`.
    pub fn groups_listing(&self, disk: Disk) -> u64 {
        self.count_groups_on(disk, |_| true)
    }

    /// How many of those have a majority on provisional disks, or are about to.
    pub fn groups_exposed(&self, disk: Disk) -> u64 {
        self.count_groups_on(disk, |assignment| self.is_exposed(assignment))
    }

    /// How many more may have such a majority at any moment: a member that is away may be starting on
    /// an empty directory, and a move may have got further than the map says.
    pub fn groups_at_risk(&self, disk: Disk, is_running: impl Fn(ReplicaId) -> bool) -> u64 {
        let is_unsure = |id| self.is_provisional(id) || !is_running(id);
        self.count_groups_on(disk, |it| most(&it.wanted, is_unsure) && !self.is_exposed(it))
    }

    /// How many of the groups that list `disk` have an assignment that `counts`.
    pub(crate) fn count_groups_on(&self, disk: Disk, counts: impl Fn(&Assignment) -> bool) -> u64 {
        let data = self.spans_of(disk.node).map(|span| (&span.assignment, span.count()));
        let lists = |it: &Assignment| it.replicas().any(|id| self.disk_of(id) == Some(disk));
        let all = data.chain([(&self.metadata, 1)]);
        all.filter(|(it, _)| lists(it) && counts(it)).map(|(_, groups)| groups).sum()
    }

    fn is_exposed(&self, assignment: &Assignment) -> bool {
        let (voters, provisional) = (first_voters(assignment), |id| self.is_provisional(id));
        // A move that has begun can end only if most of the voters from before it are running.
        most(&voters, provisional)
            || most(&assignment.wanted, provisional) && most(&voters, |id| self.is_current(id))
    }
}

pub(crate) fn most(replicas: &[ReplicaId], are: impl Fn(ReplicaId) -> bool) -> bool {
    replicas.iter().filter(|&&id| are(id)).count() * 2 > replicas.len()
}

/// The voters from before the move, if there is one.
pub(crate) fn first_voters(assignment: &Assignment) -> Vec<ReplicaId> {
    let mut voters: Vec<_> = assignment.replicas().collect();
    voters.sort_unstable_by_key(|id| id.version());
    voters.truncate(assignment.wanted.len());
    voters
}

impl MapEdit<'_> {
    pub(crate) fn is_provisional(&self, node: NodeId) -> bool {
        self.map.nodes[&node].is_provisional()
    }

    /// If `node` and one of `others` both run on provisional disks, that one.
    pub(crate) fn provisional_beside(&self, node: NodeId, others: Copyset) -> Option<NodeId> {
        let other = others.into_iter().find(|&other| self.is_provisional(other));
        other.filter(|_| self.is_provisional(node))
    }
}
