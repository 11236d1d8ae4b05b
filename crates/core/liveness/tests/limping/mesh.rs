//! Monitors that all watch each other, over links that keep order as TCP does. Times are in milliseconds.

use quillmark_liveness::{Heartbeat, Monitor};
use quillmark_model::{Disk, DiskId, IncarnationId, Moment, NodeId};
use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

/// What goes wrong, as functions of the time.
pub(crate) struct Faults<'a> {
    /// By sender and receiver. `None` loses the heartbeat.
    pub(crate) delay: &'a dyn Fn(NodeId, NodeId, u64) -> Option<u64>,
    pub(crate) is_stopped: &'a dyn Fn(NodeId, u64) -> bool,
}

pub(crate) const NONE: Faults<'_> = Faults { delay: &|_, _, _| Some(0), is_stopped: &|_, _| false };

/// A number below `bound` that looks random, and depends only on `key`.
pub(crate) fn noise(key: impl Hash, bound: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish() % bound
}

pub(crate) struct Mesh {
    pub(crate) now: u64,
    pub(crate) monitors: BTreeMap<NodeId, Monitor>,
    nodes: NodeId,
    zones: Option<NodeId>,
    /// By receiver, time of arrival and order of sending.
    in_flight: BTreeMap<(NodeId, u64, u64), (NodeId, Heartbeat)>,
    last_arrivals: BTreeMap<(NodeId, NodeId), u64>,
    sent: u64,
}

impl Mesh {
    /// A node's zone is its id modulo `zones`. It has run for a while without faults.
    pub(crate) fn new(nodes: NodeId, zones: Option<NodeId>) -> Mesh {
        let (monitors, in_flight, last_arrivals) = Default::default();
        let mut mesh = Mesh { now: 0, monitors, nodes, zones, in_flight, last_arrivals, sent: 0 };
        (1..=nodes).for_each(|node| mesh.start(node));
        mesh.run(10_000, &Faults { is_stopped: &|node, now| now < noise(node, 100), ..NONE });
        mesh
    }

    pub(crate) fn start(&mut self, node: NodeId) {
        let (disk, incarnation) =
            (Disk { node, id: DiskId(node.into()) }, IncarnationId(self.now + 1));
        let mut monitor = Monitor::new(disk, incarnation, self.now > 0, self.clock(node));
        monitor.follow_map(1, &(1..=self.nodes).filter(|&it| it != node).collect());
        monitor.set_zones(|it| Some((it % self.zones?).to_string()));
        self.monitors.insert(node, monitor);
    }

    /// No two nodes' monotonic clocks agree.
    fn clock(&self, node: NodeId) -> Moment {
        Moment(self.now * 1_000 + noise(node, 1 << 40))
    }

    pub(crate) fn limping(&self) -> Vec<NodeId> {
        let limps = |node: &NodeId| self.monitors[node].liveness_snapshot().symptom().is_some();
        (1..=self.nodes).filter(limps).collect()
    }

    /// Returns who limped after each tenth of a second.
    pub(crate) fn run(&mut self, time: u64, faults: &Faults<'_>) -> Vec<Vec<NodeId>> {
        let tenth = |_| {
            (0..100).for_each(|_| self.step(faults));
            self.limping()
        };
        (0..time / 100).map(tenth).collect()
    }

    fn step(&mut self, faults: &Faults<'_>) {
        self.now += 1;
        let now = self.now;
        for node in (1..=self.nodes).filter(|&node| !(faults.is_stopped)(node, now)) {
            let clock = self.clock(node);
            let due = (node, 0, 0)..(node, now + 1, 0);
            let mail: Vec<_> = self.in_flight.extract_if(due, |_, _| true).collect();
            let monitor = self.monitors.get_mut(&node).unwrap();
            if mail.is_empty() && clock < monitor.next_wake() {
                continue;
            }
            monitor.advance(clock);
            mail.into_iter().for_each(|(_, (from, heartbeat))| monitor.receive(from, heartbeat));
            for (to, heartbeat) in monitor.heartbeats() {
                let Some(delay) = (faults.delay)(node, to, now) else { continue };
                let arrival = self.last_arrivals.entry((node, to)).or_default();
                *arrival = (now + delay).max(*arrival);
                self.sent += 1;
                self.in_flight.insert((to, *arrival, self.sent), (node, heartbeat));
            }
        }
    }
}
