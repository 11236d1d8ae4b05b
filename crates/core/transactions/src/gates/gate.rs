//! One group's held requests, and those that are kept back for their sake.

use super::Passage;
use crate::interface::Turn;
use bytes::Bytes;
use quillmark_ledger::Attempt;
use quillmark_model::Moment;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const SHUT_AT_MOST: Duration = Duration::from_millis(100);
/// Once it has kept something back, it stays open this many times as long as it was shut.
const OPEN_FACTOR: u32 = 4;
/// A reader needs several gates shut at once. So it may have one shut this much sooner, which it makes up for later.
const ADVANCE: Duration = SHUT_AT_MOST.saturating_mul(OPEN_FACTOR);
/// A reader's time has come by then, unless a clock is wrong.
const GRACE: Duration = Duration::from_millis(20);
/// A held request is tried this often without news, since it may have to go to another leader.
const POLL: Duration = Duration::from_millis(100);
/// Each try at a write is an entry. So it rests for this part of the time that it has waited.
const REST_DIVISOR: u32 = 8;

pub(super) struct Gate<T> {
    held: Vec<Held<T>>,
    behind: Vec<Passage<T>>,
    /// How many requests that have been held, and are not yet answered, want each account.
    wanted: BTreeMap<Bytes, usize>,
    waiters: usize,
    /// Those for whom it is shut to all writes, but for the transactions that were born before them.
    pub(super) readers: BTreeSet<Attempt>,
    /// Since when it has been shut, also in ledger time.
    shut: Option<(Moment, u64)>,
    may_shut_at: Moment,
    /// How often the group has ended intents.
    pub(super) progress: u64,
    /// Whether the node has been told that it is shut to all writes.
    pub(super) is_announced: bool,
}

struct Held<T> {
    passage: Passage<T>,
    /// When it is tried again if there is progress, and when in any case.
    soonest: Moment,
    latest: Moment,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        let (held, behind, wanted, readers, shut, may_shut_at) = Default::default();
        let (waiters, progress, is_announced) = (0, 0, false);
        Gate { held, behind, wanted, waiters, readers, shut, may_shut_at, progress, is_announced }
    }
}

impl<T> Gate<T> {
    /// Gives a new request back if it may go on.
    pub(super) fn admit(&mut self, passage: Passage<T>, now: Moment) -> Option<Passage<T>> {
        let wait = (self.may_shut_at - now).saturating_sub(ADVANCE);
        if passage.reader.is_some() && !wait.is_zero() {
            self.held.push(Held { passage, soonest: now + wait, latest: now + wait });
        } else if self.keeps_back(&passage, now) {
            self.behind.push(passage);
        } else {
            self.readers.extend(passage.reader);
            return Some(passage);
        }
        None
    }

    /// An older transaction passes, since an intent that is waited for may be its own, in another group.
    fn keeps_back(&self, passage: &Passage<T>, now: Moment) -> bool {
        let is_wanted = || passage.accounts.iter().any(|it| self.wanted.contains_key(it));
        self.shut.is_some_and(|(since, time)| match (passage.born, self.readers.first()) {
            (Some(born), None) => born > time && is_wanted(),
            (Some(born), Some(reader)) => born > reader.born || born > time && now - since > GRACE,
            (None, Some(_)) => passage.request.writes() && !passage.accounts.is_empty(),
            (None, None) => false,
        })
    }

    /// Keeps a request that an intent is in the way of, until `until` at most.
    pub(super) fn hold(&mut self, mut passage: Passage<T>, until: Moment, now: Moment) {
        if passage.since.is_none() {
            self.waiters += 1;
            passage.accounts.iter().for_each(|it| *self.wanted.entry(it.clone()).or_default() += 1);
        }
        let waited = now - *passage.since.get_or_insert(now);
        let latest = until.min(now + POLL);
        self.held.push(Held { passage, soonest: latest.min(now + waited / REST_DIVISOR), latest });
    }

    /// Notes that a request which was held has been answered.
    pub(super) fn dismiss(&mut self, passage: &Passage<T>) {
        self.waiters -= 1;
        for account in &passage.accounts {
            let left = self.wanted.remove(account).expect("it was counted") - 1;
            self.wanted.extend((left > 0).then(|| (account.clone(), left)));
        }
    }

    /// Opens or shuts, and returns the requests that are to be tried now.
    pub(super) fn tend(&mut self, turn: &Turn<'_, T>) -> Vec<Passage<T>> {
        let (now, progress) = (turn.outside.now, self.progress);
        let due = self.held.extract_if(.., |it| it.due(progress) <= now);
        let mut due: Vec<_> = due.map(|it| it.passage).collect();
        if let Some((since, _)) = self.shut
            && (!self.is_needed() || now - since >= SHUT_AT_MOST)
        {
            if !self.behind.is_empty() {
                self.may_shut_at =
                    self.may_shut_at.max(now) + (now - since).min(SHUT_AT_MOST) * OPEN_FACTOR;
            }
            (self.shut, self.readers) = (None, BTreeSet::new());
            due.append(&mut self.behind);
        }
        if self.may_shut_at - now <= ADVANCE {
            self.readers.extend(due.iter().filter_map(|it| it.reader));
        }
        if !self.readers.is_empty() || self.is_needed() && now >= self.may_shut_at {
            self.shut.get_or_insert_with(|| (now, turn.ledger_time()));
        }
        due
    }

    /// When it must next be tended.
    pub(super) fn timer(&self, now: Moment) -> Option<Moment> {
        let opens = self.shut.map(|(since, _)| since + SHUT_AT_MOST);
        let may_shut = Some(self.may_shut_at).filter(|&at| at > now);
        self.held.iter().map(|it| it.due(self.progress)).chain(opens).chain(may_shut).min()
    }

    pub(super) fn has_waiters(&self) -> bool {
        self.waiters > 0
    }

    fn is_needed(&self) -> bool {
        !self.wanted.is_empty() || !self.readers.is_empty()
    }
}

impl<T> Held<T> {
    fn due(&self, progress: u64) -> Moment {
        if self.passage.tried_at == Some(progress) { self.latest } else { self.soonest }
    }
}
