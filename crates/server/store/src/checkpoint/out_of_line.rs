//! Saves the entries of a large record out of line, each under a key of its own.
//!
//! Entries may wait long to be applied: in a group that has no majority, or whose copy is
//! quarantined. Within their record, each checkpoint would write them all again, as one value that
//! a full disk has no room to write or to merge. Out of line, each entry is written once, so a
//! checkpoint is hardly larger than the log that it replaces. Each entry is also deleted by itself,
//! which tells compaction that there is space to gain.

use crate::{
    OpenError,
    state::{
        Key,
        record::{Setting, deletion, setting},
    },
};
use quillmark_model::{Entry, GroupId, LogRecord, Tail};
use std::ops::Range;

/// A record keeps its entries unless they are more than this.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// Which of a group's entries are saved out of line. If any are, its saved record has none.
#[derive(Default)]
pub(super) struct OutOfLine {
    saved: Range<u64>,
    /// From this index on, they may have been replaced since.
    stale_from: u64,
}

impl OutOfLine {
    /// Puts `entries`, which are in order, back into the record that they were saved out of line
    /// from.
    pub(super) fn join(
        record: &mut LogRecord,
        entries: Vec<(u64, Entry)>,
    ) -> Result<OutOfLine, OpenError> {
        if entries.is_empty() {
            return Ok(OutOfLine::default());
        }
        let indexes = || entries.iter().map(|(index, _)| *index);
        let fits = |tail: &Tail| {
            tail.entries.is_empty() && indexes().eq((tail.first_index..).take(entries.len()))
        };
        match record {
            LogRecord::Tail(tail) if fits(tail) => {
                tail.entries.extend(entries.into_iter().map(|(_, entry)| entry));
                let saved = indexes_of(tail);
                Ok(OutOfLine { stale_from: saved.end, saved })
            }
            _ => Err(OpenError::damaged("a checkpoint's entries do not match their record")),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.saved.is_empty()
    }

    /// Must be told of each write that is folded into the record.
    pub(super) fn note(&mut self, next: &LogRecord) {
        if let LogRecord::Tail(tail) = next
            && !tail.entries.is_empty()
        {
            self.stale_from = self.stale_from.min(tail.first_index);
        }
    }

    /// What to save as the group's record, and the changes that must be made in the same write.
    pub(super) fn split(&mut self, group: GroupId, whole: &LogRecord) -> (LogRecord, Vec<Setting>) {
        let mut record = whole.clone();
        let (indexes, entries) = match &mut record {
            LogRecord::Tail(tail) if is_large(whole) => {
                (indexes_of(tail), std::mem::take(&mut tail.entries))
            }
            _ => (0..0, <_>::default()),
        };
        let is_saved = |index: &u64| self.saved.contains(index) && *index < self.stale_from;
        let new = indexes.clone().zip(&entries).filter(|(index, _)| !is_saved(index));
        let new = new.map(|(index, entry)| setting(Key::Entry(group, index), entry));
        let needless = self.saved.clone().filter(|index| !indexes.contains(index));
        let changes = needless.map(|index| deletion(Key::Entry(group, index))).chain(new).collect();
        *self = OutOfLine { stale_from: indexes.end, saved: indexes };
        (record, changes)
    }
}

pub(super) fn is_large(record: &LogRecord) -> bool {
    let LogRecord::Tail(tail) = record else { return false };
    tail.entries.iter().map(|entry| entry.data.len()).sum::<usize>() > MAX_INLINE_BYTES
}

fn indexes_of(tail: &Tail) -> Range<u64> {
    tail.first_index..tail.first_index + tail.entries.len() as u64
}
