//! Passes on metadata requests and verdicts, between nodes that have no link to each other.
//!
//! A note travels whole, with its author's cluster, disk and roll of boots, and is judged at the end by
//! those. So it counts exactly where it would have, had it come late over a direct link.

use super::Coordinator;
use crate::{
    codec,
    message::{Body, Note, Relayed},
    metadata::detours::way_back,
};
use quillmark_model::NodeId;

impl Coordinator {
    pub(super) fn relay(&mut self, from: NodeId, mut relayed: Relayed) {
        relayed.passed.push(from);
        if relayed.ahead.is_empty() {
            match codec::decode::<Note>(&relayed.note) {
                Some((_, Body::MetadataRequest(..), ..)) if !self.placement_driver.leads() => {
                    relayed.ahead = self.way_on(&relayed.passed);
                }
                Some((_, Body::MetadataRequest(..) | Body::Verdict(..), ..)) => {
                    let way = way_back(&relayed.passed);
                    return self.read_note(relayed.passed[0], &way, &relayed.note);
                }
                _ => {}
            }
        }
        let next = (!relayed.ahead.is_empty()).then(|| relayed.ahead.remove(0));
        if let Some(next) = next.filter(|&it| it != self.disk.node) {
            self.outbox.send(next, Body::Relayed(relayed));
        }
    }

    fn way_on(&mut self, passed: &[NodeId]) -> Vec<NodeId> {
        let Some(map) = self.map_store.durable() else { return Vec::new() };
        let detours = &mut self.metadata_client.pending_requests.detours;
        detours.way_on(passed, self.placement_driver.other_leader(), (map, &self.monitor), self.now)
    }
}
