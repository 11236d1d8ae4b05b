//! Room for `Execute` calls that look for a leader, and so hold no credits.
//!
//! A call for a group without a majority keeps its room until its deadline. So some room is kept
//! for calls that make only a few attempts. No call is evicted, since its write may be under way.

use crate::shared::pool::{Lease, Owner, Pool};
use std::sync::Arc;

/// About what an open call takes in memory, apart from its request.
const CALL_BYTES: u64 = 16 << 10;

/// How long a call may look.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Search {
    UntilDeadline,
    Brief,
}

pub(crate) struct SearchRoom([(Search, Arc<Pool>); 2]);

impl SearchRoom {
    /// Brief searches get a quarter on top of `bytes`.
    pub(crate) fn new(bytes: u64) -> SearchRoom {
        let pool = |limit| Pool::with_reserve(limit, limit / 4);
        SearchRoom([(Search::UntilDeadline, pool(bytes)), (Search::Brief, pool(bytes / 4))])
    }

    /// The longest search for which there is room. That is held until the lease is dropped.
    pub(crate) fn enter(&self, owner: Owner, charge: u32) -> Option<(Search, Lease)> {
        let bytes = u64::from(charge) + CALL_BYTES;
        self.0.iter().find_map(|(search, pool)| Some((*search, pool.try_lease(owner, bytes)?)))
    }
}
