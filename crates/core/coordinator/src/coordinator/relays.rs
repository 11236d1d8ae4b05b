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
        let next = if relayed.ahead.is_empty() {
            match codec::decode::<Note>(&relayed.note) {
                Some((_, Body::MetadataRequest(..), ..)) if !self.placement_driver.leads() => {
                    self.next_step(&relayed.passed)
                }
                Some((_, Body::MetadataRequest(..) | Body::Verdict(..), ..)) => {
                    let way = way_back(&relayed.passed);
                    return self.read_note(relayed.passed[0], &way, &relayed.note);
                }
                _ => None,
            }
        } else {
            Some(relayed.ahead.remove(0))
        };
        if let Some(next) = next.filter(|&it| it != self.disk.node) {
            self.outbox.send(next, Body::Relayed(relayed));
        }
    }

    fn next_step(&mut self, passed: &[NodeId]) -> Option<NodeId> {
        let world = (&**self.map_store.durable()?, &self.monitor);
        let detours = &mut self.metadata_client.pending_requests.detours;
        detours.next_step(passed, self.placement_driver.other_leader(), world)
    }
}
