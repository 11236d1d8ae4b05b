//! What a group keeps beside its accounts.

use crate::{
    ContentChecksum,
    dedup::DedupTable,
    encoding::{Reader, Writer},
    format::{self, Style},
    head::SIGNATURE_BYTES,
    history::{Finalization, HistoryBounds},
    numbers::NumberNames,
    transactions::Tally,
};

/// These two share the byte before the extent's times.
const HAS_TRANSACTED: u8 = 1;
const HAS_ALL_BALANCES: u8 = 2;

/// It is stored as its format's version, and then its fields in this order.
#[derive(Default)]
pub(crate) struct Summary {
    pub(crate) version: u64,
    /// The time of the entry that made this version.
    pub(crate) changed_unix_micros: u64,
    /// The latest deadline of any write that had an id.
    pub(crate) resendable_until_unix_micros: u64,
    pub(crate) numbers: NumberNames,
    pub(crate) outcomes: DedupTable,
    /// The greatest that any write has had. The first format ends before it, and the second after it,
    /// or before it if it is 0.
    pub(crate) restore_epoch: u64,
    /// Of all that has changed since the summary was first signed, and all that has been adopted.
    pub(crate) sums: ContentChecksum,
    /// A group that held nothing when its sums began counts as adopted once.
    pub(crate) adoptions: u32,
    /// The greatest ledger time of any entry or write.
    pub(crate) time: u64,
    pub(crate) bounds: HistoryBounds,
    /// These two are left out until the group has had a part in a transaction.
    pub(crate) tally: Tally,
    pub(crate) finalization: Finalization,
}

impl Summary {
    /// `None` if it is malformed. A group that was never written has an empty one.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Summary> {
        let mut summary = Summary::default();
        summary.fill(bytes).map(|()| summary)
    }

    /// The same in place, into a new one.
    pub(crate) fn fill(&mut self, bytes: &[u8]) -> Option<()> {
        let from = &mut Reader(bytes);
        let Some(format) = from.byte() else {
            self.adoptions = 1;
            return Some(());
        };
        let style = Style::of(format);
        self.version = from.varint().filter(|&it| it < format::LARGEST_COUNT)?;
        self.changed_unix_micros = style.read(from)?;
        self.resendable_until_unix_micros = style.read(from)?;
        self.numbers.filter = style.read(from)?;
        self.outcomes.decode(from, style)?;
        self.adoptions = (self.version == 0 && !self.outcomes.has_records()).into();
        match format {
            format::FIRST_VERSION => {}
            format::VERSION => self.restore_epoch = from.word().unwrap_or(0),
            format::SIGNED_VERSION => {
                self.restore_epoch = from.varint()?;
                self.sums = ContentChecksum::decode(from)?;
                self.adoptions = from.varint32()?;
                self.time = from.word()?;
                let flags = from.byte()?;
                self.numbers.has_all_balances = flags & HAS_ALL_BALANCES != 0;
                self.bounds = HistoryBounds::decode(from, self.time, flags & HAS_TRANSACTED != 0)?;
                if from.0.len() > SIGNATURE_BYTES {
                    ((self.tally, self.finalization), from.0) =
                        postcard::take_from_bytes(from.0).ok()?;
                }
                if from.0.len() > SIGNATURE_BYTES {
                    self.tally.standing_from = from.word().filter(|&it| it != 0)?;
                }
                from.array::<SIGNATURE_BYTES>()?;
            }
            _ => return None,
        }
        from.0.is_empty().then_some(())
    }

    /// All changes up to this time have been finalized, and there will never be another.
    pub(crate) fn final_through(&self) -> u64 {
        self.first_open().map_or(self.time, |first| first.saturating_sub(1))
    }

    /// The earliest time of an intent, or of a change that has not been finalized.
    pub(crate) fn first_open(&self) -> Option<u64> {
        self.tally.oldest_vote().into_iter().chain(self.finalization.first_unfinalized).min()
    }

    /// One of the signed format has yet to be signed.
    pub(crate) fn encode(&self, format: u8, out: &mut Vec<u8>) {
        let style = Style::of(format);
        out.push(format);
        out.varint(self.version);
        style.write(out, self.changed_unix_micros);
        style.write(out, self.resendable_until_unix_micros);
        style.write(out, self.numbers.filter);
        self.outcomes.encode(out, style);
        if format == format::SIGNED_VERSION {
            out.varint(self.restore_epoch);
            self.sums.encode(out);
            out.varint(self.adoptions.into());
            out.word(self.time);
            let flag = |is_set, bit| if is_set { bit } else { 0 };
            out.push(
                flag(self.bounds.has_transacted, HAS_TRANSACTED)
                    | flag(self.numbers.has_all_balances, HAS_ALL_BALANCES),
            );
            self.bounds.encode(self.time, out);
            if (self.tally, self.finalization) != Default::default() {
                out.value(&(self.tally, self.finalization));
            }
            if self.tally.standing_from != 0 {
                out.word(self.tally.standing_from);
            }
        } else if self.restore_epoch != 0 {
            out.word(self.restore_epoch);
        }
    }
}
