//! The order in which a node takes the legs that it has no room for.
//!
//! A transaction needs all its legs at once. If each were judged alone, many transactions could get some, and none all.
//! So one at a time has the *right of way*: its legs are taken whatever other intents there are. The earliest deadline is next.

use quillmark_model::Moment;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

/// Intents that cannot end keep the right of way no longer than this.
const LEASE: Duration = Duration::from_secs(10);

#[derive(Debug, Default, Clone)]
pub(crate) struct Line(Arc<Mutex<State>>);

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
    legs: RightOfWay,
}

/// A transaction has it until each of its legs has dropped this.
#[derive(Debug, Default, Clone, Hash)]
pub(crate) struct RightOfWay(Arc<()>);

/// A leg is in the line until this is dropped.
pub(crate) struct Place(Line, u128);

impl Line {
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
    pub(crate) fn ask(&self, now: Moment) -> Result<RightOfWay, bool> {
        let State { waiting, holder } = &mut *self.0.lock();
        let (rank, first) = (self.1, *waiting.keys().next().expect("this one waits"));
        holder.take_if(|it| Arc::strong_count(&it.legs.0) == 1 || now - it.since >= LEASE);
        if holder.is_none() && rank == first {
            *holder = Some(Holder { rank, since: now, legs: RightOfWay::default() });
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
