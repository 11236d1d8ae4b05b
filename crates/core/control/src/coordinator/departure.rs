//! A node's word that its removed replicas have stopped, and a retired node's last.
//!
//! Nobody can ask a node that has exited. So a retired one runs on until its word is in the map,
//! where every `Move` finds it, however much later and on whichever node.

use super::ControlPlane;
use crate::{
    RemovalAck,
    message::{Body, MetadataRequest},
};
use quillmark_model::NodeId;
use quillmark_placement::{Command, Map, NodeState};
use std::sync::Arc;

impl ControlPlane {
    pub(super) fn give_removal_ack(&mut self, to: NodeId) {
        if let Some(enforced) = self.view().map(|view| view.enforced_map_version()) {
            self.outbox.send(to, Body::RemovalAck(RemovalAck { disk: self.disk.id, enforced }));
        }
    }

    /// Whether `from` has retired, and so may not ask this. It may still fetch the map, and give its word.
    pub(super) fn is_beyond_retired(&self, from: NodeId, body: &Body) -> bool {
        let record = self.map_store.durable().and_then(|map| map.node(from));
        record.filter(|it| it.standing == NodeState::Retired).is_some_and(|record| match body {
            Body::MetadataRequest(_, MetadataRequest::Command(Command::Depart { node, .. })) => {
                *node != from
            }
            Body::MetadataRequest(_, MetadataRequest::Confirm(_)) => false,
            Body::MetadataRequest(..) | Body::RelayedReport(..) => true,
            Body::Announce | Body::Survey(..) | Body::Ping => false,
            Body::Fetch(_) | Body::FetchWhole(_) | Body::FetchPages { .. } => false,
            // Until it exits, it may be the only one that an operator has told, or the only way round a cut link.
            _ => record.departed,
        })
    }

    /// Whether `node` has given its last word, so that nothing more is believed of it.
    pub(super) fn has_departed(&self, node: NodeId) -> bool {
        self.map_store.durable().and_then(|map| map.node(node)).is_some_and(|it| it.departed)
    }

    /// The durable map, if it has retired this node.
    pub(super) fn retired_map(&self) -> Option<&Arc<Map>> {
        self.map_store.durable().filter(|map| self.is_retired_in(map))
    }

    fn is_retired_in(&self, map: &Map) -> bool {
        map.node(self.disk.node).is_some_and(|own| own.standing == NodeState::Retired)
    }

    /// Gives the metadata group this retired node's word, once it is true. Without a view, no replica has
    /// had a turn in this boot, and none will.
    pub(super) fn depart(&mut self, map: &Map) {
        let is_silent = self.view().is_none_or(|view| {
            self.is_retired_in(view.map()) && view.enforced_map_version() == view.map().version()
        });
        let word = Command::Depart { node: self.disk.node, disk: self.disk.id };
        let word = is_silent.then_some(word);
        self.metadata_client.depart(word, map, &self.monitor, self.now, &mut self.outbox);
    }
}
