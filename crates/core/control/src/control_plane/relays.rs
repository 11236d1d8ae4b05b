//! Passes on metadata requests, verdicts and peer log positions, between nodes that have no link to
//! each other.
//!
//! A control message travels whole, with its author's cluster, disk and incarnation table, and is
//! judged at the end by those. So it counts exactly where it would have, had it come late over a
//! direct link.

use super::ControlPlane;
use crate::codec;
use crate::message::{Body, ControlMessage, Relayed};
use crate::metadata::relay_routes::way_back;
use quillmark_model::{Disk, IncarnationId, NodeId};

fn may_be_relayed(body: &Body) -> bool {
    use Body::{AskPeerLogPositions, MetadataRequest, PeerLogPositions, Verdict};
    matches!(
        body,
        MetadataRequest(..) | Verdict(..) | AskPeerLogPositions(_) | PeerLogPositions(..)
    )
}

impl ControlPlane {
    pub(super) fn relay(&mut self, from: NodeId, mut relayed: Relayed) {
        relayed.passed.push(from);
        if relayed.ahead.is_empty() {
            match codec::decode::<ControlMessage>(&relayed.message) {
                Some((_, Body::MetadataRequest(..), ..)) if !self.placement_driver.leads() => {
                    relayed.ahead = self.way_on(&relayed.passed);
                }
                Some((_, body, ..)) if may_be_relayed(&body) => {
                    let way = way_back(&relayed.passed);
                    return self.read_message(relayed.passed[0], &way, &relayed.message);
                }
                _ => {}
            }
        }
        let next = (!relayed.ahead.is_empty()).then(|| relayed.ahead.remove(0));
        if let Some(next) = next.filter(|&it| it != self.disk.node) {
            self.outbox.send(next, Body::Relayed(relayed));
        }
    }

    /// Asks through the neighbour `via` for the peer log positions of the disks that it hears, and
    /// this node does not.
    pub(super) fn ask_positions_through(&mut self, via: NodeId) {
        let Some(map) = self.map_store.durable() else { return };
        for disk @ Disk { node, id } in self.rejoin.missed() {
            if map.node(node).is_some_and(|record| record.disk() == id)
                && node != self.disk.node
                && self.monitor.linked_disk(node).is_none()
                && !self.monitor.is_new(node)
                && self.monitor.is_seen_by(node, via)
            {
                self.rejoin.ask(disk, &[via, node], self.now, &mut self.outbox);
            }
        }
    }

    /// Gives back `disk` if this `incarnation` of it may be answered, though it has sent no
    /// heartbeat. The incarnation table of its control message has shut the earlier incarnations
    /// out. That must be stored, and a confirming peer must count the incarnation.
    pub(super) fn meet_from_afar(
        &mut self,
        disk: Disk,
        incarnation: IncarnationId,
    ) -> Option<Disk> {
        self.incarnations.is_stored_as_latest(disk.node, incarnation).then(|| {
            self.responder.meet(disk.node, incarnation);
            disk
        })
    }

    fn way_on(&mut self, passed: &[NodeId]) -> Vec<NodeId> {
        let Some(map) = self.map_store.durable() else { return Vec::new() };
        let relay_routes = &mut self.metadata_client.pending_requests.relay_routes;
        relay_routes.way_on(
            passed,
            self.placement_driver.other_leader(),
            (map, &self.monitor),
            self.now,
        )
    }
}
