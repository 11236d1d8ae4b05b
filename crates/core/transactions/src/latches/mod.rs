//! The lock-wait queues: where requests wait for intents to end.
//!
//! A request that conflicts with an intent has no effect. It is *held* here, and tried again once
//! its group has ended an intent. A hot account always has escrow adds pending, so such a request
//! would starve. To prevent that, the group's *latch* is shut meanwhile, which keeps later
//! transactions from the accounts that are waited for. All this is only scheduling: the ledger's
//! locks alone make transactions correct.

mod duplicates;
mod latch;
mod read_queues;
mod waiter;

pub(crate) use latch::LONGEST_NOTICE;
pub(crate) use waiter::{Asker, Waiter};

use crate::{
    interface::{Action, LONGEST_STEP, Token, Turn},
    timers::Timers,
};
use bytes::Bytes;
use duplicates::Duplicates;
use latch::Latch;
use quillmark_ledger::{Answer, Attempt, Demand};
use quillmark_model::GroupId;
use quillmark_proto::{Refusal, Reply, refusal::Reason};
use read_queues::ReadQueues;
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, time::Duration};

/// How long a transaction waits for one that outranks it. That breaks deadlocks.
const DEFERENCE: Duration = Duration::from_millis(10);
/// With more requests than this at its replica, a Prepare that has queued for [`FRESHNESS`] is dropped. However many
/// nodes overload a group, it then spends itself only on votes that are still wanted.
const BACKLOG: u32 = 128;
const FRESHNESS: Duration = Duration::from_millis(200);
/// With fewer requests than this at its replica and no latch, a group's steps are not worth
/// comparing.
const COMPARED_FROM: u32 = 16;

/// The requests that one group's replica has.
#[derive(Default)]
struct Running {
    count: u32,
    /// The least that a write has taken since it last had none. So much of a wait is its disks', and no backlog's.
    fastest_commit: Option<Duration>,
}

pub(crate) struct Latches<T> {
    /// With the replicas, by their tokens' owners.
    running: FxHashMap<u64, Waiter<T>>,
    running_in: FxHashMap<GroupId, Running>,
    duplicates: Duplicates<T>,
    /// Only groups with a recent conflict have one.
    latches: BTreeMap<GroupId, Latch<T>>,
    /// Those in which a [round of strict reads](crate::standing) is under way.
    account_latches: BTreeMap<GroupId, AccountLatch<T>>,
    pub(crate) timers: Timers,
    pub(crate) reads: ReadQueues<T>,
}

/// Keeps the transactions that were born after a time from one account.
struct AccountLatch<T> {
    account: Bytes,
    since: u64,
    behind: Vec<Waiter<T>>,
}

impl<T> Default for Latches<T> {
    fn default() -> Self {
        Latches {
            running: FxHashMap::default(),
            running_in: FxHashMap::default(),
            duplicates: Duplicates::default(),
            latches: BTreeMap::new(),
            account_latches: BTreeMap::new(),
            timers: Timers::default(),
            reads: ReadQueues::default(),
        }
    }
}

