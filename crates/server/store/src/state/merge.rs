//! Merges the buffer's changes with what RocksDB holds, in either direction.

use super::{
    changes::{SortKey, Value},
    disk_reads::watched,
};
use rocksdb::{DBRawIterator, PerfContext, PerfMetric};
use std::cell::Cell;

thread_local! {
    /// Of the deletions that scans have passed in the buffer, and in RocksDB.
    static COUNTS: (Cell<u64>, PerfContext) = Default::default();
}

/// Sees one key and value, and says whether to go on.
pub(super) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// A key and its value.
pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Ascending,
    Descending,
}

/// A place among RocksDB's keys.
pub(super) trait Cursor {
    type Error;

    /// `None` at the end.
    fn item(&self) -> Result<Option<Pair<'_>>, Self::Error>;

    /// It must be at an item.
    fn advance(&mut self, direction: Direction);
}

impl Cursor for DBRawIterator<'_> {
    type Error = rocksdb::Error;

    fn item(&self) -> Result<Option<Pair<'_>>, Self::Error> {
        DBRawIterator::item(self).map_or_else(|| self.status().map(|()| None), |it| Ok(Some(it)))
    }

    fn advance(&mut self, direction: Direction) {
        match direction {
            Direction::Ascending => self.next(),
            Direction::Descending => self.prev(),
        }
    }
}

/// Shows `visit` the keys from `cursor` on, as amended by `changes`, which are in ascending order.
/// Returns whether it saw them all.
pub(super) fn merge<'a, C: Cursor>(
    direction: Direction,
    mut changes: impl DoubleEndedIterator<Item = (&'a SortKey, &'a Value)>,
    mut cursor: C,
    visit: Visit,
) -> Result<bool, C::Error> {
    let mut changes = std::iter::from_fn(|| match direction {
        Direction::Ascending => changes.next(),
        Direction::Descending => changes.next_back(),
    })
    .peekable();
    loop {
        let stored = cursor.item()?;
        let is_next = |key: &SortKey| {
            stored.is_none_or(|(stored, _)| match direction {
                Direction::Ascending => *key.bytes <= *stored,
                Direction::Descending => *key.bytes >= *stored,
            })
        };
        let (key, value) = match (changes.next_if(|(key, _)| is_next(key)), stored) {
            (Some((key, value)), _) => (&key.bytes[..], value.as_deref()),
            (None, Some((key, value))) => (key, Some(value)),
            (None, None) => return Ok(true),
        };
        match value {
            Some(value) if visit(key, value) => {}
            Some(_) => return Ok(false),
            None => COUNTS.with(|(buffered, _)| buffered.update(|count| count + 1)),
        }
        if stored.is_some_and(|(stored, _)| stored == key) {
            watched(|| cursor.advance(direction));
        }
    }
}

/// Runs `first`. If that fails, `second` starts anew, and `visit` sees only what it has not seen yet.
pub(super) fn with_second_try<E, F>(
    visit: Visit,
    first: impl FnOnce(Visit) -> Result<bool, E>,
    second: impl FnOnce(E, Visit) -> Result<bool, F>,
) -> Result<bool, F> {
    let mut shown = 0_usize;
    let outcome = first(&mut |key, value| {
        shown += 1;
        visit(key, value)
    });
    outcome.or_else(|error| {
        second(error, &mut |key, value| {
            shown.checked_sub(1).map(|left| shown = left).is_some() || visit(key, value)
        })
    })
}

/// How many deleted keys the scans of this thread have had to step over.
pub fn deletions_passed() -> u64 {
    COUNTS.with(|it| it.0.get() + it.1.metric(PerfMetric::InternalDeleteSkippedCount))
}
