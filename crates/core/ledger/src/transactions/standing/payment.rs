//! A payment as one entry in its payer's group.

use super::{Payee, PrepareId};
use crate::{
    Oversized,
    history::OutboxLeg,
    transactions::{
        Answer, Books, Commit, Tally, Work,
        locks::Claim,
        prepare::{objection, remember_failure},
    },
};
use quillmark_proto::{OpResult, Reply};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A transaction whose first leg writes, and whose legs in other groups are all credits under standing prepares.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Payment {
    /// All of it.
    pub work: Work,
    /// One for each of those credits, in order.
    pub prepares: SmallVec<[PrepareId; 2]>,
    /// The earliest of theirs.
    pub expiry: u64,
}

impl Payment {
    /// Whether `reply` is that of the very entry which has committed the payment, so that its credits are now owed.
    /// That reply has a version, which is not for the client.
    pub fn has_committed(reply: &Reply) -> bool {
        reply.version != 0
    }

    /// `None` if it is malformed.
    fn outbox(&self) -> Option<Vec<u8>> {
        let (Work { transact, own, .. }, mut prepares) = (&self.work, self.prepares.iter());
        let mut outbox = Vec::with_capacity(64 * self.prepares.len());
        for (_, leg) in transact.legs.iter().enumerate().filter(|it| own >> it.0 & 1 == 0) {
            let ((Payee { account, key, .. }, amount), &prepare) =
                Payee::of(leg).zip(prepares.next())?;
            OutboxLeg { prepare, account: &account, key: &key, amount }.encode(&mut outbox);
        }
        (own & 1 == 1 && transact.legs.first()?.writes()).then_some(outbox)
    }
}

/// The reply is the payment's outcome, or says why it has had no effect: [`Answer::Absent`] if it comes too late.
pub(in crate::transactions) fn pay(
    payment: &Payment,
    tally: &Tally,
    books: &mut impl Books,
) -> Result<Reply, Oversized> {
    let (work, time) = (&payment.work, books.time());
    if let Some(reply) = books.recall(work) {
        return Ok(reply);
    }
    let Some(outbox) = payment.outbox().filter(|_| time <= payment.expiry) else {
        return Ok(Answer::Absent.at(time));
    };
    let claims = if tally.has_intents() { Claim::all(work, true, tally, books) } else { vec![] };
    if let Some(objection) = objection(work, &claims, books) {
        return remember_failure(work, objection, books);
    }
    books.allow_moves(work)?;
    let reply = Reply::done(OpResult::default(), time);
    books.commit(Commit { outbox: &outbox, owed: !work.own, ..work.at(time) });
    books.remember(work, &reply);
    Ok(Reply { version: books.version(), ..reply })
}