impl<T> Latches<T> {
    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_empty() && self.latches.is_empty()
    }

    /// Whether `waiter` is a read, and too many of those wait their turns.
    pub(crate) fn has_no_room_for(&self, waiter: &Waiter<T>, turn: &Turn<'_, T>) -> bool {
        let bytes = waiter.most_result_bytes;
        bytes > 0 && self.reads.is_crowded(bytes, turn.outside.now)
    }

    pub(crate) fn enter(&mut self, waiter: Waiter<T>, turn: &mut Turn<'_, T>) {
        let (group, may_shut) = (waiter.group, waiter.reader.is_some());
        let is_backed_up = self.latches.contains_key(&group)
            || self.running_in.get(&group).is_some_and(|it| it.count >= COMPARED_FROM);
        let first = if is_backed_up {
            self.duplicates.join(waiter, turn.outside.now)
        } else {
            Some(waiter)
        };
        let Some(waiter) = first else { return };
        if let Some(account_latch) = self.account_latches.get_mut(&group)
            && waiter.born > Some(account_latch.since)
            && waiter.accounts.contains(&account_latch.account)
        {
            return account_latch.behind.push(Waiter { is_perishable: false, ..waiter });
        }
        if !may_shut && !self.latches.contains_key(&group) {
            return self.submit(waiter, turn);
        }
        if let Some(waiter) = self.latches.entry(group).or_default().admit(waiter, turn.outside.now)
        {
            self.submit(waiter, turn);
        }
        if may_shut {
            self.timers.set(group, turn.outside.now);
        }
    }

    /// Lets in the transactions that have been kept from some account of `group`, and keeps later ones from this `account`.
    pub(crate) fn latch_account(
        &mut self,
        group: GroupId,
        account: Option<Bytes>,
        turn: &mut Turn<'_, T>,
    ) {
        for waiter in self.account_latches.remove(&group).into_iter().flat_map(|it| it.behind) {
            self.enter(waiter, turn);
        }
        let new = account.map(|account| AccountLatch {
            account,
            since: turn.ledger_time(),
            behind: vec![],
        });
        self.account_latches.extend(new.map(|it| (group, it)));
    }

    /// Whether some request in `group` waits for standing prepares to end.
    pub(crate) fn needs_end(&self, group: GroupId) -> bool {
        self.latches.get(&group).is_some_and(Latch::needs_end)
    }

    /// The request that `token` was given to, if it is one of these.
    pub(crate) fn take(&mut self, token: Token) -> Option<Waiter<T>> {
        let waiter = self.running.remove(&token.owner)?;
        if waiter.most_result_bytes > 0 {
            self.reads.end(token.owner, waiter.most_result_bytes);
        }
        let running = self.running_in.get_mut(&waiter.group).expect("it was counted");
        running.count -= 1;
        if running.count == 0 {
            self.running_in.remove(&waiter.group);
        }
        Some(waiter)
    }

    /// Takes what a replica has made of a request. Returns who is to be told, unless it waits on.
    pub(crate) fn hear(
        &mut self,
        mut waiter: Waiter<T>,
        reply: &Reply,
        blocked_for: Duration,
        turn: &mut Turn<'_, T>,
    ) -> Option<Asker<T>> {
        let (group, now) = (waiter.group, turn.outside.now);
        let reason = reply.refusal().map(Refusal::reason);
        // It was proposed while it was fresh, so it is the commit that takes long.
        if reason == Some(Reason::OutcomeUnknown) && std::mem::take(&mut waiter.is_perishable) {
            self.submit(waiter, turn);
            return None;
        }
        if let Some(Running { fastest_commit, .. }) = self.running_in.get_mut(&group)
            && reason.is_none()
            && waiter.request.writes()
        {
            let commit = now - waiter.submitted_at;
            *fastest_commit = Some(fastest_commit.map_or(commit, |it| it.min(commit)));
        }
        let mut latch = self.latches.get_mut(&group);
        if let Some(latch) = &mut latch
            && waiter.request.writes()
            && (reason.is_none() || reply.is_held())
        {
            latch.commit = now - waiter.submitted_at;
        }
        let is_outranked = reply.refusal().is_some_and(Refusal::is_outranked);
        let (commit, is_crowded) = latch.map(|it| (it.commit, it.is_crowded())).unwrap_or_default();
        let patience =
            if is_outranked { DEFERENCE } else { latch::patience(commit, blocked_for, is_crowded) };
        let until = waiter.since.unwrap_or(now) + patience;
        if reply.is_held() && now < until {
            let latch = self.latches.entry(group).or_default();
            // A write's reply comes before the news of any later entry. A read's may come after it.
            if waiter.request.writes() {
                waiter.tried_at = Some(latch.progress);
            }
            waiter.is_outranked = is_outranked;
            latch.hold(waiter, until, now);
            self.timers.set(group, now);
            return None;
        }
        if (waiter.since.is_some() || waiter.reader.is_some())
            && let Some(latch) = self.latches.get_mut(&group)
        {
            latch.dismiss(&waiter, now);
            self.timers.set(group, now);
        }
        self.duplicates.end(&waiter, reply, turn).into_iter().for_each(|it| self.enter(it, turn));
        Some(waiter.asker)
    }

    /// Adds to the answer to a deposit what is wanted of its standing prepare.
    pub(crate) fn add_demand(
        &self,
        waiter: &Waiter<T>,
        reply: Reply,
        blocked_for: Duration,
        turn: &Turn<'_, T>,
    ) -> Reply {
        let Some(Answer::Standing(terms, _)) =
            waiter.is_deposit.then(|| Answer::of(&reply)).flatten()
        else {
            return reply;
        };
        let (group, account) = (waiter.group, &waiter.request.account);
        let demand = match self.latches.get(&group) {
            _ if (turn.outside.lacks_room)(group, account) => Demand::End,
            Some(latch) => latch.demand(account, blocked_for, turn.outside.now),
            None => Demand::None,
        };
        Answer::Standing(terms, demand).at(reply.time)
    }

    pub(crate) fn is_shut(&self, group: GroupId) -> bool {
        self.latches.get(&group).is_some_and(|it| it.shut.is_some())
    }

    /// Whether the latch of `group` is shut for a reader.
    pub(crate) fn has_reader(&self, group: GroupId) -> bool {
        self.latches.get(&group).is_some_and(|it| !it.readers.is_empty())
    }

    /// Whether a step of `attempt` waits at the latch of `group`.
    pub(crate) fn detains(&self, group: GroupId, attempt: Attempt) -> bool {
        self.latches.get(&group).is_some_and(|it| it.detains(attempt))
    }

    pub(crate) fn note_progress(&mut self, group: GroupId, turn: &Turn<'_, T>) {
        if let Some(latch) = self.latches.get_mut(&group) {
            latch.progress += 1;
            self.timers.set(group, turn.outside.now);
        }
    }

    pub(crate) fn release(&mut self, group: GroupId, reader: Attempt, turn: &Turn<'_, T>) {
        if self.latches.get_mut(&group).is_some_and(|latch| latch.readers.remove(&reader).is_some())
        {
            self.timers.set(group, turn.outside.now);
        }
    }

    /// Tends a latch whose timer is due. Returns the requests that give way, since another try
    /// would be in vain.
    pub(crate) fn tend(
        &mut self,
        group: GroupId,
        blocked_for: Duration,
        turn: &mut Turn<'_, T>,
    ) -> Vec<Waiter<T>> {
        let Some(latch) = self.latches.get_mut(&group) else { return Vec::new() };
        let (now, progress) = (turn.outside.now, Some(latch.progress));
        let (yielding, due): (_, Vec<_>) =
            latch.tend(blocked_for, turn).into_iter().partition(|it| {
                it.is_outranked
                    && it.tried_at == progress
                    && now - it.since.unwrap_or(now) >= DEFERENCE
            });
        if latch.is_announced == latch.readers.is_empty() {
            latch.is_announced = !latch.is_announced;
            turn.actions.push(Action::Shut(group, latch.is_announced));
        }
        match latch.timer(turn.outside.now) {
            Some(at) => self.timers.set(group, at),
            None if latch.has_waiters() => {}
            None => _ = self.latches.remove(&group),
        }
        due.into_iter().for_each(|waiter| self.submit(waiter, turn));
        yielding
    }

    fn submit(&mut self, mut waiter: Waiter<T>, turn: &mut Turn<'_, T>) {
        let (group, token) = (waiter.group, Token { owner: turn.new_owner(), part: 0 });
        waiter.tried_at = self.latches.get(&group).map(|latch| latch.progress);
        let running = self.running_in.entry(group).or_default();
        running.count += 1;
        let mut request = waiter.request.clone();
        waiter.submitted_at = turn.outside.now;
        if waiter.lacks_deadline {
            request.deadline_unix_micros =
                turn.outside.unix_micros + LONGEST_STEP.as_micros() as u64;
        }
        if running.count > BACKLOG && waiter.is_perishable {
            let commit = self.latches.get(&group).map_or(Duration::ZERO, |it| it.calm_commit);
            let commit = commit.max(running.fastest_commit.unwrap_or_default());
            let latest = turn.outside.unix_micros + FRESHNESS.max(2 * commit).as_micros() as u64;
            request.deadline_unix_micros = request.deadline_unix_micros.min(latest);
        }
        let (Asker::Outside(caller) | Asker::Task(_, caller)) = &waiter.asker;
        let submit = Action::Submit { group, request, token, caller: caller.clone() };
        // A read at a stopped group would use up its whole turn.
        if waiter.most_result_bytes > 0 && !(turn.outside.is_stopped)(group) {
            self.reads.queue(token.owner, waiter.most_result_bytes, submit, turn.outside.now);
        } else {
            turn.actions.push(submit);
        }
        self.running.insert(token.owner, waiter);
    }
}
