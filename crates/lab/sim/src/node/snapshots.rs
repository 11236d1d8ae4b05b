//! Copies of groups on their way between nodes.

use crate::{
    event_queue::{MILLISECOND, Micros},
    simulation::Simulation,
    world::{Event, Packet, Step, Transfer},
};
use quillmark_integrity::ChecksumBuilder;
use quillmark_model::{Applied, CopyId, Data, Ending, GroupId, NodeId, ReplicaId};
use quillmark_replica::SnapshotOrder;
use quillmark_runtime::snapshots::{Header, INSTALL_ALLOWANCE, check_sender, ended, quarantine};
use std::mem;

impl Simulation {
    pub(super) fn send_snapshot(&mut self, node: NodeId, group: GroupId, order: SnapshotOrder) {
        let duration = self.rng.duration(100..500 * MILLISECOND);
        let mut ending = Ending::Final;
        if self.process(node).data.is_unreadable(group) {
            self.wire(node, |io| quarantine(io, group, order.from));
        } else if let Some(applied) = self.process(node).data.applied(group)
            && self.may_send(node, group, order, &applied)
            && let Ok(surplus) = self.confirm_snapshot(node, group, &applied, order.to)
        {
            let (_, contents) = self.read_copy(node, group).expect("it has a copy");
            trace!(
                self,
                "node {node} sends group {} {order:?} {:?}", group as i64, applied.position
            );
            if !self.is_ghost(node) {
                self.oracle.maps.check_not_removed(group, order.from);
            }
            let header = self.wire(node, |io| Header::new(io, group, order, applied));
            let transfer = Box::new(Transfer { header: Header { surplus, ..header }, contents });
            if self.transmit(node, order.to.node(), Packet::Snapshot(transfer), duration) {
                let (now, _) = self.clocks(node);
                return self.process(node).budget.stalls.note_copy_sent(order.to.node(), now);
            }
            if duration > 400 * MILLISECOND {
                ending = Ending::Resumable;
            }
        }
        self.counts
            .add("replicas: snapshots that a follower failed to send", order.is_delegated().into());
        self.later(node, duration, Step::EndSnapshot(group, order.to, ending));
    }

    fn may_send(
        &mut self,
        node: NodeId,
        group: GroupId,
        order: SnapshotOrder,
        applied: &Applied,
    ) -> bool {
        let data = mem::take(&mut self.process(node).data);
        let verdict = self.wire(node, |io| check_sender(io, &data, group, order, applied));
        self.process(node).data = data;
        verdict.is_ok() && !self.care_of(node, group, applied.copy).has_failed
    }

    pub(super) fn end_snapshot(
        &mut self,
        node: NodeId,
        group: GroupId,
        to: ReplicaId,
        how: Ending,
    ) {
        self.wire(node, |io| ended(io, group, to, how));
    }

    pub(crate) fn receive_snapshot(&mut self, from: NodeId, to: NodeId, transfer: Box<Transfer>) {
        let header = &transfer.header;
        let end = Event::Step(
            from,
            header.stamp.incarnation,
            Step::EndSnapshot(header.group, header.to, Ending::Final),
        );
        let accepted =
            self.running(to).is_some() && self.wire(to, |io| header.is_expected(io, from));
        if accepted {
            let flushing = self.rng.duration(MILLISECOND..500 * MILLISECOND);
            self.later(to, flushing, Step::StageSnapshot(transfer));
        }
        let allowance =
            if accepted { INSTALL_ALLOWANCE.as_micros() as Micros } else { MILLISECOND };
        self.event_queue.after(allowance, end);
    }

    pub(super) fn stage_snapshot(&mut self, node: NodeId, transfer: Transfer) {
        let Transfer { header, contents } = transfer;
        if self.surrenders_for(node, &header) {
            return;
        }
        let (group, position) = (header.group, header.applied.position);
        if !ChecksumBuilder::from_iter(&contents).is_fit(&header.applied, header.surplus) {
            trace!(self, "node {node} refuses a snapshot of group {}", group as i64);
            self.counts.note("replicas: snapshots refused");
            let sender = header.applied.replica.node();
            // The sender is told at once.
            let end = Event::Step(
                sender,
                header.stamp.incarnation,
                Step::EndSnapshot(group, header.to, Ending::Final),
            );
            self.event_queue.after(MILLISECOND, end);
            if self.running(sender).is_some() {
                self.verify_soon(sender, group);
            }
            return;
        }
        trace!(self, "node {node} stages group {} for {:?} {position:?}", group as i64, header.to);
        self.counts.note("replicas: snapshots received");
        let is_delegated = header.leader != header.applied.replica;
        self.counts.add("replicas: snapshots received from a follower", is_delegated.into());
        let copy = CopyId(self.rng.any());
        self.process(node).data.stage(group, copy, contents);
        self.machine(node).disk.flushed = self.process(node).data.clone();
        self.wire(node, |io| header.deliver(io, copy));
    }
}
