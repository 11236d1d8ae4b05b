//! Moves the balances that lie among the entries to the [numbers](crate::numbers).
//!
//! Releases before 0.4 kept a balance there until it was first added to. Any release keeps a number
//! there that is put under a name which nothing has added to yet. The scrubber reads every copy anyway,
//! so it finds them, and the group's leader proposes their promotion. No client can see that.

use crate::{
    HistoryRpc,
    keys::{self, Account},
    numbers::NumberNames,
    operations::locate,
    overlay::Overlay,
    summary::Summary,
};
use quillmark_model::{
    Applied,
    section::{ENTRIES, NUMBERS},
};
use serde::{Deserialize, Serialize};

/// In one entry, which may read a block for each.
const MAX_KEYS: usize = 64;
/// Of the keys that one pass over a copy collects. The rest waits for the next.
const MAX_FOUND_BYTES: usize = 16 << 20;
/// What a stored key and a number take, beside the names.
const OVERHEAD_BYTES: usize = 48;

/// Accounts, each with one of its keys.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion(Vec<(Vec<u8>, Vec<u8>)>);

/// Collects promotions from the records of one copy.
pub struct ColdNumbers {
    names: NumberNames,
    found: Vec<Promotion>,
    bytes: usize,
}

impl ColdNumbers {
    /// For the copy that has this head.
    pub fn of(applied: &Applied) -> ColdNumbers {
        let names = Summary::decode(&applied.summary).map(|it| it.numbers).unwrap_or_default();
        ColdNumbers { names, found: Vec::new(), bytes: 0 }
    }

    /// Looks at a record, given its key within the copy.
    pub fn add(&mut self, stored: &[u8], value: &[u8]) {
        if stored.first() == Some(&ENTRIES)
            && self.bytes < MAX_FOUND_BYTES
            && let Some((account, key)) = keys::split(stored)
            && self.names.calls_for_number(key, value)
        {
            if self.found.last().is_none_or(|it| it.0.len() == MAX_KEYS) {
                self.found.push(Promotion::default());
            }
            self.found.last_mut().expect("there is one").0.push((account.into(), key.into()));
            self.bytes += stored.len() + OVERHEAD_BYTES;
        }
    }

    /// The writes that promote them.
    pub fn into_history_rpcs(self) -> impl Iterator<Item = HistoryRpc> {
        self.found.into_iter().map(HistoryRpc::Promote)
    }
}

impl Promotion {
    /// What it may store beyond its own size.
    pub(crate) fn room(&self) -> u32 {
        self.0.iter().map(|it| it.0.len() + it.1.len() + 2 * OVERHEAD_BYTES).sum::<usize>() as u32
    }

    pub(crate) fn run(&self, names: &mut NumberNames, overlay: &mut Overlay<'_>) {
        self.0.iter().for_each(|it| promote(Account::new(&it.0), &it.1, names, overlay));
    }
}

/// Moves a key to the numbers, if it is among the entries and what it holds now calls for that.
pub(crate) fn promote(
    account: Account<'_>,
    key: &[u8],
    names: &mut NumberNames,
    overlay: &mut Overlay<'_>,
) {
    overlay.edits.release();
    let (old, edits) = (locate(account, key, *names, overlay), &mut *overlay.edits);
    let value = edits.value(old).filter(|value| names.calls_for_number(key, value));
    if let Some(value) = value.filter(|_| edits.key(old)[0] == ENTRIES).map(Vec::from) {
        edits.set(old, None);
        let new = edits.slot(|out| account.write_key(NUMBERS, key, out));
        edits.overwrite(new, 0, Some(&value));
        names.insert(key);
    } else if edits.key(old)[0] == ENTRIES && edits.value(old).is_some() {
        names.note_entry(key);
    }
}
