//! One group's latch: its held requests, and the later requests that are kept back for their sake.
//!
//! A latch stays shut until the requests that it was shut for have had their turn, and then stays
//! open for a while. A request that is held later may go ahead while the latch is still shut, but
//! does not keep it shut for longer. Both the shut period and the wait are cut short if the latch
//! is crowded, or if the group is *blocked* by an intent that nobody is ending.

use super::Waiter;
use crate::interface::{LONGEST_WAIT, Turn};
use bytes::Bytes;
use quillmark_ledger::{Attempt, Demand};
use quillmark_model::Moment;
use std::{collections::BTreeMap, time::Duration};

/// For so long it may stay shut for anyone's sake, and readers may join those that it is shut for.
const BRIEFLY: Duration = Duration::from_millis(100);
/// Once it has kept something back, it stays open this many times as long as it was shut briefly. Or just as long, if that is more.
const OPEN_FACTOR: u32 = 4;
/// A reader's time comes so soon after it has asked, unless a clock is wrong.
pub(crate) const LONGEST_NOTICE: Duration = Duration::from_millis(80);
/// What was born by that time has then arrived.
const GRACE: Duration = LONGEST_NOTICE.saturating_mul(3);
/// A reader that has not been heard for this long is taken to be gone.
const LEASE: Duration = Duration::from_millis(300);
/// An intent that can end does so within so many of its group's commits, with room to spare.
const COMMITS_PER_INTENT: u32 = 6;
/// The least that a request waits in a blocked group.
const PATIENCE: Duration = Duration::from_secs(1);
/// With more requests than this held, or kept back, nobody waits for long. Their askers leave and ask again, and all
/// would reach the replica at once, which would then serve nothing else.
const MOST_HELD: usize = 128;
const MOST_BEHIND: usize = 1024;
/// A held request is tried this often without news, since it may have to go to another leader.
const POLL: Duration = Duration::from_millis(100);
/// A debit that escrow does not cover waits this long for deposits, or for three commits, before the standing prepares are ended for it.
const DEPOSITS_PATIENCE: Duration = Duration::from_millis(15);
/// Each try at a write is an entry. So it rests for this part of the time that it has waited. A statement
/// does so only once it has waited for long.
const REST_DIVISOR: u32 = 8;

pub(super) struct Latch<T> {
    held: Vec<HeldWaiter<T>>,
    behind: Vec<Waiter<T>>,
    /// How many requests that have been held, and are not yet answered, want each account.
    wanted: BTreeMap<Bytes, usize>,
    /// How many of them each shutting is for, and the number of the present or the last one.
    waiters: BTreeMap<u64, usize>,
    shutting: u64,
    /// How many of them want an account, and are no transactions. No deposit helps those.
    plain_waiters: usize,
    /// When the transactions among them were born.
    births: Vec<u64>,
    /// Those for whom it is shut to all writes, but for the transactions that were born before them.
    /// Between its passes, each has a time at which it is taken to be gone.
    pub(super) readers: BTreeMap<Attempt, Option<Moment>>,
    /// The reader of each of their requests that is unanswered.
    reads: Vec<Attempt>,
    /// Since when it has been shut, also in ledger time.
    pub(super) shut: Option<(Moment, u64)>,
    may_shut_at: Moment,
    /// A reader needs several latches shut at once. So it may have one shut sooner, by one rest,
    /// which it makes up for later.
    advance: Duration,
    /// What the last write has taken, and the last before it opened, when there was no queue.
    pub(super) commit: Duration,
    pub(super) calm_commit: Duration,
    /// How often the group has ended intents.
    pub(super) progress: u64,
    /// Whether the node has been told that it is shut to all writes.
    pub(super) is_announced: bool,
}

struct HeldWaiter<T> {
    waiter: Waiter<T>,
    /// When it is tried again if there is progress, and when in any case.
    soonest: Moment,
    latest: Moment,
}

impl<T> Default for Latch<T> {
    fn default() -> Self {
        Latch {
            held: Vec::new(),
            behind: Vec::new(),
            wanted: BTreeMap::new(),
            waiters: BTreeMap::new(),
            shutting: 0,
            plain_waiters: 0,
            births: Vec::new(),
            readers: BTreeMap::new(),
            reads: Vec::new(),
            shut: None,
            may_shut_at: Moment::default(),
            advance: Duration::ZERO,
            commit: Duration::ZERO,
            calm_commit: Duration::ZERO,
            progress: 0,
            is_announced: false,
        }
    }
}

