//! Copies of groups on their way between nodes.

use super::Step;
use crate::{
    agenda::{MILLISECOND, Micros, SECOND},
    network::Packet,
    simulation::{Event, Simulation},
};
use bytes::Bytes;
use quillmark_model::{Applied, CopyId, Data, GroupId, NodeId, Stamp, World};
use quillmark_replica::{Input, Snapshot, SnapshotOrder};
use std::collections::BTreeMap;

/// How long after a snapshot was received its sender gives up waiting for the acknowledgement.
const INSTALL_ALLOWANCE: Micros = 5 * SECOND;

#[derive(Clone)]
pub(crate) struct Transfer {
    stamp: Stamp,
    group: GroupId,
    order: SnapshotOrder,
    applied: Applied,
    contents: BTreeMap<Vec<u8>, Bytes>,
}

impl Simulation {
    pub(super) fn send_snapshot(&mut self, node: NodeId, group: GroupId, order: SnapshotOrder) {
        let (stamp, duration) = (self.stamp(node), self.dice.duration(100..500 * MILLISECOND));
        let process = self.process(node);
        let present = process.view.as_ref().is_some_and(|view| view.presence(order.to).is_some());
        let applied = process.data.applied(group);
        if let Some(applied) = applied.filter(|applied| present && applied.replica == order.from) {
            let contents = process.data.contents(group, applied.copy);
            trace!(
                self,
                "node {node} sends group {} {order:?} {:?}", group as i64, applied.position
            );
            self.oracle.maps.check_not_removed(group, order.from);
            let transfer = Box::new(Transfer { stamp, group, order, applied, contents });
            if self.transmit(node, order.to.node(), Packet::Snapshot(transfer), duration) {
                return;
            }
        }
        self.later(node, duration, Step::Post(group, Input::SnapshotEnded(order.to)));
    }

    pub(crate) fn receive_snapshot(&mut self, from: NodeId, to: NodeId, transfer: Box<Transfer>) {
        let Transfer { stamp, group, order, .. } = *transfer;
        let view = self.running(to).and_then(|process| process.view.as_ref());
        let accepted = view.is_some_and(|view| view.own_replica(group) == Some(order.to))
            && self.process(to).admit(from, stamp);
        if accepted {
            let flushing = self.dice.duration(MILLISECOND..500 * MILLISECOND);
            self.later(to, flushing, Step::StageSnapshot(transfer));
        }
        let ended = Step::Post(group, Input::SnapshotEnded(order.to));
        let allowance = if accepted { INSTALL_ALLOWANCE } else { MILLISECOND };
        self.agenda.after(allowance, Event::Step(from, stamp.boot, ended));
    }

    pub(super) fn stage_snapshot(&mut self, node: NodeId, transfer: Transfer) {
        let Transfer { group, order, applied, contents, .. } = transfer;
        trace!(self, "node {node} stages group {} {order:?} {:?}", group as i64, applied.position);
        self.counts.note("replicas: snapshots received");
        let copy = CopyId(self.dice.any());
        self.process(node).data.stage(group, copy, contents);
        self.machine(node).disk.flushed = self.process(node).data.clone();
        let applied = Applied { replica: order.to, copy, ..applied };
        let snapshot = Snapshot { from: order.from, term: order.term, applied };
        self.post(node, group, Input::Snapshot(Box::new(snapshot)));
    }
}
