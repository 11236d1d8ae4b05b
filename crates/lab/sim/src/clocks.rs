//! Tells the oracle which nodes go by another time than their own clocks show.

use crate::{simulation::Simulation, world::EPOCH};
use quillmark_model::{Moment, NodeId, ReplicaId, World};

impl Simulation {
    pub(crate) fn review_clocks(&mut self) {
        let now = self.event_queue.now();
        let error_of = |node: NodeId| self.machines[node as usize - 1].clock_error;
        let is_calm = !self.is_raging() && self.nodes().all(|it| error_of(it) == error_of(1));
        let astray = self.nodes().filter_map(|node| {
            let process = self.running(node)?;
            let view = process.view.as_ref()?;
            let own = (EPOCH + now).saturating_add_signed(error_of(node));
            let reckoned = view.time_of_day().unix_micros(Moment(now - process.started_at), own);
            let hears = |other: NodeId| {
                let replica = view.map().node(other).map(|it| ReplicaId::new(other, it.since()));
                other != node
                    && self.reaches(node, other)
                    && replica.is_some_and(|it| view.presence(it).is_some())
            };
            (reckoned != own).then(|| (node, self.nodes().any(hears)))
        });
        let is_held = !self.absences.is_empty() || self.twin.is_some();
        let astray = astray.collect();
        self.oracle.clocks.review(now, is_calm, is_held, &astray);
    }
}
