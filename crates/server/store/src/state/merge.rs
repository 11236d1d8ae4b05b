//! Merges the buffer's changes with what RocksDB holds, in either direction.

use super::buffer::{SortKey, Value};
use rocksdb::{DBRawIterator, Error};

/// Sees one key and value, and says whether to go on.
pub(super) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Ascending,
    Descending,
}

/// Shows `visit` the keys from `cursor` on, as amended by `changes`, which must come in the same
/// direction. Returns whether it saw them all.
pub(super) fn merge<'a>(
    direction: Direction,
    changes: impl Iterator<Item = (&'a SortKey, &'a Value)>,
    mut cursor: DBRawIterator<'_>,
    visit: Visit,
) -> Result<bool, Error> {
    let mut changes = changes.peekable();
    loop {
        let stored = cursor.item();
        if stored.is_none() {
            cursor.status()?;
        }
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
        if value.is_some_and(|value| !visit(key, value)) {
            return Ok(false);
        }
        if stored.is_some_and(|(stored, _)| stored == key) {
            match direction {
                Direction::Ascending => cursor.next(),
                Direction::Descending => cursor.prev(),
            }
        }
    }
}
