//! What the gateway has seen of this node's client port and of others', until the control plane's
//! next tick.

use parking_lot::Mutex;
use quillmark_control::Event;
use quillmark_model::NodeId;
use std::{
    collections::BTreeSet,
    mem,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

#[derive(Default)]
pub(crate) struct ClientPorts {
    was_called: AtomicBool,
    unreached: Mutex<BTreeSet<NodeId>>,
}

impl ClientPorts {
    pub(crate) fn note_call(&self) {
        // Every batch of requests comes by here, and a read keeps the cache line shared.
        if !self.was_called.load(Relaxed) {
            self.was_called.store(true, Relaxed);
        }
    }

    pub(crate) fn note_unreached(&self, node: NodeId) {
        self.unreached.lock().insert(node);
    }

    pub(super) fn take_events(&self) -> impl Iterator<Item = Event> + use<> {
        let called = self.was_called.swap(false, Relaxed).then_some(Event::Called);
        let unreached = mem::take(&mut *self.unreached.lock());
        called.into_iter().chain(unreached.into_iter().map(Event::Unreached))
    }
}
