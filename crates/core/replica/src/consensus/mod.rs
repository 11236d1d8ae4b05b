//! Raft: our own fast path for the usual case, and the library raft-rs for all else.
//!
//! Nothing outside this module names the library. It is never ticked: the parts of a member
//! explicitly ask for everything that a tick would do.

mod comparison;
mod engine;
mod fast_path;
mod forced_recovery;
mod leading;
mod library;
mod log;
mod membership;
mod quiescence;
mod spares;
mod wire;

pub use forced_recovery::ForcedRecovery;
pub use log::memory_of;
pub use membership::is_loadable;
pub(crate) use quiescence::{Buffers, MAX_LENT_ITEMS};

use crate::{Role, Status, Visit, budget::LogBytes};
use engine::{Engine, Marks};
use fast_path::{Event, Output};
use membership::decode_membership;
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, Excerpt, HardState, LogSummary, Membership, Position,
    ReplicaId, StateHash, Tail,
};
use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use std::hash::{Hash, Hasher};

/// How many entries a leader may apply that its followers hold durably and it does not yet.
const MAX_AHEAD_OF_DISK: u64 = 64;
/// How many appends a follower may leave unanswered.
const APPENDS_IN_FLIGHT: usize = 32;

/// Which code runs Raft.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Path {
    /// The fast path wherever it can, and otherwise the library. A node takes this.
    Fast,
    /// The same, and each fast step panics unless the library would have done just that. The
    /// concerns that a member would skip run too, and panic if they do anything.
    Compared,
    /// The library.
    Library,
}

pub(crate) struct Consensus {
    marks: Marks,
    engine: Engine,
    /// Of the fast path. It comes before the library's.
    output: Output,
    is_compared: bool,
    /// Whether the library's membership has changed since it woke.
    was_reconfigured: bool,
    /// The library's own applied index may not pass what is durable here, and so can lag this.
    handed: u64,
    agreed: Agreed,
}

/// The last entry that is committed, and whose result a second copy has worked out too.
#[derive(Clone, Copy, Hash)]
struct Agreed {
    index: u64,
    state_hash: Option<StateHash>,
}

impl Hash for Consensus {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (role, log) = (self.engine.role() as u8, self.engine.log());
        (self.marks, self.handed, self.agreed, role, self.is_on_fast_path(), log.base).hash(state);
        (self.output.messages.len(), self.output.confirmed.len()).hash(state);
    }
}

impl Consensus {
    #[inline]
    pub(crate) fn take_path(&mut self, path: Path) {
        self.is_compared = path == Path::Compared;
        if path == Path::Library {
            self.with_library(|_| ());
        }
    }

    /// Whether it has done without the library since it woke.
    #[inline]
    pub(crate) fn is_on_fast_path(&self) -> bool {
        matches!(self.engine, Engine::Fast(_))
    }

    /// Whether it has heard from its leader since it woke, and nothing unusual.
    #[inline]
    pub(crate) fn follows_steadily(&self) -> bool {
        matches!(&self.engine, Engine::Fast(fast) if fast.leader.is_some())
    }

    pub(crate) fn visit_memory(&self, pointers: usize, visit: &impl Visit) {
        let log = self.engine.log();
        match (log.get(log.last()), pointers) {
            (Some(entry), 1) => visit.visit(entry),
            // Its header, and the count of its references.
            (Some(entry), 2) => visit.visit(&entry.data[..entry.data.len().min(32)]),
            _ => {}
        }
    }

    /// Leaves the fast path, and has the library do `work`.
    #[cold]
    fn with_library<R>(&mut self, work: impl FnOnce(&mut spares::Machine) -> R) -> R {
        let result = work(self.engine.library(self.handed));
        self.marks = self.engine.marks();
        result
    }

    /// Each caller has one kind of event, and is left with only the code for that.
    #[inline(always)]
    fn handle(&mut self, event: Event<'_>) {
        match &mut self.engine {
            Engine::Fast(fast) if fast.knows(&event) => {
                if self.is_compared {
                    comparison::compare(fast, self.handed, event.clone());
                }
                fast.handle(event, &mut self.output);
                self.marks = self.engine.marks();
            }
            _ => self.with_library(move |raft| library::handle(raft, event)),
        }
    }

    #[inline]
    pub(crate) fn id(&self) -> ReplicaId {
        self.marks.id
    }

    #[inline]
    pub(crate) fn term(&self) -> u64 {
        self.marks.term
    }

    #[inline]
    pub(crate) fn hard_state(&self) -> HardState {
        self.engine.hard_state()
    }

    /// As of the last entry that has been [handed](Self::handed) on.
    #[inline]
    pub(crate) fn membership(&self) -> &Membership {
        &self.engine.log().membership
    }

    #[inline]
    pub(crate) fn is_leader(&self) -> bool {
        self.marks.is_leader
    }

    /// Whether it is asking for real votes.
    #[inline]
    pub(crate) fn is_candidate(&self) -> bool {
        self.engine.role() == StateRole::Candidate
    }

