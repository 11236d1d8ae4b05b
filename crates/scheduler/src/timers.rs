//! The timers of groups with unfinished work.
//!
//! Nearly all are cancelled long before they are due. A cancelled one is removed at once, so the set
//! stays tiny, and the timer thread wakes about once per timeout instead of once per timer.

use parking_lot::{Condvar, Mutex};
use std::{collections::BTreeSet, time::Instant};

#[derive(Default)]
pub(crate) struct Timers {
    schedule: Mutex<Schedule>,
    changed: Condvar,
}

#[derive(Default)]
struct Schedule {
    pending: BTreeSet<(Instant, u64)>,
    /// When the timer thread will next look without being told to.
    next_look: Option<Instant>,
    stopped: bool,
}

impl Timers {
    pub(crate) fn replace(&self, key: u64, old: Option<Instant>, new: Option<Instant>) {
        if old == new {
            return;
        }
        let mut schedule = self.schedule.lock();
        if let Some(due) = old {
            schedule.pending.remove(&(due, key));
        }
        let Some(due) = new else { return };
        schedule.pending.insert((due, key));
        if schedule.next_look.is_none_or(|look| due < look) {
            schedule.next_look = Some(due);
            drop(schedule);
            self.changed.notify_one();
        }
    }

    /// Waits for a timer to come due, and returns its time and key; `None` once stopped.
    pub(crate) fn next_due(&self) -> Option<(Instant, u64)> {
        let mut schedule = self.schedule.lock();
        while !schedule.stopped {
            let now = Instant::now();
            let first = schedule.pending.first().map(|&(due, _)| due);
            if first.is_some_and(|due| due <= now) {
                return schedule.pending.pop_first();
            }
            // Keep a planned look even if its timer is gone, or every new timer would wake us.
            let planned = schedule.next_look.filter(|&look| look > now);
            schedule.next_look = planned.into_iter().chain(first).min();
            match schedule.next_look {
                Some(look) => _ = self.changed.wait_until(&mut schedule, look),
                None => self.changed.wait(&mut schedule),
            }
        }
        None
    }

    pub(crate) fn stop(&self) {
        self.schedule.lock().stopped = true;
        self.changed.notify_one();
    }
}
