//! How a member whose copy is damaged gets a sound one, and stays the same replica.
//!
//! Its log and its votes are not in doubt, so it goes on voting. It stops taking entries, and tells
//! its leader that it has none, which brings a snapshot. It gives up its copy only for a snapshot that
//! has come as far, and keeps the entries beyond that, so it forgets nothing. To Raft, all this is no more than lost messages.

use crate::{
    Task, Turn,
    member::{Member, QuiescedState},
    writes::Writes,
};
use quillmark_model::{Body, Envelope, Moment, Position, StateHash, Urgency};
use std::{mem, time::Duration};

const ASK_INTERVAL: Duration = Duration::from_millis(250);

impl QuiescedState {
    /// For when the applier is about to lose them.
    pub(crate) fn forget_drafts(&mut self) {
        (self.cross_check, self.generation) = (None, self.generation.wrapping_add(1));
    }
}

impl<T> Member<T> {
    /// Its leader may have stored less, and can send no snapshot that has come as far until it hears this
    /// copy's state hash. A wrong guess matches no draft, and so does no harm.
    pub(crate) fn keep_salvaged(&mut self, state_hashes: Option<[StateHash; 2]>) {
        self.kept.salvaged = state_hashes.map(Box::new);
    }

    /// It may be quiesced.
    #[cold]
    pub(crate) fn quarantine(&mut self, turn: &mut Turn<'_, T>) {
        if !mem::replace(&mut self.kept.is_quarantined, true) {
            self.kept.forget_drafts();
            turn.hand_to_applier(Task::Quarantine);
        }
    }

    /// Puts its copy back in service, as a restart would. If that is still unfit, the applier says so.
    pub(crate) fn resume(&mut self, turn: &mut Turn<'_, T>) {
        if !mem::take(&mut self.kept.is_quarantined) {
            return;
        }
        turn.hand_to_applier(Task::Resume);
        self.review();
        // Its applier has passed on no order meanwhile. A leader keeps the lead and its count of failures,
        // or one whose copy stops again and again would never make way.
        self.kept.follower_snapshots = None;
        if self.consensus.is_leader() {
            self.kept.followers.probe_in_place_of_snapshots(&self.consensus, turn);
        }
    }

    /// Whether it takes no more entries. Unless it is overtaken, it must first have one of this term,
    /// or else its leader, who may need its help, could not commit the earlier ones.
    fn has_stopped(&self) -> bool {
        self.kept.is_quarantined && self.consensus.last().term == self.consensus.term()
    }

    /// Whether, besides, it knows all its entries to be committed.
    fn is_ready_for_snapshot(&self) -> bool {
        self.has_stopped() && self.consensus.committed() == self.consensus.last_index()
    }

    /// Whether a leader that has got as far as `commit` has a snapshot that covers this log already.
    /// The entries between would only take room, and may be far more than a full disk has.
    fn is_overtaken(&self, commit: u64) -> bool {
        self.kept.is_quarantined && commit > self.consensus.last_index()
    }

    /// Empties an append that this member, whose copy is quarantined, will not take.
    #[cold]
    pub(crate) fn hold_back(&self, envelope: &mut Envelope, turn: &mut Turn<'_, T>) {
        let Envelope { from, term, .. } = *envelope;
        let Body::Append { previous, commit, settled, .. } = envelope.body else { return };
        let has_stopped = self.has_stopped() && term == self.consensus.term();
        let is_overtaken =
            !has_stopped && term >= self.consensus.term() && self.is_overtaken(commit);
        if !has_stopped && !is_overtaken {
            return;
        }
        envelope.body = if is_overtaken || self.is_ready_for_snapshot() {
            let refusal = Body::AppendRejected { index: previous.index, hint: Position::default() };
            turn.send(self.id(), from, term, refusal, Urgency::Quiet);
            // It lacks entries, so its leader will send again, and no timer need repeat this.
            if is_overtaken {
                turn.send(self.id(), from, term, Body::Behind { last: 0 }, Urgency::Quiet);
            }
            Body::Notice { held: Position::default(), commit: 0, settled: 0 }
        } else {
            // Its last entry came from this very leader, so their logs agree up to there.
            Body::Append {
                previous: self.consensus.last(),
                entries: <_>::default(),
                commit,
                settled,
            }
        };
    }

    /// Asks for a snapshot if it needs one, and returns when to ask again. It must not overtake an
    /// acknowledgement, which would make the leader start over.
    pub(crate) fn ask_for_snapshot(
        &self,
        writes: &Writes,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        if !self.is_ready_for_snapshot() || !writes.is_idle() {
            return None;
        }
        let leader = self.kept.election.live_leader(turn.world)?;
        let (term, urgency) = (self.consensus.term(), self.kept.rate_limit.urgency(turn.now));
        turn.send(self.id(), leader, term, Body::Behind { last: 0 }, urgency);
        Some(turn.now + ASK_INTERVAL)
    }

    /// Whether a snapshot that ends at `position` should take the place of a damaged copy.
    pub(crate) fn is_repaired_by(&self, position: Position) -> bool {
        self.kept.is_quarantined && position.index >= self.consensus.agreed()
    }
}
