//! Passes on metadata requests, verdicts and vote floors, between nodes that have no link to each other.
//!
//! A note travels whole, with its author's cluster, disk and roll of boots, and is judged at the end by
//! those. So it counts exactly where it would have, had it come late over a direct link.

use super::ControlPlane;
use crate::{
    codec,
    message::{Body, Note, Relayed},
    metadata::detours::way_back,
};
use quillmark_model::{BootId, Disk, NodeId};

fn may_be_relayed(body: &Body) -> bool {
    use Body::{AskVoteFloors, MetadataRequest, Verdict, VoteFloors};
    matches!(body, MetadataRequest(..) | Verdict(..) | AskVoteFloors(_) | VoteFloors(..))
}

impl ControlPlane {
    pub(super) fn relay(&mut self, from: NodeId, mut relayed: Relayed) {
        relayed.passed.push(from);
        if relayed.ahead.is_empty() {
            match codec::decode::<Note>(&relayed.note) {
                Some((_, Body::MetadataRequest(..), ..)) if !self.placement_driver.leads() => {
                    relayed.ahead = self.way_on(&relayed.passed);
                }
                Some((_, body, ..)) if may_be_relayed(&body) => {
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

    /// Asks through the neighbour `via` for the floors of the disks that it hears, and this node does not.
    pub(super) fn ask_floors_through(&mut self, via: NodeId) {
        let Some(map) = self.map_store.durable() else { return };
        for disk @ Disk { node, id } in self.recovery.missed() {
            if map.node(node).is_some_and(|record| record.disk() == id)
                && node != self.disk.node
                && self.monitor.linked_disk(node).is_none()
                && !self.monitor.is_new(node)
                && self.monitor.is_seen_by(node, via)
            {
                self.recovery.ask(disk, &[via, node], self.now, &mut self.outbox);
            }
        }
    }

    /// Gives back `disk` if this `boot` of it may be answered, though it has sent no heartbeat. The roll
    /// of its note has shut the earlier boots out. That must be stored, and a witness must count the boot.
    pub(super) fn meet_from_afar(&mut self, disk: Disk, boot: BootId) -> Option<Disk> {
        self.boots.is_stored_as_latest(disk.node, boot).then(|| {
            self.responder.meet(disk.node, boot);
            disk
        })
    }

    fn way_on(&mut self, passed: &[NodeId]) -> Vec<NodeId> {
        let Some(map) = self.map_store.durable() else { return Vec::new() };
        let detours = &mut self.metadata_client.pending_requests.detours;
        detours.way_on(passed, self.placement_driver.other_leader(), (map, &self.monitor), self.now)
    }
}
