//! A record of history as a backup holds it: under its account, with an empty key, which no client's can be.
//!
//! The value is the byte 1 for a page or 2 for a preimage, then as a string what its stored key has after the
//! account, and then its stored value. Where that string is empty, it is the account's cutoff.

use super::{cutoff::Cutoff, page, preimages};
use crate::{
    encoding::{Reader, Writer},
    keys::Account,
};
use quillmark_model::section::{HISTORY, PREIMAGES};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BackupRecord<'a> {
    pub(super) section: u8,
    pub(super) suffix: &'a [u8],
    pub(super) value: &'a [u8],
}

/// What one says.
pub(super) enum Meaning<'a> {
    Cutoff(Cutoff),
    /// With the time of its last change.
    Page(u64, page::Page<'a>),
    Preimage(u64),
}

impl<'a> BackupRecord<'a> {
    pub(super) fn decode(bytes: &'a [u8]) -> Option<BackupRecord<'a>> {
        let mut from = Reader(bytes);
        let section = *[HISTORY, PREIMAGES].get(usize::from(from.byte()?).checked_sub(1)?)?;
        Some(BackupRecord { section, suffix: from.string()?, value: from.0 })
    }

    pub(super) fn encode(self, out: &mut Vec<u8>) {
        out.push(if self.section == HISTORY { 1 } else { 2 });
        out.string(self.suffix);
        out.extend_from_slice(self.value);
    }

    /// `None` if it is malformed.
    pub(super) fn meaning(self) -> Option<Meaning<'a>> {
        Some(match (self.section, self.suffix) {
            (_, []) => Meaning::Cutoff(Cutoff::decode(self.value)?),
            (HISTORY, suffix) => {
                let time = u64::from_be_bytes(suffix.try_into().ok()?);
                Meaning::Page(time, page::decode(time, self.value)?)
            }
            (_, suffix) => Meaning::Preimage(preimages::split(suffix)?.1),
        })
    }
}

impl Meaning<'_> {
    pub(super) fn time(&self) -> u64 {
        let (Meaning::Cutoff(Cutoff { kept_after: time, .. })
        | Meaning::Page(time, _)
        | Meaning::Preimage(time)) = self;
        *time
    }
}

/// Replaces `out` by bytes that sort as a cut gives its records: by account, then the pages by time, and then each
/// key after its preimages. Two records of one cut never have the same.
pub fn write_order(account: &[u8], key: &[u8], value: &[u8], out: &mut Vec<u8>) {
    let account = Account::new(account);
    out.clear();
    match key.is_empty().then(|| BackupRecord::decode(value)).flatten() {
        Some(BackupRecord { section: PREIMAGES, suffix, .. }) => {
            account.write_key(PREIMAGES, suffix, out);
        }
        Some(page) => {
            preimages::write_key(account, &[], 0, out);
            out.extend_from_slice(page.suffix);
        }
        None => preimages::write_key(account, key, u64::MAX, out),
    }
}
