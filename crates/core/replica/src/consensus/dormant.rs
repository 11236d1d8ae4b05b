//! Raft between writes: only what is needed to go on.

use super::{
    Agreed, Consensus,
    engine::Engine,
    library,
    log::Log,
    spares,
    steady::{Follower, Followers, Output, Steady},
};
use crate::{Role, Status};
use quillmark_model::{Applied, Entry, HardState, LogSummary, Membership, Position, ReplicaId};

pub(crate) struct Dormant {
    id: ReplicaId,
    log: Log,
    handed: u64,
    agreed: Agreed,
    /// Empty unless leading. It lives in memory only: a leader that crashed may have forgotten
    /// entries that it had sent, and must not reuse their indexes.
    followers: Followers,
}

impl Dormant {
    /// A follower whose `entries`, all durable, come after `applied`.
    pub(crate) fn new(applied: Applied, mut hard_state: HardState, entries: Vec<Entry>) -> Dormant {
        let handed = applied.position.index;
        assert!(hard_state.term >= applied.position.term, "applied an entry from a later term");
        // The commit index is written only along with something else, so it may lag.
        hard_state.commit = hard_state.commit.max(handed);
        let receipt = quillmark_ledger::receipt_of(&applied).ok().flatten();
        let agreed = Agreed { index: handed, receipt };
        let mut log = Log::new(applied.position, hard_state, applied.membership);
        log.append(handed + 1, entries);
        Dormant { id: applied.replica, log, handed, agreed, followers: Followers::new() }
    }

    pub(crate) fn lead_bootstrap_term(&mut self) {
        let matched = Position::BOOTSTRAP.index;
        let others = self.log.membership.members().filter(|&id| id != self.id);
        self.followers = others
            .map(|id| Follower { id, matched, probe_at: None, is_suspended: false })
            .collect();
    }

    pub(crate) fn id(&self) -> ReplicaId {
        self.id
    }

    pub(crate) fn status(&self) -> Status {
        let role = match self.log.membership.votes(self.id) {
            _ if !self.followers.is_empty() => Role::Leader,
            true => Role::Follower,
            false => Role::Learner,
        };
        Status { id: Some(self.id), role, term: self.log.hard_state.term, applied: self.handed }
    }

    pub(crate) fn membership(&self) -> &Membership {
        &self.log.membership
    }

    /// Whether it knows of committed entries that it has not taken up.
    pub(crate) fn has_unapplied(&self) -> bool {
        self.handed < self.log.hard_state.commit
    }

    pub(crate) fn last(&self) -> Position {
        self.log.position(self.log.last()).expect("a log knows its end")
    }

    pub(crate) fn entry(&self, index: u64) -> Option<Entry> {
        self.log.get(index).cloned()
    }

    pub(crate) fn summary(&self) -> LogSummary {
        self.log.summary(self.id, self.handed)
    }

    /// Moves on to `term` if it is behind, and spends any vote that it has in that term on itself.
    /// That needs no write, since the next boot will be given a floor of its own.
    pub(crate) fn abstain_through(&mut self, term: u64) {
        let state = &mut self.log.hard_state;
        if state.term < term {
            (state.term, state.vote) = (term, None);
            // The first leader leads from the start, but only the bootstrap term.
            self.followers.clear();
        }
        if state.term == term {
            state.vote.get_or_insert(self.id);
        }
    }

    pub(crate) fn wake(self) -> Consensus {
        let Dormant { id, log, handed, agreed, followers } = self;
        let (committed, persisted) = (log.hard_state.commit, log.last());
        let (unwritten, leader, unconfirmed) = Default::default();
        let engine = Engine::Steady(Steady {
            id,
            log,
            unwritten,
            committed,
            persisted,
            leader,
            followers,
            unconfirmed,
        });
        Consensus {
            marks: engine.marks(),
            engine,
            output: Output::default(),
            is_compared: false,
            was_reconfigured: false,
            handed,
            agreed,
        }
    }
}

impl Consensus {
    /// Only for a replica with nothing left to write, send or confirm.
    pub(crate) fn park(mut self) -> Dormant {
        let (id, hard_state, last) = (self.id(), self.hard_state(), self.last_index());
        assert!(self.take_messages(0, 0).next().is_none() && self.marks.first_unwritten > last);
        assert_eq!(self.marks.persisted, last, "parked with a write outstanding");
        let (mut log, followers) = match self.engine {
            Engine::Steady(Steady { log, mut followers, .. }) => {
                for it in &mut followers {
                    let next = it.probe_at.unwrap_or(it.matched + 1);
                    (it.probe_at, it.is_suspended) = ((it.matched < last).then_some(next), false);
                }
                (log, followers)
            }
            Engine::Library(mut raft) => {
                let followers = library::followers(&raft);
                let parts = (raft.mut_store().take(), followers);
                if !self.was_reconfigured {
                    spares::keep(raft);
                }
                parts
            }
        };
        log.hard_state = hard_state;
        log.shrink();
        Dormant { id, log, handed: self.handed, agreed: self.agreed, followers }
    }
}
