//! An account's cutoff, which is its garbage-collection threshold: what is left of the changes that
//! have expired.
//!
//! It is stored in both sections of history, before the account's other records: its fields, in their order.
//! The last is left out if it equals the second, as it always did before release 0.4.
//! By those the store [drops](quillmark_model::Cutoffs) what has expired.

use super::RECORD;
use crate::{
    content_checksum::weight,
    keys::Account,
    overlay::{Overlay, Span},
};
use quillmark_model::section::{HISTORY, PREIMAGES};

const USUAL_BYTES: usize = 17;

/// The default stands for an account that has lost nothing, and is not stored.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct Cutoff {
    /// That of the last page that has expired.
    pub(super) time: u64,
    /// That of the last change that is lost. It is later if a disk was too short of room to keep one.
    pub(super) kept_after: u64,
    /// Whether a transaction made any of them.
    pub(super) has_transacted: bool,
    /// No lost change after this time has named the balance, which is therefore known from then on.
    pub(super) balance_after: u64,
}

impl Cutoff {
    /// It is scanned for, since history's filters name only accounts.
    pub(super) fn of(account: Account<'_>, overlay: &Overlay<'_>) -> Cutoff {
        let ([start, end], mut found) =
            ([&[][..], &[0]].map(|it| account.key_in(HISTORY, it)), None);
        overlay.scan(Span::ascending(&start, &end), &mut |_, value| {
            found = overlay.demand(RECORD, Cutoff::decode(value));
            false
        });
        found.unwrap_or_default()
    }

    pub(super) fn decode(value: &[u8]) -> Option<Cutoff> {
        let (usual, rest) = value.split_at_checked(USUAL_BYTES)?;
        let (&[time, kept_after], &[flag @ (0 | 1)]) = usual.as_chunks() else { return None };
        let [time, kept_after] = [time, kept_after].map(u64::from_be_bytes);
        let balance_after = match rest {
            [] => kept_after,
            _ => Some(u64::from_be_bytes(rest.try_into().ok()?)).filter(|&it| it < kept_after)?,
        };
        Some(Cutoff { time, kept_after, has_transacted: flag == 1, balance_after })
    }

    /// Stores it in place of `old`.
    pub(super) fn replace(self, old: Cutoff, account: Account<'_>, overlay: &mut Overlay<'_>) {
        for key in [HISTORY, PREIMAGES].map(|section| account.key_in(section, &[])) {
            let old_weight = if old == Cutoff::default() { 0 } else { weight(&key, &old.encode()) };
            overlay.overwrite(&key, old_weight, Some(&self.encode()));
        }
    }

    fn encode(self) -> Vec<u8> {
        let mut value = [self.time, self.kept_after].map(u64::to_be_bytes).concat();
        value.push(self.has_transacted.into());
        if self.balance_after < self.kept_after {
            value.extend(self.balance_after.to_be_bytes());
        }
        value
    }
}
