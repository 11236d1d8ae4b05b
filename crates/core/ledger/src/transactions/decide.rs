//! How intents and decisions end. None of this can be refused.

use super::{
    Answer, Attempt, Counted, Role, Tally, TransactionStore, Verdict, forced_recovery,
    locks::Claim,
    records::{Record, Slot},
    standing::{reconciliation, unconfirmed},
};
use quillmark_proto::{OpResult, Reply};

impl Record {
    pub(super) fn into_answer(self) -> Answer {
        self.undecided().map_or(Answer::Committed(self.votes), Answer::Vote)
    }

    fn unlock(&self, tally: &Tally, store: &mut impl TransactionStore) {
        let (work, is_home) = (&self.prepare.work, matches!(self.prepare.role, Role::Home { .. }));
        for claim in Claim::all(work, is_home, tally, store) {
            claim.release(work.rank(), store);
        }
    }
}

pub(super) fn query_status(
    attempt: Attempt,
    tally: &mut Tally,
    store: &impl TransactionStore,
) -> Answer {
    let (_, record) = Record::find(attempt, tally, store);
    // Even if the intent is there. Once it has ended, a deposed coordinator could get another vote.
    tally.abort_watermark = tally.abort_watermark.max(attempt.born);
    record.map_or(Answer::Absent, Record::into_answer)
}

/// An inherited intent keeps its vote, since it may have committed in entries that are lost.
pub(super) fn withdraw_vote(
    attempt: Attempt,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    match Record::find(attempt, tally, store) {
        (slot, Some(it)) if it.undecided().is_some() && !it.is_inherited(tally, store) => {
            tally.update(slot, &Record { is_vote_withdrawn: true, ..it }, store);
            Answer::Ended
        }
        (_, other) => other.map_or(Answer::Absent, Record::into_answer),
    }
}

/// Only the first verdict counts. A later one learns of a commit for as long as that is kept.
pub(super) fn decide(
    attempt: Attempt,
    verdict: Verdict,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    let (slot, intent) = match Record::find(attempt, tally, store) {
        (slot, Some(intent)) if intent.undecided().is_some() => (slot, intent),
        (_, decision) => return decision.map_or(Answer::Absent, Record::into_answer),
    };
    if intent.is_vote_withdrawn
        && matches!(verdict, Verdict::Commit(_))
        && !intent.is_inherited(tally, store)
    {
        return intent.into_answer();
    }
    intent.unlock(tally, store);
    let (slot, work) = (tally.remove(slot, &intent, store), &intent.prepare.work);
    match verdict {
        Verdict::Commit(votes) => return commit(slot, Record { votes, ..intent }, tally, store),
        Verdict::Fail(reply) => store.remember(work, &reply),
        Verdict::GiveUp => {}
    }
    Answer::Ended
}

/// Runs the home's legs, and stores its decision in an empty slot.
pub(super) fn commit(
    slot: Slot,
    decision: Record,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    let (time, work) = (decision.votes.iter().copied().max().unwrap_or(0), &decision.prepare.work);
    store.commit(work.at(time));
    store.remember(work, &Reply::done(OpResult::default(), time));
    tally.insert(slot, &decision, store);
    decision.into_answer()
}

pub(super) fn resolve(
    attempt: Attempt,
    counted: Option<Counted>,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    if let (slot, Some(intent)) = Record::find(attempt, tally, store) {
        let counted = counted.and_then(|it| forced_recovery::recount(&intent, it, tally, store));
        intent.unlock(tally, store);
        tally.remove(slot, &intent, store);
        // One with another vote came from a late copy of the Prepare, after the first had ended.
        if let Some(counted) = counted.filter(|it| intent.undecided() == Some(it.vote)) {
            let mut commit = intent.prepare.at(counted.time);
            let id = &intent.prepare.work.attempt.id;
            commit.legs.retain(|leg| {
                !unconfirmed::has_replaced((&leg.account, id, counted.vote), tally, store)
            });
            store.commit(commit);
        }
    }
    Answer::Ended
}

pub(super) fn forget(
    attempts: &[Attempt],
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Answer {
    for &attempt in attempts {
        if let (slot, Some(decision)) = Record::find(attempt, tally, store)
            && decision.undecided().is_none()
            && !reconciliation::needs(&decision, tally, store)
        {
            tally.remove(slot, &decision, store);
        }
    }
    Answer::Ended
}
