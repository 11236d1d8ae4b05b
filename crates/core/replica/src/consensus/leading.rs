//! What only a leader asks of the Raft library.

use super::{
    Consensus, engine::Engine, fast_path::Event, library, membership::decode_membership, wire,
};
use quillmark_ledger::{Command, EntryHeader};
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, Membership, Position, ReplicaId, Replicas,
};

/// A follower this few entries behind can be promoted or handed the lead without a long wait.
const NEARBY_ENTRIES: u64 = 16;

impl Consensus {
    /// The last entry that `follower` is known to hold durably.
    #[inline]
    pub(crate) fn matched(&self, follower: ReplicaId) -> u64 {
        self.engine.matched(follower)
    }

    /// The entry that the next append to `follower` would follow.
    #[inline]
    pub(crate) fn presumed_matched(&self, follower: ReplicaId) -> u64 {
        self.engine.next_for(follower) - 1
    }

    /// Whether `follower` needs entries that are no longer in memory.
    #[inline]
    pub(crate) fn is_beyond_reach(&self, follower: ReplicaId) -> bool {
        self.presumed_matched(follower) < self.engine.log().base.index
    }

    /// Takes what `follower` has acknowledged for no more than a guess, until it does so again.
    pub(crate) fn forget_matched(&mut self, follower: ReplicaId) {
        self.with_library(|raft| library::probe(raft, follower).matched = 0);
    }

    /// Counts on nothing that `member` has promised, beyond what is committed. A candidate gives up, since
    /// the library cannot forget a single vote.
    #[cold]
    pub(crate) fn forget_promises_of(&mut self, member: ReplicaId) {
        let (committed, is_member) =
            (self.committed(), self.membership().members().any(|it| it == member));
        if self.is_candidate() {
            self.stand_down();
        } else if self.is_leader() && is_member && self.matched(member) > committed {
            self.with_library(|raft| {
                let progress = library::probe(raft, member);
                (progress.matched, progress.next_idx) = (committed, committed + 1);
            });
        }
    }

    /// Whether all that `follower` has yet to acknowledge is in memory.
    #[inline]
    pub(crate) fn is_within_reach(&self, follower: ReplicaId) -> bool {
        self.matched(follower) >= self.engine.log().base.index
    }

    #[inline]
    pub(crate) fn is_nearby(&self, follower: ReplicaId) -> bool {
        let matched = self.matched(follower);
        matched >= self.engine.log().base.index && matched + NEARBY_ENTRIES >= self.last_index()
    }

    /// Tells `follower` who leads, and as much of the commit index as it is known to hold.
    pub(crate) fn notice(&self, follower: ReplicaId, settled: u64) -> Body {
        let held = self.engine.log().position(self.matched(follower)).unwrap_or_default();
        Body::Notice { held, commit: self.committed().min(held.index), settled }
    }

    /// An append that is accepted by any follower whom the entries in memory can bring up to date.
    /// It tells the commit index, since a quarantined follower goes by that in what it refuses.
    pub(crate) fn probe_of_reach(&self) -> Body {
        let previous = self.engine.log().base;
        Body::Append { previous, entries: <_>::default(), commit: self.committed(), settled: 0 }
    }

    /// `follower` has forgotten what it acknowledged, and now ends at `last`.
    pub(crate) fn rewind(&mut self, follower: ReplicaId, last: u64) {
        self.with_library(|raft| {
            let progress = library::probe(raft, follower);
            (progress.next_idx, progress.matched) = (last.min(progress.matched) + 1, 0);
        });
        self.resend(follower);
    }

    /// Stops building appends for `follower`, until it answers or they are resent.
    pub(crate) fn suspend(&mut self, follower: ReplicaId) {
        self.handle(Event::Suspend(follower));
    }

    /// The same, and takes back those of this turn.
    pub(crate) fn withhold_from(&mut self, follower: ReplicaId) {
        self.suspend(follower);
        self.messages().retain(|it| it.to != follower || !matches!(it.body, Body::Append { .. }));
    }

