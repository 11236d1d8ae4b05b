//! The changes that one entry finalizes, ready for the feed, which then need not read them from the
//! store.

use super::{Added, ChangedKeys, Label, parties::ListedLeg};
use crate::encoding::{OpenField, Writer, string_key, varint_key, zigzag};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The key of `Change.time`, which is a fixed64.
const TIME_KEY: u8 = 2 << 3 | 1;

/// All of a group's changes in `(after, through]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentChanges {
    /// The time of the change before them.
    pub after: u64,
    /// That of the last.
    pub through: u64,
    /// Each is encoded as field 1 of a message.
    pub changes: Bytes,
}

/// Appends a change.
pub(super) fn tell(
    account: &[u8],
    label: Label<'_>,
    changed_keys: &ChangedKeys,
    out: &mut Vec<u8>,
) {
    let string = |field, value: &[u8], out: &mut Vec<u8>| {
        out.push(string_key(field));
        out.string(value);
    };
    let change = OpenField::new(out, 1);
    string(1, account, out);
    out.push(TIME_KEY);
    out.word(label.time);
    string(3, label.id, out);
    out.push(varint_key(4));
    out.varint(label.accounts.into());
    string(5, label.memo, out);
    for it in changed_keys.keys() {
        let key = OpenField::new(out, 6);
        string(1, it.key, out);
        it.after.inspect(|value| string(2, value, out));
        if let Added::One(delta) | Added::Several(delta) = it.added {
            out.push(varint_key(if it.added.one().is_some() { 3 } else { 4 }));
            out.varint(zigzag(delta));
        }
        key.close(out);
    }
    let if_any = |field, value: &[u8], out: &mut Vec<u8>| {
        if !value.is_empty() {
            string(field, value, out);
        }
    };
    if !label.parties.is_empty() {
        if_any(7, label.parties.first_account(account), out);
        if_any(8, label.parties.caller, out);
        label.visit_legs(account, |ListedLeg { account, currency, delta }| {
            let leg = OpenField::new(out, 9);
            string(1, account, out);
            if_any(2, currency, out);
            if let Some(delta) = delta {
                out.push(varint_key(3));
                out.varint(zigzag(delta));
            }
            leg.close(out);
        });
    }
    change.close(out);
}
