//! What a forced recovery means for a group's intents.
//!
//! Those that it holds then are *inherited*. The entries that ended them may be lost, and other groups may have
//! forgotten the transaction on the strength of those. So they end by what an [`OutcomeLookup`]
//! finds in history.

use super::{
    Counted, Prepare, Records, Role, Tally, TransactionStore, records::Record,
    vote_summary::VoteSummary,
};
use crate::OutcomeLookup;
use bytes::Bytes;

/// The group may have voted on any earlier attempt, or barred it. A second vote would give that a second time.
pub(crate) fn note_forced_recovery(
    time: u64,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) {
    tally.abort_watermark = tally.abort_watermark.max(time);
    super::standing::note_forced_recovery(time, tally, store);
    if tally.oldest_intent().is_some() {
        VoteSummary::Intents.note_forced_recovery(time, store);
    }
}

/// The time up to which the group's intents are inherited, if any may be.
pub(super) fn revived_at(tally: &Tally, copy: &impl Records) -> Option<u64> {
    tally.oldest_intent().filter(|&vote| vote <= tally.abort_watermark)?;
    VoteSummary::forced_recovery_in(&copy.get(&VoteSummary::Intents.key())?)
}

/// What a commit means for an intent in a group that may have been revived.
///
/// `None` if another attempt at the same request has made these legs. A change names only the
/// request, so an outcome lookup finds the same commit for each. It cannot have been finalized
/// while this intent was there.
///
/// An inherited vote may be a deposed leader's. It then stands in for the lost one that was counted.
pub(super) fn recount(
    intent: &Record,
    counted: Counted,
    tally: &Tally,
    store: &mut impl TransactionStore,
) -> Option<Counted> {
    let Some(revived_at) = revived_at(tally, store) else { return Some(counted) };
    let own = Some(intent.own_vote()).filter(|&it| it <= revived_at.min(counted.time));
    let is_made = store.has_unfinalized(&intent.prepare.work.attempt.id, counted.time);
    (!is_made).then_some(Counted { vote: own.unwrap_or(counted.vote), ..counted })
}

impl Record {
    /// If so, the withdrawal of its vote counts for nothing, since only a deposed leader may have
    /// had that.
    pub(super) fn is_inherited(&self, tally: &Tally, copy: &impl Records) -> bool {
        Some(self.own_vote()) <= revived_at(tally, copy)
    }

    /// Where its transaction has left changes if it has committed. `None` unless it is an inherited intent on
    /// whose end any change depends.
    pub(super) fn lookups(&self, revived_at: u64) -> Option<Vec<OutcomeLookup>> {
        let vote = self.undecided().filter(|&vote| vote <= revived_at)?;
        let Prepare { work, role } = &self.prepare;
        let foreign =
            (0..u16::BITS).zip(&work.transact.legs).filter(|it| work.own >> it.0 & 1 == 0);
        let written = work.legs().filter(|it| it.1.writes()).count() as u32;
        let accounts = match role {
            Role::Home { .. } => {
                foreign.filter(|it| it.1.writes()).map(|it| &it.1.account).collect()
            }
            Role::Away { .. } if written == 0 => return None,
            Role::Away { .. } if written == work.accounts => Vec::new(),
            Role::Away { home, .. } if work.lookup_accounts().next().is_none() => vec![home],
            Role::Away { .. } => work.lookup_accounts().collect(),
        };
        let lookup = |account: &Bytes| OutcomeLookup::new(work, account.clone(), vote..=revived_at);
        Some(accounts.into_iter().map(lookup).collect())
    }
}
