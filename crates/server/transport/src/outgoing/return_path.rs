//! The way back on a connection that a peer dialed.
//!
//! When data flows both ways on one connection, TCP's acknowledgements ride on it instead of taking
//! packets of their own. Either node may dial, so that neither depends on the other to be heard. But
//! the one with the higher id then moves to the other's connection, for as long as that is in use.

use super::Writer;
use parking_lot::Mutex;
use quillmark_model::{BootId, NodeId};
use rustc_hash::FxHashMap;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio_util::sync::CancellationToken;

/// The writing half of an incoming connection.
pub(crate) struct ReturnPath {
    pub(crate) writer: tokio::sync::Mutex<Writer>,
    /// By whichever half finds the connection broken. The other half then lets go too.
    pub(crate) ended: CancellationToken,
    last_heard: Mutex<Option<Instant>>,
}

impl ReturnPath {
    pub(crate) fn new(writer: Writer) -> ReturnPath {
        let (ended, last_heard) = Default::default();
        ReturnPath { writer: writer.into(), ended, last_heard }
    }

    /// Notes a frame from the peer. Returns whether it was the first.
    pub(crate) fn note_frame(&self) -> bool {
        self.last_heard.lock().replace(Instant::now()).is_none()
    }

    /// Whether the peer has used it too lately to be about to close it as idle.
    pub(crate) fn is_in_use(&self, idle_timeout: Duration) -> bool {
        self.last_heard.lock().is_some_and(|heard| heard.elapsed() < idle_timeout / 2)
    }
}

/// By the peer's boot as well as its id. Any process may dial and claim an id, but only the one that
/// answers at that node's address is to be sent its messages.
#[derive(Default)]
pub(crate) struct ReturnPaths(Mutex<FxHashMap<(NodeId, BootId), Arc<ReturnPath>>>);

impl ReturnPaths {
    pub(crate) fn insert(&self, peer: NodeId, boot: BootId, path: Arc<ReturnPath>) {
        self.0.lock().insert((peer, boot), path);
    }

    pub(crate) fn remove(&self, path: &Arc<ReturnPath>) {
        self.0.lock().retain(|_, other| !Arc::ptr_eq(other, path));
    }

    pub(crate) fn get(&self, peer: NodeId, boot: BootId) -> Option<Arc<ReturnPath>> {
        self.0.lock().get(&(peer, boot)).cloned()
    }
}
