//! Several clocks that go wrong together, for long enough to move the cluster clock if they are most of the metadata group's.

use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
};
use quillmark_model::NodeId;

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
}
