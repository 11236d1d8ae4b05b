//! Several clocks that go wrong together, for longer than a probation, and which clocks may then decide a node's present.

use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
    world::EPOCH,
};
use quillmark_control::Health;
use quillmark_model::{NodeId, ReplicaId, World};

/// A boot waits this long for the clocks that it does not hear.
const ROLL_CALL: Micros = 5 * SECOND;

/// Which clocks they are.
#[derive(Debug, Clone, Copy)]
pub(crate) enum WrongClocks {
    Zone,
    Half,
    /// Most of those that one node hears.
    Neighbourhood,
}

impl Simulation {
    /// They step, mostly alike. Their nodes may be down or cut off just then, or all may be down.
    pub(crate) fn step_several_clocks(&mut self, until: Micros) {
        if self.wrong_clocks.is_empty() {
            self.wrong_clocks = self.choose_wrong_clocks();
        }
        let wrong = self.wrong_clocks.clone();
        match self.rng.within(0..6) {
            0 => self.nodes().for_each(|node| self.crash(node)),
            1 | 2 => wrong.iter().for_each(|&node| self.crash(node)),
            _ => {}
        }
        if self.rng.percent(30) {
            self.separate(&wrong, until);
        }
        if wrong.iter().any(|&node| self.machine(node).clock_error != 0) && self.rng.percent(80) {
            return;
        }
        let (shared, are_alike) = (self.draw_error(), self.rng.percent(80));
        for node in wrong {
            let error = if are_alike { shared } else { self.draw_error() };
            trace!(self, "the clock of node {node} is off by {error} µs");
            self.machine(node).clock_error = error;
        }
    }

    fn draw_error(&mut self) -> i64 {
        let step = self.rng.duration(SECOND / 2..400 * 86_400 * SECOND) as i64;
        self.rng.pick(&[step, step, step, -step, -step, 0])
    }

    fn choose_wrong_clocks(&self) -> Vec<NodeId> {
        let every = |nth: NodeId| self.nodes().filter(|it| it % nth == 0).collect();
        match (self.scenario.wrong_clocks, self.oracle.maps.latest()) {
            (Some(WrongClocks::Zone), _) => every(self.scenario.zones.unwrap_or(3)),
            (Some(WrongClocks::Half), _) => every(2),
            (Some(WrongClocks::Neighbourhood), Some(map)) => {
                let node = self.nodes().min_by_key(|&it| map.watched(it).len()).unwrap();
                let around = map.watched(node);
                around.iter().copied().take(around.len().div_ceil(2)).chain([node]).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Those are all that are not shut out. A boot that can serve may do with those that it hears.
    pub(crate) fn note_clocks_that_count(&mut self, node: NodeId) {
        if self.scenario.wrong_clocks.is_none() {
            return;
        }
        let (now, process) = (self.event_queue.now(), self.running(node).expect("it has a turn"));
        let Some(view) = process.view.as_deref() else { return };
        let is_admitted = |other| {
            let replica = view.map().node(other).map(|it| ReplicaId::new(other, it.since()));
            replica.is_some_and(|it| !view.is_out_of_bounds(it))
                && (view.map().is_in_cluster(other) || view.health(other) != Health::Unknown)
        };
        let is_linked = |other| !matches!(view.health(other), Health::Down | Health::Unknown);
        let is_heard = |&other: &NodeId| match view.health(other) {
            Health::Unknown => is_admitted(other) && self.reaches(node, other),
            _ => is_linked(other),
        };
        let mut sets =
            vec![Vec::from_iter(self.nodes().filter(|&it| is_admitted(it) || is_linked(it)))];
        let can_serve = |group| view.own_replica(group).is_some() && view.vouched(group);
        if !view.time_of_day().has_present()
            && now >= process.started_at + ROLL_CALL
            && (0..self.scenario.groups).any(can_serve)
        {
            sets.push(self.nodes().filter(is_heard).collect());
        }
        let time = process.budget.clock.horizon().time;
        for set in sets.iter().filter(|it| it.len() > 1) {
            self.oracle.ledger_time.note_vote(set, time, EPOCH + now);
        }
    }
}
