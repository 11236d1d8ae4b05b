//! What a member needs only while it is awake. It borrows that from its worker's pool.

use super::{
    followers::Followers,
    read::local_reads::LocalReads,
    write::{cross_check::CrossCheck, requests::Requests},
};
use crate::{Drafted, Permit, Visit, consensus::Buffers};
use quillmark_ledger::{Adoption, Draft, Pooled};
use quillmark_model::MapVersion;
use std::{
    hash::{Hash, Hasher},
    num::NonZero,
    ops::{Deref, DerefMut},
};

/// More than a worker has awake at the peak. Each takes about 3 KiB with its vectors.
const MAX_SPARES: usize = 1024;

pub(super) struct Work<T> {
    pub(super) requests: Requests<T>,
    pub(super) readings: LocalReads,
    /// The cost of its applier's work in this turn.
    pub(super) spent: usize,
    /// Whether it has a state hash that its leader may need, and has not been sent.
    pub(super) owes_state_hash: bool,
    /// To be proposed. If this is lost, whoever asked for it asks again.
    pub(super) adoption: Option<Box<Adoption>>,
    /// Whether the world has changed since the last turn.
    pub(super) reviewing: bool,
    /// For an election that it has begun by itself, or for a leadership transfer.
    pub(super) permit: Option<Permit>,
    /// Whether a client has been refused for lack of memory since this member last acted as a follower.
    pub(super) has_turned_away: bool,
    /// The time for a prune that a draft has asked for. If this is lost, the next write asks again.
    pub(super) backdate: Option<NonZero<u64>>,
    /// How many entries have yet to be stored, up to the last that it has proposed for a backlog to
    /// be finalized.
    pub(super) until_finalized: u8,
    /// The move that has been reported as done since waking.
    pub(super) reported: Option<MapVersion>,
    pub(super) buffers: Buffers,
    /// Only its memory is used.
    pub(super) spare_followers: Followers,
}

/// The pool of one worker. Its replicas borrow from it as they wake, so that a write allocates little.
pub struct Spares<T>(Vec<PooledWork<T>>);

/// A member's [`Work`], which it lacks while it is quiesced.
pub(super) struct PooledWork<T>(Option<Box<Work<T>>>);

impl<T> Default for Spares<T> {
    fn default() -> Self {
        Spares(Vec::new())
    }
}

impl<T> Spares<T> {
    /// Shows `visit` what the next member to wake for a write will borrow, here and from this thread's
    /// other pools. Those pools are deep under load, and what lies in them is in no cache.
    pub fn visit_memory(&self, visit: &impl Visit) {
        let mut next = self.0.iter().rev().filter_map(PooledWork::get);
        next.next().inspect(|work| work.buffers.visit_room(visit));
        next.next().inspect(|&work| visit.visit(work));
        Pooled::<CrossCheck>::visit_next(visit);
        Pooled::<Drafted>::visit_next(visit);
        Pooled::<Draft>::visit_next(visit);
    }

    #[inline]
    pub(super) fn lend(&mut self) -> PooledWork<T> {
        self.0.pop().unwrap_or_else(Work::allocate)
    }

    #[inline]
    pub(super) fn take_back(&mut self, loan: &mut PooledWork<T>) {
        loan.reset();
        let spare = PooledWork(loan.0.take());
        if self.0.len() < MAX_SPARES {
            self.0.push(spare);
        }
    }
}

impl<T> Work<T> {
    #[cold]
    fn allocate() -> PooledWork<T> {
        PooledWork(Some(Box::new(Work {
            requests: Requests::default(),
            readings: LocalReads::default(),
            spent: 0,
            owes_state_hash: false,
            adoption: None,
            reviewing: false,
            permit: None,
            has_turned_away: false,
            backdate: None,
            until_finalized: 0,
            reported: None,
            buffers: Buffers::default(),
            spare_followers: Followers::default(),
        })))
    }

    /// Makes it equal to a new one, but for the capacity of its vectors.
    #[inline]
    fn reset(&mut self) {
        let Work {
            requests,
            readings,
            spent,
            owes_state_hash,
            adoption,
            reviewing,
            permit,
            has_turned_away,
            backdate,
            until_finalized,
            reported,
            buffers: _,
            spare_followers: _,
        } = self;
        requests.reset();
        readings.reset();
        (*spent, *owes_state_hash, *reviewing, *has_turned_away, *until_finalized) =
            Default::default();
        (*adoption, *permit, *backdate, *reported) = Default::default();
    }
}

impl<T> Hash for PooledWork<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.requests, &self.readings, self.spent, self.owes_state_hash).hash(state);
        (self.adoption.is_some(), &self.permit, self.reviewing).hash(state);
        (self.has_turned_away, self.backdate, self.until_finalized, self.reported).hash(state);
    }
}

impl<T> PooledWork<T> {
    pub(super) const NONE: PooledWork<T> = PooledWork(None);

    pub(super) fn get(&self) -> Option<&Work<T>> {
        self.0.as_deref()
    }
}

impl<T> Deref for PooledWork<T> {
    type Target = Work<T>;

    #[inline]
    fn deref(&self) -> &Work<T> {
        self.0.as_deref().expect("the member is awake")
    }
}

impl<T> DerefMut for PooledWork<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Work<T> {
        self.0.as_deref_mut().expect("the member is awake")
    }
}
