//! How many acknowledgements a leader needs before it is worth a turn.
//!
//! Of the three that a write brings, the second commits it and the third settles it. A draft that the leader
//! awaits from its applier counts as another. This decides only how soon mail is read, and so does not bear on safety.

use crate::member::Member;

impl<T> Member<T> {
    pub(crate) fn answers_needed(&self) -> u8 {
        if !self.is_awake() {
            // No client waits for it, but a move may.
            return u8::from(!self.consensus.membership().sealed);
        }
        if !self.only_replicates() || self.consensus.agreed() < self.consensus.handed() {
            return 1;
        }
        let (consensus, voters) = (&self.consensus, &self.consensus.membership().voters);
        if consensus.handed() == consensus.last_index() {
            return u8::from(self.work.requests.has_proposals());
        }
        let holders = voters.iter().filter(|&&id| consensus.matched(id) > consensus.handed());
        let acknowledgements = (voters.len() / 2 + 1).saturating_sub(holders.count());
        (acknowledgements as u8 + u8::from(self.drafted() <= consensus.handed())).max(1)
    }

    /// Whether it leads, has sent all that it has to everyone, and has nothing else to do.
    fn only_replicates(&self) -> bool {
        let (consensus, membership) = (&self.consensus, self.consensus.membership());
        let has_been_sent_all =
            |id| id == self.id() || consensus.presumed_matched(id) == consensus.last_index();
        consensus.is_leader()
            && self.work.requests.has_only_proposals()
            && membership.sealed
            && !self.kept.leader_transfer.is_under_way()
            && membership.members().all(has_been_sent_all)
    }
}
