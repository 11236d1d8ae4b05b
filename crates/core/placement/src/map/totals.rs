//! Totals over all the spans, kept up to date by each edit so that nobody need visit every span.

use crate::map::copyset::Copyset;
use quillmark_model::{Assignment, NodeId, ReplicaId};
use std::{collections::BTreeMap, sync::Arc};

/// Each node's part in the data groups. It takes no notice of which replicas are void.
#[derive(Debug, Default, Clone)]
pub(crate) struct Totals(BTreeMap<NodeId, Arc<Share>>);

#[derive(Debug, Default, Clone)]
pub(crate) struct Share {
    pub(crate) load: Load,
    /// The other nodes that some group lists beside this one.
    pub(crate) peers: BTreeMap<NodeId, Link>,
    /// How many groups are wanted on each copyset of which it is the lowest node.
    copysets: BTreeMap<Copyset, u64>,
}

/// What two nodes have in common.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Link {
    /// Pairs of replicas, be they wanted or leaving.
    listed: u64,
    /// Groups that are wanted on both.
    pub(crate) wanted: u64,
}

impl Totals {
    pub(crate) fn share(&self, node: NodeId) -> Option<&Share> {
        self.0.get(&node).map(Arc::as_ref)
    }

    /// Each set of nodes that groups are wanted on, and how many are.
    pub(crate) fn copysets(&self) -> impl Iterator<Item = (Copyset, u64)> {
        self.0
            .values()
            .flat_map(|share| &share.copysets)
            .map(|(&copyset, &groups)| (copyset, groups))
    }

    /// Counts that many more `groups`, or fewer if it is negative, as having `assignment`.
    pub(crate) fn count(&mut self, assignment: &Assignment, groups: i64) {
        let add = |count: &mut u64, applies: bool| {
            *count = count.wrapping_add_signed(groups * i64::from(applies));
        };
        let is_wanted = |rank| rank < assignment.wanted.len();
        for (rank, replica) in assignment.replicas().enumerate() {
            let Share { load, peers, .. } =
                Arc::make_mut(self.0.entry(replica.node()).or_default());
            add(&mut load.replicas, is_wanted(rank));
            add(&mut load.leaders, rank == 0);
            add(&mut load.arriving, is_wanted(rank) && is_arriving(assignment, replica));
            add(&mut load.leaving, !is_wanted(rank));
            let others = assignment.replicas().enumerate();
            for (other_rank, other) in others.filter(|(_, it)| it.node() != replica.node()) {
                let link = peers.entry(other.node()).or_default();
                add(&mut link.listed, true);
                add(&mut link.wanted, is_wanted(rank) && is_wanted(other_rank));
                if link.listed == 0 {
                    peers.remove(&other.node());
                }
            }
        }
        // A map is counted before it is validated.
        if let 3 | 5 = assignment.wanted.len() {
            let copyset = Copyset::of(assignment).sorted();
            let copysets = &mut Arc::make_mut(self.0.entry(copyset[0]).or_default()).copysets;
            add(copysets.entry(copyset).or_default(), true);
            if copysets[&copyset] == 0 {
                copysets.remove(&copyset);
            }
        }
    }
}

/// A node's share of the data groups.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Load {
    /// Replicas that are wanted on it.
    pub replicas: u64,
    /// Those of them that are the preferred leader.
    pub leaders: u64,
    /// Those of them that a move is still bringing in.
    pub arriving: u64,
    /// Replicas that are no longer wanted on it, until their moves are done.
    pub leaving: u64,
}

/// Whether `replica` was added to a data group since its last completed move. The voters of that
/// time are all still listed, and are older than anything added since.
pub(crate) fn is_arriving(assignment: &Assignment, replica: ReplicaId) -> bool {
    assignment.moving.is_some()
        && assignment.replicas().filter(|id| id.version() < replica.version()).count()
            >= assignment.wanted.len()
}
