//! Finds the groups that a recovery must collect from.
//!
//! A sweep has every group that a holder led, for each of its prepares: millions of entries after a power cut. But a
//! group owes nothing once it has stored any entry that is dated after the expiry, unless it has changed since the last
//! deposit. Its head shows both. So a sweep first has a node look at the heads of a whole page of groups.

use super::address_of;
use crate::interface::{LATE_AFTER, Token, Turn};
use quillmark_ledger::{Answer, PayerGroups, Step, Terms};
use quillmark_model::GroupId;

/// A node takes about a quarter of a millisecond for so many.
const PAGE: usize = 256;

/// How often a sweep waits a tenth of a second for a node's elections, before it forces them itself.
const POSTPONEMENTS: u8 = 100;

type Groups = Box<dyn Iterator<Item = GroupId> + Send>;

pub(super) struct GroupFilter {
    unfiltered: Groups,
    /// The page that a node is being asked about.
    asked: Option<Vec<GroupId>>,
    suspects: Groups,
    /// One that is to be asked about again, and whether it is time to.
    postponed: Option<(Vec<GroupId>, bool)>,
    postponements: u8,
}

impl GroupFilter {
    /// One that lets all these through.
    pub(super) fn open(groups: impl Iterator<Item = GroupId> + Send + 'static) -> GroupFilter {
        GroupFilter {
            unfiltered: Box::new(std::iter::empty()),
            asked: None,
            postponed: None,
            postponements: 0,
            suspects: Box::new(groups.fuse()),
        }
    }

    /// The sweeps for one holder's prepares begin at different places. One's entry in a group then spares the others theirs.
    pub(super) fn of(payers: &PayerGroups, terms: Terms, groups: u64) -> GroupFilter {
        let all = || payers.clone().into_groups(groups);
        let first = terms.id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) as usize % all().count().max(1);
        let unfiltered = Box::new(all().skip(first).chain(all().take(first)));
        GroupFilter { unfiltered, ..GroupFilter::open(std::iter::empty()) }
    }

    /// Whether there will be more, though [`next`](Self::next) has none.
    pub(super) fn is_waiting(&self) -> bool {
        self.asked.is_some() || self.postponed.is_some()
    }

    /// Lets it ask again about a page that it has postponed.
    pub(super) fn retry(&mut self) {
        self.postponed.iter_mut().for_each(|(_, is_due)| *is_due = true);
    }

    /// The next group to collect from. If it has none at hand, it may make a call with this `token`.
    pub(super) fn next<T>(
        &mut self,
        terms: Terms,
        token: Token,
        turn: &mut Turn<'_, T>,
    ) -> Option<GroupId> {
        if let next @ Some(_) = self.suspects.next() {
            return next;
        }
        let again = self.postponed.take_if(|it| it.1).map(|it| it.0);
        if self.is_waiting() {
            return None;
        }
        let page = again.unwrap_or_else(|| self.unfiltered.by_ref().take(PAGE).collect());
        let Some(node) = (turn.outside.likely_leader)(*page.first()?) else {
            self.suspects = Box::new(page.into_iter());
            return self.suspects.next();
        };
        turn.call_for(
            LATE_AFTER,
            address_of(node),
            &Step::FilterGroups(terms, page.clone()),
            token,
        );
        self.asked = Some(page);
        None
    }

    /// Takes the answer to that call. [`Answer::Absent`] means that it is too early. Without any, the whole page is collected from.
    pub(super) fn hear(&mut self, answer: Option<Answer>) {
        let page = self.asked.take().expect("each call has one reply");
        if answer == Some(Answer::Absent) && self.postponements < POSTPONEMENTS {
            self.postponements += 1;
            return self.postponed = Some((page, false));
        }
        let suspects = if let Some(Answer::Payers(it)) = answer { it } else { page };
        self.suspects = Box::new(suspects.into_iter());
    }
}
