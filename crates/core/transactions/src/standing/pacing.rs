//! Holds payments to busy accounts to a rate, while a surge of them harms the node's quiet requests.
//!
//! Their payers' groups are quiet, so nothing else paces them. They wait here unbegun, where that costs nothing.
//! The surge's own payments wait behind all others, so they get only what is left of that rate.

use super::{Context, Holder, Output, holder::State, intake::Candidate};
use quillmark_model::Moment;
use quillmark_proto::Refusal;
use std::{collections::VecDeque, mem, num::NonZero, time::Duration};

/// A payment that would wait longer is refused.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// So much time that has gone unused may be made up for.
const BURST: Duration = Duration::from_millis(4);

/// The classes of payments, in the order in which they are served.
const USUAL: usize = 0;
const SURGE: usize = 1;

/// What a holder has had of payments to busy accounts.
#[derive(Debug, Default, Clone, Copy)]
pub struct Load {
    /// How many it has let pass since it was last asked.
    pub passed: u32,
    /// About how many wait or are under way.
    pub backlog: usize,
}

pub(super) struct Pacing<T> {
    /// The time for each payment, if they are paced.
    interval: Option<Duration>,
    next_at: Moment,
    /// By class.
    queues: [VecDeque<Candidate<T>>; 2],
    passed: u32,
}

impl<T> Default for Pacing<T> {
    fn default() -> Self {
        let (interval, next_at, queues, passed) = Default::default();
        Pacing { interval, next_at, queues, passed }
    }
}

impl<T> Holder<T> {
    /// Sets how many payments to busy accounts it lets pass `per_second`, if that is limited.
    pub fn set_pace(&self, per_second: Option<NonZero<u32>>) {
        self.lock().pacing.interval = per_second.map(|it| Duration::from_secs(1) / it.get());
    }

    /// Its load since the last call.
    pub fn take_load(&self) -> Load {
        let state = &mut *self.lock();
        let under_way = state.prepares.values().map(|it| it.under_way()).max().unwrap_or(0);
        let backlog = under_way + state.waiting.len() + state.pacing.ahead_of(SURGE);
        Load { passed: mem::take(&mut state.pacing.passed), backlog }
    }
}

impl<T> State<T> {
    /// Takes those out of `arrivals` that must wait their turn.
    pub(super) fn pace(
        &mut self,
        arrivals: &mut Vec<Candidate<T>>,
        is_surging: &dyn Fn(&T) -> bool,
        context: &Context<'_>,
        output: &mut Output<T>,
    ) {
        let State { current, pacing, .. } = self;
        let is_to_busy = |(request, foreign, _): &Candidate<T>| {
            foreign.credits_in(request.legs()).any(|(_, leg)| current.contains_key(&leg.account))
        };
        let class_of = |it: &Candidate<T>| if is_surging(&it.0.ticket) { SURGE } else { USUAL };
        let must_wait = |it: &mut Candidate<T>, pacing: &mut Pacing<T>| {
            let class = class_of(it);
            is_to_busy(it) && !(pacing.ahead_of(class) == 0 && pacing.take_turn(class, context.now))
        };
        for late in Vec::from_iter(arrivals.extract_if(.., |it| must_wait(it, pacing))) {
            let class = class_of(&late);
            let ahead = pacing.ahead_of(class);
            output.needs_upkeep |= ahead == 0;
            match pacing.interval.unwrap_or_default() * ahead as u32 <= LONGEST_WAIT {
                true => pacing.queues[class].push_back(late),
                false => refuse(late, output),
            }
        }
    }
}

impl<T> Pacing<T> {
    /// Adds those whose turn has come to `candidates`, and refuses those that have been overtaken for too long.
    pub(super) fn release(
        &mut self,
        candidates: &mut Vec<Candidate<T>>,
        now: Moment,
        output: &mut Output<T>,
    ) {
        while let Some(it) = self.queues[SURGE].pop_front_if(|it| now - it.2 > 2 * LONGEST_WAIT) {
            refuse(it, output);
        }
        for class in [USUAL, SURGE] {
            while !self.queues[class].is_empty() && self.take_turn(class, now) {
                candidates.extend(self.queues[class].pop_front());
            }
        }
    }

    /// When that must next be done.
    pub(super) fn timer(&self) -> Option<Moment> {
        let first = self.queues.iter().position(|it| !it.is_empty());
        first.map(|class| self.turn_of(class))
    }

    /// How many go before a newcomer of this class.
    fn ahead_of(&self, class: usize) -> usize {
        self.queues[..=class].iter().map(VecDeque::len).sum()
    }

    /// A usual payment may take a turn a little early. So it seldom waits, though a surge takes every turn that is due.
    fn turn_of(&self, class: usize) -> Moment {
        if class == USUAL { less_burst(self.next_at) } else { self.next_at }
    }

    fn take_turn(&mut self, class: usize, now: Moment) -> bool {
        if let Some(interval) = self.interval {
            if self.turn_of(class) > now {
                return false;
            }
            self.next_at = self.next_at.max(less_burst(now)) + interval;
        }
        self.passed = self.passed.saturating_add(1);
        true
    }
}

fn less_burst(moment: Moment) -> Moment {
    Moment(moment.0.saturating_sub(BURST.as_micros() as u64))
}

fn refuse<T>((request, ..): Candidate<T>, output: &mut Output<T>) {
    let message = "a surge of payments is being held back for quieter requests".into();
    output.replies.push((request.ticket, Refusal { message, ..Refusal::busy(50_000) }.into()));
}