    /// Has the appends that begin a term take along what has been proposed since. They are probes, so the
    /// library would hold that back until they were answered, and a waiting client for a whole round.
    #[cold]
    pub(crate) fn rebuild_first_appends(&mut self) {
        if self.engine.term_at(self.last_index() - 1) != self.term() {
            return;
        }
        let is_append = |it: &mut Envelope| matches!(it.body, Body::Append { .. });
        let mut receivers =
            Replicas::from_iter(self.messages().extract_if(.., is_append).map(|it| it.to));
        receivers.sort_unstable();
        receivers.dedup();
        receivers.into_iter().for_each(|follower| self.resend(follower));
    }

    /// Assumes that everything unacknowledged was lost.
    pub(crate) fn resend(&mut self, follower: ReplicaId) {
        let is_intact = self.with_library(|raft| {
            library::probe(raft, follower).resume();
            raft.send_append(follower.0);
            let resent = raft.msgs.last().into_iter().flat_map(|message| message.entries.iter());
            resent.map(wire::from_raft_entry).all(|entry| Command::is_intact(&entry))
        });
        // No follower would ever take it. A restart reads it from the log again.
        assert!(is_intact, "an entry has been damaged in memory");
    }

    /// Until then a new leader knows neither the commit index nor the membership for sure.
    #[inline]
    pub(crate) fn has_committed_in_term(&self) -> bool {
        self.holds(Position { index: self.committed(), term: self.term() })
    }

    /// Returns the new entry's index.
    pub(crate) fn propose(&mut self, command: &Command) -> u64 {
        self.propose_at(command, EntryHeader::default())
    }

    /// The same, with a ledger time. It fills in the state hash.
    pub(crate) fn propose_at(&mut self, command: &Command, header: EntryHeader) -> u64 {
        assert!(self.is_leader(), "only a leader proposes");
        self.handle(Event::Propose(
            command.to_entry(self.term(), EntryHeader { agreed: self.state_hash(), ..header }),
        ));
        self.last_index()
    }

    /// Changes go one at a time, and only on top of a membership that is known to be the latest.
    pub(crate) fn may_reconfigure(&self) -> bool {
        let is_change = |index| {
            self.engine.log().get(index).is_none_or(|entry| entry.kind == EntryKind::Membership)
        };
        self.engine.term_at(self.applied()) == self.term()
            && !(self.handed() + 1..=self.last_index()).any(is_change)
    }

    /// Whether the membership is joint, or an entry that has yet to be applied will make it so.
    pub(crate) fn is_joint(&self) -> bool {
        let joins = |entry: &Entry| {
            entry.kind == EntryKind::Membership && !decode_membership(entry).outgoing.is_empty()
        };
        let mut stored = (self.handed() + 1..).map_while(|index| self.engine.log().get(index));
        !self.membership().outgoing.is_empty()
            || stored.any(joins)
            || self.engine.any_unwritten(joins)
    }

    /// Its ledger time keeps new voters from going back on a closed timestamp.
    pub(crate) fn propose_membership(&mut self, membership: &Membership, header: EntryHeader) {
        assert!(self.may_reconfigure(), "two membership changes at once");
        self.with_library(|_| ());
        self.propose_at(&Command::Configure(membership.clone()), header);
    }

    /// Asks a quorum to confirm that this replica still leads. Reusing a `round` within a term
    /// would let an old answer confirm a new read.
    pub(crate) fn confirm(&mut self, round: u64) {
        assert!(round != 0 && self.has_committed_in_term(), "the library would drop this round");
        self.handle(Event::Confirm(round));
    }

    /// Asks again, for the latest round and so for all.
    pub(crate) fn confirm_again(&mut self) {
        self.with_library(|raft| raft.ping());
    }

    #[inline]
    pub(crate) fn may_have_confirmed(&self) -> bool {
        !self.output.confirmed.is_empty() || !self.is_on_fast_path()
    }

    /// The rounds that have been confirmed.
    pub(crate) fn take_confirmed(&mut self) -> impl Iterator<Item = u64> {
        if let Engine::Library(raft) = &mut self.engine {
            let rounds =
                raft.read_states.drain(..).map(|it| wire::round_of_context(&it.request_ctx));
            self.output.confirmed.extend(rounds);
        }
        self.output.confirmed.drain(..)
    }

    /// The last committed entry, which is of this term once reads may begin.
    pub(crate) fn committed_position(&self) -> Position {
        Position { index: self.committed(), term: self.term() }
    }
}
