//! Whichever of the fast path and the library holds a member's state, and what can be read from
//! both.

use super::{fast_path::FastPath, library, log::Log, spares::Machine};
use quillmark_model::{Entries, Entry, HardState, Position, ReplicaId};
use raft::StateRole;
use std::mem;

#[expect(clippy::large_enum_variant, reason = "nearly every member is steady")]
pub(super) enum Engine {
    Fast(FastPath),
    Library(Machine),
}

/// What a turn asks of Raft dozens of times. It is copied from the engine after each change, so that
/// no reader has to find out which engine there is.
#[derive(Clone, Copy, Hash)]
pub(super) struct Marks {
    pub(super) id: ReplicaId,
    pub(super) is_leader: bool,
    pub(super) term: u64,
    pub(super) last: Position,
    pub(super) committed: u64,
    /// The last entry that is durable here.
    pub(super) persisted: u64,
    /// The index from which entries have yet to be taken for the disk.
    pub(super) first_unwritten: u64,
}

impl Engine {
    #[inline(never)]
    pub(super) fn marks(&self) -> Marks {
        match self {
            Engine::Fast(fast) => Marks {
                id: fast.id,
                is_leader: fast.is_leader(),
                term: fast.term(),
                last: fast.last(),
                committed: fast.committed,
                persisted: fast.persisted,
                first_unwritten: fast.log.last() + 1,
            },
            Engine::Library(raft) => library::marks(raft),
        }
    }

    /// The library's state, which is rebuilt if need be, and stays until the member quiesces.
    #[cold]
    pub(super) fn library(&mut self, handed: u64) -> &mut Machine {
        if let Engine::Fast(fast) = self {
            let taken = FastPath { log: fast.log.take(), ..fast.clone() };
            *self = Engine::Library(library::rebuild(taken, handed));
        }
        let Engine::Library(raft) = self else { unreachable!("it has just been rebuilt") };
        raft
    }

    #[inline]
    pub(super) fn role(&self) -> StateRole {
        match self {
            Engine::Fast(fast) if fast.is_leader() => StateRole::Leader,
            Engine::Fast(_) => StateRole::Follower,
            Engine::Library(raft) => raft.state,
        }
    }

    #[inline]
    pub(super) fn hard_state(&self) -> HardState {
        match self {
            Engine::Fast(it) => HardState { commit: it.committed, ..it.log.hard_state },
            Engine::Library(raft) => {
                let vote = (raft.vote != raft::INVALID_ID).then_some(ReplicaId(raft.vote));
                HardState { term: raft.term, vote, commit: raft.raft_log.committed }
            }
        }
    }

    /// The entries that have been taken for the disk.
    #[inline]
    pub(super) fn log(&self) -> &Log {
        match self {
            Engine::Fast(fast) => &fast.log,
            Engine::Library(raft) => raft.store(),
        }
    }

    #[inline]
    pub(super) fn log_mut(&mut self) -> &mut Log {
        match self {
            Engine::Fast(fast) => &mut fast.log,
            Engine::Library(raft) => raft.mut_store(),
        }
    }

    /// The term of the entry at `index`, or 0 if that is not known.
    pub(super) fn term_at(&self, index: u64) -> u64 {
        match self {
            Engine::Fast(fast) => fast.term_at(index).unwrap_or(0),
            Engine::Library(raft) => library::term_at(raft, index),
        }
    }

    /// One of the entries that have yet to be taken for the disk.
    pub(super) fn unwritten(&self, place: usize) -> Option<Entry> {
        match self {
            Engine::Fast(fast) => fast.unwritten.get(place).cloned(),
            Engine::Library(raft) => library::unwritten(raft, place),
        }
    }

    #[inline]
    pub(super) fn any_unwritten(&self, is_it: impl Fn(&Entry) -> bool) -> bool {
        match self {
            Engine::Fast(fast) => fast.unwritten.iter().any(is_it),
            Engine::Library(raft) => library::any_unwritten(raft, &is_it),
        }
    }

    /// All of them. The caller adds them to the log.
    #[inline]
    pub(super) fn take_unwritten(&mut self) -> Entries {
        match self {
            Engine::Fast(fast) => mem::take(&mut fast.unwritten),
            Engine::Library(raft) => library::take_unwritten(raft),
        }
    }

    /// The last entry that a leader knows `member` to hold durably.
    pub(super) fn matched(&self, member: ReplicaId) -> u64 {
        match self {
            Engine::Fast(it) if member == it.id => it.persisted,
            Engine::Fast(fast) => fast.follower(member).map_or(0, |it| it.matched),
            Engine::Library(raft) => library::progress(raft, member).0,
        }
    }

    /// The next entry that it would send.
    pub(super) fn next_for(&self, member: ReplicaId) -> u64 {
        match self {
            Engine::Fast(it) if member == it.id => it.persisted + 1,
            Engine::Fast(fast) => {
                let probe_at = fast.follower(member).and_then(|it| it.probe_at);
                probe_at.unwrap_or_else(|| fast.last_index() + 1)
            }
            Engine::Library(raft) => library::progress(raft, member).1,
        }
    }
}
