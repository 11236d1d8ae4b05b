//! Holds payments to busy accounts to a rate, while a surge of them harms the node's quiet requests.
//!
//! Their payers' groups are quiet, so nothing else paces them. They wait here unbegun, where that costs nothing.

use super::{Context, Holder, Output, holder::State, intake::Candidate};
use quillmark_model::Moment;
use quillmark_proto::Refusal;
use std::{collections::VecDeque, mem, num::NonZero, time::Duration};

/// A payment that would wait longer is refused.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// So much time that has gone unused may be made up for.
const BURST: Duration = Duration::from_millis(4);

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
    queue: VecDeque<Candidate<T>>,
    passed: u32,
}

impl<T> Default for Pacing<T> {
    fn default() -> Self {
        let (interval, next_at, queue, passed) = Default::default();
        Pacing { interval, next_at, queue, passed }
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
        let backlog = under_way + state.waiting.len() + state.pacing.queue.len();
        Load { passed: mem::take(&mut state.pacing.passed), backlog }
    }
}

impl<T> State<T> {
    /// Takes those out of `arrivals` that must wait their turn.
    pub(super) fn pace(
        &mut self,
        arrivals: &mut Vec<Candidate<T>>,
        context: &Context<'_>,
        output: &mut Output<T>,
    ) {
        let State { current, pacing, .. } = self;
        let is_to_busy = |(request, foreign, _): &Candidate<T>| {
            foreign.credits_in(request.legs()).any(|(_, leg)| current.contains_key(&leg.account))
        };
        let must_wait = |it: &mut Candidate<T>, pacing: &mut Pacing<T>| {
            is_to_busy(it) && !(pacing.queue.is_empty() && pacing.take_turn(context.now))
        };
        for late in Vec::from_iter(arrivals.extract_if(.., |it| must_wait(it, pacing))) {
            output.needs_upkeep |= pacing.queue.is_empty();
            if pacing.interval.unwrap_or_default() * pacing.queue.len() as u32 <= LONGEST_WAIT {
                pacing.queue.push_back(late);
            } else {
                let message = "a surge of payments is being held back for quieter requests".into();
                output
                    .replies
                    .push((late.0.ticket, Refusal { message, ..Refusal::busy(50_000) }.into()));
            }
        }
    }
}

impl<T> Pacing<T> {
    /// Adds those whose turn has come to `candidates`.
    pub(super) fn release(&mut self, candidates: &mut Vec<Candidate<T>>, now: Moment) {
        while !self.queue.is_empty() && self.take_turn(now) {
            candidates.extend(self.queue.pop_front());
        }
    }

    /// When that must next be done.
    pub(super) fn timer(&self) -> Option<Moment> {
        (!self.queue.is_empty()).then_some(self.next_at)
    }

    fn take_turn(&mut self, now: Moment) -> bool {
        if let Some(interval) = self.interval {
            if self.next_at > now {
                return false;
            }
            let earliest = Moment(now.0.saturating_sub(BURST.as_micros() as u64));
            self.next_at = self.next_at.max(earliest) + interval;
        }
        self.passed = self.passed.saturating_add(1);
        true
    }
}
