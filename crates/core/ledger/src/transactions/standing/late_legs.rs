//! Makes a leg after the time of its transaction, which only `cluster recover` can call for.
//!
//! Finalized history never changes, so such a *late leg* gets a time of its own. Its transaction is
//! decided and its other legs are made, so its money moves whatever has happened since. Its other
//! writes are made if its conditions still hold.

use super::{DEADLINE, Reconcile};
use crate::{
    OutcomeLookup, numbers,
    transactions::{
        Answer, Attempt, Commit, Encoded, Step, Tally, TransactionStore, Work,
        locks::Claim,
        prepare::objection,
        records::{Record, Slot},
    },
};
use bytes::Bytes;
use quillmark_model::section::TRANSACTIONS;
use quillmark_proto::{
    Change, KeyChange, Leg, Op, Refusal, Reply, Transact,
    limits::{DEADLINE_AHEAD_MICROS, ID_BYTES, LEGS, MEMO_BYTES, NAME_BYTES, OPERATIONS},
    op::Kind,
    reply::Outcome,
    rules::is_servers_key,
};
use serde::{Deserialize, Serialize};

/// With a time, a request id and an account after it, it is the key that says for good that this leg was made late.
pub const LATE_LEGS: [u8; 2] = [TRANSACTIONS, b'c'];
/// Two attempts at one request are no further apart than this.
pub const RESENT_WITHIN_NANOS: u64 = 2 * DEADLINE_AHEAD_MICROS * 1_000;

/// A leg of a transaction, with all that it takes to make it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct OwedLeg {
    pub leg: Encoded<Leg>,
    /// The transaction's.
    pub time: u64,
    pub id: [u8; ID_BYTES],
    /// How many the transaction changes.
    pub accounts: u32,
    pub memo: Bytes,
    pub first_account: Bytes,
    pub caller: String,
}

impl OwedLeg {
    /// Those that were appended to `encoded`. `None` if it is malformed.
    pub fn all_in(mut encoded: &[u8]) -> Option<Vec<OwedLeg>> {
        let mut all = Vec::new();
        while !encoded.is_empty() {
            let (leg, rest) = postcard::take_from_bytes(encoded).ok()?;
            all.push(leg);
            encoded = rest;
        }
        Some(all)
    }

    /// The one that an operator asks for, as the `change` that it is to make. `None` unless that only adds, and keeps to the limits.
    pub fn of_change(change: Change) -> Option<OwedLeg> {
        let Change {
            account, time, request_id, accounts, memo, keys, first_account, caller, ..
        } = change;
        let is_name = |name: &[u8]| (1..=NAME_BYTES).contains(&name.len());
        let add = |it: KeyChange| {
            let delta = it.delta.filter(|_| is_name(&it.key) && !is_servers_key(&it.key))?;
            Some(Op::add(it.key, delta, None))
        };
        let ops: Vec<_> = keys.into_iter().map(add).collect::<Option<_>>()?;
        let is_valid = is_name(&account)
            && is_name(&first_account)
            && account != first_account
            && (1..=OPERATIONS).contains(&ops.len())
            && (2..=LEGS).contains(&(accounts as usize))
            && memo.len() <= MEMO_BYTES
            && caller.len() <= MEMO_BYTES
            && time > 0;
        let (leg, id) = (Leg::new(account, ops).into(), request_id[..].try_into().ok()?);
        is_valid.then_some(OwedLeg { leg, time, id, accounts, memo, first_account, caller })
    }

    /// The step that makes it on an operator's word, unless it has been made late already.
    pub fn into_step(self) -> Step {
        Step::Reconcile(Reconcile::Complete { leg: self.into(), looked_at: u64::MAX })
    }

    /// Those that a home's `decision` leaves to other groups.
    pub(super) fn all_of(decision: &Record) -> impl Iterator<Item = OwedLeg> {
        let Work { attempt, transact, own, accounts, .. } = &decision.prepare.work;
        let legs = (0..u16::BITS).zip(&transact.legs);
        legs.filter(move |(place, leg)| own >> place & 1 == 0 && leg.writes()).map(|it| OwedLeg {
            leg: it.1.clone().into(),
            time: decision.votes.iter().copied().max().unwrap_or(0),
            id: attempt.id,
            accounts: *accounts,
            memo: transact.memo.clone(),
            first_account: transact.legs[0].account.clone(),
            caller: transact.caller.clone(),
        })
    }

    /// The request may have been sent again, and have committed in entries that are lost. None of
    /// those is later than the `forced_recovery`.
    pub fn lookup(&self, forced_recovery: u64) -> OutcomeLookup {
        OutcomeLookup::new(
            &self.work(Leg::default()),
            self.leg.account.clone(),
            self.time..=forced_recovery,
        )
    }

