//! How recent a node's knowledge of its neighbours' ledger times is.
//!
//! A neighbour's heartbeat brings its ledger time, and a *lease*: for [`LEASE`](quillmark_model::LEASE) from when this node sent the
//! heartbeat that it answers, no later time that the neighbour stores is given out as past, unless this node has been told of it.

use quillmark_model::{Membership, Moment, NodeId};
use std::sync::{
    PoisonError, RwLock,
    atomic::{AtomicU64, Ordering::SeqCst},
};

/// The leases that a node holds.
#[derive(Debug, Default)]
pub struct Leases {
    /// When the first of them ends.
    all_until: AtomicU64,
    /// Ascending by neighbour.
    until: RwLock<Vec<(NodeId, Moment)>>,
}

impl Leases {
    /// Replaces them. Every neighbour must be listed, in order, and the times that came with them must have been heard.
    pub fn set(&self, leases: Vec<(NodeId, Moment)>) {
        self.all_until.store(leases.iter().map(|it| it.1.0).min().unwrap_or(0), SeqCst);
        *self.until.write().unwrap_or_else(PoisonError::into_inner) = leases;
    }

    /// Whether none has ended.
    #[inline]
    pub fn are_all_held(&self, now: Moment) -> bool {
        now.0 < self.all_until.load(SeqCst)
    }

    /// Whether this `node`, and those whose leases end after `at`, are a majority of a group.
    pub fn cover(&self, group: &Membership, node: NodeId, at: Moment) -> bool {
        let until = self.until.read().unwrap_or_else(PoisonError::into_inner);
        group.has_quorum(|voter| {
            let found = until.binary_search_by_key(&voter.node(), |it| it.0);
            voter.node() == node || found.is_ok_and(|it| at < until[it].1)
        })
    }
}
