//! Lies that fit any true record of payments.

use super::record::{Attempt, Batch, Books, Call, Change, Outcome, Page, Shown};
use crate::check::{Promise, Promise::*};

/// Changes the books, or returns `None` if they hold nothing to lie about.
pub(crate) type Lie = fn(&mut Books) -> Option<()>;

pub(crate) const LIES: &[(&str, Promise, Lie)] = &[
    ("an acknowledged payment is lost", Durable, |books| {
        let token = payment(books)?.token;
        books.closing.iter_mut().map(|page| page.changes.retain(|it| it.token != token)).last()
    }),
    ("a payment lacks a leg", History, |books| {
        let token = payment(books)?.token;
        let has_it = |page: &&mut Page| page.changes.iter().any(|it| it.token == token);
        books
            .closing
            .iter_mut()
            .find(has_it)
            .map(|page| page.changes.retain(|it| it.token != token))
    }),
    ("a payment ran twice", History, |books| {
        let changes = &mut books.closing.first_mut()?.changes;
        changes.last().cloned().map(|last| changes.push(Change { time: last.time + 1, ..last }))
    }),
    ("a refused payment ran", RefusalsHaveNoEffect, |books| {
        payment(books).map(|call| call.attempts[0].outcome = Outcome::Refused)
    }),
    ("a copy of a payment got another time", AtMostOnce, |books| {
        let call = payment(books)?;
        let outcome = Outcome::Done { time: 1, legs: Vec::new() };
        call.deadline = u64::MAX;
        call.attempts.push(Attempt { outcome, ..call.attempts[0].clone() });
        Some(())
    }),
    ("a read of a balance is off by one", Replay, |books| {
        let Outcome::Done { legs, .. } = &mut read(books)?.outcome else { return None };
        legs[0].1[0].as_mut().map(|balance| *balance += 1)
    }),
    ("an abort names a value that its key did not have", Replay, |books| {
        let mut attempts = books.calls.iter_mut().flat_map(|call| &mut call.attempts);
        attempts.find_map(|attempt| match &mut attempt.outcome {
            Outcome::Aborted { current, .. } => current.as_mut().map(|it| *it -= 1),
            _ => None,
        })
    }),
    ("a read of a balance is stale", Serializable, |books| {
        read(books).map(|read| (read.sent, read.received) = (u64::MAX - 1, u64::MAX))
    }),
    ("a payment ran before it was sent", Serializable, |books| {
        let attempt = payment(books)?.attempts.first_mut();
        attempt.map(|it| (it.sent, it.received) = (u64::MAX - 1, u64::MAX))
    }),
    ("a running balance is off by one", History, |books| {
        let change = books.pages.iter_mut().find_map(|page| page.changes.first_mut())?;
        change.keys.first_mut().map(|key| key.1 = Some(key.1.unwrap_or(0) + 1))
    }),
    ("a statement was not final", History, |books| {
        let page = books.pages.iter_mut().find(|page| !page.changes.is_empty())?;
        page.more = false;
        page.changes.pop().map(drop)
    }),
    ("the feed leaves a change out", Feed, |books| {
        let first = books.feed.batches.iter().find_map(|it| it.changes.first())?.clone();
        books.feed.batches.iter_mut().map(|batch| batch.changes.retain(|it| *it != first)).last()
    }),
    ("the feed has a change that never ran", Feed, |books| {
        books
            .feed
            .batches
            .iter_mut()
            .find_map(|it| it.changes.first_mut())
            .map(|it| it.1.token ^= 1)
    }),
    ("a change comes after its watermark", Feed, |books| {
        let changes = books.feed.batches.iter_mut().flat_map(|it| it.changes.drain(..)).collect();
        let last = books.feed.batches.last().cloned();
        last.map(|last| books.feed.batches.push(Batch { changes, ..last }))
    }),
    ("statements at one time hold too much money", Conservation, |books| {
        books.closing.last_mut()?.values[0].as_mut().map(|balance| *balance += 1)
    }),
    ("a trial balance is short", Conservation, |books| {
        let sum = |shows| if let &mut Shown::Sum(ref mut sum) = shows { Some(sum) } else { None };
        books.cuts.iter_mut().map(|cut| &mut cut.shows).find_map(sum).map(|sum| *sum -= 1)
    }),
    ("an export has other payments than its time says", Backups, |books| {
        books.cuts.iter_mut().find_map(|cut| match &mut cut.shows {
            Shown::Accounts(accounts) => accounts.first_mut().map(|it| it.digest ^= 1),
            Shown::Sum(_) => None,
        })
    }),
    ("a cut lacks a payment that was acknowledged before it", Backups, |books| {
        books.cuts.first_mut().map(|cut| (cut.from, cut.to) = (u64::MAX, u64::MAX))
    }),
];

fn is_done_at_once(call: &Call) -> bool {
    call.attempts.len() == 1 && call.acknowledged().is_some()
}

fn payment(books: &mut Books) -> Option<&mut Call> {
    books.calls.iter_mut().find(|it| it.writes() && it.legs.len() > 1 && is_done_at_once(it))
}

fn read(books: &mut Books) -> Option<&mut Attempt> {
    books.calls.iter_mut().find(|it| !it.writes() && is_done_at_once(it))?.attempts.first_mut()
}
