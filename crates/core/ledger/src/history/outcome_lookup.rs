//! Finds when a transaction has committed, by its change to one account.
//!
//! Unlike a statement it waits for no intent, or two revived groups could wait for each other.

use super::{Label, RECORD, cutoff::Cutoff, finalizing::lookup, page, time_of};
use crate::{
    Attempt, Scanner, Work,
    keys::Account,
    overlay::{Overlay, Span},
};
use bytes::Bytes;
use quillmark_model::{Cutoffs, section::HISTORY};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A step ends once it has read this much, which keeps a turn short.
const STEP_BYTES: usize = 256 << 10;

/// Asks for the change that a request has made to an account, in a span of time.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct OutcomeLookup {
    /// It goes to this account's group.
    pub account: Bytes,
    pub(crate) attempt: Attempt,
    /// How many the request changes.
    accounts: u32,
    after: u64,
    pub(crate) through: u64,
    /// The pages that end by this time have been read.
    pages_after: u64,
    /// The backlog has been read up to this key. A change leaves it only for a later record, or to
    /// be finalized.
    backlog_from: Bytes,
}

/// What comes of one step of an outcome lookup.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum LookupResult {
    /// The change has this time.
    Found(u64),
    /// There has been none.
    Missing,
    /// It may have expired.
    Expired,
    /// This is the next step.
    More(OutcomeLookup),
}

impl OutcomeLookup {
    pub(crate) fn new(work: &Work, account: Bytes, times: RangeInclusive<u64>) -> OutcomeLookup {
        let (&Work { attempt, accounts, .. }, backlog_from) = (work, Bytes::new());
        let (after, through) = (times.start().saturating_sub(1), *times.end());
        OutcomeLookup {
            account,
            attempt,
            accounts,
            after,
            through,
            pages_after: after,
            backlog_from,
        }
    }

    pub(crate) fn follow(self, overlay: &Overlay<'_>) -> LookupResult {
        let account = Account::new(&self.account);
        let cutoff = Cutoff::of(account, overlay);
        let has_lost_some = cutoff.has_transacted && cutoff.time > self.after;
        let (mut next, mut found, mut bytes) = (self.clone(), None, 0);
        // Some copies still have the pages before the cutoff.
        let first = self.pages_after.max(cutoff.time).saturating_add(1);
        let [start, end] = [first, u64::MAX].map(|time| page::key(account, time));
        overlay.scan(Span::ascending(&start, &end), &mut |key, value| {
            let page = time_of(key).and_then(|time| Some((time, page::decode(time, value)?)));
            let Some((time, page)) = overlay.demand(RECORD, page) else { return false };
            found = page.changes.iter().find_map(|it| self.time_if_its(it.label));
            if time <= self.through {
                (next.pages_after, bytes) = (time, bytes + value.len());
            }
            found.is_none() && time < self.through && bytes < STEP_BYTES
        });
        if found.is_none() && bytes < STEP_BYTES {
            let [start, end] = lookup::keys_through(self.through);
            let start = start.max(self.backlog_from.to_vec());
            overlay.scan(Span::ascending(&start, &end), &mut |key, record| {
                let read = lookup::visit(record, |name, label| {
                    found = found.or(self.time_if_its(label).filter(|_| name == self.account));
                });
                (next.backlog_from, bytes) = ([key, &[0]].concat().into(), bytes + record.len());
                overlay.demand(RECORD, read).is_some() && found.is_none() && bytes < STEP_BYTES
            });
        }
        match found {
            Some(time) => LookupResult::Found(time),
            None if bytes >= STEP_BYTES => LookupResult::More(next),
            None if has_lost_some => LookupResult::Expired,
            None => LookupResult::Missing,
        }
    }

    fn time_if_its(
        &self,
        Label { time, id, accounts, is_transaction, .. }: Label<'_>,
    ) -> Option<u64> {
        let is_its = is_transaction && id == self.attempt.id && accounts == self.accounts;
        (is_its && self.after < time && time <= self.through).then_some(time)
    }
}

/// Shows each change of an account that has been finalized, at least from `after` a time.
pub(crate) fn visit_finalized(
    account: Account<'_>,
    after: u64,
    overlay: &Overlay<'_>,
    show: &mut dyn FnMut(Label<'_>),
) {
    let first = after.max(Cutoff::of(account, overlay).time).saturating_add(1);
    let [start, end] = [first, u64::MAX].map(|time| page::key(account, time));
    overlay.scan(Span::ascending(&start, &end), &mut |key, value| {
        let page = overlay.demand(RECORD, time_of(key).and_then(|time| page::decode(time, value)));
        page.map(|it| it.changes.iter().for_each(|it| show(it.label))).is_some()
    });
}

/// For an operator, who knows no account: shows the request id and time of each change that a transaction has made
/// to a frozen copy `after` some time. `None` if a record is malformed.
pub fn visit_commits(
    scan: Scanner<'_>,
    after: u64,
    mut visit: impl FnMut(&[u8], u64),
) -> Option<()> {
    let mut show = |label: Label<'_>| {
        if label.is_transaction && label.time > after {
            visit(label.id, label.time);
        }
    };
    let mut read = Some(());
    scan(&[HISTORY], &[HISTORY + 1], &mut |key, value| {
        if let Some(time) = time_of(key).filter(|&time| time > after && !Cutoffs::is_cutoff(key)) {
            read =
                page::decode(time, value).map(|it| it.changes.iter().for_each(|it| show(it.label)));
        }
        read.is_some()
    });
    read?;
    let [start, end] = lookup::keys_through(u64::MAX);
    scan(&start, &end, &mut |_, record| {
        read = lookup::visit(record, |_, label| show(label));
        read.is_some()
    });
    read
}
