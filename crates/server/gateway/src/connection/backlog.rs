//! The `Execute` calls of one connection that have arrived, and have yet to be looked at.
//!
//! A thread runs its tasks in turn, and a call needs many turns. If every call of a flood were among
//! them, each round would take so long that those which had been let in ran out of time. So only a few
//! of a connection's new calls join each round. The others wait here, and are busy if that takes long.
//!
//! Even that refusal takes a task, and the reading of the request. So once the node has many calls
//! waiting, a connection that has some is refused further ones as they arrive, unread.

use crate::shared::{Shared, pool::Reservation, reserved_part::ReservedPart};
use quillmark_proto::Refusal;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Semaphore, task::yield_now};
use tonic::Status;

const CALLS_PER_ROUND: usize = 16;
/// One core works off so many in about a quarter of a second.
const MAX_WAITING: usize = 4_096;
/// About what a call takes while it waits.
const WAITING_BYTES: usize = 2 << 10;

/// Counts waiting calls, each of which holds a clone.
#[derive(Clone, Default)]
pub(crate) struct Waiting(Arc<()>);

impl Waiting {
    fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub(crate) struct Backlog {
    shared: Arc<Shared>,
    waiting: Waiting,
    places: Arc<Semaphore>,
    memory: Arc<Reservation>,
}

/// How long a call was behind others of its connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waited(Duration);

impl Backlog {
    pub(crate) fn new(shared: Arc<Shared>, memory: Arc<Reservation>) -> Backlog {
        let places = Arc::new(Semaphore::new(CALLS_PER_ROUND));
        Backlog { shared, waiting: Waiting::default(), places, memory }
    }

    /// Whether a call that arrives now has no room to wait.
    pub(crate) fn is_full(&self) -> bool {
        self.waiting.count() >= CALLS_PER_ROUND && self.shared.waiting.count() >= MAX_WAITING
    }

    /// The answer to such a call.
    pub(crate) fn refuse(&self) -> Status {
        self.shared.refuse(Refusal::busy(0))
    }

    /// Takes a call as it arrives, and ends when that may begin.
    pub(crate) fn join(&self) -> impl Future<Output = Waited> + use<> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| {
            let claim = ReservedPart::on(self.memory.clone());
            claim.set(WAITING_BYTES);
            let held = (claim, self.waiting.clone(), self.shared.waiting.clone());
            (self.places.clone(), Instant::now(), held)
        });
        async move {
            let Err((places, arrived, _held)) = &place else { return Waited::default() };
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
