//! How a leader orders a laggard's snapshot, and what it does when that has ended.

use super::{Laggard, Refill, Senders, Voice, Wait};
use crate::{Turn, consensus::Consensus};
use quillmark_model::{Ending, Moment, ReplicaId};
use std::mem;

impl Laggard {
    /// Takes the word of `sender` that its snapshot has ended, or else that it goes on.
    pub(in crate::member) fn note_snapshot_status<T>(
        &mut self,
        sender: ReplicaId,
        ending: Option<Ending>,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        let Some(senders) = self.awaiting(sender) else { return };
        let Some(ending) = ending else { return senders.reassure(turn.now) };
        self.end_snapshot(ending, consensus, turn);
        self.voice = Voice::Unheard;
    }

    /// For a condemned leader, which cannot send its copy. The follower may hold more than it is known to.
    pub(in crate::member) fn probe_in_place_of_snapshot<T>(
        &mut self,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        self.awaiting(consensus.id())?;
        Some(self.end_snapshot(Ending::Final, consensus, turn))
    }

    pub(super) fn resort_to_snapshot<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) {
        self.order_snapshot(consensus, turn);
        let (last, log_bytes) = (self.refill.take(), turn.budget.limits.group_log_bytes);
        self.refill = Some(Box::new(Refill::after(last, self.matched, log_bytes, turn.now)));
    }

    pub(super) fn order_snapshot<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) {
        let is_under_way = matches!(self.wait, Wait::Snapshot { .. });
        if !is_under_way && self.voice.may_be_silent(self.id, turn.world) {
            // This try does not count for a full disk.
            (self.voice, self.stalls) = (Voice::Probed, self.stalls.saturating_sub(1));
            self.probe(consensus, turn);
            return;
        }
        let is_urgent = self.blocks_group(consensus, turn);
        self.senders.get_or_insert_default().order((self.id, is_urgent), consensus, turn);
        self.wait = Wait::Snapshot { is_urgent };
    }

    /// A follower that asked for it may have put its copy back in service since, and only a probe shows that.
    pub(super) fn end_snapshot<T>(
        &mut self,
        ending: Ending,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Moment {
        if !self.senders.as_mut().is_some_and(|it| it.end(ending, consensus.id())) {
            return self.probe(consensus, turn);
        }
        // The wait grows once in each round of the senders, since the leader may be the only one that can.
        let retries = mem::take(&mut self.retries);
        let until = self.probe(consensus, turn);
        self.retries = self.retries.max(retries);
        until
    }

    /// Its senders, if it waits for a snapshot from this one.
    fn awaiting(&mut self, sender: ReplicaId) -> Option<&mut Senders> {
        let is_waiting = matches!(self.wait, Wait::Snapshot { .. });
        self.senders.as_deref_mut().filter(|it| is_waiting && it.is_chosen(sender))
    }
}
