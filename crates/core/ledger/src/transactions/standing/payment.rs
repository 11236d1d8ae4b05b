//! A payment as one entry in its payer's group.

use super::{Payee, PrepareId};
use crate::{
    Oversized,
    history::OutboxLeg,
    transactions::{
        Answer, Attempt, Commit, Prepare, Role, Tally, TransactionStore, Work, decide,
        locks::Claim,
        prepare::{objection, refuse_if_full, remember_failure},
        records::Record,
    },
};
use bytes::Bytes;
use quillmark_proto::{Leg, OpResult, Reply, Transact};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A transaction whose first leg writes, and whose legs in other groups are credits under standing prepares,
/// or else have been voted for.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Payment {
    /// All of it.
    pub work: Work,
    /// One for each of those credits, in order.
    pub prepares: SmallVec<[PrepareId; 2]>,
    /// The earliest of theirs.
    pub expiry: u64,
    /// Present if some groups hold intents for it. Its entry is then their home's vote and decision too.
    pub conclusion: Option<Box<Conclusion>>,
}

/// What a payment needs in order to end the intents of other groups, as a [`Step::Conclude`](crate::Step::Conclude) does.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Conclusion {
    /// A bit for each of their legs.
    pub legs: u16,
    /// An account in each.
    pub others: Vec<Bytes>,
    /// Theirs, in that order.
    pub votes: Vec<u64>,
    /// Earlier decisions to forget.
    pub forgotten: Vec<Attempt>,
}

impl Payment {
    /// Whether `reply` is that of the very entry which has committed the payment, so that its credits are now owed.
    /// That reply has a version, which is not for the client.
    pub fn has_committed(reply: &Reply) -> bool {
        reply.version != 0
    }

    /// The legs that are under standing prepares.
    pub fn credits(&self) -> impl Iterator<Item = &Leg> {
        self.legs_in(self.owed_legs())
    }

    fn legs_in(&self, mask: u16) -> impl Iterator<Item = &Leg> {
        let legs = (0..u16::BITS).zip(&self.work.transact.legs);
        legs.filter(move |(place, _)| mask >> place & 1 == 1).map(|(_, leg)| leg)
    }

    /// A bit for each of the credits.
    fn owed_legs(&self) -> u16 {
        !(self.work.own | self.conclusion.as_ref().map_or(0, |it| it.legs))
    }

    /// `None` if it is malformed.
    fn outbox(&self) -> Option<Vec<u8>> {
        let (Work { transact, own, .. }, mut prepares) = (&self.work, self.prepares.iter());
        let mut outbox = Vec::with_capacity(64 * self.prepares.len());
        for leg in self.credits() {
            let ((key, amount), &prepare) = Payee::credit_in(leg).zip(prepares.next())?;
            OutboxLeg { prepare, account: &leg.account, key, amount }.encode(&mut outbox);
        }
        self.add_voted_credits(&mut outbox);
        (own & 1 == 1 && transact.legs.first()?.writes()).then_some(outbox)
    }

    /// If only a forced recovery commits this entry, the other groups may have undone their
    /// intents. So their legs must be kept for a reconciliation. If all are credits, they go last
    /// in the outbox, where nothing else collects them.
    fn add_voted_credits(&self, outbox: &mut Vec<u8>) {
        for leg in self.voted_legs().filter(|_| self.has_only_credits()) {
            let (key, amount) = Payee::credit_in(leg).expect("it is a credit");
            let prepare = PrepareId::RECONCILIATION;
            OutboxLeg { prepare, account: &leg.account, key, amount }.encode(outbox);
        }
    }

    fn voted_legs(&self) -> impl Iterator<Item = &Leg> {
        self.legs_in(self.conclusion.as_ref().map_or(0, |it| it.legs))
    }

    fn has_only_credits(&self) -> bool {
        self.voted_legs().all(|it| Payee::credit_in(it).is_some())
    }
}

impl Conclusion {
    /// All the votes, the home's first, if it has committed at `time`.
    pub fn votes_at(&self, time: u64) -> Vec<u64> {
        [&[time], &self.votes[..]].concat()
    }

    /// Whether the attempt may still commit at `time`. After a status query, its intents may have
    /// been aborted.
    fn allows(&self, attempt: Attempt, time: u64, tally: &Tally) -> bool {
        attempt.born > tally.abort_watermark && self.votes.iter().all(|&vote| vote <= time)
    }

    /// Keeps the decision until the other groups have followed it. It needs no legs if the outbox has them all.
    fn record(&self, payment: &Payment, tally: &mut Tally, store: &mut impl TransactionStore) {
        let (work, others) = (&payment.work, self.others.clone());
        let work = match payment.has_only_credits() {
            true => Work { transact: Transact::default().into(), ..*work },
            false => work.clone(),
        };
        let (slot, _) = Record::find(work.attempt, tally, store);
        let prepare = Prepare { work, role: Role::Home { others } };
        tally.insert(slot, &Record::new(self.votes_at(store.time()), 0, prepare), store);
    }
}

/// The reply is the payment's outcome, or says why it has had no effect: [`Answer::Absent`] if it comes too late.
pub(in crate::transactions) fn pay(
    payment: &Payment,
    tally: &mut Tally,
    store: &mut impl TransactionStore,
) -> Result<Reply, Oversized> {
    let (work, time, conclusion) = (&payment.work, store.time(), payment.conclusion.as_deref());
    if let Some(conclusion) = conclusion {
        decide::forget(&conclusion.forgotten, tally, store);
    }
    if let Some(reply) = store.recall(work) {
        return Ok(reply);
    }
    let Some(outbox) = payment.outbox().filter(|_| time <= payment.expiry) else {
        return Ok(Answer::Absent.at(time));
    };
    if conclusion.is_some_and(|it| !it.allows(work.attempt, time, tally)) {
        return Ok(Answer::Absent.at(time));
    }
    if let Some(refusal) = conclusion.and_then(|_| refuse_if_full(tally)) {
        return Ok(refusal);
    }
    let claims = if tally.has_intents() { Claim::all(work, true, tally, store) } else { vec![] };
    if let Some(objection) = objection(work, &claims, store) {
        return remember_failure(work, objection, store);
    }
    store.allow_moves(work)?;
    let reply = Reply::done(OpResult::default(), time);
    store.commit(Commit { outbox: &outbox, owed: payment.owed_legs(), ..work.at(time) });
    store.remember(work, &reply);
    conclusion.inspect(|it| it.record(payment, tally, store));
    Ok(Reply { version: store.version(), ..reply })
}
