//! Makes the credits of the payments that only a revival has committed.
//!
//! A revival commits a survivor's whole log. A payment at its end may never have committed before, and its standing
//! prepares may have ended without it. The survivor cannot tell, so it *reconciles* all such payments: it looks for
//! each credit in its account's history, and has those made that are missing. What has settled there is final, so
//! such a *late credit* gets a time of its own.
//!
//! Until that is done, the reconciliation stands among the group's prepares. So every leader takes it up, and no cut
//! after the revival is taken before it.

use super::{DEADLINE, List, Payee, PrepareId, Terms, key_of};
use crate::{
    Collection, Trace,
    transactions::{
        Answer, Attempt, Books, Commit, Records, Tally, Work, locks::Claim, prepare::objection,
        records::Slot,
    },
};
use bytes::Bytes;
use quillmark_model::section::TRANSACTIONS;
use quillmark_proto::{
    Leg, Op, Reply, Transact,
    aborted::Reason,
    limits::ID_BYTES,
    reply::Outcome,
    rules::{RULES, Rules},
};
use serde::{Deserialize, Serialize};

/// With a credit's time, id and account after it, it is the key that says for good that this was made late.
pub const LATE_CREDITS: [u8; 2] = [TRANSACTIONS, b'c'];

/// A step of a reconciliation. Each may arrive late, or many times.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Reconcile {
    /// The survivor puts this in its log as it is revived. It knows that its payments up to `after` had committed.
    Begin { after: u64 },
    /// The first step of a [`Collection`] of the others, whose answers hold encoded [`OwedCredit`]s.
    Collect,
    /// Looks for a credit. The answer is a vote while one may yet be made in the usual way.
    Look(Trace),
    /// Makes a credit that was missing, by looks of which the first was answered at `looked_at`.
    /// The answer is [`Answer::Absent`] if it must be looked for again.
    Complete { credit: Box<OwedCredit>, looked_at: u64 },
    /// All payments up to this time have their credits.
    End { through: u64 },
}

/// A leg of a payment, with all that it takes to make it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct OwedCredit {
    pub payee: Payee,
    /// The payment's.
    pub time: u64,
    pub id: [u8; ID_BYTES],
    pub amount: i64,
    /// How many the payment changes.
    pub accounts: u32,
    pub memo: Bytes,
    pub payer: Bytes,
    pub caller: String,
}

impl PrepareId {
    /// Stands for a reconciliation, whose [`Terms::through`] is the time of the revival.
    pub const RECONCILIATION: PrepareId = PrepareId(0);
}

impl OwedCredit {
    /// Those that were appended to `encoded`. `None` if it is malformed.
    pub fn all_in(mut encoded: &[u8]) -> Option<Vec<OwedCredit>> {
        let mut all = Vec::new();
        while !encoded.is_empty() {
            let (credit, rest) = postcard::take_from_bytes(encoded).ok()?;
            all.push(credit);
            encoded = rest;
        }
        Some(all)
    }

    /// The request may have been sent again, and have committed in entries that are lost. None of those is later than the `revival`.
    pub fn trace(&self, revival: u64) -> Trace {
        Trace::new(&self.work(String::new()), self.payee.account.clone(), self.time..=revival)
    }

    fn work(&self, currency: String) -> Work {
        let (legs, memo) =
            (vec![Leg { currency, ..self.payee.leg(self.amount) }], self.memo.clone());
        Work {
            attempt: Attempt { born: self.time, id: self.id, coordinator: 0 },
            deadline: DEADLINE,
            transact: Transact { legs, memo, caller: self.caller.clone() }.into(),
            own: 1,
            accounts: self.accounts,
        }
    }
}

/// Runs a step that writes.
pub(in crate::transactions) fn run(
    step: Reconcile,
    tally: &mut Tally,
    books: &mut impl Books,
) -> Answer {
    let id = PrepareId::RECONCILIATION;
    let mut list = List::read(tally, books);
    let (slot, earlier) = Slot::read::<u64>(key_of(id), list.reconciliation.is_some(), books);
    match step {
        Reconcile::Begin { after } => {
            slot.set(Some(&earlier.map_or(after, |it| it.min(after))), books);
            let through = books.time() - 1;
            let (expiry, is_sealed, is_inherited, credited) = Default::default();
            list.reconciliation =
                Some(Terms { id, through, expiry, is_sealed, is_inherited, credited });
            list.write(tally, books);
            Answer::Ended
        }
        Reconcile::Collect => match earlier {
            Some(after) => books.collect(&Collection::new(id, after, 0)),
            None => Answer::Absent,
        },
        Reconcile::Complete { credit, looked_at } => complete(&credit, looked_at, tally, books),
        Reconcile::End { through } => {
            // Another revival may have added to it.
            if list.reconciliation.take_if(|it| it.through == through).is_some() {
                slot.set(None::<&u64>, books);
                list.write(tally, books);
                tally.has_released = true;
            }
            Answer::Ended
        }
        Reconcile::Look(_) => Answer::Absent,
    }
}

/// The times `(after, through]` of the payments that are being reconciled.
pub(in crate::transactions) fn span(tally: &Tally, copy: &impl Records) -> (u64, u64) {
    let Some(terms) = List::read(tally, copy).reconciliation else { return (0, 0) };
    let after = Slot::read::<u64>(key_of(terms.id), true, copy).1;
    (copy.demand(after).unwrap_or(0), terms.through)
}

/// Other reconciliations are not waited for, or two revived groups could wait for each other.
pub(in crate::transactions) fn look(trace: Trace, tally: &Tally, copy: &impl Records) -> Reply {
    let open = List::read(tally, copy).all.into_iter().map(|it| it.through);
    let answer = match open.chain(tally.oldest_intent()).find(|&it| it <= trace.through) {
        Some(time) => Answer::Vote(time),
        None => Answer::Traced(copy.trace(trace)),
    };
    answer.at(copy.time().max(tally.bar))
}

fn complete(credit: &OwedCredit, looked_at: u64, tally: &Tally, books: &mut impl Books) -> Answer {
    let OwedCredit { time, id, payee: Payee { account, .. }, .. } = credit;
    let key = [&LATE_CREDITS[..], &time.to_be_bytes(), id, account].concat();
    let (slot, made_at) = Slot::read::<u64>(key, true, books);
    if made_at.is_some() {
        return Answer::Ended;
    }
    // A revival of this group raises its bar, and may have brought back a prepare that will collect the credit.
    if tally.bar > looked_at {
        return Answer::Absent;
    }
    let work = credit.work(currency_of(account, books));
    let claims = Claim::all(&work, false, tally, books);
    match objection(&work, &claims, books).and_then(|it| it.outcome) {
        Some(Outcome::Refusal(_)) => return Answer::Absent,
        // The key has ceased to hold a number that it can be added to. An audit reports the payment.
        Some(Outcome::Aborted(it))
            if matches!(it.reason(), Reason::NotANumber | Reason::Overflow) => {}
        // The payment is decided, so no rule that has been set since may decline it.
        _ => books.commit(Commit { first_account: &credit.payer, ..work.at(books.time()) }),
    }
    slot.set(Some(&books.time()), books);
    Answer::Ended
}

/// An outbox does not keep that, since the standing prepare has checked it.
fn currency_of(account: &Bytes, books: &mut impl Books) -> String {
    let Outcome::Done(done) = books.try_leg(&Leg::new(account.clone(), [Op::get(RULES)])) else {
        return String::new();
    };
    let rules = done.results[0].value.as_deref().and_then(Rules::parse);
    rules.map(|it| it.currency.into()).unwrap_or_default()
}
