//! The one step outside Raft: a survivor makes itself the only voter, on an operator's word.

use super::{Consensus, wire::to_raft_entry};
use crate::Revival;
use quillmark_ledger::{Command, Heading};
use quillmark_model::{Membership, Replicas};

impl Consensus {
    /// Commits the whole log, and after it a membership of this replica alone. It does nothing if the
    /// log has changed since the operator compared it with the other survivors'. Returns
    /// whether it was done.
    pub(crate) fn revive(&mut self, Revival { last, term }: Revival, heading: Heading) -> bool {
        let is_new_term = self.term() < term && term <= Revival::MAX_TERM;
        if self.last() != last || !is_new_term || self.has_unwritten() {
            return false;
        }
        let latest = self.summary().latest;
        let alone = Membership {
            voters: [self.id()][..].into(),
            outgoing: Replicas::new(),
            learners: Replicas::new(),
            sealed: false,
            newest_voter: latest.newest_voter.max(self.id().version()),
            ..latest
        };
        let entry =
            Command::Configure(alone).to_entry(term, Heading { agreed: self.receipt(), ..heading });
        let index = self.last_index() + 1;
        self.with_library(|raft| {
            raft.become_follower(term, raft::INVALID_ID);
            raft.vote = raft.id;
            raft.raft_log.append(&[to_raft_entry(index, entry)]);
            raft.raft_log.commit_to(index);
        });
        true
    }
}
