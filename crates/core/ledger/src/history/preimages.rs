//! What each change replaced, under its account, its key and its time.
//!
//! So one seek finds what a key held at any time, however much has happened since. A preimage's value is
//! empty if the key was missing, and otherwise is the old value and one more byte.

use crate::{
    keys::Account,
    overlay::{Overlay, Span, Value},
};
use quillmark_model::section::PREIMAGES;
use std::slice;

/// With these, an account's preimages sort as its keys do. So a cut can read both side by side.
const ESCAPED_ZERO: &[u8] = &[0, 0xff];
const KEY_END: &[u8] = &[0, 0];

/// Of several changes at one time, only the first leaves a preimage.
pub(super) fn add(
    account: Account<'_>,
    key: &[u8],
    time: u64,
    before: Option<&[u8]>,
    overlay: &mut Overlay<'_>,
) {
    let slot = overlay.edits.slot(|out| write_key(account, key, time, out));
    if matches!(overlay.edits.place_of(slot), Value::Unknown) {
        let value = before.map_or_else(Vec::new, |before| [before, &[1]].concat());
        overlay.edits.overwrite(slot, 0, Some(&value));
    }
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
        found = Some(value.split_last().map(|(_, before)| before.to_vec()));
        false
    });
    found
}

fn write_key(account: Account<'_>, key: &[u8], time: u64, out: &mut Vec<u8>) {
    if key.contains(&0) {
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
