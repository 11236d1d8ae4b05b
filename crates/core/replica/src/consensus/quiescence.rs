//! Quiescence: between writes, Raft's state stays on the fast path and holds only what it needs to
//! go on.

use super::{
    Agreed, Consensus,
    engine::Engine,
    fast_path::{FastPath, Follower, Followers, Output},
    library,
    log::Log,
    spares,
};
use quillmark_model::{Applied, Entry, Envelope, HardState, Position, Visit};
use std::{collections::VecDeque, mem};

/// Empty vectors that a member borrows while it is awake.
#[derive(Default)]
pub(crate) struct Buffers {
    entries: VecDeque<Entry>,
    messages: Vec<Envelope>,
}

impl Buffers {
    pub(crate) fn visit_room(&self, visit: &impl Visit) {
        visit.visit_room(self.entries.as_slices().0, 1);
        visit.visit_room(&self.messages, 1);
    }
}

/// A vector that has grown beyond this is freed, and not lent again.
pub(crate) const MAX_LENT_ITEMS: usize = 8;

impl Consensus {
    /// A quiesced follower whose `entries`, all durable, come after `applied`.
    pub(crate) fn new(
        applied: Applied,
        mut hard_state: HardState,
        entries: impl IntoIterator<Item = Entry>,
    ) -> Consensus {
        let handed = applied.position.index;
        assert!(hard_state.term >= applied.position.term, "applied an entry from a later term");
        // The commit index is written only along with something else, so it may lag.
        hard_state.commit = hard_state.commit.max(handed);
        let state_hash = quillmark_ledger::state_hash_of(&applied).ok().flatten();
        let mut log = Log::new(applied.position, hard_state, applied.membership);
        log.append(handed + 1, entries);
        let engine = Engine::Fast(FastPath::new(applied.replica, log, Followers::new()));
        Consensus {
            marks: engine.marks(),
            engine,
            output: Output::default(),
            is_compared: false,
            was_reconfigured: false,
            handed,
            agreed: Agreed { index: handed, state_hash },
        }
    }

    pub(crate) fn lead_bootstrap_term(&mut self) {
        self.while_quiesced(|fast| {
            let matched = Position::BOOTSTRAP.index;
            let others = fast.log.membership.members().filter(|&id| id != fast.id);
            fast.followers = others
                .map(|id| Follower { id, matched, probe_at: None, is_suspended: false })
                .collect();
        });
    }

    /// Moves on to `term` if it is behind, and spends any vote that it has in that term on itself.
    /// That needs no write, since the next incarnation will be given a peer log position of its
    /// own.
    pub(crate) fn abstain_through(&mut self, term: u64) {
        self.while_quiesced(|fast| {
            let state = &mut fast.log.hard_state;
            if state.term < term {
                (state.term, state.vote) = (term, None);
                // The first leader leads from the start, but only the bootstrap term.
                fast.followers.clear();
            }
            if state.term == term {
                state.vote.get_or_insert(fast.id);
            }
        });
    }

    fn while_quiesced(&mut self, change: impl FnOnce(&mut FastPath)) {
        let Engine::Fast(fast) = &mut self.engine else { panic!("it is not quiesced") };
        change(fast);
        self.marks = self.engine.marks();
    }

    #[inline]
    pub(crate) fn wake(&mut self, buffers: &mut Buffers) {
        mem::swap(&mut self.output.messages, &mut buffers.messages);
        self.engine.log_mut().borrow_buffer(&mut buffers.entries);
    }

    /// Only for a replica with nothing left to write, send or confirm.
    pub(crate) fn quiesce(&mut self, buffers: &mut Buffers) {
        let last = self.last_index();
        assert!(self.output.messages.is_empty() && self.marks.first_unwritten > last);
        assert_eq!(self.marks.persisted, last, "quiesced with a write outstanding");
        match &mut self.engine {
            Engine::Fast(fast) => {
                for it in &mut fast.followers {
                    let next = it.probe_at.unwrap_or(it.matched + 1);
                    (it.probe_at, it.is_suspended) = ((it.matched < last).then_some(next), false);
                }
                (fast.log.hard_state.commit, fast.leader) = (fast.committed, None);
                fast.unconfirmed = <_>::default();
            }
            Engine::Library(_) => self.leave_library(),
        }
        self.output.confirmed = <_>::default();
        mem::swap(&mut self.output.messages, &mut buffers.messages);
        if buffers.messages.capacity() > MAX_LENT_ITEMS {
            buffers.messages = Vec::new();
        }
        self.engine.log_mut().return_buffer(&mut buffers.entries);
    }

    #[cold]
    fn leave_library(&mut self) {
        self.take_library_messages();
        assert!(self.output.messages.is_empty());
        let (id, hard_state) = (self.id(), self.hard_state());
        let raft = self.engine.library(self.handed);
        let (followers, mut log) = (library::followers(raft), raft.mut_store().take());
        log.hard_state = hard_state;
        let fast = Engine::Fast(FastPath::new(id, log, followers));
        if let Engine::Library(raft) = mem::replace(&mut self.engine, fast)
            && !mem::take(&mut self.was_reconfigured)
        {
            spares::keep(raft);
        }
        self.marks = self.engine.marks();
    }
}
