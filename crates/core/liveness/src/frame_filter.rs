//! The check that every frame from a peer must pass.

use parking_lot::{Mutex, RwLock};
use quillmark_model::{Envelope, IncarnationId, IncarnationStamp, NodeId};
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

/// How much of one peer's messages may wait for a sync. Any more are lost.
const HELD_BYTES: usize = 1 << 20;

/// Admits frames only from each neighbour's latest incarnation. What an earlier one still has in
/// flight may rest on syncs that its disk has since forgotten.
///
/// Nor does it admit a frame before this node has stored every incarnation that the sender knew of.
#[derive(Debug, Default)]
pub struct FrameFilter {
    entries: RwLock<BTreeMap<NodeId, Entry>>,
    table_version: AtomicU64,
}

#[derive(Debug, Default)]
struct Entry {
    admitted: Option<IncarnationId>,
    /// This node has stored all that the peer knew at this stamp.
    level: Option<IncarnationStamp>,
    held: Mutex<Held>,
}

#[derive(Debug, Default)]
struct Held {
    frames: Vec<(IncarnationStamp, Vec<Envelope>)>,
    bytes: usize,
}

impl Entry {
    fn admits(&self, stamp: IncarnationStamp) -> bool {
        self.admitted == Some(stamp.incarnation)
            && self.level.is_some_and(|it| {
                it.incarnation == stamp.incarnation && it.table_version >= stamp.table_version
            })
    }
}

impl FrameFilter {
    /// Whether this is the incarnation of `node` that may be heard.
    pub fn admits(&self, node: NodeId, incarnation: IncarnationId) -> bool {
        self.entries.read().get(&node).is_some_and(|entry| entry.admitted == Some(incarnation))
    }

    /// Whether a frame or snapshot of `node` with this stamp may be acted on.
    pub fn admits_stamp(&self, node: NodeId, stamp: IncarnationStamp) -> bool {
        self.entries.read().get(&node).is_some_and(|entry| entry.admits(stamp))
    }

    /// Gives back `messages` if they may be acted on. If they are only early, they come back from
    /// [`level`](Self::level).
    pub fn screen<M: IntoIterator<Item = Envelope>>(
        &self,
        node: NodeId,
        stamp: IncarnationStamp,
        messages: M,
    ) -> Option<M> {
        let entries = self.entries.read();
        let entry = entries.get(&node).filter(|entry| entry.admitted == Some(stamp.incarnation))?;
        if entry.admits(stamp) {
            return Some(messages);
        }
        let mut held = entry.held.lock();
        if held.bytes < HELD_BYTES {
            let messages = Vec::from_iter(messages);
            held.bytes += cost(&messages);
            held.frames.push((stamp, messages));
        }
        None
    }

    /// Takes note that this node has stored all that `node` knew at `stamp`. Returns the frames that
    /// were waiting for that.
    pub fn level(
        &self,
        node: NodeId,
        stamp: IncarnationStamp,
    ) -> Vec<(IncarnationStamp, Vec<Envelope>)> {
        if self.entries.read().get(&node).is_some_and(|entry| entry.level >= Some(stamp)) {
            return Vec::new();
        }
        let mut entries = self.entries.write();
        let entry = entries.entry(node).or_default();
        entry.level = entry.level.max(Some(stamp));
        let held = entry.held.get_mut();
        let ripe: Vec<_> = held.frames.extract_if(.., |(it, _)| *it <= stamp).collect();
        held.bytes -= ripe.iter().map(|(_, messages)| cost(messages)).sum::<usize>();
        ripe
    }

    /// The table version for this node's own stamps.
    pub fn table_version(&self) -> u64 {
        self.table_version.load(SeqCst)
    }

    /// Sets that table version, which must be done before anything acts on what is new in it.
    pub fn set_table_version(&self, table_version: u64) {
        self.table_version.store(table_version, SeqCst);
    }

    pub(crate) fn open(&self, node: NodeId, incarnation: IncarnationId) {
        self.entries.write().entry(node).or_default().admitted = Some(incarnation);
    }

    pub(crate) fn close(&self, node: NodeId) {
        let close = |entry: &mut Entry| {
            entry.admitted = None;
            std::mem::take(entry.held.get_mut())
        };
        // They are freed outside the lock.
        let _held = self.entries.write().get_mut(&node).map(close);
    }
}

fn cost(messages: &[Envelope]) -> usize {
    messages.iter().map(Envelope::cost).sum()
}
