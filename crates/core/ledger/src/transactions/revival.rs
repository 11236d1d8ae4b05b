//! What a revival means for a group's intents.
//!
//! Those that it holds then are *inherited*. The entries that ended them may be lost, and other groups may have
//! forgotten the transaction on the strength of those. So they end by what a [`Trace`] finds in history.

use super::{Books, Counted, Prepare, Records, Role, Tally, cohorts::Cohorts, records::Record};
use crate::Trace;
use bytes::Bytes;

/// The group may have voted on any earlier attempt, or barred it. A second vote would give that a second time.
pub(crate) fn note_revival(time: u64, tally: &mut Tally, books: &mut impl Books) {
    tally.bar = tally.bar.max(time);
    super::standing::note_revival(time, tally, books);
    if tally.oldest_intent().is_some() {
        Cohorts::Intents.note_revival(time, books);
    }
}

/// The time up to which the group's intents are inherited, if any may be.
pub(super) fn revived_at(tally: &Tally, copy: &impl Records) -> Option<u64> {
    tally.oldest_intent().filter(|&vote| vote <= tally.bar)?;
    Cohorts::revival_in(&copy.get(&Cohorts::Intents.key())?)
}

/// What a commit means for an intent in a group that may have been revived.
///
/// `None` if another attempt at the same request has made these legs. A change names only the request, so a trace
/// finds the same commit for each. It cannot have settled while this intent was there.
///
/// An inherited vote may be a deposed leader's. It then stands in for the lost one that was counted.
pub(super) fn recount(
    intent: &Record,
    counted: Counted,
    tally: &Tally,
    books: &mut impl Books,
) -> Option<Counted> {
    let Some(revived_at) = revived_at(tally, books) else { return Some(counted) };
    let own = Some(intent.own_vote()).filter(|&it| it <= revived_at.min(counted.time));
    let is_made = books.has_unsettled(&intent.prepare.work.attempt.id, counted.time);
    (!is_made).then_some(Counted { vote: own.unwrap_or(counted.vote), ..counted })
}

impl Record {
    /// If so, its retraction counts for nothing, since only a deposed leader may have had that.
    pub(super) fn is_inherited(&self, tally: &Tally, copy: &impl Records) -> bool {
        Some(self.own_vote()) <= revived_at(tally, copy)
    }

    /// Where its transaction has left changes if it has committed. `None` unless it is an inherited intent on
    /// whose end any change depends.
    pub(super) fn traces(&self, revived_at: u64) -> Option<Vec<Trace>> {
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
            Role::Away { home, .. } if work.witnesses().next().is_none() => vec![home],
            Role::Away { .. } => work.witnesses().collect(),
        };
        let trace = |account: &Bytes| Trace::new(work, account.clone(), vote..=revived_at);
        Some(accounts.into_iter().map(trace).collect())
    }
}
