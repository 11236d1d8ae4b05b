//! What becomes of snapshots that fill the disk as they arrive.
//!
//! To begin them all again would only fill it again. So they first wait, since a compaction may be about
//! to give room back. Then they give way one at a time, so that the others can finish. One that has
//! given way is not begun again until it could get further, or for long enough that it may have shrunk.

use crate::Node;
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId};
use quillmark_store::{Staging, State};
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, sleep, timeout},
};

/// How long room is awaited, and then the turn to give way. A sender waits for longer than both.
pub(super) const TIMEOUT: Duration = Duration::from_secs(4);
const TURN_TIMEOUT: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(20);
/// One that has given way is kept out for this long, or so many times as long as it had taken.
const MIN_EXCLUSION: Duration = Duration::from_secs(30);
const EXCLUSION_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct Shortage {
    turn: Arc<tokio::sync::Mutex<()>>,
    /// The spare room that each group's snapshot needs at the least, and until when that is believed.
    excluded: Mutex<FxHashMap<GroupId, (u64, Instant)>>,
    /// What each group's last snapshot had written when it gave way.
    remains: Mutex<FxHashMap<GroupId, CopyId>>,
}

/// A snapshot's turn to give way, if it did not have to wait too long for that.
pub(super) struct Turn(Option<OwnedMutexGuard<()>>);

impl Shortage {
    /// Waits until the next chunk `fits`, or until its snapshot must give way.
    pub(super) async fn wait(&self, mut fits: impl FnMut() -> bool) -> Result<(), Turn> {
        if comes_true(&mut fits).await {
            return Ok(());
        }
        let turn = timeout(TURN_TIMEOUT, self.turn.clone().lock_owned()).await.ok();
        if fits() { Ok(()) } else { Err(Turn(turn)) }
    }

    /// Notes that the group's snapshot, which `began` then, has given way after so many `bytes`.
    pub(super) fn exclude(&self, group: GroupId, bytes: u64, began: Instant) {
        let (mut excluded, now) = (self.excluded.lock(), Instant::now());
        excluded.retain(|_, &mut (_, until)| now < until);
        let until = now + MIN_EXCLUSION.max(EXCLUSION_FACTOR * (now - began));
        excluded.insert(group, (bytes + bytes / 4, until));
    }

    /// Discards a snapshot that gives way. May block.
    pub(super) fn discard(&self, staging: Staging) {
        if staging.is_on_disk() {
            self.remains.lock().insert(staging.group(), staging.copy());
        }
    }

    /// Whether the disk still holds part of such a snapshot of the group. May block.
    pub(super) fn has_remains(&self, state: &State, group: GroupId) -> bool {
        let copy = self.remains.lock().get(&group).copied();
        copy.is_some_and(|copy| {
            tokio::task::block_in_place(|| state.cleanup().is_listed(group, copy))
        })
    }

    pub(super) fn is_excluded(&self, group: GroupId, spare_bytes: u64) -> bool {
        let found = self.excluded.lock().get(&group).copied();
        found.is_some_and(|(bytes, until)| spare_bytes < bytes && Instant::now() < until)
    }
}

impl Turn {
    /// Lets the next have its turn, once the room of this one has come back.
    pub(super) fn end(self, node: &Arc<Node>) {
        let node = node.clone();
        tokio::spawn(async move {
            comes_true(|| !node.state.disk_space().is_full).await;
            drop(self.0);
        });
    }
}

async fn comes_true(mut condition: impl FnMut() -> bool) -> bool {
    let poll = async {
        while !condition() {
            sleep(POLL).await;
        }
    };
    timeout(TIMEOUT, poll).await.is_ok()
}
