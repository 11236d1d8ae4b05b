//! What each change replaced, under its account, its key and its time.
//!
//! So one seek finds what a key held at any time, however much has happened since. A preimage's value is
//! empty if the key was missing, and otherwise is the old value and one more byte.

use super::{BALANCE, page::Line, time_of};
use crate::{
    content_checksum::weight,
    keys::{self, Account},
    overlay::{Overlay, Span, Value},
};
use quillmark_model::section::{ENTRIES, PREIMAGES};
use std::{ops::RangeInclusive, slice};

/// With these, an account's preimages sort as its keys do. So a cut can read both side by side.
const ESCAPED_ZERO: &[u8] = &[0, 0xff];
const KEY_END: &[u8] = &[0, 0];
/// So many fill about a block, which a seek would read in every run.
const MAX_PASSED: usize = 256;

/// Of several changes at one time, only the first leaves a preimage.
///
/// Returns its *surplus*: what it weighs beyond the usual, which is an empty one for any key but the balance.
pub(super) fn add(
    account: Account<'_>,
    key: &[u8],
    time: u64,
    before: Option<&[u8]>,
    overlay: &mut Overlay<'_>,
) -> u64 {
    let slot = overlay.edits.slot(|out| write_key(account, key, time, out));
    let is_first = matches!(overlay.edits.place_of(slot), Value::Unknown);
    let value = value_of(before);
    if is_first {
        overlay.edits.overwrite(slot, 0, Some(&value));
    }
    surplus(overlay.edits.key(slot), key, is_first.then_some(&value))
}

/// That of the preimage of a change that has replaced this.
#[inline]
pub(super) fn value_of(before: Option<&[u8]>) -> Vec<u8> {
    before.map_or_else(Vec::new, |before| [before, &[1]].concat())
}

/// That of a change of `key`, given the `value` that it has left under the `stored` key, if any.
#[inline]
pub(super) fn surplus(stored: &[u8], key: &[u8], value: Option<&[u8]>) -> u64 {
    let usual = (key != BALANCE).then_some(&[][..]);
    if value.map(<[u8]>::len) == usual.map(<[u8]>::len) {
        return 0;
    }
    let weigh = |value: Option<&[u8]>| value.map_or(0, |it| weight(stored, it));
    weigh(value).wrapping_sub(weigh(usual))
}

/// What the preimages of a change weigh together. It reads none.
pub(super) fn weight_for(account: Account<'_>, line: &Line<'_>, scratch: &mut Vec<u8>) -> u64 {
    let usual = line.keys.iter().filter(|it| it.0 != BALANCE).map(|(key, ..)| {
        scratch.clear();
        write_key(account, key, line.label.time, scratch);
        weight(scratch, &[])
    });
    usual.fold(line.surplus, u64::wrapping_add)
}

/// What was replaced by the first change of a key after `time` that has a preimage, if there is one.
pub(super) fn first_after(
    account: Account<'_>,
    key: &[u8],
    time: u64,
    overlay: &Overlay<'_>,
) -> Option<Option<Vec<u8>>> {
    let (mut start, mut end, mut found) = (Vec::new(), Vec::new(), None);
    write_key(account, key, time.saturating_add(1), &mut start);
    write_key(account, key, u64::MAX, &mut end);
    overlay.scan(Span::ascending(&start, &end), &mut |_, value| {
        found = Some(replaced(value));
        false
    });
    found
}

/// The first `count` of those `times` at which a key other than the balance has changed, or the last in `reverse`.
pub(super) fn times_of(
    (account, key): (Account<'_>, &[u8]),
    times: RangeInclusive<u64>,
    (reverse, count): (bool, usize),
    overlay: &Overlay<'_>,
) -> Vec<u64> {
    let (mut start, mut end, mut found) = (Vec::new(), Vec::new(), Vec::new());
    write_key(account, key, *times.start(), &mut start);
    write_key(account, key, times.end().saturating_add(1), &mut end);
    overlay.scan(Span { start: &start, end: &end, reverse }, &mut |key, _| {
        found.extend(time_of(key));
        found.len() < count
    });
    found
}

/// Whether each of these keys has one [after](first_after) its time. It seeks only across long distances.
pub(super) fn exist_after<'a>(
    keys: impl Iterator<Item = (Account<'a>, &'a [u8], u64)>,
    overlay: &Overlay<'_>,
) -> Vec<bool> {
    let mut starts = Vec::from_iter(keys.enumerate().map(|(place, (account, key, time))| {
        let mut start = Vec::new();
        write_key(account, key, time.saturating_add(1), &mut start);
        (start, place)
    }));
    starts.sort_unstable();
    let (mut exist, mut rest) = (vec![false; starts.len()], &starts[..]);
    while let Some(((first, _), (last, _))) = rest.first().zip(rest.last()) {
        let (end, mut passed) = ([timeless(last), &u64::MAX.to_be_bytes()].concat(), 0);
        let left = rest.len();
        overlay.scan_once(Span::ascending(first, &end), &mut |key, _| {
            passed += 1;
            while let Some(((start, place), later)) = rest.split_first()
                && start[..] <= *key
            {
                (exist[*place], rest, passed) = (timeless(key) == timeless(start), later, 0);
            }
            !rest.is_empty() && passed < MAX_PASSED
        });
        // A damaged key could lead backwards, and round for ever.
        if passed < MAX_PASSED || rest.len() == left {
            break;
        }
    }
    exist
}

fn timeless(key: &[u8]) -> &[u8] {
    &key[..key.len().saturating_sub(size_of::<u64>())]
}

/// What a preimage with this value says that its key held.
pub(super) fn replaced(value: &[u8]) -> Option<Vec<u8>> {
    value.split_last().map(|(_, before)| before.to_vec())
}

/// The escaped key and the time, from what a preimage's stored key has after its account.
pub(super) fn split(suffix: &[u8]) -> Option<(&[u8], u64)> {
    let (key, time) = suffix.split_last_chunk()?;
    Some((key.strip_suffix(KEY_END)?, u64::from_be_bytes(*time)))
}

/// Appends where the entry is kept that a preimage is for, given its own stored key without the section.
/// That of a cutoff comes before all of its account's. `None` if it is malformed.
pub(super) fn write_entry_key(name: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let (prefix, suffix) = name.split_at(keys::prefix_of(name)?.len());
    let mut escaped = if suffix.is_empty() { suffix } else { split(suffix)?.0 };
    out.push(ENTRIES);
    out.extend_from_slice(prefix);
    while let Some(zero) = escaped.iter().position(|&it| it == 0) {
        out.extend_from_slice(&escaped[..=zero]);
        escaped = escaped[zero..].strip_prefix(ESCAPED_ZERO)?;
    }
    out.extend_from_slice(escaped);
    Some(())
}

pub(super) fn write_key(account: Account<'_>, key: &[u8], time: u64, out: &mut Vec<u8>) {
    if memchr::memchr(0, key).is_some() {
        account.write_key(PREIMAGES, &[], out);
        for byte in key {
            out.extend_from_slice(if *byte == 0 { ESCAPED_ZERO } else { slice::from_ref(byte) });
        }
    } else {
        account.write_key(PREIMAGES, key, out);
    }
    out.extend_from_slice(KEY_END);
    out.extend_from_slice(&time.to_be_bytes());
}
