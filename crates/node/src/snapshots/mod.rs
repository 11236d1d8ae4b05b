//! Streams copies of groups between nodes, on threads and connections of their own, at a bounded rate.

mod frame;
mod receive;
mod send;

pub(crate) use receive::receive;
pub(crate) use send::send;

use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId, NodeId};
use quillmark_store::State;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tokio::{runtime::Handle, time::Instant};

/// In each direction. Received bytes are written to the disk that the log syncs on.
const BYTES_PER_SECOND: u64 = 80_000_000;
/// Makes a flood of tiny snapshots count for the work that installing each one causes.
const BYTES_PER_SNAPSHOT: usize = 24_000;

pub(crate) struct Snapshots {
    runtime: Handle,
    outboxes: Mutex<FxHashMap<NodeId, send::Outbox>>,
    sending: Pacer,
    receiving: Pacer,
}

impl Snapshots {
    pub(crate) fn new(runtime: Handle) -> Snapshots {
        Snapshots {
            runtime,
            outboxes: Mutex::default(),
            sending: Pacer::new(),
            receiving: Pacer::new(),
        }
    }

    /// Gives up a received copy, without making the caller wait for the store.
    pub(crate) fn discard(&self, state: &State, group: GroupId, copy: CopyId) {
        let state = state.clone();
        self.runtime.spawn(async move { state.discard(group, copy) });
    }
}

struct Pacer {
    booked_until: Mutex<Instant>,
}

impl Pacer {
    /// The timer is coarse, so a little unused time can be made up for.
    const SLACK: Duration = Duration::from_millis(4);

    fn new() -> Pacer {
        Pacer { booked_until: Mutex::new(Instant::now()) }
    }

    async fn spend(&self, bytes: usize) {
        let now = Instant::now();
        let until = {
            let mut booked = self.booked_until.lock();
            *booked = (*booked).max(now - Self::SLACK)
                + Duration::from_nanos(bytes as u64 * 1_000_000_000 / BYTES_PER_SECOND);
            *booked
        };
        if until > now {
            tokio::time::sleep_until(until).await;
        }
    }
}
