//! Scans of a group's current copy, one page of the buffer's changes at a time.

use super::{
    State,
    changes::{Changes, SortKey},
    keys::{COPY_PREFIX_BYTES, Table, number_of},
    merge::{Direction, Visit},
};
use crate::directory_handle::with_names;
use quillmark_model::{CopyId, GroupId, section};
use std::{mem, ops::Range, sync::atomic::Ordering::Relaxed};

/// How many buffered changes a scan copies at a time. It may want only the first few.
const SCAN_PAGE: usize = 128;

/// Whether a scan may go by filters and caches.
#[derive(Clone, Copy)]
pub(super) enum Trust {
    Files,
    Memory,
    /// As `Files`, but puts may overlap it, so what it finds empty is no tombstone range.
    Aside,
}

impl State {
    pub(super) fn scan_copy(
        &self,
        group: GroupId,
        copy: CopyId,
        range: Range<&[u8]>,
        (direction, trust): (Direction, Trust),
        visit: Visit,
    ) {
        let wanted = Table::of(range.start)..=Table::of(range.end);
        let visit = &mut |key: &[u8], value: &[u8]| visit(&key[COPY_PREFIX_BYTES..], value);
        let (mut tables, may_note) = (Table::DATA, !matches!(trust, Trust::Aside));
        if let Direction::Descending = direction {
            tables.reverse();
        }
        for table in tables.into_iter().filter(|table| wanted.contains(table)) {
            let number = number_of(group, copy);
            let range = table.key(number, range.start)..table.key(number, range.end);
            let scan = |part: Range<&[u8]>, visit: Visit| {
                self.scan_pages(group, part, (direction, trust), visit)
            };
            if !self.0.tombstone_ranges.scan((number, range), (direction, may_note), scan, visit) {
                return;
            }
        }
    }

    /// Returns whether `visit` saw all of `range`.
    fn scan_pages(
        &self,
        group: GroupId,
        range: Range<&[u8]>,
        (direction, trust): (Direction, Trust),
        visit: Visit,
    ) -> bool {
        let mut rest = SortKey::from(range.start.to_vec())..SortKey::from(range.end.to_vec());
        while !rest.is_empty() {
            let changes =
                self.engine().buffer.stripe(group).copy(group, &rest, direction, SCAN_PAGE + 1);
            let page = take_page(&mut rest, &changes, direction);
            let page = &page.start.bytes[..]..&page.end.bytes[..];
            let scanned = match trust {
                Trust::Files | Trust::Aside => self.tables().database.walk(
                    Default::default(),
                    page,
                    direction,
                    &changes,
                    visit,
                ),
                Trust::Memory => {
                    self.engine().walk_filtered(group, page, direction, changes, visit)
                }
            };
            if self.check_read(group, scanned) != Some(true) {
                return false;
            }
        }
        true
    }

    /// The outcome of a read of the group's current copy, or `None` if that is now unreadable.
    pub(super) fn check_read<T>(
        &self,
        group: GroupId,
        read: Result<T, rocksdb::Error>,
    ) -> Option<T> {
        let note = |error| {
            self.tables().database.damage.read_errors.fetch_add(1, Relaxed);
            if self.marks().note_unreadable(group) {
                let error = with_names(error);
                tracing::error!(group, %error, "this node's copy cannot be read: check the disk");
            }
        };
        read.map_err(note).ok()
    }

    /// Marks a new copy at once if it cannot be scanned, so that it never passes for a sound one. This
    /// disk has failed a read before, and may have spoilt these files too.
    pub(super) fn check_new_copy(&self, group: GroupId, copy: CopyId) {
        if self.tables().database.damage.read_errors.load(Relaxed) == 0
            && self.tables().database.damaged_files() == 0
        {
            return;
        }
        let bounds: [&[u8]; 4] = [&[], &[section::NUMBERS], &[section::OUTCOMES], &[u8::MAX]];
        for table in bounds.windows(2) {
            for direction in [Direction::Ascending, Direction::Descending] {
                self.scan_copy(
                    group,
                    copy,
                    table[0]..table[1],
                    (direction, Trust::Files),
                    &mut |_, _| false,
                );
            }
        }
    }
}

/// Takes off `rest` what the buffer's next `changes` cover.
fn take_page(rest: &mut Range<SortKey>, changes: &Changes, direction: Direction) -> Range<SortKey> {
    match direction {
        Direction::Ascending => {
            let next = changes.keys().nth(SCAN_PAGE).unwrap_or(&rest.end).clone();
            mem::replace(&mut rest.start, next.clone())..next
        }
        Direction::Descending => {
            let first = changes.keys().nth_back(SCAN_PAGE).unwrap_or(&rest.start).clone();
            first.clone()..mem::replace(&mut rest.end, first)
        }
    }
}
