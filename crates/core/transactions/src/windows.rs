//! A concurrency limit for each group: how many of this node's transactions may await that group's
//! answers. Others wait their turn before they begin.
//!
//! A transaction that is begun and then given up has cost every group its entries, for nothing. If
//! a group's queue grew beyond the timeout for votes, that would happen to all of them. So a
//! group's limit, its *window*, follows what the group gets done.

use crate::{interface::Turn, timers::Timers};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Refusal, Request, refusal::Reason};
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, time::Duration};

/// A window is this, and as many as have committed in a recent [`INTERVAL`].
const LEAST: u32 = 64;
const INTERVAL: Duration = Duration::from_millis(200);
/// How long a request may wait here, and how often that is looked at.
const PATIENCE: Duration = Duration::from_millis(800);
const INSPECTION_INTERVAL: Duration = Duration::from_millis(50);
/// For one group. They hold credits of the client port, most of which must be left to other requests.
const MOST_WAITING: usize = 4_096;

/// A client's request.
pub(crate) struct Arrival<T> {
    pub(crate) group: GroupId,
    pub(crate) request: Request,
    pub(crate) ticket: T,
    /// Since when it has waited to be begun.
    pub(crate) since: Moment,
    /// If it has been begun before, how long the slowest vote then took.
    pub(crate) repeat: Option<Duration>,
}

pub(crate) struct Windows<T> {
    /// Only those with something open or waiting.
    groups: FxHashMap<GroupId, Window<T>>,
    pub(crate) timers: Timers,
}

struct Window<T> {
    open: u32,
    /// In the interval that began at `since`, and in the one before.
    commits: [u32; 2],
    since: Moment,
    waiting: VecDeque<Arrival<T>>,
}

impl<T> Default for Windows<T> {
    fn default() -> Self {
        Windows { groups: FxHashMap::default(), timers: Timers::default() }
    }
}

impl<T> Windows<T> {
    pub(crate) fn is_idle(&self) -> bool {
        self.groups.is_empty()
    }

    pub(crate) fn open_in(&self, group: GroupId) -> u32 {
        self.groups.get(&group).map_or(0, |it| it.open)
    }

    pub(crate) fn is_full(&mut self, group: GroupId, now: Moment) -> bool {
        self.groups.get_mut(&group).is_some_and(|it| it.is_full(now))
    }

    pub(crate) fn begin(&mut self, group: GroupId, now: Moment) {
        let new = || Window { open: 0, commits: [0; 2], since: now, waiting: VecDeque::new() };
        self.groups.entry(group).or_insert_with(new).open += 1;
    }

    /// [`Windows::next`] must follow, until it has nothing.
    pub(crate) fn end(&mut self, group: GroupId) {
        self.groups.get_mut(&group).expect("it has something open").open -= 1;
    }

    pub(crate) fn note_commit(&mut self, group: GroupId) {
        self.groups.entry(group).and_modify(|it| it.commits[0] += 1);
    }

    /// Keeps a request for a `group` that is full.
    pub(crate) fn hold(&mut self, group: GroupId, arrival: Arrival<T>, turn: &mut Turn<'_, T>) {
        let waiting = &mut self.groups.get_mut(&group).expect("it is full").waiting;
        match waiting.len() {
            MOST_WAITING.. => return turn.reply(Some(arrival.ticket), crowded(group)),
            0 => self.timers.set(group, next_inspection(turn.outside.now)),
            _ => {}
        }
        waiting.push_back(arrival);
    }

    /// A request that there is now room for.
    pub(crate) fn next(&mut self, group: GroupId, now: Moment) -> Option<Arrival<T>> {
        let window = self.groups.get_mut(&group)?;
        let next = if window.is_full(now) { None } else { window.waiting.pop_front() };
        if window.open == 0 && next.is_none() {
            self.groups.remove(&group);
        }
        next
    }

    /// Refuses those that have waited too long, or could not end in time: a full window takes an [`INTERVAL`].
    pub(crate) fn ring(&mut self, turn: &mut Turn<'_, T>) {
        let now = turn.outside.now;
        let too_late = turn.outside.unix_micros + INTERVAL.as_micros() as u64;
        while let Some(group) = self.timers.take_due(now) {
            let Some(Window { waiting, .. }) = self.groups.get_mut(&group) else { continue };
            for it in std::mem::take(waiting) {
                let deadline = it.request.deadline_unix_micros;
                if deadline <= turn.outside.unix_micros && it.repeat.is_none() {
                    turn.reply(Some(it.ticket), Refusal::new(Reason::Expired, ""));
                } else if now - it.since >= PATIENCE || deadline < too_late {
                    turn.reply(Some(it.ticket), crowded(group));
                } else {
                    waiting.push_back(it);
                }
            }
            if !waiting.is_empty() {
                self.timers.set(group, next_inspection(now));
            }
        }
    }
}

impl<T> Window<T> {
    fn is_full(&mut self, now: Moment) -> bool {
        if now - self.since >= INTERVAL {
            let last = if now - self.since < 2 * INTERVAL { self.commits[0] } else { 0 };
            (self.commits, self.since) = ([0, last], now);
        }
        self.open >= LEAST + self.commits[0].max(self.commits[1])
    }
}

/// They fall on a grid, so that a queue which empties and fills again has only one timer.
fn next_inspection(now: Moment) -> Moment {
    Moment((now.0 + 1).next_multiple_of(INSPECTION_INTERVAL.as_micros() as u64))
}

pub(crate) fn crowded(group: GroupId) -> Refusal {
    let message = format!("too many transactions are waiting for group {group}");
    Refusal { message, ..Refusal::busy(100_000) }
}
