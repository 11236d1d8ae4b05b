//! Nodes that are absent or lost leave no fewer clocks to vote, so a few wrong ones never become most.

use super::{SEEDS, ledger_time::YEAR};
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::{METADATA_GROUP, NodeId};

const HOUR: i64 = 3_600 * SECOND as i64;

impl Simulation {
    /// Of five nodes, 3 and 5 stop, and the cluster goes on until it has declared them dead.
    fn shrink_to_three(&mut self, mut meanwhile: impl FnMut(&mut Simulation)) {
        [3, 5].into_iter().for_each(|node| self.begin_absence(Absence::Down(node)));
        let deadline = self.event_queue.now() + self.scenario.repair_after + 60 * SECOND;
        while [3, 5].into_iter().any(|node| self.latest_map().is_in_cluster(node)) {
            assert!(self.event_queue.now() < deadline, "they are not declared dead");
            self.poll_for(1);
            meanwhile(self);
        }
        let mut members = self.nodes_of(METADATA_GROUP);
        members.sort_unstable();
        assert_eq!(members, [1, 2, 4]);
    }

    fn restart_together(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.halt(node));
        nodes.iter().for_each(|&node| self.start(node));
        self.poll_for(10);
    }

    fn has_write_time(&self, node: NodeId) -> bool {
        self.time_of_day(node).has_write_time()
    }
}

fn five_nodes(seed: u64) -> Simulation {
    Simulation::calm_with(seed, 5, 10, |it| it.repair_after = 20 * SECOND)
}

/// Bug 922.
#[test]
fn two_wrong_clocks_of_five_stay_outvoted_when_two_other_nodes_die() {
    for (seed, error) in (0..SEEDS).zip([-30 * SECOND as i64, HOUR].into_iter().cycle()) {
        let mut simulation = five_nodes(seed);
        [2, 4].into_iter().for_each(|node| simulation.machine(node).clock_error = error);
        simulation.poll_for(5);
        simulation.shrink_to_three(Simulation::demand_no_late_writes);
        simulation.poll_for(70);
        simulation.demand_no_late_writes();
        [1, 2, 4].into_iter().for_each(|node| simulation.demand_true_time(node));
        simulation.recover_unaided();
    }
}

#[test]
fn three_nodes_of_five_start_the_clock_only_if_all_three_agree() {
    let mut simulation = five_nodes(0);
    simulation.shrink_to_three(|_| {});
    [2, 4].into_iter().for_each(|node| simulation.machine(node).clock_error = HOUR);
    simulation.restart_together(&[1, 2, 4]);
    assert!(simulation.time_of_day(1).write_refusal().is_some(), "it has guessed");
    simulation.set_all_clocks(0);
    simulation.poll_for(2);
    [1, 2, 4].into_iter().for_each(|node| simulation.demand_true_time(node));
}

#[test]
fn two_nodes_of_five_start_the_clock_once_a_third_runs_on_an_empty_disk() {
    let mut simulation = five_nodes(0);
    simulation.shrink_to_three(|_| {});
    simulation.poll_for(20);
    simulation.begin_absence(Absence::Down(4));
    simulation.restart_together(&[1, 2]);
    simulation.trust_disks();
    simulation.poll_for(10);
    assert!(!simulation.has_write_time(1), "two clocks of five have started it");
    simulation.lose(&[5]);
    simulation.end_absence(&Absence::Down(5));
    simulation.replace_victims(100);
    simulation.poll_for(5);
    let group = simulation.group_where(|nodes| nodes.contains(&1) && nodes.contains(&2));
    assert!(simulation.takes_write(group, 0, 10 * SECOND));
    simulation.demand_true_time(1);
}

/// Node 1 alone survives, and is recovered. If it `restarts`, that is after an hour, with a clock that is off by `error`.
fn sole_survivor(restarts: bool, error: i64) -> Simulation {
    let mut simulation = Simulation::calm(0, 3, 3);
    simulation.demand_writes(0);
    simulation.lose(&[2, 3]);
    simulation.machine(1).clock_error = error;
    if restarts {
        simulation.halt(1);
        simulation.run_for(3_600 * SECOND);
        simulation.start(1);
    }
    simulation.run_for(4 * SECOND);
    simulation.declare_graves();
    simulation.recover_once();
    simulation
}

/// Bug 955.
#[test]
fn a_sole_survivor_that_has_restarted_serves_reads_and_takes_the_time_from_its_replacements() {
    for error in [0, YEAR, -YEAR, -HOUR] {
        let mut simulation = sole_survivor(true, error);
        simulation.poll_for(70);
        assert!(!simulation.has_write_time(1), "one clock of three has started it");
        // Nothing can correct its deadlines, so its clients must agree with it.
        simulation.clients.clock_error = error;
        for group in 0..3 {
            assert!(simulation.answers_read(group, 1), "group {group} answers no read");
        }
        simulation.clients.clock_error = 0;
        simulation.replace_victims(100);
        simulation.poll_for(10);
        simulation.demand_writes(0);
        (1..=3).for_each(|node| simulation.demand_true_time(node));
    }
}

#[test]
fn a_sole_survivor_that_has_kept_running_keeps_the_time_whatever_its_clock_shows() {
    for error in [YEAR, -YEAR] {
        let mut simulation = sole_survivor(false, error);
        for seconds in [59, 70] {
            simulation.poll_for(seconds);
            simulation.demand_true_time(1);
        }
        simulation.replace_and_repair();
    }
}
