//! Takes snapshots of copies, within a share of memory.
//!
//! A snapshot, which the code calls a frozen copy, holds its own duplicate of its group's unflushed
//! changes. Their size is known only once the snapshot has been taken.

use crate::Source;
use futures::FutureExt;
use quillmark_proto::Refusal;
use std::{
    ops::Deref,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Semaphore, task::block_in_place, time::sleep};
use tonic::Status;

/// How many copies may be in the making, and so not yet counted.
const AT_ONCE: usize = 2;
/// It outlasts a caller that has stopped reading.
const PATIENCE: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(100);

/// Takes so many bytes for a frozen copy, if it can, until what it returns is dropped.
pub type Room = Arc<dyn Fn(usize) -> Option<Box<dyn Send + Sync>> + Send + Sync>;

/// Shared by all of a node's calls.
#[derive(Clone)]
pub(crate) struct Turns(Arc<Semaphore>);

impl Turns {
    pub(crate) fn new() -> Turns {
        Turns(Arc::new(Semaphore::new(AT_ONCE)))
    }
}

/// Freezes the copies of one call.
#[derive(Clone)]
pub(crate) struct SnapshotLimiter {
    pub(crate) turns: Turns,
    pub(crate) room: Room,
    /// As in the request.
    pub(crate) shelved: u32,
}

pub(crate) struct Frozen<C> {
    copy: C,
    _room: Box<dyn Send + Sync>,
}

impl SnapshotLimiter {
    /// It has a task of its own, or a caller that stopped reading could keep its turn.
    pub(crate) async fn freeze<S: Source>(
        self,
        source: Arc<S>,
        group: u64,
    ) -> Result<Option<Frozen<S::Copy>>, Status> {
        let (task, frozen) =
            async move { self.freeze_in_turn(&*source, group).await }.remote_handle();
        tokio::spawn(task);
        frozen.await
    }

    /// A copy that does not fit is dropped, and made again when there is room for one of its size.
    async fn freeze_in_turn<S: Source>(
        &self,
        source: &S,
        group: u64,
    ) -> Result<Option<Frozen<S::Copy>>, Status> {
        let (began, mut reserved) = (Instant::now(), None);
        loop {
            let turn = self.turns.0.acquire().await;
            let freeze = || match self.shelved.checked_sub(1) {
                Some(place) => source.freeze_shelved(group, place as usize),
                None => source.freeze(group),
            };
            let Some(copy) = block_in_place(freeze) else { return Ok(None) };
            let bytes = block_in_place(|| S::memory_bytes(&copy));
            reserved.take();
            if let Some(room) = (self.room)(bytes) {
                return Ok(Some(Frozen { copy, _room: room }));
            }
            block_in_place(|| drop(copy));
            drop(turn);
            while reserved.is_none() {
                if began.elapsed() > PATIENCE {
                    let message = "this node has no memory for another copy".into();
                    return Err(Refusal { message, ..Refusal::busy(1_000_000) }.into());
                }
                sleep(POLL).await;
                reserved = (self.room)(bytes);
            }
        }
    }
}

impl<C> Deref for Frozen<C> {
    type Target = C;

    fn deref(&self) -> &C {
        &self.copy
    }
}
