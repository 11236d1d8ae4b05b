//! Room for `Execute` calls that look for a leader, and so hold no credits.
//!
//! A call for a group without a majority keeps its room until its deadline. So some room is kept
//! for calls that make only a few attempts, and such groups get only a share of that. No call is
//! evicted, since its write may be under way.

use crate::{
    requests::fates::{Fate, Fates},
    shared::pool::{Lease, Owner, Pool},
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

pub(crate) struct SearchRoom {
    until_deadline: Arc<Pool>,
    brief: Arc<Pool>,
    fates: Fates,
}

/// A call's room, until it is dropped.
pub(crate) struct Place<'a> {
    pub(crate) search: Search,
    _held: (Lease, Option<Fate<'a>>),
}

impl SearchRoom {
    /// Brief searches get a quarter on top of `bytes`.
    pub(crate) fn new(bytes: u64) -> SearchRoom {
        let pool = |limit| Pool::with_reserve(limit, limit / 4);
        SearchRoom { until_deadline: pool(bytes), brief: pool(bytes / 4), fates: Fates::default() }
    }

    /// The longest search for which there is room. `placed` gives the call's group and its holders.
    pub(crate) fn enter(
        &self,
        owner: Owner,
        charge: u32,
        placed: impl FnOnce() -> (u64, Vec<u32>),
    ) -> Option<Place<'_>> {
        let bytes = u64::from(charge) + CALL_BYTES;
        if let Some(lease) = self.until_deadline.try_lease(owner, bytes) {
            return Some(Place { search: Search::UntilDeadline, _held: (lease, None) });
        }
        let (lease, (group, holders)) = (self.brief.try_lease(owner, bytes)?, placed());
        let fate = self.fates.join(group, holders, bytes);
        fate.fits(self.brief.free())
            .then(|| Place { search: Search::Brief, _held: (lease, Some(fate)) })
    }

    /// For a call that a brief search would not have served. Its further attempts take turns.
    pub(crate) fn queue(&self, group: u64, holders: Vec<u32>) -> Fate<'_> {
        self.fates.join(group, holders, 0)
    }
}
