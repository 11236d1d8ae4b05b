//! Scans of a group's current copy, one page of the buffer's changes at a time.

use super::{
    State,
    changes::SortKey,
    keys::{COPY_PREFIX_BYTES, Table, number_of},
    merge::{Direction, Visit},
};
use quillmark_model::{CopyId, GroupId};
use rocksdb::Error;
use std::ops::Range;

/// How many buffered changes a scan copies at a time. It may want only the first few.
const SCAN_PAGE: usize = 128;

impl State {
    pub(super) fn scan_copy(
        &self,
        group: GroupId,
        copy: CopyId,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visit,
    ) {
        let wanted = Table::of(range.start)..=Table::of(range.end);
        let visit = &mut |key: &[u8], value: &[u8]| visit(&key[COPY_PREFIX_BYTES..], value);
        let mut tables = Table::DATA;
        if let Direction::Descending = direction {
            tables.reverse();
        }
        for table in tables.into_iter().filter(|table| wanted.contains(table)) {
            let number = number_of(group, copy);
            let range = table.key(number, range.start)..table.key(number, range.end);
            let scan =
                |part: Range<&[u8]>, visit: Visit| self.scan_pages(group, part, direction, visit);
            if !self.0.gaps.scan((number, range), direction, scan, visit) {
                return;
            }
        }
    }

    /// Returns whether `visit` saw all of `range`.
    fn scan_pages(
        &self,
        group: GroupId,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visit,
    ) -> bool {
        let mut rest = SortKey::from(range.start.to_vec())..SortKey::from(range.end.to_vec());
        while !rest.is_empty() {
            let scanned = match direction {
                Direction::Ascending => self.scan_first_page(group, &mut rest, visit),
                Direction::Descending => self.scan_last_page(group, &mut rest, visit),
            };
            if self.check_read(group, scanned) != Some(true) {
                return false;
            }
        }
        true
    }

    /// Takes a page off the start of `rest`. Returns whether `visit` saw all of it.
    fn scan_first_page(
        &self,
        group: GroupId,
        rest: &mut Range<SortKey>,
        visit: Visit,
    ) -> Result<bool, Error> {
        let changes =
            self.0.buffer.stripe(group).copy(group, rest, Direction::Ascending, SCAN_PAGE + 1);
        let next = changes.keys().nth(SCAN_PAGE).unwrap_or(&rest.end).clone();
        let page = &rest.start.bytes[..]..&next.bytes[..];
        let walked = self.walk(Default::default(), page, Direction::Ascending, &changes, visit);
        rest.start = next;
        walked
    }

    /// Takes a page off the end of `rest`. Returns whether `visit` saw all of it.
    fn scan_last_page(
        &self,
        group: GroupId,
        rest: &mut Range<SortKey>,
        visit: Visit,
    ) -> Result<bool, Error> {
        let changes =
            self.0.buffer.stripe(group).copy(group, rest, Direction::Descending, SCAN_PAGE + 1);
        let first = changes.keys().nth_back(SCAN_PAGE).unwrap_or(&rest.start).clone();
        let page = &first.bytes[..]..&rest.end.bytes[..];
        let walked = self.walk(Default::default(), page, Direction::Descending, &changes, visit);
        rest.end = first;
        walked
    }
}
