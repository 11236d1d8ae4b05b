//! Scans an account's entries and numbers as one.

use super::Attempt;
use crate::{
    encoding::{Writer, framed, string_key, varint_key},
    keys::{as_entry, as_number},
    overlay::{Changes, Span, Visit, scan_through},
};
use bytes::Bytes;
use std::ops::Range;

const DEFAULT_ENTRIES: u32 = 100;
/// Scans stop once a reply is this large, which keeps a turn short.
pub const SCAN_BYTES: usize = 128 << 10;
/// The field of a result that says so.
const MORE: [u8; 2] = [varint_key(3), 1];

impl Attempt<'_, '_, '_> {
    /// Appends the fields of its result, after others of this many `bytes`.
    #[inline(never)]
    pub(super) fn scan(&mut self, keys: Range<&[u8]>, limit: u32, reverse: bool, mut bytes: usize) {
        let start = self.account.key(keys.start);
        let end = if keys.end.is_empty() { self.account.end() } else { self.account.key(keys.end) };
        let limit = if limit == 0 { DEFAULT_ENTRIES } else { limit } as usize;
        let span = Span { start: &start, end: &end, reverse };
        let (numbers, mut found) = (self.first_numbers(span, limit), 0);
        let entries = |visit: Visit<'_>| self.overlay.scan(span, visit);
        scan_through(&numbers, span, entries, &mut |key, value| {
            if found == limit || (found > 0 && bytes >= SCAN_BYTES) {
                self.out.extend_from_slice(&MORE);
                return false;
            }
            (found, bytes) = (found + 1, bytes + key.len() + value.len());
            put_entry(self.out, self.account.strip(key), value);
            true
        });
    }

    /// The numbers in a range of entries, as if they were entries: more than one reply can hold.
    fn first_numbers(&self, span: Span<'_>, limit: usize) -> Changes {
        let (mut numbers, mut bytes) = (Changes::new(), 0);
        if !self.names.is_empty() {
            let (start, end) = (as_number(span.start), as_number(span.end));
            self.overlay.scan(Span { start: &start, end: &end, ..span }, &mut |key, value| {
                let wants_more = numbers.len() < limit && bytes < SCAN_BYTES;
                bytes += key.len() + value.len();
                numbers.insert(as_entry(key), Some(Bytes::copy_from_slice(value)));
                wants_more
            });
        }
        numbers
    }
}

fn put_entry(result: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let fields = [(1, key), (2, value)].into_iter().filter(|it| !it.1.is_empty());
    result.push(string_key(2));
    result.varint(fields.clone().map(|it| framed(it.1.len()) as u64).sum());
    for (field, string) in fields {
        result.push(string_key(field));
        result.string(string);
    }
}
