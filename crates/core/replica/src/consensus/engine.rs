//! Whichever of the steady path and the library holds a member's state, and what can be read from both.

use super::{library, log::Log, spares::Machine, steady::Steady, wire};
use quillmark_model::{Entry, HardState, ReplicaId};
use raft::StateRole;
use std::mem;

#[expect(clippy::large_enum_variant, reason = "nearly every member that is awake is steady")]
pub(super) enum Engine {
    Steady(Steady),
    Library(Machine),
}

impl Engine {
    /// The library's state, which is rebuilt if need be, and stays until the member parks.
    pub(super) fn library(&mut self, handed: u64) -> &mut Machine {
        if let Engine::Steady(steady) = self {
            let taken = Steady { log: steady.log.take(), ..steady.clone() };
            *self = Engine::Library(library::rebuild(taken, handed));
        }
        let Engine::Library(raft) = self else { unreachable!("it has just been rebuilt") };
        raft
    }

    pub(super) fn id(&self) -> ReplicaId {
        match self {
            Engine::Steady(steady) => steady.id,
            Engine::Library(raft) => ReplicaId(raft.id),
        }
    }

    pub(super) fn role(&self) -> StateRole {
        match self {
            Engine::Steady(steady) if steady.is_leader() => StateRole::Leader,
            Engine::Steady(_) => StateRole::Follower,
            Engine::Library(raft) => raft.state,
        }
    }

    pub(super) fn hard_state(&self) -> HardState {
        match self {
            Engine::Steady(it) => HardState { commit: it.committed, ..it.log.hard_state },
            Engine::Library(raft) => {
                let vote = (raft.vote != raft::INVALID_ID).then_some(ReplicaId(raft.vote));
                HardState { term: raft.term, vote, commit: raft.raft_log.committed }
            }
        }
    }

    /// The entries that have been taken for the disk.
    pub(super) fn log(&self) -> &Log {
        match self {
            Engine::Steady(steady) => &steady.log,
            Engine::Library(raft) => raft.store(),
        }
    }

    pub(super) fn log_mut(&mut self) -> &mut Log {
        match self {
            Engine::Steady(steady) => &mut steady.log,
            Engine::Library(raft) => raft.mut_store(),
        }
    }

    pub(super) fn last_index(&self) -> u64 {
        match self {
            Engine::Steady(steady) => steady.last_index(),
            Engine::Library(raft) => raft.raft_log.last_index(),
        }
    }

    /// The term of the entry at `index`, or 0 if that is not known.
    pub(super) fn term_at(&self, index: u64) -> u64 {
        match self {
            Engine::Steady(steady) => steady.term_at(index).unwrap_or(0),
            Engine::Library(raft) => raft.raft_log.term(index).unwrap_or(0),
        }
    }

    /// The last entry that is durable here.
    pub(super) fn persisted(&self) -> u64 {
        match self {
            Engine::Steady(steady) => steady.persisted,
            Engine::Library(raft) => raft.raft_log.persisted,
        }
    }

    /// The index from which entries have yet to be taken for the disk.
    pub(super) fn first_unwritten(&self) -> u64 {
        match self {
            Engine::Steady(steady) => steady.log.last() + 1,
            Engine::Library(raft) => raft.raft_log.unstable.offset,
        }
    }

    /// One of those entries.
    pub(super) fn unwritten(&self, place: usize) -> Option<Entry> {
        match self {
            Engine::Steady(steady) => steady.unwritten.get(place).cloned(),
            Engine::Library(raft) => {
                raft.raft_log.unstable_entries().get(place).map(wire::from_raft_entry)
            }
        }
    }

    /// All of them. The caller adds them to the log.
    pub(super) fn take_unwritten(&mut self) -> Vec<Entry> {
        match self {
            Engine::Steady(steady) => mem::take(&mut steady.unwritten),
            Engine::Library(raft) => {
                let unstable = raft.raft_log.unstable_entries();
                let entries = unstable.iter().map(wire::from_raft_entry).collect();
                if let Some((index, term)) = unstable.last().map(|it| (it.index, it.term)) {
                    raft.raft_log.stable_entries(index, term);
                }
                entries
            }
        }
    }

    /// The last entry that a leader knows `member` to hold durably, and the next that it would send.
    pub(super) fn progress(&self, member: ReplicaId) -> (u64, u64) {
        match self {
            Engine::Steady(it) if member == it.id => (it.persisted, it.persisted + 1),
            Engine::Steady(steady) => {
                let (follower, next) = (steady.follower(member), steady.last_index() + 1);
                follower.map_or((0, next), |it| (it.matched, it.probe_at.unwrap_or(next)))
            }
            Engine::Library(raft) => {
                let progress = raft.prs().get(member.0).expect("a follower is a member");
                (progress.matched, progress.next_idx)
            }
        }
    }
}
