//! The entries that a node keeps for members that lag, and their way to those members.

use crate::{
    event_queue::MILLISECOND,
    simulation::Simulation,
    world::{Packet, Step},
};
use quillmark_model::{GroupId, NodeId};
use quillmark_replica::{Delivery, EntriesOrder, SpoolTask};
use quillmark_runtime::spool::{appends, may_send};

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
}
