//! Limits how many moves read their copies at once.
//!
//! Only a few readers of the store may hold a whole group in memory. Each further one reads a chunk at a
//! time, and seeks every run again for each chunk. Moves share one bandwidth, so they lose nothing by waiting.

use std::time::Duration;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

/// A peer that hangs keeps its permits, and must not stop the moves to others. After 10 s without a
/// chunk, a leader turns to another sender.
const MAX_WAIT: Duration = Duration::from_secs(3);

pub(super) struct Readers(Semaphore);

impl Readers {
    pub(super) fn new(count: usize) -> Readers {
        Readers(Semaphore::new(count))
    }

    /// `None` if that has taken too long, and the move should go on without.
    pub(super) async fn wait(&self) -> Option<SemaphorePermit<'_>> {
        timeout(MAX_WAIT, self.0.acquire()).await.ok()?.ok()
    }
}
