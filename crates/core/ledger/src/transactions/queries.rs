//! The steps that only read.

use super::{
    Answer, Attempt, Orphan, Prepare, Records, Role, Seen, Tally,
    forced_recovery::revived_at,
    is_held,
    records::{Record, attempt_key, decode},
    vote_summary::VoteSummary,
};
use crate::{LookupResult, OutcomeLookup, Scanner, reply};
use quillmark_proto::{Intent, LegResult, OpResult, Refusal, Reply, Transact, reply::Outcome};

/// A page of an orphan scan ends once it has read this much.
pub(super) const PAGE_BYTES: usize = 64 << 10;

/// Reads some legs at one instant. The reply has the group's version.
pub(super) fn read_legs(transact: &Transact, tally: &Tally, store: &mut impl Records) -> Reply {
    let (mut legs, time) = (Vec::new(), store.time());
    for leg in &transact.legs {
        let outcome = store.try_leg(leg);
        if tally.has_intents() && is_held((&leg.account, &leg.ops, &[]), &outcome, store) {
            return Refusal::held(false).into();
        }
        let Outcome::Done(done) = outcome else {
            return Reply { outcome: Some(outcome), ..Reply::default() };
        };
        legs.push(LegResult { results: done.results, time: reply::told(time) });
        if let Err(refusal) = LegResult::fit(&mut legs) {
            return refusal.into();
        }
    }
    Reply {
        version: store.version(),
        ..Reply::done(OpResult { legs, ..OpResult::default() }, time)
    }
}

/// The same, but writes to other accounts do not count. No intent was in the way of what was `seen`, so whatever
/// has changed that since has a later time.
pub(super) fn read_legs_again(
    transact: &Transact,
    seen: Seen,
    tally: &Tally,
    store: &mut impl Records,
) -> Reply {
    let mut reply = read_legs(transact, tally, store);
    if reply.version > seen.version
        && transact.legs.iter().all(|leg| store.is_unchanged(&leg.account, seen.time))
    {
        reply.version = seen.version;
    }
    reply
}

pub(super) fn scan_orphans(
    through: u64,
    from: Attempt,
    tally: &Tally,
    copy: &impl Records,
) -> Answer {
    let (mut orphans, mut next, mut bytes) = (Vec::new(), None, 0);
    let (mut start, forced_recovery) = (attempt_key(from), revived_at(tally, copy));
    for births in tally.births(through, copy) {
        let (least, born) = births.into_inner();
        start = start.max(attempt_key(Attempt { born: least, ..Attempt::default() }));
        let end = key_beyond(born);
        copy.scan(&start, &end, &mut |_, value| {
            let Some(record) = decode::<Record>(value, copy) else { return false };
            let attempt = record.prepare.work.attempt;
            if bytes > PAGE_BYTES {
                next = Some(attempt);
            } else if record.own_vote() <= through {
                let lookups = forced_recovery.and_then(|time| record.lookups(time));
                let (role, mut votes) = (record.prepare.role, record.votes);
                if record.is_vote_withdrawn && lookups.is_none() {
                    votes.clear();
                }
                orphans.push((Orphan { attempt, role, votes }, lookups));
            }
            bytes += value.len();
            next.is_none()
        });
        if next.is_some() {
            break;
        }
        start = start.max(end);
    }
    match forced_recovery {
        Some(_) => Answer::Inherited(orphans, next),
        None => Answer::Orphans(orphans.into_iter().map(|it| it.0).collect(), next),
    }
}

pub(super) fn lookup(lookup: OutcomeLookup, tally: &Tally, copy: &impl Records) -> Answer {
    let vote = Record::find(lookup.attempt, tally, copy).1.and_then(|it| it.undecided());
    match (copy.lookup(lookup), vote) {
        (LookupResult::Missing | LookupResult::Expired, Some(vote)) => Answer::Vote(vote),
        (result, _) => Answer::LookupResult(result),
    }
}

/// Above the keys of all attempts that were born by this time.
pub(super) fn key_beyond(born: u64) -> Vec<u8> {
    let mut key = attempt_key(Attempt { born, id: [u8::MAX; _], coordinator: u64::MAX });
    key.push(0);
    key
}

/// Shows an operator the intents of a frozen copy. Any that is malformed is left out.
pub fn visit_intents(scan: Scanner<'_>, mut visit: impl FnMut(Intent)) {
    visit_intents_from(scan, 0, |intent| {
        visit(intent);
        true
    });
}

/// The same for those `born` at that time or later, until `visit` returns false. `None` if any was left out.
pub fn visit_intents_from(
    scan: Scanner<'_>,
    born: u64,
    mut visit: impl FnMut(Intent) -> bool,
) -> Option<()> {
    let (summary, mut revived_at, mut is_whole) = (VoteSummary::Intents.key(), None, true);
    scan(&summary, &[&summary[..], &[0]].concat(), &mut |_, value| {
        revived_at = VoteSummary::forced_recovery_in(value);
        false
    });
    let start = attempt_key(Attempt { born, ..Attempt::default() });
    scan(&start, &key_beyond(u64::MAX), &mut |_, value| {
        let record = postcard::from_bytes::<Record>(value).ok();
        is_whole &= record.is_some();
        let Some((vote, record)) = record.and_then(|it| Some((it.undecided()?, it))) else {
            return true;
        };
        let Prepare { mut work, role } = record.prepare;
        let witnesses = work.lookup_accounts().cloned().collect();
        work.transact.legs.retain(|leg| !leg.ops.is_empty());
        visit(Intent {
            request_id: work.attempt.id.to_vec().into(),
            born: work.attempt.born,
            coordinator: work.attempt.coordinator,
            vote,
            witnesses,
            transact: Some(work.transact.into_inner()),
            others: role.others().to_vec(),
            home: if let Role::Away { home, .. } = role { home } else { <_>::default() },
            is_inherited: Some(vote) <= revived_at,
            ..Intent::default()
        })
    });
    is_whole.then_some(())
}
