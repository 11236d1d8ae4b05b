//! What arrives from other nodes.

use crate::{Node, coordinator, peer_port, snapshots};
use bytes::Bytes;
use quillmark_control::Event;
use quillmark_model::{DialFailure, Envelope, IncarnationStamp, NodeId};
use quillmark_recorder::is_recorder_note;
use quillmark_runtime::{self as runtime, Io};
use quillmark_transport::{Bulk, Inbound};
use std::sync::Arc;
use std::vec::Drain;

pub(crate) struct Peers(pub(crate) Arc<Node>);

impl Inbound for Peers {
    fn stamp(&self) -> IncarnationStamp {
        self.0.stamp()
    }

    fn messages(&self, from: NodeId, stamp: IncarnationStamp, messages: Drain<'_, Envelope>) {
        let shed = runtime::receive(&*self.0, from, stamp, messages);
        if shed > 0 {
            self.0.metrics.messages_shed.add(shed);
        }
    }

    fn control_message(&self, from: NodeId, control_message: Bytes) {
        match coordinator::Label::of(&control_message) {
            Some((label, frame)) => self.0.coordinator.offer_frame(from, label, frame),
            None if is_recorder_note(&control_message) => {
                self.0.recorder().hear(from, control_message)
            }
            None => self.0.control.offer_message(from, control_message),
        }
    }

    fn reset(&self, peer: NodeId) {
        self.0.control.tell(Event::LinkReset(peer));
        self.0.coordinator.post(coordinator::Mail::MainLinkFailed(peer));
    }

    fn dial_failed(&self, node: NodeId, address: &str, failure: DialFailure) {
        self.0.control.tell(Event::DialFailed { node, address: address.into(), failure });
        self.0.coordinator.post(coordinator::Mail::MainLinkFailed(node));
    }

    fn steps(&self, from: NodeId, stream: Bulk) {
        self.0.coordinator.post(coordinator::Mail::Accepted(from, Box::new(stream)));
    }

    fn feed(&self, stream: Bulk) {
        self.0.feed.runtime.spawn(peer_port::serve(self.0.clone(), stream));
    }

    fn bulk(&self, from: NodeId, stream: Bulk) {
        snapshots::receive(self.0.clone(), from, stream);
    }
}