    /// A deposed leader may also have run a request after its recovery coordinator did.
    pub fn earlier_trace(&self) -> OutcomeLookup {
        let times = self.time.saturating_sub(RESENT_WITHIN_NANOS)..=self.time;
        OutcomeLookup::new(&self.work(Leg::default()), self.leg.account.clone(), times)
    }

    fn work(&self, leg: Leg) -> Work {
        let (memo, caller) = (self.memo.clone(), self.caller.clone());
        Work {
            attempt: Attempt { born: self.time, id: self.id, coordinator: 0 },
            deadline: DEADLINE,
            transact: Transact { legs: vec![leg], memo, caller }.into(),
            own: 1,
            accounts: self.accounts,
        }
    }
}

pub(super) fn key_of(time: u64, id: &[u8; ID_BYTES], account: &[u8]) -> Vec<u8> {
    [&LATE_LEGS[..], &time.to_be_bytes(), id, account].concat()
}

/// Makes a leg that was found missing at `looked_at`, once. It is held while an intent is in its way.
pub(super) fn complete(
    owed: &OwedLeg,
    looked_at: u64,
    tally: &Tally,
    store: &mut impl TransactionStore,
) -> Reply {
    let (account, time) = (&owed.leg.account, store.time());
    let answer = |it: Answer| it.at(time.max(tally.abort_watermark));
    let (slot, made_at) = Slot::read::<u64>(key_of(owed.time, &owed.id, account), true, store);
    if made_at.is_some() {
        return answer(Answer::Ended);
    }
    // A forced recovery of this group raises its abort watermark, and may have brought back a
    // prepare or an intent that will make the leg.
    if tally.abort_watermark > looked_at {
        return answer(Answer::Absent);
    }
    let work = match what_can_be_made(owed, tally, store) {
        Ok(work) => work,
        Err(held) => return held.into(),
    };
    slot.set(Some(&time), store);
    if let Some(work) = work {
        store.commit(Commit { first_account: &owed.first_account, ..work.at(time) });
        // An audit that does not see the other legs could take this change for one that must be reversed.
        Slot::read::<u64>(key_of(time, &owed.id, account), true, store).0.set(Some(&time), store);
    }
    answer(Answer::Ended)
}

/// The whole leg, or else its `Add`s. `None` if it has none, or a key no longer holds a number that they fit.
fn what_can_be_made(
    owed: &OwedLeg,
    tally: &Tally,
    store: &mut impl TransactionStore,
) -> Result<Option<Work>, Refusal> {
    let adds = Vec::from_iter(owed.leg.ops.iter().filter_map(|op| match &op.kind {
        Some(Kind::Add(add)) => Some(Op::add(add.key.clone(), add.delta, None)),
        _ => None,
    }));
    if owed.leg.ops.iter().filter(|it| it.writes()).count() > adds.len() {
        let whole = owed.work(Leg::clone(&owed.leg));
        let claims = Claim::all(&whole, false, tally, store);
        match objection(&whole, &claims, store).and_then(|it| it.outcome) {
            None => return Ok(Some(whole)),
            Some(Outcome::Refusal(_)) => return Err(Refusal::held(false)),
            Some(_) => {}
        }
    }
    let work = owed.work(Leg { ops: adds, ..Leg::clone(&owed.leg) });
    let claims = Claim::all(&work, false, tally, store);
    if claims.iter().any(|it| it.obstacle().is_some()) {
        return Err(Refusal::held(false));
    }
    let leg = &work.transact.legs[0];
    let mut fits = !leg.ops.is_empty();
    for claim in claims.iter().filter(|it| !it.key.is_empty()) {
        let deltas = leg.ops.iter().filter_map(|op| match &op.kind {
            Some(Kind::Add(add)) if add.key == claim.key => Some(add.delta),
            _ => None,
        });
        let number = number_in(&leg.account, claim.key, store);
        let sum = number.and_then(|it| { deltas }.try_fold(it, i64::checked_add));
        if sum.zip(claim.lock.as_ref()).is_some_and(|(sum, lock)| !lock.stays_in_range(sum)) {
            return Err(Refusal::held(false));
        }
        fits &= sum.is_some();
    }
    drop(claims);
    Ok(fits.then_some(work))
}

fn number_in(account: &Bytes, key: &[u8], store: &mut impl TransactionStore) -> Option<i64> {
    let get = Leg::new(account.clone(), [Op::get(Bytes::copy_from_slice(key))]);
    let Outcome::Done(done) = store.try_leg(&get) else { return None };
    numbers::parse(done.results[0].value.as_deref())
}
