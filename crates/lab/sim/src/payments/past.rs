//! The second half of `Now`: the nodes that answered store its time, and the leases of the others run out.

use crate::{event_queue::Micros, simulation::Simulation};
use quillmark_model::{BootId, LEASE, NodeId};
use quillmark_runtime::{feed::closing, time::leaseholders};

/// A call that has chosen its time.
pub(crate) struct Telling {
    time: u64,
    told: Vec<NodeId>,
    storing: Vec<(NodeId, BootId)>,
    leased_until: Micros,
}

impl Simulation {
    /// The other nodes never hear from that call. One is followed at a time.
    pub(crate) fn begin_telling(&mut self, time: u64, nodes: &[NodeId]) {
        let storing = nodes.iter().map(|&node| (node, self.process(node).boot)).collect();
        self.telling.get_or_insert(Telling {
            time,
            told: nodes.to_vec(),
            storing,
            leased_until: 0,
        });
    }

    pub(crate) fn go_on_telling(&mut self) {
        let Some(mut call) = self.telling.take() else { return };
        let now = self.event_queue.now();
        for (node, boot) in std::mem::take(&mut call.storing) {
            if !self.is_awake(node) || self.process(node).boot != boot {
                return;
            }
            self.reach_time(node, call.time);
            if self.wire(node, |io| closing(io, call.time)) < Some(call.time) {
                call.storing.push((node, boot));
                continue;
            }
            let holders = self.wire(node, |io| leaseholders(io));
            if holders.iter().any(|it| !call.told.contains(it)) {
                call.leased_until = now + LEASE.as_micros() as Micros;
            }
        }
        if call.storing.is_empty() && call.leased_until <= now {
            self.counts.note("payments: times given out as past");
            self.oracle.past.note(call.time);
        } else {
            self.telling = Some(call);
        }
    }
}
