//! A Raft log, small enough to copy with every step.

use zerocopy::{Immutable, IntoBytes};

pub(crate) const MAX_ENTRIES: usize = 11;

/// A write, or one of the four changes of membership that make up a move.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Also stands for the empty entry with which a leader begins.
    Write,
    Learners,
    Joint,
    Leave,
    Seal,
}

/// Three bits of term, two of epoch and three of kind.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(transparent)]
pub(crate) struct Entry(u8);

impl Entry {
    pub(crate) fn new(term: u8, epoch: u8, kind: Kind) -> Entry {
        assert!(term < 8 && epoch < 4, "the bounds are too large");
        Entry(term << 5 | epoch << 3 | kind as u8)
    }

    pub(crate) fn term(self) -> u8 {
        self.0 >> 5
    }

    /// The move that a change serves, counted from 1. It is 0 for a write.
    pub(crate) fn epoch(self) -> u8 {
        self.0 >> 3 & 3
    }

    pub(crate) fn kind(self) -> Kind {
        [Kind::Write, Kind::Learners, Kind::Joint, Kind::Leave, Kind::Seal][self.0 as usize & 7]
    }
}

/// The end of a log. Positions are ordered as an election orders logs, and 0 is the empty log.
pub(crate) type Position = u8;

/// Unused places are zero, so that equal logs have equal bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Log {
    len: u8,
    entries: [Entry; MAX_ENTRIES],
}

impl Log {
    pub(crate) fn len(&self) -> u8 {
        self.len
    }

    pub(crate) fn entries(&self) -> &[Entry] {
        &self.entries[..self.len as usize]
    }

    pub(crate) fn push(&mut self, entry: Entry) {
        self.entries[self.len as usize] = entry;
        self.len += 1;
    }

    pub(crate) fn prefix(mut self, len: u8) -> Log {
        self.entries[len as usize..].fill(Entry::default());
        Log { len, ..self }
    }

    pub(crate) fn starts_with(&self, other: &Log) -> bool {
        self.entries().starts_with(other.entries())
    }

    pub(crate) fn last_term(&self) -> u8 {
        self.entries().last().map_or(0, |entry| entry.term())
    }

    pub(crate) fn position(&self) -> Position {
        self.last_term() << 4 | self.len
    }

    /// The changes of membership, each with its index, which is counted from 1.
    pub(crate) fn changes(&self) -> impl DoubleEndedIterator<Item = (u8, Entry)> {
        let numbered = (1..self.len + 1).zip(self.entries().iter().copied());
        numbered.filter(|(_, entry)| entry.kind() != Kind::Write)
    }

    /// The index of the last change, or 0.
    pub(crate) fn last_change(&self) -> u8 {
        self.changes().next_back().map_or(0, |(index, _)| index)
    }

    /// The index of the last change but one, or 0. Whoever holds this log knows that to be
    /// committed, since changes go one at a time and the commit index travels with the entries.
    pub(crate) fn settled_change(&self) -> u8 {
        self.changes().nth_back(1).map_or(0, |(index, _)| index)
    }
}
