//! Whether an account has changed lately.

use super::{cutoff::Cutoff, page};
use crate::{
    keys::Account,
    overlay::{Overlay, Span},
    summary::Summary,
};
use quillmark_model::section::FINALIZED_VALUES;

/// Whether it has a later change that is kept, one that is lost, or any that has yet to be
/// finalized.
pub(crate) fn has_change_after(
    account: Account<'_>,
    time: u64,
    summary: &Summary,
    overlay: &Overlay<'_>,
) -> bool {
    let has_any = |[start, end]: [Vec<u8>; 2]| {
        let mut is_found = false;
        overlay.scan(Span::ascending(&start, &end), &mut |_, _| {
            is_found = true;
            false
        });
        is_found
    };
    let finalized_values =
        || [account.key(&[]), account.end()].map(|it| [&[FINALIZED_VALUES], &it[1..]].concat());
    summary.bounds.kept_after > 0 && Cutoff::of(account, overlay).kept_after > time
        || has_any([time.saturating_add(1), u64::MAX].map(|it| page::key(account, it)))
        || summary.finalization.first_unfinalized.is_some() && has_any(finalized_values())
}
