//! What arrives from other nodes.

use crate::{Node, snapshots};
use bytes::Bytes;
use quillmark_coordinator::Event;
use quillmark_mesh::{Bulk, Inbound};
use quillmark_model::{Body, Envelope, NodeId, Stamp, World};
use quillmark_replica::Input;
use std::sync::Arc;

/// Beyond this the disk is not keeping up, and leaders must resend once it is.
const LOG_QUEUE_BYTES: usize = 64 << 20;

pub(crate) struct Peers(pub(crate) Arc<Node>);

impl Inbound for Peers {
    fn stamp(&self) -> Stamp {
        self.0.stamp()
    }

    fn messages(&self, from: NodeId, stamp: Stamp, messages: Vec<Envelope>) {
        let node = &*self.0;
        let view = node.view.load();
        let Some(view) = view.as_deref() else { return };
        if !node.gate.admit(from, stamp) {
            return;
        }
        let log_is_full = node.log.queued_bytes() > LOG_QUEUE_BYTES;
        let mut delivery = node.replicas.delivery();
        for envelope in
            messages.into_iter().filter(|envelope| view.assignment(envelope.group).is_some())
        {
            let (group, cost) = (envelope.group, envelope.cost() as u32);
            let shed = (log_is_full && matches!(envelope.body, Body::Append { .. }))
                || delivery.try_send(group, Input::Message(envelope), cost).is_err();
            if shed {
                node.metrics.messages_shed.add(1);
            }
        }
    }

    fn note(&self, from: NodeId, note: Bytes) {
        self.0.control.offer_note(from, note);
    }

    fn reset(&self, peer: NodeId) {
        self.0.control.tell(Event::LinkReset(peer));
    }

    fn bulk(&self, from: NodeId, stream: Bulk) {
        snapshots::receive(self.0.clone(), from, stream);
    }
}

impl Node {
    pub(crate) fn stamp(&self) -> Stamp {
        Stamp { boot: self.boot, syncs: self.log.syncs() }
    }
}
