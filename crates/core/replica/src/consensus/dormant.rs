//! Raft between writes: only what is needed to rebuild the library's state.

use super::{
    Agreed, Consensus,
    log::Log,
    spares::{self, Machine},
};
use crate::{Role, Status};
use quillmark_model::{Applied, Entry, HardState, LogSummary, Membership, Position, ReplicaId};
use raft::{Config, Raft, StateRole};
use smallvec::SmallVec;
use std::mem;

const APPEND_BYTES: u64 = 64 << 10;
const APPENDS_IN_FLIGHT: usize = 32;

thread_local! {
    /// One per thread, because every rebuild clones it and the workers would fight over its count.
    static SILENCE: slog::Logger = slog::Logger::root(slog::Discard, slog::o!());
}

pub(crate) struct Dormant {
    id: ReplicaId,
    log: Log,
    handed: u64,
    agreed: Agreed,
    /// Empty unless leading. It lives in memory only: a leader that crashed may have forgotten
    /// entries that it had sent, and must not reuse their indexes.
    followers: SmallVec<[Follower; 2]>,
}

struct Follower {
    id: ReplicaId,
    matched: u64,
    next: u64,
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
        Dormant { id: applied.replica, log, handed, agreed, followers: SmallVec::new() }
    }

    pub(crate) fn lead_bootstrap_term(&mut self) {
        let matched = Position::BOOTSTRAP.index;
        let others = self.log.membership.members().filter(|&id| id != self.id);
        self.followers = others.map(|id| Follower { id, matched, next: matched + 1 }).collect();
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
        let last = self.log.last();
        let mut raft = match spares::take(self.id, &self.log.membership) {
            Some(mut spare) => {
                spares::reset(&mut spare, self.log, self.handed);
                spare
            }
            None => build(self.id, self.log, self.handed),
        };
        if !self.followers.is_empty() {
            (raft.state, raft.leader_id) = (StateRole::Leader, self.id.0);
            let own = Follower { id: self.id, matched: last, next: last + 1 };
            for Follower { id, matched, next } in self.followers.into_iter().chain([own]) {
                let progress = raft.mut_prs().get_mut(id.0).expect("a follower is a member");
                (progress.matched, progress.next_idx) = (matched, next);
                if matched == last {
                    progress.become_replicate();
                }
            }
        }
        Consensus { raft, was_reconfigured: false, handed: self.handed, agreed: self.agreed }
    }
}

pub(super) fn build(id: ReplicaId, log: Log, applied: u64) -> Machine {
    // `batch_append` stays off: with it the library has committed an entry held by one replica.
    let config = Config {
        id: id.0,
        applied,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: APPEND_BYTES,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        ..Config::default()
    };
    let built = SILENCE.with(|logger| Raft::new(&config, log, logger));
    Box::new(built.expect("a stored membership is valid"))
}

impl Consensus {
    /// Only for a replica with nothing left to write, send or confirm.
    pub(crate) fn park(mut self) -> Dormant {
        assert!(self.raft.msgs.is_empty() && self.raft.raft_log.unstable_entries().is_empty());
        assert_eq!(
            self.raft.raft_log.persisted,
            self.last_index(),
            "parked with a write outstanding"
        );
        let (id, handed, hard_state) = (self.id(), self.handed(), self.hard_state());
        let mut followers = SmallVec::new();
        if self.is_leader() {
            followers.extend(self.raft.prs().iter().filter(|(peer, _)| **peer != id.0).map(
                |(&peer, progress)| {
                    let replicating = progress.state == raft::ProgressState::Replicate;
                    let next = if replicating { progress.matched + 1 } else { progress.next_idx };
                    Follower { id: ReplicaId(peer), matched: progress.matched, next }
                },
            ));
        }
        // The library has no way to give its storage back, so it is left an empty one.
        let empty = Log::new(Position::default(), hard_state, self.membership().clone());
        let mut log = mem::replace(self.raft.mut_store(), empty);
        log.hard_state = hard_state;
        log.shrink();
        if !self.was_reconfigured {
            spares::keep(self.raft);
        }
        Dormant { id, log, handed, agreed: self.agreed, followers }
    }
}
