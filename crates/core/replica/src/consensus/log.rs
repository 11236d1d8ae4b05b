//! The entries that a replica still needs, in memory. The log on disk is read only at start-up.

use super::{
    MAX_LENT_ITEMS,
    membership::{conf_state, decode_membership},
    wire::to_raft_entry,
};
use quillmark_ledger::Command;
use quillmark_model::{
    Entry, EntryKind, HardState, LogSummary, Membership, PeerLogPosition, Position, ReplicaId,
};
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use std::{collections::VecDeque, mem};

/// Roughly the memory that an entry holds, or may come to as it is applied.
#[inline]
pub fn memory_of(entry: &Entry) -> usize {
    entry.data.len() + Command::growth_of(entry) + 96
}

/// What the Raft library treats as its storage.
#[derive(Clone)]
pub(super) struct Log {
    /// The last entry dropped. The state store has it, or will before any snapshot is taken.
    pub(super) base: Position,
    entries: VecDeque<Entry>,
    pub(super) bytes: usize,
    /// The term and vote as last handed to the disk.
    pub(super) hard_state: HardState,
    pub(super) membership: Membership,
}

impl Log {
    pub(super) fn new(base: Position, hard_state: HardState, membership: Membership) -> Log {
        Log { base, entries: VecDeque::new(), bytes: 0, hard_state, membership }
    }

    /// Moves the entries out, for whoever holds this log and cannot give it up.
    pub(super) fn take(&mut self) -> Log {
        let empty = Log::new(Position::default(), self.hard_state, self.membership.clone());
        mem::replace(self, empty)
    }

    #[inline]
    pub(super) fn last(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    #[inline]
    pub(super) fn last_term(&self) -> u64 {
        self.entries.back().map_or(self.base.term, |entry| entry.term)
    }

    #[inline]
    pub(super) fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// The position of the entry at `index`, unless that is no longer known.
    #[inline]
    pub(super) fn position(&self, index: u64) -> Option<Position> {
        let base = (index == self.base.index).then_some(self.base);
        self.get(index).map(|entry| Position { index, term: entry.term }).or(base)
    }

    /// What this log's `owner`, having taken entries up to `handed` as committed, has to tell others.
    ///
    /// Of a member without a vote, only the committed entries set a peer log position. It could
    /// never be elected to pass on the others, but it may be the leader that committed these,
    /// before it lost its vote.
    pub(super) fn summary(&self, owner: ReplicaId, handed: u64) -> LogSummary {
        let membership_at = |index| {
            let mut unapplied = (handed + 1..=index).rev().filter_map(|index| self.get(index));
            let change = unapplied.find(|entry| entry.kind == EntryKind::Membership);
            change.map_or_else(|| self.membership.clone(), decode_membership)
        };
        let committed = membership_at(self.hard_state.commit);
        let end =
            if committed.votes(owner) { self.last() } else { self.hard_state.commit.max(handed) };
        let last = self.position(end);
        LogSummary {
            peer_position: PeerLogPosition {
                term: self.hard_state.term,
                last: last.unwrap_or_default(),
            },
            is_reviving: committed.has_sole_voter() && committed.voters != self.membership.voters,
            committed,
            latest: membership_at(self.last()),
            last: self.position(self.last()).expect("a log knows its end"),
        }
    }

    /// Replaces everything from `first_index` on.
    pub(super) fn append(&mut self, first_index: u64, entries: impl IntoIterator<Item = Entry>) {
        let kept = (first_index - self.base.index - 1) as usize;
        if kept != self.entries.len() {
            self.truncate(kept);
        }
        for entry in entries {
            self.bytes += memory_of(&entry);
            self.entries.push_back(entry);
        }
    }

    #[cold]
    fn truncate(&mut self, kept: usize) {
        self.bytes -= self.entries.drain(kept..).map(|entry| memory_of(&entry)).sum::<usize>();
    }

    /// The memory of the entries up to `index`.
    #[inline]
    pub(super) fn bytes_through(&self, index: u64) -> usize {
        let count = (index.saturating_sub(self.base.index) as usize).min(self.entries.len());
        match count {
            0 => 0,
            _ if count == self.entries.len() => self.bytes,
            _ => self.bytes_of_first(count),
        }
    }

    /// A hot group asks in every turn, so it sums the shorter side.
    fn bytes_of_first(&self, count: usize) -> usize {
        if count * 2 <= self.entries.len() {
            self.entries.range(..count).map(memory_of).sum()
        } else {
            self.bytes - self.entries.range(count..).map(memory_of).sum::<usize>()
        }
    }

    /// Drops the oldest entry.
    pub(super) fn drop_first(&mut self) -> Entry {
        let entry = self.entries.pop_front().expect("an entry to drop");
        self.bytes -= memory_of(&entry);
        self.base = Position { index: self.base.index + 1, term: entry.term };
        entry
    }

    pub(super) fn raft_hard_state(&self) -> eraftpb::HardState {
        let HardState { term, vote, commit } = self.hard_state;
        let vote = vote.map_or(raft::INVALID_ID, |vote| vote.0);
        eraftpb::HardState { term, vote, commit, ..Default::default() }
    }

    /// Takes the memory of `spare`, which is empty, unless it has some already.
    #[inline]
    pub(super) fn borrow_buffer(&mut self, spare: &mut VecDeque<Entry>) {
        if self.entries.capacity() == 0 {
            mem::swap(&mut self.entries, spare);
        }
    }

    /// Keeps little more memory than its entries need.
    #[inline]
    pub(super) fn return_buffer(&mut self, spare: &mut VecDeque<Entry>) {
        let is_wanted = spare.capacity() == 0 && self.entries.capacity() <= MAX_LENT_ITEMS;
        if self.entries.is_empty() && is_wanted {
            mem::swap(&mut self.entries, spare);
        } else if self.entries.len() * 2 < self.entries.capacity() {
            self.entries.shrink_to_fit();
        }
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.raft_hard_state(), conf_state(&self.membership)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let mut found = Vec::new();
        for index in low..high {
            let entry = self.get(index).ok_or(StorageError::Compacted)?;
            let size = memory_of(entry) as u64;
            if size > room && !found.is_empty() {
                break;
            }
            room = room.saturating_sub(size);
            found.push(to_raft_entry(index, entry.clone()));
        }
        Ok(found)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Snapshots travel outside the library, which only sees the acknowledgement that follows one.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
