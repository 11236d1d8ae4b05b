//! What goes to and arrives from the replicas of other nodes.

use crate::{Handling, Io, Mail, payments};
use quillmark_control::View;
use quillmark_model::{
    Body, EntryKind, Envelope, IncarnationStamp, METADATA_GROUP, NodeId, Urgency, World,
};
use quillmark_replica::Input;

/// Sends messages, except to disks that are fenced. The log must already have been given whatever
/// they rest on, so that a mark which follows the fence follows those writes too.
pub(crate) fn send(io: &impl Io, messages: impl IntoIterator<Item = (Envelope, Urgency)>) {
    if let Some(view) = io.view() {
        let messages = messages.into_iter();
        io.send(messages.filter_map(|mut it| admit(io, &view, &mut it.0).then_some(it)));
    }
}

/// The same for a whole batch, whose messages are then moved only once.
pub(crate) fn send_all(io: &impl Io, messages: &mut Vec<(Envelope, Urgency)>) {
    let view = io.view();
    messages.retain_mut(|it| view.as_deref().is_some_and(|view| admit(io, view, &mut it.0)));
    io.send(messages.drain(..));
}

/// Completes a message, and says whether it may be sent.
#[inline]
fn admit(io: &impl Io, view: &View, envelope: &mut Envelope) -> bool {
    if let Body::Vote { time, .. } = &mut envelope.body {
        *time = io.budget().clock.latest_observed().time;
    }
    !view.is_out_of_bounds(envelope.to)
}

/// Delivers a peer's messages, if it may be heard. Returns how many were shed at a full queue.
pub fn receive(
    io: &impl Io,
    from: NodeId,
    stamp: IncarnationStamp,
    messages: impl IntoIterator<Item = Envelope>,
) -> u64 {
    let Some(view) = io.view() else { return 0 };
    let Some(messages) = io.frame_filter().screen(from, stamp, messages) else { return 0 };
    let (is_log_full, mut shed_for_log, mut for_node) = (io.is_log_full(), 0, Vec::new());
    let shed_at_mailbox = io.post(messages.into_iter().filter_map(|envelope| {
        if matches!(envelope.body, Body::Announce(_) | Body::Announced { .. }) {
            for_node.push(envelope.body);
            return None;
        }
        // A mailbox is never freed, so none is made for a group that does not exist.
        let assignment = view.assignment(envelope.group)?;
        if is_log_full && matches!(envelope.body, Body::Append { .. }) {
            shed_for_log += 1;
            return None;
        }
        if let Body::Vote { time, .. } = envelope.body {
            io.budget().clock.observe(time);
        }
        let (group, cost) = (envelope.group, envelope.cost() as u32);
        let handling = match envelope.body {
            Body::AppendAccepted { .. }
            | Body::ReadIndexAck { .. }
            | Body::ReadChecksums { .. } => Handling::Answer,
            _ if assignment.moving.is_some() && serves_only_move(&envelope) => Handling::Unhurried,
            Body::Notice { .. } => Handling::Deferred,
            _ => Handling::Prompt,
        };
        let may_have_five = assignment.wanted.len() > 3 || group == METADATA_GROUP;
        let message = match may_have_five && is_promise(&envelope.body) {
            true => Input::Promise(envelope, stamp.incarnation),
            false => Input::Message(envelope),
        };
        Some(Mail { group, message, cost, handling, is_sheddable: true })
    }));
    for_node.into_iter().for_each(|body| payments::receive(io, (from, stamp.incarnation), body));
    shed_for_log + shed_at_mailbox
}

/// Whether it counts towards a majority, and rests on its sender's disk.
fn is_promise(body: &Body) -> bool {
    matches!(body, Body::AppendAccepted { .. } | Body::Vote { pre_vote: false, granted: true, .. })
}

/// Whether no client waits for this message to a group that is being moved, so that it can stay off the poller.
fn serves_only_move(envelope: &Envelope) -> bool {
    match &envelope.body {
        _ if envelope.group == METADATA_GROUP => false,
        Body::Append { entries, .. } => entries.iter().all(|it| it.kind == EntryKind::Membership),
        Body::Notice { .. } | Body::SendSnapshot { .. } | Body::SnapshotStatus { .. } => true,
        // A newcomer says that it has no copy.
        Body::AppendRejected { hint, .. } => hint.index == 0,
        _ => false,
    }
}
