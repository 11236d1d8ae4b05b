//! An account's first few plain changes, which do not expire by age if they only opened it.
//!
//! An account answers for no time before a change that it has lost, and a cut needs every account. So the loss of
//! one `put` would cost the whole ledger its past, and free next to nothing.

use super::{
    BALANCE, RECORD,
    page::{self, Line, Page, Value},
    time_of,
};
use crate::{
    keys::Account,
    overlay::{Overlay, Span},
};

const MAX_CHANGES: usize = 32;
/// It is far less than a step of an expiry takes, so that no opening needs two.
const MAX_BYTES: usize = 16 << 10;

/// Whether the account's plain changes `after` a time are few, and either have only made new keys, or lead up to
/// a transaction. In the first case they hold no value that the account has given up.
pub(super) fn is_kept(account: Account<'_>, after: u64, overlay: &Overlay<'_>) -> bool {
    let [start, end] = [after.saturating_add(1), u64::MAX].map(|time| page::key(account, time));
    let (mut changes, mut bytes, mut is_kept) = (0, 0, true);
    overlay.scan(Span::ascending(&start, &end), &mut |key, value| {
        let page = time_of(key).and_then(|time| page::decode(time, value));
        let Some(page) = overlay.demand(RECORD, page) else { return false };
        if page.changes.iter().any(|it| it.label.is_transaction) {
            is_kept = true;
            return false;
        }
        (changes, bytes) = (changes + page.changes.len(), bytes + key.len() + value.len());
        let are_few = changes <= MAX_CHANGES && bytes <= MAX_BYTES;
        is_kept &= are_few && page.changes.iter().all(|line| only_creates(line, &page));
        are_few
    });
    is_kept
}

/// A change has a surplus if it has replaced any value but a short balance.
fn only_creates(line: &Line<'_>, page: &Page<'_>) -> bool {
    let had_balance = || page.balance_at(line.label.time.saturating_sub(1)) != Some(None);
    line.surplus == 0
        && !line
            .keys
            .iter()
            .any(|it| matches!(it.1, Value::Known(None)) || it.0 == BALANCE && had_balance())
}
