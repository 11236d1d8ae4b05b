//! Standing prepares: a busy account's vote, given in advance, for all of one node's credits to it.
//!
//! This is two-phase commit with escrow, in which one prepare serves many transactions. It takes an
//! escrow add's lock on its key, with escrow for [`CREDIT_LIMIT`], so no credit under it can fail.
//! The payer's entry then commits a payment by itself, and its change in history is the outbox. The
//! credits follow in *deposits*, each of which says through what time it is complete. Until then
//! the prepare counts as an intent, so nothing later is finalized.
//!
//! No payment under a prepare is dated after its *expiry*, which each deposit renews. So anyone can end one whose node
//! has fallen silent: *seal* it, which stops the renewals, and collect its credits from the payers' groups.

mod credits;
pub(super) mod late_legs;
mod payer_groups;
pub(super) mod payment;
pub(super) mod reads;
pub(super) mod reconciliation;
pub(super) mod unconfirmed;

pub use credits::{CREDIT_LIMIT, Credit, Payee};
pub use late_legs::{LATE_LEGS, OwedLeg, RESENT_WITHIN_NANOS};
pub use payer_groups::PayerGroups;
pub use payment::{Conclusion, Payment};
pub use reads::{Credited, Mark, Survey};
pub use reconciliation::Reconcile;

use super::{
    Answer, Attempt, Records, Tally, TransactionStore, Work, locks::Claim, prepare::objection,
    records::Slot,
};
use crate::Head;
use bytes::Bytes;
use quillmark_model::{IncarnationId, NodeId, section::TRANSACTIONS};
use quillmark_proto::{Leg, Op, Reply, Transact, reply::Outcome};
use serde::{Deserialize, Serialize};

/// How much ledger time lies between a renewal and the expiry.
pub const STANDING_TERM_NANOS: u64 = 1_000_000_000;
/// The most that a group holds. Further nodes pay without one.
const MOST_IN_GROUP: usize = 1 << 10;
/// The key of all their [`Terms`]. With an id after it, it is that of a [`StandingPrepare`].
const LIST: [u8; 2] = [TRANSACTIONS, b's'];
/// No request's is so late, so a standing prepare outranks none.
const DEADLINE: u64 = 1 << 62;

/// Names a standing prepare among those of all groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PrepareId(pub u64);

/// What a node asks for.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct StandingPrepare {
    pub id: PrepareId,
    pub payee: Payee,
    /// The process that holds it.
    pub holder: (NodeId, IncarnationId),
    /// The process that is told of each payer's group before the payment is proposed there, if any is.
    pub neighbour: Option<(NodeId, IncarnationId)>,
    /// No payment under it is proposed in any other group.
    pub payers: PayerGroups,
}

/// Where a standing prepare stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Terms {
    pub id: PrepareId,
    /// The group has all its credits up to this time.
    pub through: u64,
    /// No payment under it has a later time.
    pub expiry: u64,
    /// Whether neither that nor its payers' groups can change any more.
    pub is_sealed: bool,
    /// Whether the group held it at a forced recovery, and so may have lost some of its payers'
    /// groups.
    pub is_inherited: bool,
    pub credited: Credited,
}

impl Terms {
    /// Whether a deposit `through` some time may bring these `credits`. A forced recovery may have
    /// lost renewals.
    fn covers(&self, credits: &[Credit<'_>], through: u64) -> bool {
        let last = if self.is_inherited { through } else { through.min(self.expiry) };
        let sum: i128 = credits.iter().map(|it| i128::from(it.amount)).sum();
        sum <= CREDIT_LIMIT.into() && credits.iter().all(|it| it.time <= last)
    }

    /// Whether a collection would find nothing in a group that has ever stored this `head`, now or later. Its
    /// later entries come after the expiry, and its earlier changes are deposited. The prepare must be sealed.
    pub fn is_owed_nothing_by(&self, head: &Head) -> bool {
        head.time >= self.expiry && !head.has_changed_after(self.through)
    }
}

/// All of a prepare's credits in the span `(after, through]`. It may be repeated, and may overlap another.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Deposit {
    pub id: PrepareId,
    pub after: u64,
    pub through: u64,
    /// The group's time is raised to this.
    pub clock: u64,
    /// Whether it has no later credits, and so ends.
    pub is_last: bool,
    /// Further groups for its payers. They are added unless it is sealed.
    pub payers: Option<PayerGroups>,
    /// That of its holder's last pause, unless the group is known to have passed it.
    pub mark: Option<Mark>,
    /// Encoded [`Credit`]s, one after another.
    pub credits: Bytes,
}

