//! The entries that a node keeps for members that lag, and their way to those members.

use crate::{
    event_queue::{MILLISECOND, Micros},
    simulation::Simulation,
    world::{Packet, Step},
};
use quillmark_model::{Body, Envelope, GroupId, IncarnationStamp, NodeId, ReplicaId};
use quillmark_replica::{Delivery, EntriesOrder, SpoolTask};
use quillmark_runtime::spool::{appends, deliver, ended, may_send};

/// As on a real node.
const ROOM_POLL: Micros = 2 * MILLISECOND;

impl Simulation {
    pub(super) fn hand_to_spool(&mut self, node: NodeId, group: GroupId, task: SpoolTask) {
        let limit = self.scenario.spool_bytes;
        match task {
            // The disk is too slow, which leaves a gap.
            SpoolTask::Keep(_) if self.is_raging() && self.rng.percent(1) => {}
            SpoolTask::Keep(excerpt) => {
                let spool = &mut self.process(node).spool;
                spool.0.push_back((group, excerpt));
                let mut excess = spool.bytes().saturating_sub(limit);
                while excess > 0
                    && let Some((_, oldest)) = spool.0.pop_front()
                {
                    excess = excess.saturating_sub(oldest.cost());
                }
            }
            SpoolTask::Release => self.process(node).spool.0.retain(|(it, _)| *it != group),
            SpoolTask::Send(order) => {
                let longest = if self.is_raging() && self.rng.percent(5) { 3_000 } else { 20 };
                let queueing = self.rng.duration(100..longest * MILLISECOND);
                self.later(node, queueing, Step::SendEntries(group, order));
            }
        }
    }

    pub(super) fn send_entries(&mut self, node: NodeId, group: GroupId, order: EntriesOrder) {
        let (mut delivery, mut duration) = (Delivery::Failed, 0);
        if self.wire(node, |io| may_send(io, group, order)) {
            let excerpts = self.process(node).spool.read(group, order.after).into_iter();
            let (stamp, bytes) = (self.process(node).stamp(), self.rng.pick(&[1, 500, 64 << 10]));
            delivery = Delivery::Missing;
            for (last, append) in appends(group, order, excerpts, bytes) {
                if !self.is_ghost(node) {
                    self.oracle.sent(&append);
                }
                trace!(self, "node {node} sends from its spool, through {last}: {order:?}");
                duration += MILLISECOND;
                if !self.transmit(node, order.to.node(), Packet::Spooled(stamp, append), duration) {
                    delivery = Delivery::Failed;
                    break;
                }
                delivery = Delivery::Through(last);
            }
        }
        self.counts.note(match delivery {
            Delivery::Through(_) if order.is_probe => "spool: probes sent",
            Delivery::Through(_) => "spool: entries sent",
            Delivery::Missing => "spool: missed, so a snapshot is needed",
            Delivery::Failed => "spool: transfers broken off",
        });
        duration += self.rng.duration(100..10 * MILLISECOND);
        self.later(node, duration, Step::EndEntries(group, order.to, delivery));
    }

    pub(crate) fn receive_entries(
        &mut self,
        from: NodeId,
        node: NodeId,
        stamp: IncarnationStamp,
        append: Envelope,
    ) {
        let unread = self.process(node).unread_appends.entry(from).or_default();
        unread.push_back((stamp, append));
        if unread.len() == 1 {
            self.take_entries(from, node);
        }
    }

    /// The receiver sets the pace. It hands an append to its replica only when there is room for the entries.
    pub(super) fn take_entries(&mut self, from: NodeId, node: NodeId) {
        loop {
            let process = self.process(node);
            let unread = process.unread_appends.entry(from).or_default();
            let Some((_, next)) = unread.front() else { return };
            let has_entries =
                matches!(&next.body, Body::Append { entries, .. } if !entries.is_empty());
            if has_entries && !process.budget.has_room_for_catch_up(true) {
                self.counts.note("spool: waits for room");
                return self.later(node, ROOM_POLL, Step::TakeEntries(from));
            }
            let (stamp, append) = unread.pop_front().expect("there is a next one");
            process.is_catching_up |= has_entries;
            self.wire(node, |io| deliver(io, from, stamp, append));
        }
    }

    /// A transfer lasts until the receiver has read it, or is out of reach.
    pub(super) fn end_entries(
        &mut self,
        node: NodeId,
        group: GroupId,
        to: ReplicaId,
        how: Delivery,
    ) {
        let unread = self.running(to.node()).and_then(|it| it.unread_appends.get(&node));
        if !unread.is_some_and(|it| it.iter().any(|(_, append)| append.group == group)) {
            self.wire(node, |io| ended(io, group, to, how));
        } else if self.reaches(node, to.node()) {
            self.later(node, ROOM_POLL, Step::EndEntries(group, to, how));
        } else {
            self.wire(node, |io| ended(io, group, to, Delivery::Failed));
        }
    }
}
