//! A run of a group's committed entries, apart from its log.

use crate::{Entry, Position};
use serde::{Deserialize, Serialize};

/// Consecutive committed entries. Every member that has them has the same ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The entry before the first.
    pub previous: Position,
    /// There may be none.
    pub entries: Vec<Entry>,
}

impl Excerpt {
    /// The last entry, or `previous` if there is none.
    pub fn last(&self) -> Position {
        let index = self.previous.index + self.entries.len() as u64;
        self.entries.last().map_or(self.previous, |entry| Position { index, term: entry.term })
    }

    /// Roughly its size in bytes.
    pub fn cost(&self) -> usize {
        self.entries.iter().map(|entry| entry.data.len() + 16).sum()
    }

    /// Removes and returns the entries up to `index`.
    pub fn take_through(&mut self, index: u64) -> Excerpt {
        let count = index.saturating_sub(self.previous.index).min(self.entries.len() as u64);
        let entries = self.entries.drain(..count as usize).collect();
        let taken = Excerpt { previous: self.previous, entries };
        self.previous = taken.last();
        taken
    }

    /// Removes and returns the first entries, as many as it takes to reach `bytes`.
    pub fn take_bytes(&mut self, bytes: usize, size_of: fn(&Entry) -> usize) -> Excerpt {
        let mut taken = 0;
        let fitting = self.entries.iter().take_while(|entry| {
            let fits = taken < bytes;
            taken += size_of(entry);
            fits
        });
        self.take_through(self.previous.index + fitting.count() as u64)
    }
}
