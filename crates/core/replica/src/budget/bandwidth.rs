//! Rate limits on hot groups and on large writes, which leave the disk and the links to quiet
//! writes.

use super::{Budget, rate_limiter::RateLimiter};
use quillmark_model::{GroupId, Moment};
use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// The two rate limits, and what has been booked against them.
#[derive(Debug, Default)]
pub(super) struct Bandwidth {
    /// How much of the limit on hot work is being withheld, in thousandths. Below 0, more is
    /// granted.
    hot_withheld: AtomicI64,
    hot_work: RateLimiter,
    hot_micros: AtomicU64,
    /// The last group to book a large slot.
    last_heavy_group: AtomicU64,
    /// When it took over from another.
    last_heavy_change: AtomicU64,
    /// What large writes may add together, or 0 for no limit.
    bulk_bytes_per_second: AtomicU64,
    bulk: RateLimiter,
}

impl Budget {
    /// A write of this size that adds data waits for the pace of large writes.
    pub const MIN_BULK_BYTES: usize = 2 << 10;
    /// Slots this recent can still be booked, so that late timers do not lower the rate.
    const SLACK_MICROS: u64 = 2_000;
    /// Only a group that has had to wait books this much at once.
    const LARGE_SLOT_BYTES: usize = 8 << 10;
    /// A large write is slowed, and never made to miss an ordinary deadline.
    const MAX_BULK_WAIT: Duration = Duration::from_millis(500);
    /// A slot is booked after its work, and its group may never come back to wait for it. So nobody
    /// waits longer than this for the work of others. Hot groups get `BUSY` well before.
    const MAX_HOT_BACKLOG: Duration = Duration::from_secs(2);

    /// Books the next free slot for `bytes` of hot work, and returns its end. Each group
    /// waits for its slot to end before booking another, so they take equal turns.
    ///
    /// Several hot groups can be spread over nodes, but one cannot. So a group that takes turns
    /// with no other gets up to twice the rate, which is the first thing that a lower share takes
    /// away.
    pub(crate) fn book(&self, group: GroupId, bytes: usize, now: Moment) -> Moment {
        let mut share = (1000 - self.bandwidth.hot_withheld.load(Relaxed)) as u64;
        let micros_at =
            |share| bytes as u64 * 1_000_000_000 / (self.limits.hot_bytes_per_second * share);
        self.hot_usage.add(group, micros_at(share));
        if self.bandwidth.last_heavy_group.load(Relaxed) == group {
            share = share.max(2 * share * share.min(1000) / 1000);
        } else if bytes >= Self::LARGE_SLOT_BYTES {
            self.bandwidth.last_heavy_group.store(group, Relaxed);
            self.bandwidth.last_heavy_change.store(now.0, Relaxed);
        }
        let micros = micros_at(share);
        self.bandwidth.hot_micros.fetch_add(micros, Relaxed);
        let earliest = Moment(now.0.saturating_sub(Self::SLACK_MICROS));
        let latest = now + Self::MAX_HOT_BACKLOG;
        let end =
            self.bandwidth.hot_work.book(micros, earliest, latest) + Duration::from_micros(micros);
        if end > latest {
            self.bandwidth.hot_work.booked_until.fetch_min(latest.0, Relaxed);
        }
        end
    }

    /// The part of the time for `bytes` of hot work that is due to a lowered share, in bytes.
    pub(crate) fn surcharge(&self, bytes: usize) -> usize {
        bytes * self.bandwidth.hot_withheld.load(Relaxed).max(0) as usize / 1000
    }

    /// How far ahead hot work is booked.
    pub(crate) fn hot_backlog(&self, now: Moment) -> Duration {
        Moment(self.bandwidth.hot_work.booked_until.load(Relaxed)) - now
    }

    /// Whether a hot group has had a slot in the last second.
    pub fn has_hot_work(&self, now: Moment) -> bool {
        self.has_hot_work_within(Duration::from_secs(1), now)
    }

    pub(crate) fn has_hot_work_within(&self, period: Duration, now: Moment) -> bool {
        let until = self.bandwidth.hot_work.booked_until.load(Relaxed);
        until > 0 && Moment(until) + period > now
    }

    /// Whether one group has had all the large slots lately.
    pub fn is_hot_group_alone(&self, now: Moment) -> bool {
        now - Moment(self.bandwidth.last_heavy_change.load(Relaxed)) > Duration::from_millis(200)
    }

    /// How much time has ever been booked for hot work. While it keeps up with the clock, the limit
    /// holds them back.
    pub fn hot_time(&self) -> Duration {
        Duration::from_micros(self.bandwidth.hot_micros.load(Relaxed))
    }

    /// Lets hot groups have this multiple of their limit.
    pub fn set_hot_share(&self, share: f64) {
        self.bandwidth.hot_withheld.store(1000 - ((share * 1000.0) as i64).max(1), Relaxed);
    }

    /// Says how fast the store can digest large writes.
    pub fn set_bulk_rate(&self, bytes_per_second: u64) {
        self.bandwidth.bulk_bytes_per_second.store(bytes_per_second, Relaxed);
    }

    /// Whether large writes are waiting for their slots.
    pub fn is_bulk_waiting(&self, now: Moment) -> bool {
        Moment(self.bandwidth.bulk.booked_until.load(Relaxed)) > now + Duration::from_millis(20)
    }

    /// Books the next free slot for a large write, and returns its start. A bulk load goes round
    /// many groups, and so makes none of them hot.
    pub(crate) fn book_bulk(&self, bytes: usize, now: Moment) -> Moment {
        let rate = self.bandwidth.bulk_bytes_per_second.load(Relaxed);
        let Some(micros) = (bytes as u64 * 1_000_000).checked_div(rate) else { return now };
        let earliest = Moment(now.0.saturating_sub(Self::SLACK_MICROS));
        self.bandwidth.bulk.book(micros, earliest, now + Self::MAX_BULK_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    /// How long 10 MB take, in slots of 50 kB that go to `groups` in turn.
    fn millis_for(groups: u64, share: f64) -> u64 {
        let budget = Budget::new(Limits { hot_bytes_per_second: 10_000_000, ..Limits::default() });
        budget.set_hot_share(share);
        let ends = (0..200).map(|slot| budget.book(1 + slot % groups, 50_000, Moment(0)));
        ends.max().unwrap().0 / 1_000
    }

    #[test]
    fn a_lone_hot_group_gets_twice_the_rate_unless_quiet_requests_suffer() {
        assert_eq!([millis_for(2, 1.0), millis_for(1, 1.0)], [1_000, 502]);
        assert_eq!([millis_for(2, 0.5), millis_for(1, 0.5)], [2_000, 2_000]);
        assert_eq!([millis_for(2, 4.0), millis_for(1, 4.0)], [250, 125]);
    }

    #[test]
    fn large_writes_take_turns_but_none_waits_for_long() {
        let budget = Budget::new(Limits::default());
        assert_eq!(budget.book_bulk(1 << 20, Moment(0)), Moment(0), "there is no limit at first");
        budget.set_bulk_rate(1_000_000);
        let millis = [(); 5].map(|()| budget.book_bulk(200_000, Moment(0)).0 / 1_000);
        assert_eq!(millis, [0, 200, 400, 500, 500]);
    }
}
