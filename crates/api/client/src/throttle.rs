//! The calls that wait for room at one node, and the order in which they go. Free of I/O and clocks.
//!
//! They go oldest first for as long as that serves them all. Once many run out of time, or the line grows so steadily that
//! they will, the newest go first (adaptive LIFO). As many are then served, and those have hardly waited.

use crate::{
    limit::{Aim, Limit},
    places::Company,
};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// Calls are being shed once more than one in so many runs out of time here, and for a while after.
const TOLERATED_DROPS: f32 = 6.0;
const SHEDDING_LASTS: Duration = Duration::from_secs(2);
/// The time in which the counts of those fall to 1/e.
const MEMORY: Duration = Duration::from_millis(250);
/// A node is outpaced once the line has grown by a third of what it served, in so many periods in a row.
/// A burst does that in one, and a fixed number of workers in no more.
const GROWTH_PART: usize = 3;
const OUTPACED_PERIODS: u32 = 4;
const PERIOD: Duration = Duration::from_millis(100);
/// The retry budget: a prompt retry costs this many calls that were served, and so many can be saved up.
const RETRY_PRICE: u32 = 5;
const SAVED_RETRIES: u32 = 256;

/// A node, and whether the calls are those of crowded groups. Their delays and refusals must not hold the rest back.
pub(crate) type Key = (u32, bool);

pub(crate) struct Throttle {
    pub(crate) limit: Limit,
    /// The ids of the calls that are alone in their groups, and of the rest. Ids rise with time.
    waiting: [BTreeSet<u64>; 2],
    sent: f32,
    dropped: f32,
    faded_at: Instant,
    shedding_until: Instant,
    growth: Growth,
    retry_credit: u32,
}

/// How the line has grown.
struct Growth {
    period_began: Instant,
    /// Its length then, and the calls that have been served since.
    length: usize,
    served: usize,
    /// In how many periods in a row it has outpaced the node.
    periods: u32,
}

impl Growth {
    fn tick(&mut self, length: usize, now: Instant) {
        if now - self.period_began >= PERIOD {
            // A node that serves nothing has stalled, and the line will go once it is back.
            let is_outpaced = self.served > 0 && length > self.length + self.served / GROWTH_PART;
            let periods = if is_outpaced { self.periods.saturating_add(1) } else { 0 };
            *self = Growth { period_began: now, length, served: 0, periods };
        }
    }
}

impl Throttle {
    pub(crate) fn new(now: Instant) -> Throttle {
        Throttle {
            limit: Limit::new(now),
            waiting: Default::default(),
            sent: 0.0,
            dropped: 0.0,
            faded_at: now,
            shedding_until: now,
            growth: Growth { period_began: now, length: 0, served: 0, periods: 0 },
            retry_credit: SAVED_RETRIES * RETRY_PRICE,
        }
    }

    pub(crate) fn hold(&mut self, call: u64, company: Company) {
        self.line(company).insert(call);
    }

    /// Takes out a call that has waited for as long as it can.
    pub(crate) fn shed(&mut self, call: u64, company: Company) {
        self.dropped += f32::from(self.line(company).remove(&call));
        if self.dropped * TOLERATED_DROPS > self.sent + self.dropped {
            self.shedding_until = self.faded_at + SHEDDING_LASTS;
        }
    }

    /// Takes out a call that an earlier copy has ended.
    pub(crate) fn withdraw(&mut self, call: u64, company: Company) {
        self.line(company).remove(&call);
    }

    /// The next call, if there is room for one.
    pub(crate) fn release(&mut self) -> Option<u64> {
        let (has_room, is_shedding) = (self.limit.has_room(), self.is_shedding());
        let [alone, others] = &mut self.waiting;
        // Until calls are shed, none may be starved by those that are alone.
        let is_overtaken =
            !is_shedding && others.first().is_some_and(|it| Some(it) < alone.first());
        let line = if alone.is_empty() || is_overtaken { others } else { alone };
        has_room.then(|| if is_shedding { line.pop_last() } else { line.pop_first() })?
    }

    /// Notes that a copy has been served, or refused as `BUSY`.
    pub(crate) fn observe(&mut self, sent_at: Instant, is_busy: bool, now: Instant) {
        if !is_busy {
            self.sent += 1.0;
            self.growth.served += 1;
            self.retry_credit = (self.retry_credit + 1).min(SAVED_RETRIES * RETRY_PRICE);
        }
        let aim = if self.is_shedding() { Aim::Latency } else { Aim::Throughput };
        self.limit.observe(sent_at, is_busy, aim, now);
    }

    /// Pays for a prompt retry after `BUSY`, if the budget allows one.
    pub(crate) fn pay_for_retry(&mut self) -> bool {
        self.retry_credit.checked_sub(RETRY_PRICE).map(|left| self.retry_credit = left).is_some()
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        let kept = (-(now - self.faded_at).div_duration_f32(MEMORY)).exp();
        (self.sent, self.dropped, self.faded_at) = (self.sent * kept, self.dropped * kept, now);
        self.growth.tick(self.waiting.iter().map(BTreeSet::len).sum(), now);
    }

    fn is_shedding(&self) -> bool {
        self.faded_at < self.shedding_until || self.growth.periods >= OUTPACED_PERIODS
    }

    fn line(&mut self, company: Company) -> &mut BTreeSet<u64> {
        &mut self.waiting[usize::from(company != Company::Alone)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_go_first_unless_calls_are_being_shed() {
        let now = Instant::now();
        let mut throttle = Throttle::new(now);
        (1..=9).for_each(|call| throttle.hold(call, Company::Some));
        (10..=11).for_each(|call| throttle.hold(call, Company::Alone));
        throttle.hold(12, Company::Some);
        assert_eq!([(); 2].map(|()| throttle.release()), [Some(1), Some(2)]);
        throttle.shed(3, Company::Some);
        assert_eq!([(); 4].map(|()| throttle.release().unwrap()), [11, 10, 12, 9]);
        throttle.tick(now + SHEDDING_LASTS);
        assert_eq!(throttle.release(), Some(4));
    }

    /// Whether the newest call goes next, after so many have come and ten were served in each period.
    fn newest_goes_first_after(arrivals: &[u64]) -> bool {
        let (mut now, mut last) = (Instant::now(), 0);
        let mut throttle = Throttle::new(now);
        for count in arrivals {
            (last + 1..=last + count).for_each(|call| throttle.hold(call, Company::Some));
            (now, last) = (now + PERIOD, last + count);
            for _ in 0..10 {
                throttle.release();
                throttle.observe(now, false, now);
            }
            throttle.tick(now);
        }
        throttle.release() == Some(last)
    }

    #[test]
    fn only_a_line_that_keeps_growing_turns_round_before_any_call_has_run_out_of_time() {
        assert!(newest_goes_first_after(&[20; 4]));
        assert!(!newest_goes_first_after(&[1_000, 10, 10, 10, 10, 10]));
        assert!(!newest_goes_first_after(&[12; 8]));
        assert!(!newest_goes_first_after(&[20, 20, 20, 20, 20, 10]));
    }

    #[test]
    fn prompt_retries_are_earned_by_calls_that_are_served() {
        let now = Instant::now();
        let mut throttle = Throttle::new(now);
        assert_eq!((0..1_000).filter(|_| throttle.pay_for_retry()).count(), 256);
        (0..100).for_each(|_| throttle.observe(now, false, now));
        assert_eq!((0..1_000).filter(|_| throttle.pay_for_retry()).count(), 20);
    }
}
