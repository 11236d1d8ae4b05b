//! Strict reads of an account whose standing prepares stay open.
//!
//! The leader *surveys* the group, has all holders pause at one instant, and picks a time that divides their payments
//! into those before it and those after. Each holder's next deposit *marks* that time, and the group sums the credits
//! beyond it from then on. The read takes that sum off again. It is void if anything but credits has changed the group.

use super::{List, PrepareId, StandingPrepare, Terms};
use crate::transactions::{Answer, Credit, Records, Tally};
use quillmark_model::{IncarnationId, NodeId};
use quillmark_proto::{Refusal, Reply, Request};
use serde::{Deserialize, Serialize};

/// A ledger time at which all holders were paused. No earlier payment was under way, and no later one had begun.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Mark {
    /// Names the pause, since two leaders can pick the same time.
    pub pause: u64,
    pub time: u64,
}

/// What a group has had from one prepare.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credited {
    count: u64,
    /// The pause of the last mark that its deposits have passed, and the sum and the number of the credits beyond that.
    pause: u64,
    beyond_mark: i64,
    count_beyond_mark: u64,
}

/// What stands between an account and its true state.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// The account's standing prepares.
    pub holders: Vec<(PrepareId, (NodeId, IncarnationId))>,
    /// Whether the group has ordinary intents.
    pub has_intents: bool,
    /// The group's version, but for the credits of the prepares that it has. Any other change raises it.
    pub stamp: u64,
}

impl Terms {
    /// Counts the new `credits` of a deposit that reaches `through` some time. It must not have been entered yet.
    pub(super) fn count(&mut self, credits: &[Credit<'_>], through: u64, mark: Option<Mark>) {
        let (it, mut beyond) = (&mut self.credited, 0);
        if let Some(mark) = mark.filter(|it| (self.through..=through).contains(&it.time)) {
            (it.pause, it.beyond_mark, it.count_beyond_mark, beyond) =
                (mark.pause, 0, 0, mark.time);
        }
        it.count = it.count.wrapping_add(credits.len() as u64);
        let later = credits.iter().filter(|it| it.time > beyond);
        it.count_beyond_mark = it.count_beyond_mark.wrapping_add(later.clone().count() as u64);
        it.beyond_mark = later.fold(it.beyond_mark, |sum, it| sum.saturating_add(it.amount));
    }
}

pub(in crate::transactions) fn survey(account: &[u8], tally: &Tally, copy: &impl Records) -> Reply {
    let list = List::read(tally, copy);
    let holders = list.of(account, copy).map(|(_, it)| (it.id, it.holder)).collect();
    let has_intents = tally.oldest_intent().is_some();
    Answer::Survey(Survey { holders, has_intents, stamp: list.stamp(copy) }).at(copy.time())
}

/// Answers `request` as of a mark, given the `stamp` from before its pause. It is held if that cannot be done.
pub(in crate::transactions) fn read_at_mark(
    request: &Request,
    (mark, stamp): (Mark, u64),
    tally: &Tally,
    copy: &mut impl Records,
) -> Reply {
    let list = List::read(tally, copy);
    let own = Vec::from_iter(list.of(&request.account, copy));
    let is_undisturbed = list.stamp(copy) == stamp && tally.oldest_intent().is_none();
    let is_marked = own.iter().all(|(terms, _)| terms.credited.pause == mark.pause);
    if !is_undisturbed || !is_marked || copy.time() < mark.time {
        return Refusal::held(false).into();
    }
    let later = own.iter().map(|(terms, it)| (&it.payee.key[..], terms.credited.beyond_mark));
    let reply = copy.read_without(request, later, mark.time);
    // A read reports the version that it saw.
    let unseen = own.iter().map(|(terms, _)| terms.credited.count_beyond_mark);
    Reply { version: unseen.fold(reply.version, u64::saturating_sub), ..reply }
}

impl List {
    fn of(
        &self,
        account: &[u8],
        copy: &impl Records,
    ) -> impl Iterator<Item = (Terms, StandingPrepare)> {
        let all =
            self.all.iter().filter_map(|&it| Some((it, StandingPrepare::read(it.id, copy)?.1)));
        all.filter(move |(_, it)| it.payee.account == account)
    }

    fn stamp(&self, copy: &impl Records) -> u64 {
        self.all.iter().fold(copy.version(), |rest, it| rest.wrapping_sub(it.credited.count))
    }
}
