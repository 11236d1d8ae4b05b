//! Power cuts from which some node does not return, and `quillmark cluster trust-disks`.

use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Event, Fault},
};
use quillmark_control::Event as Control;
use quillmark_model::{Disk, IncarnationId, NodeId};

impl Simulation {
    /// Every node loses its power, and `late` may stay away. The word reaches the others at any moment.
    pub(crate) fn cut_power(&mut self, late: NodeId) {
        self.begin_some_absence(late);
        for node in self.nodes().filter(|&node| node != late) {
            if self.is_awake(node) {
                self.crash(node);
                let start = self.rng.duration(MILLISECOND..300 * MILLISECOND);
                let word = start + self.rng.within(0..2 * SECOND);
                self.event_queue.after(start, Event::Start(node));
                self.event_queue.after(word, Event::Fault(Fault::Trust, node));
            }
        }
    }

    pub(crate) fn trust_disks(&mut self) {
        self.nodes().for_each(|node| self.trust_disk(node));
    }

    /// Gives `node` the word, if it is true. An old copy gets one that was meant for an earlier
    /// incarnation.
    pub(crate) fn trust_disk(&mut self, node: NodeId) {
        let Some(disk) = self.mounted(node).filter(|_| self.is_awake(node)) else { return };
        let mut incarnation = self.process(node).incarnation;
        self.review_accidents();
        // With an older map it may still have a replica that was dropped before it had caught up.
        let version = self.process(node).view.as_ref().map(|view| view.map().version());
        let has_latest_map = version == self.oracle.maps.latest().map(|map| map.version());
        if has_latest_map
            && self.speaks_everywhere(node)
            && !self.accidents.disks().any(|&it| it == disk)
        {
            self.rescue.gone_back.retain(|&it| it != disk);
        }
        if self.rescue.gone_back.contains(&disk) {
            self.counts.note("trust: a stale word for an old copy");
            incarnation.0 -= 1;
        } else {
            trace!(self, "node {node} is trusted");
            let is_waiting = !self.speaks_everywhere(node);
            self.counts.add("trust: a waiting node trusted", u64::from(is_waiting));
        }
        self.tell(node, Control::Trust(incarnation));
    }

    /// The word for `incarnation` reaches the control plane. It covers the disks that are not heard
    /// just then.
    pub(crate) fn note_trust(&mut self, node: NodeId, incarnation: IncarnationId) {
        let process = self.process(node);
        if let Some(view) = process.view.as_ref().filter(|_| process.incarnation == incarnation) {
            let running = |&node| Some(Disk { node, id: view.running_disk(node)? });
            let heard = view.map().nodes().keys().filter_map(running).collect();
            self.oracle.restarts.trust(node, heard);
        }
    }
}
