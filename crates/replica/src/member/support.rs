//! Has a pre-vote wait for every voter that is present, and not only for a majority.
//!
//! Raft needs no such rule while disks forget nothing. But a disk can lose its last syncs before any
//! peer has heard of them, and so go unnoticed. A write may then be left on one member alone, and the
//! other two must not elect a leader past it. In a failover the third is absent, so this costs nothing.

use crate::{Turn, consensus::Consensus};
use quillmark_model::{Envelope, Moment, ReplicaId};
use std::{mem, time::Duration};

/// A voter may be present and yet be unable to answer, or to win. After this, the next
/// attempt needs only a majority.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Support {
    /// Trial votes in this member's favour that Raft has not been shown, one for each voter at most.
    grants: Vec<Envelope>,
    since: Option<Moment>,
    was_refused: bool,
}

impl Support {
    /// A voter has a better log. Unless a majority has been counted already, it gets its time to
    /// win, but only once.
    pub(super) fn note_refusal(&mut self, now: Moment) {
        if !mem::replace(&mut self.was_refused, true) {
            self.since = Some(now);
        }
    }

    /// Takes a trial vote in this member's favour, and returns those that may now be counted.
    pub(super) fn add<T>(
        &mut self,
        grant: Envelope,
        consensus: &Consensus,
        turn: &Turn<'_, T>,
    ) -> Vec<Envelope> {
        let membership = consensus.membership();
        let is_for_now = consensus.is_on_trial() && grant.term == consensus.term() + 1;
        if !(is_for_now && membership.votes(grant.from)) {
            return Vec::new();
        }
        self.grants.retain(|earlier| earlier.from != grant.from && earlier.term == grant.term);
        self.grants.push(grant);
        let is_awaited = |id: ReplicaId| {
            let has_agreed = id == consensus.id() || self.grants.iter().any(|it| it.from == id);
            membership.votes(id) && turn.is_present(id) && !has_agreed
        };
        let is_patient = turn.now < *self.since.get_or_insert(turn.now) + PATIENCE;
        if is_patient && membership.members().any(is_awaited) {
            return Vec::new();
        }
        mem::take(&mut self.grants)
    }
}
