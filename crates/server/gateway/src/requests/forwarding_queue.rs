//! Bounds the `Execute` calls that look for a leader, and so hold no credits.
//!
//! A call for a group without a majority keeps its room until its deadline. So some room is kept
//! for calls that make only a few attempts, and such groups get only a share of that. No call is
//! evicted, since its write may be under way.

use crate::{
    requests::replica_set_quota::{QuotaShare, ReplicaSetQuotas},
    shared::pool::{Owner, Pool, Reservation},
};
use std::sync::Arc;

/// About what an open call takes in memory, apart from its request.
const CALL_BYTES: u64 = 16 << 10;

/// How long a call may look.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Search {
    UntilDeadline,
    Brief,
}

pub(crate) struct ForwardingQueue {
    until_deadline: Arc<Pool>,
    brief: Arc<Pool>,
    quotas: ReplicaSetQuotas,
}

/// A call's room, until it is dropped.
pub(crate) struct Slot<'a> {
    pub(crate) search: Search,
    _held: (Reservation, Option<QuotaShare<'a>>),
}

impl ForwardingQueue {
    /// Brief searches get a quarter on top of `bytes`.
    pub(crate) fn new(bytes: u64) -> ForwardingQueue {
        let pool = |limit| Pool::with_reserve(limit, limit / 4);
        ForwardingQueue {
            until_deadline: pool(bytes),
            brief: pool(bytes / 4),
            quotas: ReplicaSetQuotas::default(),
        }
    }

    /// The longest search for which there is room. `placed` gives the call's group and its holders.
    pub(crate) fn enter(
        &self,
        owner: Owner,
        charge: u32,
        placed: impl FnOnce() -> (u64, Vec<u32>),
    ) -> Option<Slot<'_>> {
        let bytes = u64::from(charge) + CALL_BYTES;
        if let Some(reservation) = self.until_deadline.try_reserve(owner, bytes) {
            return Some(Slot { search: Search::UntilDeadline, _held: (reservation, None) });
        }
        let (reservation, (group, holders)) = (self.brief.try_reserve(owner, bytes)?, placed());
        let quota = self.quotas.join(group, holders, bytes);
        quota
            .fits(self.brief.free())
            .then(|| Slot { search: Search::Brief, _held: (reservation, Some(quota)) })
    }

    /// For a call that a brief search would not have served. Its further attempts take turns.
    pub(crate) fn queue(&self, group: u64, holders: Vec<u32>) -> QuotaShare<'_> {
        self.quotas.join(group, holders, 0)
    }
}