/// What the leader of a credited group asks of a prepare's holder, in its answer to a deposit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Demand {
    /// Nothing.
    None,
    /// The next deposit at once, since a statement or a debit waits.
    Hurry,
    /// An end, since some request needs the key to itself.
    End,
}

/// The terms of all of a group's standing prepares, as they were read.
struct List {
    slot: Slot,
    all: Vec<Terms>,
    /// It is stored as the last of them, but has no payee and no holder.
    reconciliation: Option<Terms>,
}

impl List {
    fn read(tally: &Tally, copy: &impl Records) -> List {
        let (slot, all) = Slot::read(LIST.to_vec(), tally.standing_from != 0, copy);
        let all = if tally.standing_from == 0 { all } else { copy.demand(all) };
        let mut all: Vec<Terms> = all.unwrap_or_default();
        let reconciliation = all.pop_if(|it| it.id == PrepareId::RECONCILIATION);
        List { slot, all, reconciliation }
    }

    fn place_of(&self, id: PrepareId) -> Option<usize> {
        self.all.iter().position(|it| it.id == id)
    }

    fn write(mut self, tally: &mut Tally, store: &mut impl TransactionStore) {
        self.all.extend(self.reconciliation);
        self.slot.set(Some(&self.all).filter(|it| !it.is_empty()), store);
        let open = self.all.iter().map(|it| it.through.saturating_add(1));
        tally.standing_from = open.min().unwrap_or(0);
    }
}

impl StandingPrepare {
    /// One that is in the list.
    fn read(id: PrepareId, copy: &impl Records) -> Option<(Slot, StandingPrepare)> {
        let (slot, found) = Slot::read(key_of(id), true, copy);
        Some((slot, copy.demand(found)?))
    }

    /// The work whose locks it holds.
    fn work(&self) -> Work {
        let transact = Transact { legs: vec![self.payee.leg(CREDIT_LIMIT)], ..Transact::default() };
        Work {
            attempt: Attempt::default(),
            deadline: DEADLINE,
            transact: transact.into(),
            own: 1,
            accounts: 0,
        }
    }
}

fn key_of(PrepareId(id): PrepareId) -> Vec<u8> {
    [&LIST[..], &id.to_be_bytes()].concat()
}

/// Votes, unless a credit could fail or an intent is in the way.
///
/// The key must exist, since listings and scans take its presence for granted without waiting for deposits.
pub(super) fn open(
    asked: &StandingPrepare,
    asked_at: u64,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    let (mut list, work, time) = (List::read(tally, store), asked.work(), store.time());
    if let Some(place) = list.place_of(asked.id) {
        return Answer::Standing(list.all[place], Demand::None);
    }
    // This may be a late copy of the step, for a prepare that has been recovered since. That takes a whole term.
    if time > asked_at.saturating_add(STANDING_TERM_NANOS) {
        return Answer::Absent;
    }
    let claims = Claim::all(&work, false, tally, store);
    if list.all.len() >= MOST_IN_GROUP
        || objection(&work, &claims, store).is_some()
        || !exists(&asked.payee, store)
    {
        return Answer::Absent;
    }
    claims.into_iter().for_each(|claim| claim.take(work.rank(), store));
    Slot::read::<StandingPrepare>(key_of(asked.id), false, store).0.set(Some(asked), store);
    let (through, expiry) = (time - 1, time.saturating_add(STANDING_TERM_NANOS));
    let (is_sealed, is_inherited, credited) = Default::default();
    let terms = Terms { id: asked.id, through, expiry, is_sealed, is_inherited, credited };
    list.all.push(terms);
    list.write(tally, store);
    Answer::Standing(terms, Demand::None)
}

