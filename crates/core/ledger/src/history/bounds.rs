//! What a group's head says of the changes that it holds.

use super::{cutoff::Cutoff, page, time_of};
use crate::encoding::{Reader, Writer};
use quillmark_model::{Cutoffs, section::HISTORY};
use serde::{Deserialize, Serialize};

/// A bound that is rounded down by so many bits, which is about four seconds, is stored more briefly.
const FINE_BITS: u32 = 32;

/// A time for each class of changes.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thresholds {
    /// For those of any account.
    pub all: u64,
    /// For those before their account's first transaction, unless they are its opening.
    pub plain: u64,
}

impl Thresholds {
    /// The earlier time for each class.
    pub fn min(self, other: Thresholds) -> Thresholds {
        Thresholds { all: self.all.min(other.all), plain: self.plain.min(other.plain) }
    }
}

/// The times of a group's finalized changes.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct HistoryBounds {
    /// The last, or 0 if there has been none.
    pub last_change: u64,
    /// The last that has expired, or 0.
    pub kept_after: u64,
    /// No page that is left ends by these, though one may begin before. They may be too early.
    pub bare_through: Thresholds,
    /// Whether a transaction has made any.
    pub has_transacted: bool,
}

impl HistoryBounds {
    /// Whether any change may be left that expires by these times.
    pub fn is_due(&self, through: Thresholds) -> bool {
        let has_any = |bare: u64, through: u64| bare < through.min(self.last_change);
        has_any(self.bare_through.all, through.all)
            || has_any(self.bare_through.plain, through.plain)
    }

    /// Takes in a record of history that is stored just as another group had it.
    pub fn note_record(&mut self, key: &[u8], value: &[u8]) {
        if Cutoffs::is_cutoff(key) {
            let Cutoff { kept_after, has_transacted, .. } =
                Cutoff::decode(value).unwrap_or_default();
            self.kept_after = self.kept_after.max(kept_after);
            self.note_change(kept_after, has_transacted);
        } else if let Some(time) = time_of(key).filter(|_| key[0] == HISTORY) {
            let lines = page::decode(time, value).map(|it| it.changes).unwrap_or_default();
            self.note_change(time, lines.iter().any(|it| it.label.is_transaction));
        }
    }

    #[inline]
    pub(super) fn note_change(&mut self, time: u64, is_transaction: bool) {
        self.has_transacted |= is_transaction;
        let (before, Thresholds { all, plain }) =
            (coarse(time.saturating_sub(1)), &mut self.bare_through);
        for bare in [all, plain] {
            *bare = if *bare >= self.last_change { before } else { before.min(*bare) };
        }
        self.last_change = self.last_change.max(time);
    }

    /// An expiry `through` those times has found that no page is left which ends by `bare`.
    pub(super) fn note_expiry(&mut self, through: Thresholds, bare: Thresholds) {
        let brief = |bare: u64, through: u64| match coarse(bare) {
            rounded if rounded >= through && bare < self.last_change => rounded,
            _ => bare.min(self.last_change),
        };
        self.bare_through = Thresholds {
            all: brief(bare.all, through.all),
            plain: brief(bare.plain, through.plain),
        };
    }

    /// Each time is stored by its distance from the group's, which is `now`.
    #[inline]
    pub(crate) fn encode(&self, now: u64, out: &mut Vec<u8>) {
        out.varint(now.wrapping_sub(self.last_change));
        for time in [self.kept_after, self.bare_through.all, self.bare_through.plain] {
            let distance = ((now >> FINE_BITS) as u32).wrapping_sub((time >> FINE_BITS) as u32);
            let is_fine = time != coarse(time);
            out.varint(if time == 0 {
                0
            } else {
                2 * u64::from(distance) + 2 + u64::from(is_fine)
            });
            if is_fine {
                out.extend_from_slice(&(time as u32).to_le_bytes());
            }
        }
    }

    #[inline]
    pub(crate) fn decode(
        from: &mut Reader<'_>,
        now: u64,
        has_transacted: bool,
    ) -> Option<HistoryBounds> {
        let last_change = now.wrapping_sub(from.varint()?);
        let mut time = || {
            let Some(front) = from.varint()?.checked_sub(2) else { return Some(0) };
            let fine = if front % 2 == 1 { u32::from_le_bytes(*from.array()?) } else { 0 };
            Some(coarse(now).wrapping_sub((front / 2) << FINE_BITS) | u64::from(fine))
        };
        let kept_after = time()?;
        Some(HistoryBounds {
            has_transacted,
            last_change,
            kept_after,
            bare_through: Thresholds { all: time()?, plain: time()? },
        })
    }
}

fn coarse(time: u64) -> u64 {
    time >> FINE_BITS << FINE_BITS
}
