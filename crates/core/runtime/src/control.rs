//! Carries out what the control plane decides.

use crate::{AfterSync, Io, Job, Mail, Waiter, Write, receive, submit};
use bytes::Bytes;
use quillmark_control::{Action, CommandError, Committed, RemovalAck, StopReason, View, with_time};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_replica::Input;
use std::{collections::BTreeMap, sync::Arc};

/// What only the control plane needs from its process. No method may block.
pub trait ControlIo {
    /// Sends bytes to another node's control plane, ahead of other traffic. They may be lost.
    fn send_control_message(&mut self, to: NodeId, bytes: Bytes);

    /// Replaces the table of peers' addresses.
    fn set_addresses(&mut self, addresses: BTreeMap<NodeId, String>);

    /// Makes this what [`Io::view`] returns. The first one starts the [`loading`](crate::loading).
    fn publish(&mut self, view: Arc<View>);

    /// Calls [`loading::measure`](crate::loading::measure) once the loading is over.
    fn measure(&mut self, requester: NodeId, groups: Vec<GroupId>);

    /// Keeps a node's latest word for whatever follows removals from it.
    fn keep_removal_ack(&mut self, from: NodeId, ack: RemovalAck);

    /// Runs `job` on another thread, and tells the control plane the event that it returns.
    fn compute(&mut self, job: quillmark_control::Job);

    /// Answers an operator's command.
    fn answer(&mut self, token: u64, result: Result<Committed, CommandError>);

    /// Deletes what was set aside of this node's earlier disk.
    fn drop_set_aside(&mut self);

    /// Quarantines this node's copy of the metadata group, if another voter has one to replace it
    /// with.
    fn quarantine_metadata(&mut self);
}

/// Begins an action. Actions must be given in the order that the control plane made them. Returns
/// why the process must end, if it must.
pub fn carry_out(io: &impl Io, control: &mut impl ControlIo, action: Action) -> Option<StopReason> {
    match action {
        Action::Send { to, bytes } => control.send_control_message(to, bytes),
        Action::SendWithTime { to, message } => {
            control.send_control_message(
                to,
                with_time(message, io.budget().clock.latest_observed().time),
            );
        }
        Action::Addresses(addresses) => control.set_addresses(addresses),
        Action::Store { token, values, urgency } => {
            let (write, then) = (Write::Values(values), AfterSync::ControlPlane(token));
            io.write([Job { write, urgency, then }]);
        }
        Action::Publish(view) => control.publish(view),
        Action::Receive { from, stamp, messages } => _ = receive(io, from, stamp, messages),
        Action::Vouched(rounds) => {
            io.post(rounds.into_iter().map(|(group, it)| Mail::signal(group, Input::Vouched(it))));
        }
        Action::Review(groups) => {
            io.post(groups.into_iter().map(|group| Mail::chore(group, Input::Review)));
        }
        Action::ReviewUnled(mut groups) => {
            groups.retain(|&group| !io.budget().led_groups.contains(group));
            io.post(groups.into_iter().map(|group| Mail::chore(group, Input::Review)));
        }
        Action::Enforce { groups, version } => {
            io.post(groups.into_iter().map(|group| Mail::chore(group, Input::Enforce(version))));
        }
        Action::Measure { requester, groups } => control.measure(requester, groups),
        Action::Metadata { token, request } => {
            submit(io, [(METADATA_GROUP, request, Waiter::ControlPlane(token))]);
        }
        Action::RemovalAck(from, ack) => control.keep_removal_ack(from, ack),
        Action::Compute(job) => control.compute(job),
        Action::Answer { token, result } => control.answer(token, result),
        Action::Observe(latest_observed) => io.budget().clock.observe_all(latest_observed),
        Action::ObserveFrom(node, incarnation, time) => {
            io.budget().clock.observe_from(node, incarnation, time)
        }
        Action::Rebuilt => control.drop_set_aside(),
        Action::QuarantineMetadata => control.quarantine_metadata(),
        Action::Stop(reason) => return Some(reason),
    }
    None
}
