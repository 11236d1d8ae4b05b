//! Keeps an [unconfirmed](Credit::is_unconfirmed) credit and that of another attempt at its request from both being made.
//!
//! The other attempt has committed in entries that its payer's group has lost. If its credit comes first, the deposit
//! finds that in history. But a holder or a coordinator may be cut off, and bring it much later. So the deposit leaves
//! a record for good. It also raises the group's abort watermark, so that only what was under way
//! by then need look for one.

use super::{
    Credit,
    late_legs::{RESENT_WITHIN_NANOS, key_of},
};
use crate::transactions::{Records, Tally, TransactionStore, records::Slot};
use quillmark_proto::limits::ID_BYTES;

/// The credit's time, and that of its deposit.
type Times = (u64, u64);

/// Must follow a deposit of these `credits` to `account`.
pub(super) fn note(
    account: &[u8],
    credits: &[Credit<'_>],
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) {
    for credit in credits.iter().filter(|it| it.is_unconfirmed) {
        let (slot, _) = Slot::read::<Times>(key_of(0, credit.id, account), true, store);
        slot.set(Some(&(credit.time, store.time())), store);
        tally.abort_watermark = tally.abort_watermark.max(store.time());
    }
}

/// Whether `account` has had such a credit, in place of that of an attempt which the group had voted for by `time`.
pub(in crate::transactions) fn has_replaced(
    (account, id, time): (&[u8], &[u8; ID_BYTES], u64),
    tally: &Tally,
    copy: &impl Records,
) -> bool {
    time <= tally.abort_watermark
        && Slot::read::<Times>(key_of(0, id, account), true, copy).1.is_some_and(
            |(paid, deposited)| time <= deposited && time.abs_diff(paid) <= RESENT_WITHIN_NANOS,
        )
}
