//! How a leader orders a lagging follower's snapshot, and what it does when that has ended.

use super::{CatchUpThrottle, LaggingFollower, SnapshotReadiness, SnapshotSenders, Wait};
use crate::{Turn, consensus::Consensus};
use quillmark_model::{Ending, Moment, ReplicaId};
use std::mem;

impl LaggingFollower {
    /// Takes the word of `sender` that its snapshot has ended, or else that it goes on.
    pub(crate) fn note_snapshot_status<T>(
        &mut self,
        sender: ReplicaId,
        ending: Option<Ending>,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        let Some(senders) = self.awaiting(sender) else { return };
        let Some(ending) = ending else { return senders.reassure(turn.now) };
        self.end_snapshot(ending, consensus, turn);
        self.snapshot_readiness = SnapshotReadiness::Unheard;
    }

    /// For a quarantined leader, which cannot send its copy. The follower may hold more than it is
    /// known to.
    pub(crate) fn probe_in_place_of_snapshot<T>(
        &mut self,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        self.awaiting(consensus.id())?;
        Some(self.end_snapshot(Ending::Final, consensus, turn))
    }

    pub(super) fn resort_to_snapshot<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) {
        self.order_snapshot(consensus, turn);
        let (last, log_bytes) = (self.throttle.take(), turn.budget.limits.group_log_bytes);
        self.throttle =
            Some(Box::new(CatchUpThrottle::after(last, self.matched, log_bytes, turn.now)));
    }

    pub(super) fn order_snapshot<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) {
        let is_under_way = matches!(self.wait, Wait::Snapshot { .. });
        if !is_under_way && self.snapshot_readiness.may_be_silent(self.id, turn.world) {
            // This try does not count for a full disk.
            (self.snapshot_readiness, self.stalls) =
                (SnapshotReadiness::Probed, self.stalls.saturating_sub(1));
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
    fn awaiting(&mut self, sender: ReplicaId) -> Option<&mut SnapshotSenders> {
        let is_waiting = matches!(self.wait, Wait::Snapshot { .. });
        self.senders.as_deref_mut().filter(|it| is_waiting && it.is_chosen(sender))
    }
}
