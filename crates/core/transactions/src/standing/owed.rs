//! Credits that have yet to reach their account.

use bytes::Bytes;
use quillmark_ledger::Credit;
use quillmark_proto::limits::ID_BYTES;
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// A deposit takes no further time once it is this large.
const DEPOSIT_BYTES: usize = 48 << 10;
/// Roughly what a credit takes beside its texts.
const CREDIT_BYTES: usize = 32;

/// Each is kept once, however often it is found.
#[derive(Default)]
pub(super) struct Owed {
    credits: BTreeMap<(u64, [u8; ID_BYTES]), Rest>,
    bytes: usize,
}

struct Rest {
    amount: i64,
    accounts: u32,
    is_unconfirmed: bool,
    /// Its memo, its payer and its caller, and where the first two end.
    texts: SmallVec<[u8; 64]>,
    ends: [u16; 2],
}

impl Owed {
    /// Roughly their size when encoded.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn add(&mut self, credit: Credit<'_>) {
        let Credit { time, id, amount, accounts, memo, payer, caller, is_unconfirmed } = credit;
        let mut texts = SmallVec::from_slice(memo);
        texts.extend_from_slice(payer);
        let ends = [memo.len() as u16, texts.len() as u16];
        texts.extend_from_slice(caller);
        let bytes = CREDIT_BYTES + texts.len();
        if self
            .credits
            .insert((time, *id), Rest { amount, accounts, is_unconfirmed, texts, ends })
            .is_none()
        {
            self.bytes += bytes;
        }
    }

    /// Adds what a collection has found.
    pub(super) fn add_all(&mut self, encoded: &[u8]) {
        let credits = Credit::all_in(encoded).expect("two copies have encoded them alike");
        credits.into_iter().for_each(|it| self.add(it));
    }

    /// Forgets those that the account has.
    pub(super) fn forget_through(&mut self, time: u64) {
        while let Some(first) = self.credits.first_entry().filter(|it| it.key().0 <= time) {
            self.bytes -= CREDIT_BYTES + first.remove().texts.len();
        }
    }

    /// Encodes the first of those in `(after, through]`. Also returns the time through which that is complete.
    pub(super) fn encode(&self, after: u64, through: u64) -> (Bytes, u64) {
        let (mut encoded, mut last) = (Vec::with_capacity(self.bytes.min(DEPOSIT_BYTES)), after);
        let later = self.credits.range((after.saturating_add(1), [0; ID_BYTES])..);
        for (&(time, ref id), &Rest { amount, accounts, is_unconfirmed, ref texts, ends }) in later
        {
            if time > through {
                break;
            }
            if encoded.len() >= DEPOSIT_BYTES && time > last {
                return (encoded.into(), last);
            }
            let (front, caller) = texts.split_at(ends[1].into());
            let (memo, payer) = front.split_at(ends[0].into());
            Credit { time, id, amount, accounts, memo, payer, caller, is_unconfirmed }
                .encode(&mut encoded);
            last = time;
        }
        (encoded.into(), through)
    }
}
