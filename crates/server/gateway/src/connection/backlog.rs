//! The `Execute` calls of one connection that have arrived, and have yet to be looked at.
//!
//! A thread runs its tasks in turn, and a call needs many turns. If every call of a flood were among
//! them, each round would take so long that those which had been let in ran out of time. So only a few
//! of a connection's new calls join each round. The others wait here, and are busy if that takes long.

use crate::shared::{claim::Claim, pool::Lease};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Semaphore, task::yield_now};

const CALLS_PER_ROUND: usize = 16;
/// About what a call takes while it waits.
const WAITING_BYTES: usize = 2 << 10;

pub(crate) struct Backlog {
    places: Arc<Semaphore>,
    memory: Arc<Lease>,
}

/// How long a call was behind others of its connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waited(Duration);

impl Backlog {
    pub(crate) fn new(memory: Arc<Lease>) -> Backlog {
        Backlog { places: Arc::new(Semaphore::new(CALLS_PER_ROUND)), memory }
    }

    /// Takes a call as it arrives, and ends when that may begin.
    pub(crate) fn join(&self) -> impl Future<Output = Waited> + use<> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| {
            let claim = Claim::on(self.memory.clone());
            claim.set(WAITING_BYTES);
            (self.places.clone(), Instant::now(), claim)
        });
        async move {
            let Err((places, arrived, _claim)) = &place else { return Waited::default() };
            let _place = places.acquire().await;
            // Or the next call would find the place free, in this very round.
            yield_now().await;
            Waited(arrived.elapsed())
        }
    }
}

impl Waited {
    /// Whether it has lost over a quarter of its time, if so much is `left`. Serving it would make
    /// those behind it later still, and a refusal reaches its caller in time.
    pub(crate) fn is_too_long(self, left: Duration) -> bool {
        self.0 > left / 3
    }
}
