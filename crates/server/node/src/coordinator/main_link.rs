//! Steps on the main link, which may work when no new connection to a node does.
//!
//! Leaders are judged by that link alone. So whatever a leader does must be possible over it.

use super::frames::Label;
use crate::Node;
use quillmark_model::NodeId;
use quillmark_placement::NodeState;

/// A retired node keeps its main link, but may neither send nor be sent steps.
pub(super) fn is_member(node: &Node, peer: NodeId) -> bool {
    let view = node.view.load();
    let record = view.as_ref().and_then(|it| it.map().node(peer));
    record.is_some_and(|it| it.standing != NodeState::Retired)
}

/// Delivery is best effort. A call that loses its step or its reply unnoticed ends at its timeout.
pub(super) fn send(node: &Node, to: NodeId, label: Label, frame: &[u8]) {
    if is_member(node, to) {
        node.metrics.step_detours.add(1);
        node.transport.send_bulk_control(to, label.put_before(frame));
    }
}