    /// Whether it is asking for votes, real or pre-vote.
    #[inline]
    pub(crate) fn is_campaigning(&self) -> bool {
        matches!(self.engine.role(), StateRole::PreCandidate | StateRole::Candidate)
    }

    #[inline]
    pub(crate) fn last(&self) -> Position {
        self.marks.last
    }

    #[inline]
    pub(crate) fn last_index(&self) -> u64 {
        self.marks.last.index
    }

    #[inline]
    pub(crate) fn committed(&self) -> u64 {
        self.marks.committed
    }

    /// The last committed entry that has been handed on, to take effect and to be stored once agreed.
    #[inline]
    pub(crate) fn handed(&self) -> u64 {
        self.handed
    }

    /// The last of those that is agreed, and so has been sent to the store.
    #[inline]
    pub(crate) fn agreed(&self) -> u64 {
        self.agreed.index
    }

    /// Its state hash.
    #[inline]
    pub(crate) fn state_hash(&self) -> Option<StateHash> {
        self.agreed.state_hash
    }

    #[inline]
    pub(crate) fn agree(&mut self, index: u64, state_hash: Option<StateHash>) {
        assert!(index <= self.handed, "only what is committed is stored");
        self.agreed = Agreed { index, state_hash };
    }

    /// The last agreed entry that is also durable here. Later ones stay in memory, since no snapshot has them.
    #[inline]
    pub(crate) fn secured(&self) -> u64 {
        self.marks.persisted.min(self.agreed())
    }

    /// Whether every entry is committed, and durable here.
    #[inline]
    pub(crate) fn is_all_handed(&self) -> bool {
        self.applied() == self.last_index()
    }

    /// Whether an entry has yet to be taken for the disk, and is not known to be committed.
    #[inline]
    pub(crate) fn is_fresh(&self, index: u64) -> bool {
        index >= self.marks.first_unwritten && index > self.committed()
    }

    /// An entry that is in memory, whether or not it has been taken for the disk.
    pub(crate) fn entry(&self, index: u64) -> Option<Entry> {
        match index.checked_sub(self.marks.first_unwritten) {
            Some(place) => self.engine.unwritten(place as usize),
            None => self.engine.log().get(index).cloned(),
        }
    }

    #[inline]
    pub(crate) fn holds(&self, position: Position) -> bool {
        position == self.last()
            || position.index < self.last_index()
                && self.engine.term_at(position.index) == position.term
    }

    /// Whether the log reaches `position`, which a present leader has, and agrees with it so far.
    #[inline]
    pub(crate) fn reaches(&self, position: Position) -> bool {
        position.index <= self.committed() || self.holds(position)
    }

    /// Whether this log is better than one that ends at `last`.
    pub(crate) fn is_ahead_of(&self, last: Position) -> bool {
        last.is_behind(self.last())
    }

    /// The applier has been through the entries up to `drafted`.
    #[inline]
    pub(crate) fn log_bytes(&self, drafted: u64) -> LogBytes {
        let log = self.engine.log();
        let retained = log.bytes_through(self.secured());
        let undrafted = log.bytes - log.bytes_through(drafted);
        LogBytes { pending: log.bytes - retained, retained, undrafted, ..LogBytes::default() }
    }

    #[inline]
    pub(crate) fn status(&self) -> Status {
        let role = match self.is_leader() {
            true => Role::Leader,
            false if self.is_campaigning() => Role::Candidate,
            false if self.membership().votes(self.id()) => Role::Follower,
            false => Role::Learner,
        };
        Status { id: Some(self.id()), role, term: self.term(), applied: self.handed() }
    }

    /// Only between turns, when all that is new has been taken for the disk.
    pub(crate) fn summary(&self) -> LogSummary {
        self.engine.log().summary(self.id(), self.handed)
    }

    /// Whether a correct peer could have sent this.
    pub(crate) fn is_plausible(&self, envelope: &Envelope) -> bool {
        // Votes are asked for only once the log and the term are durable. The library panics if it wins sooner.
        let unasked = matches!(envelope.body, Body::Vote { pre_vote: false, granted: true, .. })
            && (self.marks.persisted < self.last_index()
                || self.engine.log().hard_state.term < self.term());
        !unasked && wire::is_plausible(envelope, self.last_index(), self.term())
    }

    /// Handles a plausible message.
    #[inline]
    pub(crate) fn step(&mut self, envelope: &Envelope) {
        self.handle(Event::Message(envelope));
    }

    /// Starts a pre-vote.
    pub(crate) fn campaign(&mut self) {
        self.with_library(|raft| {
            // The library would let a learner win.
            assert!(raft.promotable(), "only a voter may campaign");
            let message = Message { msg_type: MessageType::MsgHup, ..Message::default() };
            raft.step(message).expect("only proposals can be refused");
        });
    }

