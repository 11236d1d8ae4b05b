//! Checks a group's legs, and runs them at once or keeps them as an intent.

use super::{
    Answer, Prepare, Role, Tally, TransactionStore, Work, decide,
    locks::{Claim, Lock},
    records::Record,
};
use crate::Oversized;
use quillmark_proto::{
    Aborted, Add, Leg, Op, OpResult, Refusal, Reply, reply::Outcome, rules::BALANCE,
};

/// Runs a transaction that has no other group.
pub(super) fn run_whole(
    work: &Work,
    tally: &Tally,
    store: &mut impl TransactionStore,
) -> Result<Reply, Oversized> {
    if let Some(reply) = store.recall(work) {
        return Ok(reply);
    }
    let claims = Claim::all(work, true, tally, store);
    if let Some(objection) = objection(work, &claims, store) {
        return remember_failure(work, objection, store);
    }
    store.allow_moves(work)?;
    let reply = Reply::done(OpResult::default(), store.time());
    store.commit(work.at(reply.time));
    store.remember(work, &reply);
    Ok(reply)
}

/// The reply is an [`Answer`], or else says why the legs cannot run. At home it may be the outcome of
/// an earlier attempt. A home that is given all `other_votes` commits, and so needs no intent.
pub(super) fn prepare(
    prepare: Prepare,
    other_votes: &[u64],
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Result<Reply, Oversized> {
    let (work, is_home, time) =
        (&prepare.work, matches!(prepare.role, Role::Home { .. }), store.time());
    if let Some(reply) = is_home.then(|| store.recall(work)).flatten() {
        return Ok(reply);
    }
    let (slot, earlier) = Record::find(work.attempt, tally, store);
    if let Some(earlier) = earlier {
        return Ok(earlier.into_answer().at(time));
    }
    if work.attempt.born <= tally.abort_watermark {
        return Ok(Answer::Absent.at(time.max(tally.abort_watermark)));
    }
    if let Some(refusal) = refuse_if_full(tally) {
        return Ok(refusal);
    }
    let (claims, version) = (Claim::all(work, is_home, tally, store), store.version());
    let moved = match objection(work, &claims, store) {
        Some(objection) if is_home => return remember_failure(work, objection, store),
        Some(objection) => return Ok(objection),
        None => store.allow_moves(work)?,
    };
    if !other_votes.is_empty() {
        let decision = Record::new([&[time], other_votes].concat(), moved, prepare);
        return Ok(decide::commit(slot, decision, tally, store).at(store.time()));
    }
    claims.into_iter().for_each(|claim| claim.take(work.rank(), store));
    tally.insert(slot, &Record::new(vec![time], moved, prepare), store);
    assert_eq!((store.version(), store.time()), (version, time), "a vote has made a change");
    Ok(Answer::Vote(time).at(time))
}

pub(super) fn refuse_if_full(tally: &Tally) -> Option<Reply> {
    let message = || "a group has too many transactions under way".into();
    tally.is_full().then(|| Refusal { message: message(), ..Refusal::busy(20_000) }.into())
}

pub(super) fn remember_failure(
    work: &Work,
    reply: Reply,
    store: &mut impl TransactionStore,
) -> Result<Reply, Oversized> {
    if reply.refusal().is_none() {
        store.allow(&reply)?;
        store.remember(work, &reply);
    }
    Ok(reply)
}

/// Why the legs cannot run now: a condition fails against the true value, or an intent is in the way.
pub(super) fn objection(
    work: &Work,
    claims: &[Claim<'_>],
    store: &mut impl TransactionStore,
) -> Option<Reply> {
    let held = |is_outranked| Some(Refusal::held(is_outranked).into());
    let obstacles = claims.iter().filter_map(Claim::obstacle);
    if let Some(is_outranked) = obstacles.map(|lock| lock.outranks(work.rank())).max() {
        return held(is_outranked);
    }
    for (place, leg) in work.legs() {
        let failure = store.failure_of(leg);
        for claim in claims.iter().filter(|claim| claim.leg == place) {
            let Some((add, lock)) = claim.escrow_add.zip(claim.lock.as_ref()) else { continue };
            let is_sure = match &failure {
                Some(failure) => {
                    let mut ran = leg.ops.iter().take(failure.ops_that_read());
                    ran.all(|op| op.key().is_none_or(|key| key != claim.key))
                }
                None => {
                    lock.has_escrow_for(add, balance(leg, Op::get(add.key.clone()), store))
                        && keeps_rules(leg, add, lock, store)
                }
            };
            if !is_sure {
                return held(lock.outranks(work.rank()));
            }
        }
        if let Some(failure) = failure {
            let outcome = Some(Outcome::Aborted(Aborted { leg: place, ..failure }));
            return Some(Reply { outcome, time: store.time(), ..Reply::default() });
        }
    }
    None
}

/// Whether an escrow add keeps its account's floor and holds even if every pending debit commits.
/// Those cannot rise while the lock is there, so it need not remember them.
fn keeps_rules(leg: &Leg, add: &Add, lock: &Lock, store: &mut impl TransactionStore) -> bool {
    if leg.currency.is_empty() || add.delta >= 0 || add.key != BALANCE {
        return true;
    }
    lock.debits_with(add.delta).is_some_and(|all| {
        let worst = Leg::new(leg.account.clone(), [Op::add(BALANCE, all, None)]);
        matches!(store.try_leg(&worst.in_currency(leg.currency.clone())), Outcome::Done(_))
    })
}

/// The number that `get` finds in a leg's account.
fn balance(leg: &Leg, get: Op, store: &mut impl TransactionStore) -> i64 {
    let Outcome::Done(done) = store.try_leg(&Leg::new(leg.account.clone(), [get])) else {
        return 0;
    };
    let number = |text: &[u8]| str::from_utf8(text).ok()?.parse().ok();
    done.results[0].value.as_deref().and_then(number).unwrap_or(0)
}
