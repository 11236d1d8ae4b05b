//! The door through which every frame from a peer must pass.

use parking_lot::Mutex;
use quillmark_model::{NodeId, Stamp, Witness};
use std::collections::BTreeMap;

/// Admits frames from trusted boots only, and remembers how far each sender's disk had got.
///
/// Admitting and witnessing are one step under one lock. So once a boot is fenced its witness is
/// final, and covers every frame that was let in.
#[derive(Debug)]
pub struct Gate {
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    slots: BTreeMap<NodeId, Slot>,
    changed: Vec<NodeId>,
}

#[derive(Debug)]
struct Slot {
    witness: Witness,
    open: bool,
}

impl Gate {
    /// A gate that is closed to everyone, and knows the `witnesses` recovered from the log.
    pub(crate) fn new(witnesses: impl IntoIterator<Item = Witness>) -> Gate {
        let closed = |witness: Witness| (witness.node, Slot { witness, open: false });
        let slots = witnesses.into_iter().map(closed).collect();
        Gate { state: Mutex::new(State { slots, changed: Vec::new() }) }
    }

    /// Whether a frame or snapshot from `from` may be acted on. If so, its stamp is witnessed.
    pub fn admit(&self, from: NodeId, stamp: Stamp) -> bool {
        let mut state = self.state.lock();
        let Some(slot) = state.slots.get_mut(&from) else { return false };
        if !slot.open || slot.witness.stamp.boot != stamp.boot {
            return false;
        }
        if stamp.syncs > slot.witness.stamp.syncs {
            slot.witness.stamp = stamp;
            state.mark_changed(from);
        }
        true
    }

    /// The witnesses that changed since the last call. The log writer must call this after it has
    /// collected a batch, and store them with that batch.
    pub fn take_changed(&self) -> Vec<Witness> {
        let State { slots, changed } = &mut *self.state.lock();
        changed.drain(..).map(|node| slots[&node].witness).collect()
    }

    pub(crate) fn has_changed(&self) -> bool {
        !self.state.lock().changed.is_empty()
    }

    /// Shuts `node` out, and returns the last that was seen of it.
    pub(crate) fn fence(&self, node: NodeId) -> Option<Witness> {
        let mut state = self.state.lock();
        let slot = state.slots.get_mut(&node)?;
        slot.open = false;
        Some(slot.witness)
    }

    /// Makes `witness` the latest of its node, which stays shut out.
    pub(crate) fn record(&self, mut witness: Witness) {
        let mut state = self.state.lock();
        if let Some(Slot { witness: known, .. }) = state.slots.get(&witness.node)
            && known.stamp.boot == witness.stamp.boot
        {
            witness.stamp.syncs = witness.stamp.syncs.max(known.stamp.syncs);
        }
        state.slots.insert(witness.node, Slot { witness, open: false });
        state.mark_changed(witness.node);
    }

    /// Lets in the boot last recorded for `node`.
    pub(crate) fn open(&self, node: NodeId) {
        self.state.lock().slots.get_mut(&node).expect("a witness was recorded first").open = true;
    }
}

impl State {
    fn mark_changed(&mut self, node: NodeId) {
        if !self.changed.contains(&node) {
            self.changed.push(node);
        }
    }
}