impl<T> Latch<T> {
    /// Gives a new request back if it may go on.
    pub(super) fn admit(&mut self, waiter: Waiter<T>, now: Moment) -> Option<Waiter<T>> {
        self.reads.extend(waiter.reader);
        let wait = (self.may_shut_at - now).saturating_sub(self.advance);
        if waiter.reader.is_some() && !wait.is_zero() {
            self.held.push(HeldWaiter { waiter, soonest: now + wait, latest: now + wait });
        } else if self.keeps_back(&waiter, now) {
            // The backlog that it is to join is of the latch's own making.
            self.behind.push(Waiter { is_perishable: false, ..waiter });
        } else {
            self.enrol(&waiter, now);
            return Some(waiter);
        }
        None
    }

    /// Keeps it shut for a reader until `waiter` is answered, unless that reader comes too late for
    /// this shutting.
    fn enrol(&mut self, waiter: &Waiter<T>, now: Moment) {
        let is_in_time = self.shut.is_none_or(|(since, _)| now - since < BRIEFLY);
        let reader = waiter.reader.filter(|it| is_in_time || self.readers.contains_key(it));
        self.readers.extend(reader.map(|it| (it, None)));
    }

    pub(super) fn detains(&self, Attempt { born, .. }: Attempt) -> bool {
        self.births.contains(&born) || self.behind.iter().any(|it| it.born == Some(born))
    }

    /// An older transaction passes, since an intent that is waited for may be its own, in another group.
    fn keeps_back(&self, waiter: &Waiter<T>, now: Moment) -> bool {
        let is_wanted = || waiter.accounts.iter().any(|it| self.wanted.contains_key(it));
        self.shut.is_some_and(|(since, time)| match (waiter.born, self.readers.keys().next()) {
            (Some(born), None) => born > time && is_wanted(),
            (Some(born), Some(reader)) => born > reader.born || born > time && now - since > GRACE,
            (None, Some(_)) => waiter.request.writes() && !waiter.accounts.is_empty(),
            (None, None) => false,
        })
    }

    /// Keeps a request that an intent is in the way of, until `until` at most.
    pub(super) fn hold(&mut self, mut waiter: Waiter<T>, until: Moment, now: Moment) {
        if waiter.since.is_none() {
            waiter.shutting = self.shutting + 1;
            *self.waiters.entry(waiter.shutting).or_default() += 1;
            self.births.extend(waiter.born);
            self.plain_waiters += usize::from(waiter.is_plain());
            waiter.accounts.iter().for_each(|it| *self.wanted.entry(it.clone()).or_default() += 1);
        }
        let waited = now - *waiter.since.get_or_insert(now);
        let latest = until.min(now + POLL);
        let is_statement = waiter.accounts.is_empty() && !waiter.request.writes();
        let rest =
            if is_statement && waited < BRIEFLY { Duration::ZERO } else { waited / REST_DIVISOR };
        self.held.push(HeldWaiter { waiter, soonest: latest.min(now + rest), latest });
    }

    /// Notes that a request which was held, or a reader's, has been answered.
    pub(super) fn dismiss(&mut self, waiter: &Waiter<T>, now: Moment) {
        if let Some(place) = self.reads.iter().position(|&it| Some(it) == waiter.reader) {
            let reader = self.reads.swap_remove(place);
            if !self.reads.contains(&reader) {
                self.readers.entry(reader).and_modify(|it| *it = Some(now + LEASE));
            }
        }
        if waiter.since.is_none() {
            return;
        }
        let left = self.waiters.remove(&waiter.shutting).expect("it was counted") - 1;
        self.waiters.extend((left > 0).then_some((waiter.shutting, left)));
        self.plain_waiters -= usize::from(waiter.is_plain());
        self.births.retain(|&it| Some(it) != waiter.born);
        for account in &waiter.accounts {
            let left = self.wanted.remove(account).expect("it was counted") - 1;
            self.wanted.extend((left > 0).then(|| (account.clone(), left)));
        }
    }