    /// Stops leading or campaigning.
    pub(crate) fn stand_down(&mut self) {
        self.with_library(|raft| {
            let term = raft.term;
            raft.become_follower(term, raft::INVALID_ID);
        });
    }

    pub(crate) fn persisted(&mut self, last: Position) {
        self.handle(Event::Persisted(last));
        self.secure();
    }

    /// Whether the next entry to apply is a committed membership that takes this member's vote.
    #[inline]
    pub(crate) fn is_losing_vote(&self) -> bool {
        self.handed < self.committed() && self.next_takes_vote()
    }

    fn next_takes_vote(&self) -> bool {
        let next = self.engine.log().get(self.handed + 1);
        next.is_some_and(|entry| {
            entry.kind == EntryKind::Membership
                && self.membership().votes(self.id())
                && !decode_membership(entry).votes(self.id())
        })
    }

    /// The next committed entry that may be applied. A membership takes effect at once.
    ///
    /// Any majority will do, so a leader whose disk is busy need not hold up its clients: it applies
    /// requests once both followers have them. All else waits until it is durable here.
    #[inline]
    pub(crate) fn hand_next(&mut self) -> Option<(u64, &Entry)> {
        let index = self.handed() + 1;
        let persisted = self.marks.persisted;
        let ahead = if self.is_leader() { MAX_AHEAD_OF_DISK } else { 0 };
        if index > self.committed().min(persisted + ahead) {
            return None;
        }
        let entry = self.engine.log().get(index).expect("unapplied entries are kept");
        if entry.kind == EntryKind::Membership {
            if index > persisted {
                return None;
            }
            self.take_up(decode_membership(entry));
        }
        self.handed = index;
        self.secure();
        Some((index, self.engine.log().get(index)?))
    }

    #[cold]
    fn take_up(&mut self, next: Membership) {
        for change in membership::conf_changes(self.membership(), &next) {
            self.with_library(|raft| raft.apply_conf_change(&change))
                .expect("a leader proposes only valid steps");
        }
        (self.engine.log_mut().membership, self.was_reconfigured) = (next, true);
    }

    /// The last entry that has been handed on, and is durable here.
    #[inline]
    fn applied(&self) -> u64 {
        self.handed.min(self.marks.persisted)
    }

    #[inline]
    fn secure(&mut self) {
        if !self.is_on_fast_path() {
            let applied = self.applied();
            self.with_library(|raft| raft.commit_apply(applied));
        }
    }

    /// Drops the secured entries up to `settled`. Returns whether any others are left.
    #[inline]
    pub(crate) fn drop_settled(&mut self, settled: u64) -> bool {
        let (secured, log) = (self.secured(), self.engine.log_mut());
        while log.base.index < secured.min(settled) {
            log.drop_first();
        }
        log.base.index < secured
    }

    /// Takes out secured entries up to `cut`, and then more while the log exceeds `max_bytes`.
    pub(crate) fn trim(&mut self, cut: u64, max_bytes: usize) -> Excerpt {
        let (secured, log) = (self.secured(), self.engine.log_mut());
        let mut unsettled = Excerpt { previous: log.base, entries: Vec::new() };
        while log.base.index < secured && (log.base.index < cut || log.bytes > max_bytes) {
            unsettled.entries.push(log.drop_first());
        }
        unsettled
    }

    /// Whether there are new entries, a new term or vote, or a commit index that matters, for the disk.
    #[inline]
    pub(crate) fn has_unwritten(&self) -> bool {
        let written = &self.engine.log().hard_state;
        self.marks.first_unwritten <= self.last_index()
            || !self.is_on_fast_path()
                && (written.term, written.vote) != (self.term(), self.hard_state().vote)
            || self.is_losing_vote() && written.commit < self.committed()
    }

    /// Takes whatever is new for the disk. The commit index goes along, so that whoever holds an
    /// entry durably also knows what was committed before it was sent.
    pub(crate) fn take_unwritten(&mut self) -> Tail {
        let first_index = self.marks.first_unwritten;
        let entries = self.engine.take_unwritten();
        if !entries.is_empty() {
            self.engine.log_mut().append(first_index, entries.iter().cloned());
        }
        let hard_state = self.hard_state();
        self.engine.log_mut().hard_state = hard_state;
        self.marks = self.engine.marks();
        Tail { replica: self.id(), hard_state, restore: None, first_index, entries }
    }

    #[inline]
    pub(crate) fn may_have_messages(&self) -> bool {
        !self.output.messages.is_empty() || !self.is_on_fast_path()
    }

    /// What it has to send, but for each message's group and reported hash, and for what appends
    /// say is settled.
    #[inline]
    pub(crate) fn messages(&mut self) -> &mut Vec<Envelope> {
        if !self.is_on_fast_path() {
            self.take_library_messages();
        }
        &mut self.output.messages
    }

    #[cold]
    fn take_library_messages(&mut self) {
        let sent = self.engine.library(self.handed).msgs.drain(..);
        self.output.messages.extend(sent.filter_map(wire::from_raft));
    }
}
