//! The queue in which the legs of transactions wait for a node's memory.
//!
//! A transaction needs all its legs at once. If each leg were admitted alone, many transactions
//! could get some legs in, and none all of them. So one transaction at a time has a *priority
//! reservation*: its legs are admitted whatever other intents there are. The queue is ordered by
//! earliest deadline.

use quillmark_model::Moment;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

/// Intents that cannot end keep the right of way no longer than this.
const LEASE: Duration = Duration::from_secs(10);

#[derive(Debug, Default, Clone)]
pub(crate) struct WaitQueue(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// How many legs wait, by their transactions' ranks.
    waiting: BTreeMap<u128, usize>,
    holder: Option<Holder>,
}

#[derive(Debug)]
struct Holder {
    rank: u128,
    since: Moment,
    legs: PriorityReservation,
}

/// A transaction has it until each of its legs has dropped this.
#[derive(Debug, Default, Clone, Hash)]
pub(crate) struct PriorityReservation(Arc<()>);

/// A leg is in the line until this is dropped.
pub(crate) struct Place(WaitQueue, u128);

impl WaitQueue {
    pub(crate) fn join(&self, rank: u128) -> Place {
        *self.lock().waiting.entry(rank).or_default() += 1;
        Place(self.clone(), rank)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Place {
    /// Fails with whether an earlier transaction is ahead.
    pub(crate) fn ask(&self, now: Moment) -> Result<PriorityReservation, bool> {
        let State { waiting, holder } = &mut *self.0.lock();
        let (rank, first) = (self.1, *waiting.keys().next().expect("this one waits"));
        holder.take_if(|it| Arc::strong_count(&it.legs.0) == 1 || now - it.since >= LEASE);
        if holder.is_none() && rank == first {
            *holder = Some(Holder { rank, since: now, legs: PriorityReservation::default() });
        }
        match holder {
            Some(it) if it.rank == rank => Ok(it.legs.clone()),
            _ => Err(first < rank || holder.as_ref().is_some_and(|it| it.rank < rank)),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let waiting = &mut self.0.lock().waiting;
        let left = waiting.remove(&self.1).expect("it was counted") - 1;
        waiting.extend((left > 0).then_some((self.1, left)));
    }
}