    /// Opens or shuts, and returns the requests that are to be tried now.
    pub(super) fn tend(&mut self, blocked_for: Duration, turn: &Turn<'_, T>) -> Vec<Waiter<T>> {
        let (now, progress) = (turn.outside.now, self.progress);
        let due = self.held.extract_if(.., |it| it.due(progress) <= now);
        let mut due: Vec<_> = due.map(|it| it.waiter).collect();
        self.readers.retain(|_, gone_at| gone_at.is_none_or(|at| now < at));
        if let Some((since, _)) = self.shut
            && !self.stays_shut(now - since, blocked_for)
        {
            if !self.behind.is_empty() {
                let rest = ((now - since).min(BRIEFLY) * OPEN_FACTOR).max(now - since);
                self.may_shut_at = self.may_shut_at.max(now) + rest;
                self.advance = rest.max(BRIEFLY * OPEN_FACTOR);
            }
            if now - since > BRIEFLY {
                self.calm_commit = self.commit;
            }
            (self.shut, self.readers) = (None, BTreeMap::new());
            due.append(&mut self.behind);
        }
        if self.may_shut_at - now <= self.advance {
            due.iter().for_each(|waiter| self.enrol(waiter, now));
        }
        if self.shut.is_none()
            && (!self.readers.is_empty() || self.is_needed() && now >= self.may_shut_at)
        {
            (self.shut, self.shutting) = (Some((now, turn.ledger_time())), self.shutting + 1);
        }
        due
    }

    fn stays_shut(&self, so_far: Duration, blocked_for: Duration) -> bool {
        let is_owed =
            !self.readers.is_empty() || self.waiters.range(..=self.shutting).next().is_some();
        let is_in_vain = is_blocked(self.commit, blocked_for) && so_far >= intent_life(self.commit);
        self.is_needed() && (so_far < BRIEFLY || is_owed && !is_in_vain && !self.is_crowded())
    }

    /// When it must next be tended.
    pub(super) fn timer(&self, now: Moment) -> Option<Moment> {
        let may_open = self.shut.map(|(since, _)| since + BRIEFLY);
        let changes = self.readers.values().copied().chain([may_open, Some(self.may_shut_at)]);
        let changes = changes.flatten().filter(|&at| at > now);
        self.held.iter().map(|it| it.due(self.progress)).chain(changes).min()
    }

    /// What its requests need from the standing prepares of `account`. In a blocked group, nothing would help.
    pub(super) fn demand(&self, account: &Bytes, blocked_for: Duration, now: Moment) -> Demand {
        let is_wanted = self.wanted.contains_key(account) || !self.readers.is_empty();
        // Statements want no account.
        let has_statement = self.waiters.values().sum::<usize>() > self.wanted.values().sum();
        match self.shut {
            _ if is_blocked(self.commit, blocked_for) => Demand::None,
            Some((since, _))
                if is_wanted
                    && (self.needs_end()
                        || now - since >= DEPOSITS_PATIENCE.max(3 * self.commit)) =>
            {
                Demand::End
            }
            _ if has_statement || self.wanted.contains_key(account) => Demand::Hurry,
            _ => Demand::None,
        }
    }

    pub(super) fn needs_end(&self) -> bool {
        self.plain_waiters > 0 || !self.readers.is_empty()
    }

    pub(super) fn has_waiters(&self) -> bool {
        !self.waiters.is_empty() || !self.reads.is_empty()
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.waiters.values().sum::<usize>() > MOST_HELD || self.behind.len() > MOST_BEHIND
    }

    fn is_needed(&self) -> bool {
        !self.wanted.is_empty() || !self.readers.is_empty()
    }
}

fn intent_life(commit: Duration) -> Duration {
    BRIEFLY.max(commit * COMMITS_PER_INTENT)
}

/// A status query that can end the intent would have done so by now.
fn is_blocked(commit: Duration, blocked_for: Duration) -> bool {
    blocked_for > commit * COMMITS_PER_INTENT
}

/// How long a request waits. In a blocked group, that is for the present shutting, the rest after it, and its own.
pub(super) fn patience(commit: Duration, blocked_for: Duration, is_crowded: bool) -> Duration {
    if is_crowded {
        PATIENCE
    } else if is_blocked(commit, blocked_for) {
        PATIENCE.max(3 * intent_life(commit))
    } else {
        LONGEST_WAIT
    }
}

impl<T> HeldWaiter<T> {
    fn due(&self, progress: u64) -> Moment {
        if self.waiter.tried_at == Some(progress) { self.latest } else { self.soonest }
    }
}
