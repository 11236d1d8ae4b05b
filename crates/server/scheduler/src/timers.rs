//! The timers of groups with unfinished work, and the lists of those whose mail can wait.
//!
//! This is a hierarchical timing wheel with lazy cancellation. Nearly all timers are cancelled long before
//! they are due, and that changes only the group's mailbox. The wheel holds a *check* of the group at
//! a round time, after at least half of the wait, which very many groups share. The few timers that
//! are still set then get a finer check. Ours keeps only its buckets that are in use, in a small map.

use crate::{
    slot::SlotId,
    time::{Clock, Time},
};
use parking_lot::{Condvar, Mutex};
use std::{collections::BTreeMap, time::Duration};

/// A timer that is due within this is checked when it is due.
const NEAR: Duration = Duration::from_millis(2);

/// When to check a timer that is `due`.
pub(crate) fn check_time(due: Time, now: Time) -> Time {
    match due - now {
        wait if wait <= NEAR => due,
        wait => due.round_down(Duration::from_nanos(1 << (wait.as_nanos() / 2).ilog2())),
    }
}

/// The groups to be looked at, at one time.
#[derive(Default)]
pub(crate) struct Bucket {
    /// Those whose timers are checked.
    pub(crate) checked: Vec<SlotId>,
    /// Those with mail that could wait until now.
    pub(crate) listed: Vec<SlotId>,
}

#[derive(Default)]
pub(crate) struct Timers {
    wheel: Mutex<Wheel>,
    changed: Condvar,
}

#[derive(Default)]
struct Wheel {
    buckets: BTreeMap<Time, Bucket>,
    stopped: bool,
}

impl Timers {
    pub(crate) fn check(&self, checks: &[(Time, SlotId)]) {
        self.change(|buckets| {
            for together in checks.chunk_by(|one, other| one.0 == other.0) {
                let bucket = buckets.entry(together[0].0).or_default();
                bucket.checked.extend(together.iter().map(|&(_, id)| id));
            }
        });
    }

    pub(crate) fn list(&self, end_of_period: Time, ids: &[SlotId]) {
        self.change(|buckets| buckets.entry(end_of_period).or_default().listed.extend(ids));
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<Time, Bucket>)) {
        let mut wheel = self.wheel.lock();
        let first = wheel.first();
        change(&mut wheel.buckets);
        let is_sooner = wheel.first() != first;
        drop(wheel);
        if is_sooner {
            self.changed.notify_one();
        }
    }

    /// Waits for the next bucket's time. `None` once stopped.
    pub(crate) fn wait_for_due(&self, clock: Clock) -> Option<(Time, Bucket)> {
        let mut wheel = self.wheel.lock();
        while !wheel.stopped {
            match wheel.first() {
                Some(first) if first <= clock.now() => return wheel.buckets.pop_first(),
                Some(first) => _ = self.changed.wait_until(&mut wheel, clock.instant(first)),
                None => self.changed.wait(&mut wheel),
            }
        }
        None
    }

    pub(crate) fn stop(&self) {
        self.wheel.lock().stopped = true;
        self.changed.notify_one();
    }
}

impl Wheel {
    fn first(&self) -> Option<Time> {
        self.buckets.keys().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_timer_is_reached_in_a_few_checks_and_never_passed() {
        for wait_micros in [0, 1, 1_999, 2_001, 37_123, 200_000, 3_600_000_001] {
            let mut now = Time::START + Duration::from_micros(987_654_321);
            let (due, mut checks) = (now + Duration::from_micros(wait_micros), 0);
            while now < due {
                let check = check_time(due, now);
                assert!(check <= due && check - now >= (due - now) / 2);
                (now, checks) = (check, checks + 1);
            }
            assert!(checks <= (wait_micros / 1_000 + 1).ilog2() + 1, "{checks} for {wait_micros}");
        }
    }

    #[test]
    fn timers_that_are_set_all_the_time_share_a_few_checks() {
        let times = (0..100_000).map(|step| Time::START + Duration::from_micros(10 * step));
        let checks = times.map(|now| check_time(now + Duration::from_millis(200), now));
        assert!(BTreeSet::from_iter(checks).len() <= 20);
    }
}
