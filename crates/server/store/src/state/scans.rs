//! Descending scans: the mirror image of the ascending ones in `reads`.

use super::{
    State,
    buffer::{Changes, SortKey},
    keys::{COPY_PREFIX_BYTES, Table, number_of},
    reads::{SCAN_PAGE, Visit},
};
use quillmark_model::{CopyId, GroupId};
use rocksdb::{Error, ReadOptions};
use std::ops::Range;

impl State {
    pub(super) fn scan_copy_reverse(
        &self,
        group: GroupId,
        copy: CopyId,
        range: Range<&[u8]>,
        visit: Visit,
    ) {
        let tables = Table::of(range.start)..=Table::of(range.end);
        let visit = &mut |key: &[u8], value: &[u8]| visit(&key[COPY_PREFIX_BYTES..], value);
        for table in Table::DATA.into_iter().rev().filter(|table| tables.contains(table)) {
            let [start, mut end] = [range.start, range.end]
                .map(|key| SortKey::from(table.key(number_of(group, copy), key)));
            while start < end {
                let (changes, first) =
                    self.0.buffer.stripe(group).copy_last(&start..&end, SCAN_PAGE);
                let walked = self.walk_reverse(&first.bytes..&end.bytes, &changes, visit);
                if self.0.damage.check(group, walked) != Some(true) {
                    return;
                }
                end = first;
            }
        }
    }

    /// All of `changes` must lie in `range`. Returns whether `visit` saw every key.
    fn walk_reverse(
        &self,
        range: Range<&[u8]>,
        changes: &Changes,
        visit: Visit,
    ) -> Result<bool, Error> {
        let mut changes = changes.iter().rev().peekable();
        let mut options = ReadOptions::default();
        options.set_iterate_range(range);
        let mut cursor = self.0.database.raw_iterator_opt(options);
        cursor.seek_to_last();
        loop {
            let stored = cursor.item();
            if stored.is_none() {
                cursor.status()?;
            }
            let is_next = |key: &SortKey| stored.is_none_or(|(stored, _)| *key.bytes >= *stored);
            let (key, value) = match (changes.next_if(|(key, _)| is_next(key)), stored) {
                (Some((key, value)), _) => (&key.bytes[..], value.as_deref()),
                (None, Some((key, value))) => (key, Some(value)),
                (None, None) => return Ok(true),
            };
            if value.is_some_and(|value| !visit(key, value)) {
                return Ok(false);
            }
            if stored.is_some_and(|(stored, _)| stored == key) {
                cursor.prev();
            }
        }
    }
}
