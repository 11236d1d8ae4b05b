//! Copies that are being received, or whose stream broke off and may be followed by another.

use super::{
    resumption::{Partial, RESUME_POLL, RESUME_TIMEOUT},
    shortage::TIMEOUT,
};
use crate::Node;
use parking_lot::Mutex;
use quillmark_model::{GroupId, IncarnationId};
use quillmark_runtime::snapshots::Header;
use quillmark_store::{Origin, Staging};
use std::{io, sync::Arc};
use tokio::{task::block_in_place, time::Instant};

/// Spreads a copy's number over all the bits.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A stream's hold on its group's copy. Dropping it leaves the copy to be resumed.
pub(super) struct Claim {
    node: Arc<Node>,
    group: GroupId,
    staging: Arc<Mutex<Option<Staging>>>,
}

/// Takes up the copies that the last incarnation left unfinished.
pub(crate) fn await_resumption(node: &Arc<Node>) {
    let _runtime = node.snapshots.runtime.enter();
    for staging in node.state.arrivals().take_unfinished_copies() {
        let (group, staging) = (staging.group(), Arc::new(Mutex::new(Some(staging))));
        node.snapshots.partials.lock().insert(group, Partial { term: 0, staging: staging.clone() });
        drop(Claim { node: node.clone(), group, staging });
    }
}

impl Claim {
    /// Takes over from any earlier stream, which may not yet know that it has broken.
    pub(super) fn new(node: &Arc<Node>, header: &Header, is_resuming: bool) -> io::Result<Claim> {
        let Header { group, term, to, stamp, ref applied, .. } = *header;
        // A repair leaves the sender with another copy at the same position, in the same
        // incarnation.
        let incarnation = IncarnationId(stamp.incarnation.0 ^ applied.copy.0.wrapping_mul(SCATTER));
        let origin = Origin { to, incarnation, position: applied.position };
        let staging = Arc::new(Mutex::new(None));
        let mut own = staging.lock();
        let mut partials = node.snapshots.partials.lock();
        if partials.get(&group).is_some_and(|partial| partial.term > term) {
            return Err(io::Error::other("a later leader is sending one"));
        }
        let earlier = partials.insert(group, Partial { term, staging: staging.clone() });
        drop(partials);
        let goes_on = |it: &Staging| is_resuming && it.origin() == Some(origin);
        let resumed = earlier.and_then(|it| {
            block_in_place(|| {
                let earlier = it.staging.lock().take();
                earlier.filter(goes_on)
            })
        });
        *own = Some(resumed.unwrap_or_else(|| node.state.stage(group).resumable(origin)));
        drop(own);
        Ok(Claim { node: node.clone(), group, staging })
    }

    /// Only a stream that takes over shares the lock, and it does not wait while it holds that.
    pub(super) fn with<R>(&self, work: impl FnOnce(&mut Staging) -> R) -> io::Result<R> {
        self.staging.lock().as_mut().map(work).ok_or_else(taken_over)
    }

    pub(super) fn take(self) -> io::Result<Staging> {
        self.staging.lock().take().ok_or_else(taken_over)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let (node, group, staging) = (self.node.clone(), self.group, self.staging.clone());
        let own = staging.clone();
        let is_own = move |partial: &Partial| Arc::ptr_eq(&partial.staging, &own);
        if staging.lock().is_none() {
            return node.snapshots.partials.lock().retain(|_, partial| !is_own(partial));
        }
        if let Some(partial) =
            node.snapshots.partials.lock().get_mut(&group).filter(|it| is_own(it))
        {
            partial.term = 0;
        }
        tokio::spawn(async move {
            let broken_at = Instant::now();
            block_in_place(|| staging.lock().as_mut().map(Staging::free_memory));
            let is_worth_keeping = || {
                let origin = staging.lock().as_ref().filter(|it| it.is_on_disk())?.origin()?;
                node.are_mapped(group, &[origin.to]).then_some(())
            };
            let mut had_room_at = broken_at;
            while is_worth_keeping().is_some()
                && broken_at.elapsed() < RESUME_TIMEOUT
                && had_room_at.elapsed() < TIMEOUT
            {
                tokio::time::sleep(RESUME_POLL).await;
                if !node.state.disk_space().is_full {
                    had_room_at = Instant::now();
                }
            }
            node.snapshots.partials.lock().retain(|_, partial| !is_own(partial));
            block_in_place(|| drop(staging.lock().take()));
        });
    }
}

fn taken_over() -> io::Error {
    io::Error::other("another stream has taken over")
}