fn exists(payee: &Payee, store: &mut impl TransactionStore) -> bool {
    let missing = Leg::new(payee.account.clone(), [Op::expect_missing(payee.key.clone())]);
    matches!(store.try_leg(&missing), Outcome::Aborted(_))
}

/// Makes the credits that the group lacks, unless it lacks earlier ones too. It cannot be refused.
pub(super) fn deposit(
    deposit: &Deposit,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    let mut list = List::read(tally, store);
    let Some(place) = list.place_of(deposit.id) else { return Answer::Absent };
    let Some((slot, mut prepare)) = StandingPrepare::read(deposit.id, store) else {
        return Answer::Absent;
    };
    let mut terms = list.all[place];
    if terms.through < deposit.after {
        return Answer::Standing(terms, Demand::None);
    }
    // The group's time stays beyond `through`, so that it never seems idle and final while the prepare stands.
    store.raise_time(deposit.clock.max(deposit.through).saturating_add(1));
    let mut credits = store.demand(Credit::all_in(&deposit.credits)).unwrap_or_default();
    credits.retain(|it| it.time > terms.through);
    store.insist(terms.covers(&credits, deposit.through), "a deposit, or its standing prepare");
    if terms.is_sealed || credits.iter().any(|it| it.is_unconfirmed) {
        // After a forced recovery, an outcome lookup may have taken the payment for the commit of
        // an earlier attempt, and made that leg.
        store.drop_those_made(&prepare.payee.account, &mut credits);
    }
    let account = &prepare.payee.account;
    credits.retain(|it| !unconfirmed::has_replaced((account, it.id, it.time), tally, store));
    store.credit(&prepare.payee, &credits);
    unconfirmed::note(account, &credits, tally, store);
    terms.count(&credits, deposit.through, deposit.mark);
    terms.through = terms.through.max(deposit.through);
    tally.has_released = true;
    if deposit.is_last {
        let work = prepare.work();
        for claim in Claim::all(&work, false, tally, store) {
            claim.release(work.rank(), store);
        }
        slot.set(None::<&StandingPrepare>, store);
        list.all.remove(place);
        list.write(tally, store);
        return Answer::Absent;
    }
    if !terms.is_sealed {
        terms.expiry = store.time().saturating_add(STANDING_TERM_NANOS);
        if let Some(payers) = &deposit.payers {
            prepare.payers.add_all(payers);
            slot.set(Some(&prepare), store);
        }
    }
    list.all[place] = terms;
    list.write(tally, store);
    Answer::Standing(terms, Demand::None)
}

pub(super) fn seal(id: PrepareId, tally: &mut Tally, store: &mut impl TransactionStore) -> Answer {
    let mut list = List::read(tally, store);
    let Some(place) = list.place_of(id) else { return Answer::Absent };
    let Some((_, prepare)) = StandingPrepare::read(id, store) else { return Answer::Absent };
    list.all[place].is_sealed = true;
    let terms = list.all[place];
    list.write(tally, store);
    Answer::Sealed(terms, Box::new(prepare))
}

pub(super) fn list(tally: &Tally, copy: &impl Records) -> Reply {
    let List { mut all, reconciliation, .. } = List::read(tally, copy);
    all.extend(reconciliation);
    Answer::AllStanding(all).at(copy.time())
}

/// Deposits and renewals may be among the entries that are lost. None was later than the `time` of
/// the forced recovery.
pub(super) fn note_forced_recovery(
    time: u64,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) {
    if tally.standing_from == 0 {
        return;
    }
    let mut list = List::read(tally, store);
    for terms in &mut list.all {
        terms.expiry = terms.expiry.max(time.saturating_add(STANDING_TERM_NANOS));
        (terms.is_sealed, terms.is_inherited) = (true, true);
    }
    list.write(tally, store);
}
