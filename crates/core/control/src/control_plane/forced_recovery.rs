//! What keeps a destroyed disk out, and how the map goes on without a metadata group that was lost.

use super::ControlPlane;
use crate::message::Body;
use quillmark_model::{Disk, MapVersion};
use quillmark_placement::{DiskState, Map};
use std::{sync::Arc, time::Duration};

impl ControlPlane {
    /// Whether a control message with this `body` must be ignored, since its `sender` was declared
    /// destroyed. Its map may be of a history that the cluster has left, so it is told, whatever
    /// that map says.
    pub(super) fn turns_away(&mut self, sender: Disk, body: &Body) -> bool {
        let state = self.map_store.latest().and_then(|map| map.state_of(sender));
        let is_destroyed =
            state == Some(DiskState::Destroyed) || self.rejoin.destroyed.contains(sender);
        if is_destroyed && !matches!(body, Body::Destroyed(_)) && self.addresses.knows(sender.node)
        {
            self.outbox.send(sender.node, Body::Destroyed(vec![sender]));
        }
        self.outbox.counts.notes_ignored += u64::from(is_destroyed);
        is_destroyed
    }

    /// Stops for good. That is stored first, or destroyed disks could start again and serve together.
    pub(super) fn banish(&mut self) {
        self.fall_silent();
        self.rejoin.destroyed.banish(self.disk, &mut self.outbox);
    }

    /// Takes a far later version of the map, if it is still at `from`. It spreads like any other, and
    /// the revived metadata group finds itself behind, and is written over.
    pub(super) fn leap(&mut self, from: MapVersion, is_last: bool) {
        let is_fit = |map: &&Arc<Map>| map.version() == from && map.is_sound();
        let Some(map) = self.map_store.latest().filter(is_fit) else { return };
        let destroyed = self.rejoin.destroyed.unrecorded(map);
        if let Some(next) = map.leap(&destroyed, is_last, Duration::from_micros(self.unix_micros)) {
            tracing::warn!(from, to = next.version(), "going on without the metadata group");
            self.placement_driver.note_leap(next.version());
            self.map_store.replace(Arc::new(next));
        }
    }

    /// Whether this node may yet come by an edit that a destroyed disk helped to make.
    pub(super) fn has_edit_under_way(&self) -> bool {
        let Some(map) = self.map_store.durable() else { return false };
        (self.map_store.version() != map.version() || self.placement_driver.leads())
            && !self.rejoin.destroyed.unrecorded(map).is_empty()
    }
}
