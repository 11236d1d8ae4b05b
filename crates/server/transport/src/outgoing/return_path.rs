//! The way back on a connection that a peer dialed.
//!
//! When data flows both ways on one connection, TCP's acknowledgements ride on it instead of taking
//! packets of their own. Either node may dial, so that neither depends on the other to be heard. But
//! the one with the higher id then moves to the other's connection, for as long as that is in use.

use super::Writer;
use crate::wire::hello::Purpose;
use parking_lot::Mutex;
use quillmark_model::{IncarnationId, NodeId};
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

/// By the peer's incarnation as well as its id. Any process may dial and claim an id, but only the
/// one that answers at that node's address is to be sent its messages.
#[derive(Default)]
pub(crate) struct ReturnPaths(Mutex<FxHashMap<Key, Arc<ReturnPath>>>);

type Key = (NodeId, IncarnationId, Purpose);

impl ReturnPaths {
    pub(crate) fn insert(&self, key: Key, path: Arc<ReturnPath>) {
        self.0.lock().insert(key, path);
    }

    pub(crate) fn ending<'a>(&'a self, path: &'a Arc<ReturnPath>) -> Ending<'a> {
        Ending(self, path)
    }

    pub(crate) fn get(&self, key: Key) -> Option<Arc<ReturnPath>> {
        self.0.lock().get(&key).cloned()
    }
}

/// Dropping it ends a path, and forgets it.
pub(crate) struct Ending<'a>(&'a ReturnPaths, &'a Arc<ReturnPath>);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        let Ending(paths, path) = *self;
        paths.0.lock().retain(|_, other| !Arc::ptr_eq(other, path));
        path.ended.cancel();
    }
}
