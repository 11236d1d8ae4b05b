//! Which accounts this node credits often enough for a standing prepare to pay off.

use quillmark_proto::account_hash;
use rustc_hash::FxHashMap;

/// Further accounts are not counted in a period. A busy one is seldom so late.
const MOST_COUNTED: usize = 8 << 10;

/// The credits of the present period, by their accounts' hashes. `None` if a prepare has been refused.
#[derive(Default)]
pub(super) struct BusyAccounts(FxHashMap<u64, Option<u32>>);

impl BusyAccounts {
    /// Counts a credit, and returns how many the account has had.
    pub(super) fn count(&mut self, account: &[u8]) -> u32 {
        let hash = account_hash(account);
        if self.0.len() >= MOST_COUNTED && !self.0.contains_key(&hash) {
            return 0;
        }
        let count = self.0.entry(hash).or_insert(Some(0));
        *count = count.map(|it| it.saturating_add(1));
        count.unwrap_or(0)
    }

    /// Counts no more of the account's credits in this period.
    pub(super) fn note_refusal(&mut self, account: &[u8]) {
        self.0.insert(account_hash(account), None);
    }

    pub(super) fn begin_period(&mut self) {
        self.0.clear();
    }
}
