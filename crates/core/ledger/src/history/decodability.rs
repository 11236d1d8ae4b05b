//! Which records of a damaged copy a [cut](super::cut) can read, and a [restore](super::load) can take.

use super::{
    backup_record::{BackupRecord, Meaning},
    finalizing::FinalizedValue,
    preimages,
};
use crate::keys::{self, Account};
use quillmark_model::section::{ENTRIES, FINALIZED_VALUES, HISTORY, NUMBERS, PREIMAGES};
use quillmark_proto::limits::{ID_BYTES, NAME_BYTES, VALUE_BYTES};

/// Whether a write can have made a record. Any value of a client's will do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decodability {
    /// It can.
    Decodable,
    /// It cannot, so it tells nothing, and the copy can do without it.
    Undecodable,
    /// It cannot, and without it other records would be misread.
    Corrupting,
}

impl Decodability {
    /// Judges a stored record of a copy that has reached this ledger `time`.
    pub fn of(key: &[u8], value: &[u8], time: u64) -> Decodability {
        let Some(&section @ (ENTRIES | NUMBERS | FINALIZED_VALUES | HISTORY | PREIMAGES)) =
            key.first()
        else {
            return Decodability::Decodable;
        };
        let is_exact = |&(name, suffix): &(_, _)| Account::new(name).key_in(section, suffix) == key;
        let Some((_, suffix)) = keys::split(key).filter(is_exact) else {
            return Decodability::Undecodable;
        };
        let is_history = || {
            let meaning = BackupRecord { section, suffix, value }.meaning();
            meaning.is_some_and(|it| (1..=time).contains(&it.time()) && has_its_ids(&it))
        };
        let names_a_key = || preimages::write_entry_key(&key[1..], &mut Vec::new()).is_some();
        let (is_legible, otherwise) = match (section, suffix) {
            (HISTORY | PREIMAGES, []) => (is_history(), Decodability::Corrupting),
            (HISTORY, _) => (is_history(), Decodability::Undecodable),
            (PREIMAGES, _) => (is_history() && names_a_key(), Decodability::Undecodable),
            (FINALIZED_VALUES, [_, ..]) => {
                (FinalizedValue::decode(value).is_some(), Decodability::Corrupting)
            }
            _ => (!suffix.is_empty(), Decodability::Undecodable),
        };
        if is_legible { Decodability::Decodable } else { otherwise }
    }

    /// Whether a restore can take this record of a cut at `time`.
    pub fn is_restorable(account: &[u8], key: &[u8], value: &[u8], time: u64) -> bool {
        let is_legible = |BackupRecord { section, suffix, value }| {
            let key = Account::new(account).key_in(section, suffix);
            Decodability::of(&key, value, time) == Decodability::Decodable
        };
        (1..=NAME_BYTES).contains(&account.len())
            && match key {
                [] => BackupRecord::decode(value).is_some_and(is_legible),
                _ => key.len() <= NAME_BYTES && value.len() <= VALUE_BYTES,
            }
    }
}

/// An audit matches up the changes of several accounts by them.
fn has_its_ids(meaning: &Meaning<'_>) -> bool {
    let Meaning::Page(_, page) = meaning else { return true };
    page.changes.iter().all(|it| it.label.accounts <= 1 || it.label.id.len() == ID_BYTES)
}
