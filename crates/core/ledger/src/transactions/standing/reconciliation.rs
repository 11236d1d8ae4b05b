//! Finds the missing legs of the transactions that only a forced recovery has committed.
//!
//! A forced recovery commits a survivor's whole log. An entry at its end may commit a transaction
//! by itself: a payment under standing prepares, or the vote of a home that is asked last. If that
//! entry had never committed, the other groups may have ended their prepares and intents without
//! it. The survivor cannot tell, so it *reconciles* all such transactions: it looks for each leg in
//! its account's history, and has those [made late](super::late_legs) that are missing.
//!
//! Until that is done, the reconciliation stands among the group's prepares. So every leader takes it up, and no cut
//! after the forced recovery is taken before it.

use super::{List, OwedLeg, PrepareId, Terms, key_of, late_legs};
use crate::{
    Collection, OutcomeLookup,
    transactions::{
        Answer, Attempt, Records, Tally, TransactionStore,
        queries::{PAGE_BYTES, key_beyond},
        records::{Record, Slot, attempt_key, decode},
    },
};
use quillmark_proto::Reply;
use serde::{Deserialize, Serialize};

/// A step of a reconciliation. Each may arrive late, or many times.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Reconcile {
    /// The survivor puts this in its log as it is revived. It knows that its transactions up to `after` had committed.
    Begin { after: u64 },
    /// The first step of a [`Collection`] of the others, whose answers hold encoded [`OwedLeg`]s.
    Collect,
    /// Looks for a leg. The answer is a vote while one may yet be made in the usual way.
    Look(OutcomeLookup),
    /// Makes a leg that was missing, by looks of which the first was answered at `looked_at`.
    /// The answer is [`Answer::Absent`] if it must be looked for again.
    Complete { leg: Box<OwedLeg>, looked_at: u64 },
    /// All transactions up to this time have their legs.
    End { through: u64 },
    /// Lists the legs that are in no outbox, from the group's decisions, beginning at an attempt.
    ListDecided(Attempt),
}

impl PrepareId {
    /// Stands for a reconciliation, whose [`Terms::through`] is the time of the forced recovery.
    pub const RECONCILIATION: PrepareId = PrepareId(0);
}

/// Runs a step that writes.
pub(in crate::transactions) fn run(
    step: Reconcile,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Reply {
    let id = PrepareId::RECONCILIATION;
    let mut list = List::read(tally, store);
    let (slot, earlier) = Slot::read::<u64>(key_of(id), list.reconciliation.is_some(), store);
    let answer = match step {
        Reconcile::Begin { after } => {
            slot.set(Some(&earlier.map_or(after, |it| it.min(after))), store);
            let through = store.time() - 1;
            let (expiry, is_sealed, is_inherited, credited) = Default::default();
            list.reconciliation =
                Some(Terms { id, through, expiry, is_sealed, is_inherited, credited });
            list.write(tally, store);
            Answer::Ended
        }
        Reconcile::Collect => match earlier {
            Some(after) => store.collect(&Collection::new(id, after, 0)),
            None => Answer::Absent,
        },
        Reconcile::ListDecided(from) => match earlier {
            Some(_) => list_decided(from, tally, store),
            None => Answer::Absent,
        },
        Reconcile::Complete { leg, looked_at } => {
            return late_legs::complete(&leg, looked_at, tally, store);
        }
        Reconcile::End { through } => {
            // Another forced recovery may have added to it.
            if list.reconciliation.take_if(|it| it.through == through).is_some() {
                slot.set(None::<&u64>, store);
                list.write(tally, store);
                tally.has_released = true;
            }
            Answer::Ended
        }
        Reconcile::Look(_) => Answer::Absent,
    };
    answer.at(store.time().max(tally.abort_watermark))
}

fn list_decided(from: Attempt, tally: &Tally, copy: &impl Records) -> Answer {
    let ((after, through), mut legs, mut next, mut bytes) = (span(tally, copy), vec![], None, 0);
    copy.scan(&attempt_key(from), &key_beyond(u64::MAX), &mut |_, value| {
        let Some(record) = decode::<Record>(value, copy) else { return false };
        if bytes > PAGE_BYTES {
            next = Some(record.prepare.work.attempt);
        } else if record.undecided().is_none() && (after + 1..=through).contains(&record.own_vote())
        {
            legs.extend(OwedLeg::all_of(&record));
        }
        bytes += value.len();
        next.is_none()
    });
    Answer::OwedLegs(legs, next)
}

/// Whether a reconciliation may yet list the legs of this `decision`, which must then not be forgotten.
pub(in crate::transactions) fn needs(
    decision: &Record,
    tally: &Tally,
    copy: &impl Records,
) -> bool {
    // The forced recovery has raised the bar, so the usual decision costs no read.
    decision.own_vote() <= tally.abort_watermark && {
        let (after, through) = span(tally, copy);
        (after + 1..=through).contains(&decision.own_vote())
    }
}

/// The times `(after, through]` of the transactions that are being reconciled.
pub(in crate::transactions) fn span(tally: &Tally, copy: &impl Records) -> (u64, u64) {
    let Some(terms) = List::read(tally, copy).reconciliation else { return (0, 0) };
    let after = Slot::read::<u64>(key_of(terms.id), true, copy).1;
    (copy.demand(after).unwrap_or(0), terms.through)
}

/// Other reconciliations are not waited for, or two revived groups could wait for each other.
pub(in crate::transactions) fn look(
    lookup: OutcomeLookup,
    tally: &Tally,
    copy: &impl Records,
) -> Reply {
    let open = List::read(tally, copy).all.into_iter().map(|it| it.through);
    let answer = match open.chain(tally.oldest_intent()).find(|&it| it <= lookup.through) {
        Some(time) => Answer::Vote(time),
        None => Answer::LookupResult(copy.lookup(lookup)),
    };
    answer.at(copy.time().max(tally.abort_watermark))
}
