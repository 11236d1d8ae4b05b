//! Clocks that are wrong, or that jump.

use super::SEEDS;
use crate::{
    event_queue::{Micros, SECOND},
    oracle::Deposit,
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::NodeId;
use quillmark_replica::Role;

const DAY: Micros = 86_400 * SECOND;

impl Simulation {
    /// Sends every node a write for each group, 20 s after its deadline, and demands that none runs.
    fn demand_no_late_writes(&mut self) {
        self.clients.clock_error -= 25 * SECOND as i64;
        let deposit = Deposit { amount: 1, padding: 0, has_id: false };
        let mut writes = Vec::new();
        for group in 0..self.scenario.groups {
            for node in self.nodes() {
                let write = self.begin_operation(group, Some(deposit), 5 * SECOND);
                self.attempt(write, node);
                writes.push(write);
            }
        }
        self.clients.clock_error += 25 * SECOND as i64;
        self.run_for(SECOND / 2);
        assert!(!writes.iter().any(|&it| self.oracle.history.is_complete(it)), "one ran late");
    }

    fn leads_any(&self, node: NodeId) -> bool {
        let mut replicas = self.scenario.all_groups().filter_map(|it| self.replica(node, it));
        replicas.any(|it| it.status().role == Role::Leader)
    }
}

#[test]
fn a_node_whose_clock_jumps_runs_nothing_late_and_hands_its_groups_over() {
    let errors = [-30 * SECOND as i64, 10 * SECOND as i64, -(DAY as i64), DAY as i64];
    for (seed, error) in (0..2 * SEEDS).zip(errors.into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 3 + seed as NodeId % 3, 12);
        simulation.machine(1).clock_error = error;
        simulation.demand_no_late_writes();
        simulation.demand_writes(0);
        simulation.await_state("node 1 leads nothing", |it| !it.leads_any(1));
        // Its votes still count.
        simulation.begin_absence(Absence::Down(2));
        simulation.run_for(SECOND);
        simulation.demand_full_service(10 * SECOND);
        simulation.demand_no_late_writes();
        simulation.recover_unaided();
        simulation.await_state("node 1 leads again", |it| it.leads_any(1));
    }
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_runs_nothing_late() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 12);
        simulation.nodes().for_each(|node| simulation.halt(node));
        simulation.machine(1).clock_error = -30 * SECOND as i64;
        simulation.nodes().for_each(|node| simulation.start(node));
        (0..10).for_each(|_| simulation.demand_no_late_writes());
        simulation.demand_writes(0);
        simulation.recover_unaided();
    }
}
