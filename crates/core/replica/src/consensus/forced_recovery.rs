//! The one step outside Raft: a survivor makes itself the only voter, on an operator's word.

use super::{Consensus, wire::to_raft_entry};
use quillmark_ledger::{Batch, Command, EntryHeader, Reconcile, Step};
use quillmark_model::{Membership, Position, Replicas};
use quillmark_proto::Request;

/// Makes a replica the only voter of its group. Its log must be the best of all the survivors'.
#[derive(Debug, Clone, Copy)]
pub struct ForcedRecovery {
    /// Where its log ended when they were compared.
    pub last: Position,
    /// Later than any survivor's term.
    pub term: u64,
}

impl ForcedRecovery {
    /// Beyond any term that elections can reach, and far below those that peers refuse to hear.
    pub const MAX_TERM: u64 = 1 << 60;
}

impl Consensus {
    /// Commits the whole log, and after it a membership of this replica alone. It does nothing if the
    /// log has changed since the operator compared it with the other survivors'. Returns
    /// whether it was done. The times are those for an entry of one write.
    pub(crate) fn revive(
        &mut self,
        ForcedRecovery { last, term }: ForcedRecovery,
        (unix_micros, header): (u64, EntryHeader),
    ) -> bool {
        let is_new_term = self.term() < term && term <= ForcedRecovery::MAX_TERM;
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
        let header = EntryHeader { agreed: self.state_hash(), ..header };
        let commands =
            self.reconciliation(unix_micros).into_iter().chain([Command::Configure(alone)]);
        let entries = (self.last_index() + 1..).zip(commands);
        let entries = Vec::from_iter(
            entries.map(|(index, it)| to_raft_entry(index, it.to_entry(term, header))),
        );
        self.with_library(|raft| {
            raft.become_follower(term, raft::INVALID_ID);
            raft.vote = raft.id;
            let last = raft.raft_log.append(&entries);
            raft.raft_log.commit_to(last);
        });
        true
    }

    /// The entry that has other groups' legs seen to, if the log ends in decisions that are not known to have committed.
    fn reconciliation(&self, unix_micros: u64) -> Option<Command> {
        let uncommitted =
            (self.committed() + 1..=self.last_index()).filter_map(|it| self.entry(it));
        let decides = |request: &Request| Step::of(request).is_some_and(|it| it.may_commit_alone());
        let first = uncommitted.filter_map(|it| Command::decode(&it)).find(|it| {
            matches!(&it.command, Command::Writes(batch) if batch.requests.iter().any(decides))
        })?;
        let begin =
            Step::Reconcile(Reconcile::Begin { after: first.header.time.saturating_sub(1) });
        Some(Command::Writes(Batch::new(unix_micros, vec![begin.to_request(<_>::default())])))
    }
}
