//! Clocks that are wrong, or that jump.

use super::SEEDS;
use crate::{
    event_queue::{Micros, SECOND},
    oracle::Deposit,
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command, NodeState};
use quillmark_replica::Role;

const DAY: Micros = 86_400 * SECOND;

impl Simulation {
    /// Sends every node a write for each group, 20 s after its deadline, and demands that none runs.
    pub(super) fn demand_no_late_writes(&mut self) {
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

    pub(super) fn leads_any(&self, node: NodeId) -> bool {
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

/// Its monotonic clock stood still. Its clients are heard before its neighbours.
#[test]
fn a_machine_that_wakes_runs_nothing_late() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        let group = simulation.group_where(|nodes| nodes[0] == 2);
        let write = simulation.begin_operation(group, None, 5 * SECOND);
        // To every node, that is as if all had been frozen for a minute.
        simulation.set_all_clocks(60 * SECOND as i64);
        simulation.attempt(write, 2);
        simulation.run_for(SECOND);
        assert!(!simulation.oracle.history.is_complete(write), "it ran late");
    }
}

/// Each step is too small to tell from a clock that has kept its time.
#[test]
fn a_node_whose_clock_is_overruled_does_not_follow_one_neighbour_that_strays_step_by_step() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 12);
        simulation.begin_absence(Absence::Down(3));
        simulation.run_for(3 * SECOND);
        simulation.machine(1).clock_error = -30 * SECOND as i64;
        for _ in 0..5 {
            simulation.run_for(SECOND);
            simulation.machine(2).clock_error += 6 * SECOND as i64 / 10;
            (0..12).for_each(|group| _ = simulation.begin_write(group, 1));
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_jump_of_all_clocks_does_not_let_a_repeated_command_run_again() {
    let mut simulation = Simulation::calm(0, 4, 4);
    let obey = |simulation: &mut Simulation, change, number: u128| {
        let command = Command::Change { change, id: Some(number.to_be_bytes()) };
        let token = simulation.command_at(1, command);
        assert!(simulation.run_until(10 * SECOND, |it| it.accepted.contains(&token)));
    };
    obey(&mut simulation, Change::Drain(4), 0);
    // More than the map keeps whatever their age.
    (1..1_100).for_each(|number| obey(&mut simulation, Change::Resume(4), number));
    simulation.set_all_clocks(DAY as i64);
    simulation.run_for(SECOND);
    obey(&mut simulation, Change::Resume(4), 1_100);
    obey(&mut simulation, Change::Drain(4), 0);
    simulation.run_for(SECOND);
    assert_eq!(simulation.record(4).standing, NodeState::Active);
}

#[test]
fn a_restart_of_the_node_that_edits_the_map_does_not_let_a_repeated_command_run_again() {
    let mut simulation = Simulation::calm(0, 3, 1);
    let obey = |simulation: &mut Simulation, change, number: u128| {
        let command = Command::Change { change, id: Some(number.to_be_bytes()) };
        let token = simulation.command_at(3, command);
        assert!(simulation.run_until(10 * SECOND, |it| it.accepted.contains(&token)));
    };
    let edits = |it: &Simulation| {
        it.replica(1, METADATA_GROUP).is_some_and(|it| it.status().role == Role::Leader)
    };
    obey(&mut simulation, Change::Resume(3), 2_000);
    simulation.run_for(3_700 * SECOND);
    // Node 1 does not count that hour, and the others do.
    simulation.halt(1);
    simulation.start(1);
    simulation.run_for(15 * SECOND);
    simulation.await_state("node 1 edits the map", edits);
    obey(&mut simulation, Change::Drain(3), 0);
    (1..1_100).for_each(|number| obey(&mut simulation, Change::Resume(3), number));
    simulation.begin_absence(Absence::Down(1));
    simulation.run_for(3 * SECOND);
    obey(&mut simulation, Change::Resume(3), 1_100);
    obey(&mut simulation, Change::Drain(3), 0);
    simulation.run_for(SECOND);
    assert_eq!(simulation.record(3).standing, NodeState::Active);
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_and_finds_no_majority_runs_nothing_late() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 12);
        simulation.machine(2).clock_error = 30 * SECOND as i64;
        simulation.run_for(3 * SECOND);
        simulation.halt(1);
        simulation.machine(1).clock_error = -30 * SECOND as i64;
        simulation.start(1);
        (0..30).for_each(|_| simulation.demand_no_late_writes());
        simulation.demand_writes(0);
        simulation.recover_unaided();
    }
}

/// All clocks are 300 s ahead for so many seconds, and the true time then passes what they showed.
fn jump_and_return(seed: u64, seconds: Micros) {
    jump_and_return_beside(seed, seconds, |_| {});
}

fn jump_and_return_beside(seed: u64, seconds: Micros, fault: impl Fn(&mut Simulation)) {
    let mut simulation = reach_a_past_jump(seed, seconds, fault);
    for _ in 0..seconds {
        assert!(simulation.takes_write(0, 0, SECOND), "the jump has returned");
        simulation.run_for(SECOND);
    }
}

fn reach_a_past_jump(seed: u64, seconds: Micros, fault: impl Fn(&mut Simulation)) -> Simulation {
    let mut simulation = Simulation::calm(seed, 3, 1);
    let showed = simulation.event_queue.now() + 300 * SECOND;
    simulation.set_all_clocks(300 * SECOND as i64);
    fault(&mut simulation);
    for _ in 0..seconds {
        simulation.run_for(SECOND);
        simulation.demand_writes(0);
    }
    simulation.set_all_clocks(0);
    simulation.run_for(70 * SECOND);
    simulation.demand_writes(0);
    simulation.run_for(showed + 4 * SECOND - simulation.event_queue.now());
    simulation
}

#[test]
fn writes_go_on_when_the_true_time_reaches_what_all_clocks_once_showed() {
    (0..SEEDS).for_each(|seed| [10, 50].into_iter().for_each(|it| jump_and_return(seed, it)));
}

/// The entries' times show none of the short jumps, and the long one has all their outcomes forgotten at once.
#[test]
fn writes_go_on_after_several_short_jumps_and_a_long_one() {
    let mut simulation = Simulation::calm(0, 3, 1);
    let write_for = |simulation: &mut Simulation, error: Micros, seconds: Micros| {
        simulation.set_all_clocks(error as i64);
        for _ in 0..seconds {
            simulation.run_for(SECOND);
            simulation.demand_writes(0);
        }
    };
    for days in 0..8 {
        write_for(&mut simulation, DAY << days, 3);
        write_for(&mut simulation, 0, 3);
    }
    write_for(&mut simulation, 400 * DAY, 70);
    write_for(&mut simulation, 0, 3);
}

#[test]
fn they_do_so_even_if_the_nodes_restarted_in_turn_during_the_jump() {
    for seed in 0..SEEDS {
        jump_and_return_beside(seed, 30, |simulation| {
            for node in simulation.nodes() {
                simulation.run_for(3 * SECOND);
                simulation.halt(node);
                simulation.start(node);
            }
        });
    }
}

#[test]
fn writes_with_short_deadlines_go_on_after_a_long_jump() {
    let mut simulation = Simulation::calm(0, 3, 1);
    simulation.set_all_clocks(86_400 * SECOND as i64);
    for _ in 0..70 {
        simulation.run_for(SECOND);
        simulation.demand_writes(0);
    }
    simulation.set_all_clocks(0);
    simulation.run_for(70 * SECOND);
    simulation.demand_writes(0);
    for write in 0..100 {
        assert!(simulation.takes_write(0, 0, SECOND / 5), "write {write} was refused");
        simulation.run_for(SECOND / 20);
    }
}

/// Each write is then refused once, and runs under a fresh id.
#[test]
fn they_do_so_even_if_the_clocks_showed_it_for_over_a_minute() {
    let mut simulation = reach_a_past_jump(0, 90, |_| {});
    let (deposit, leader) =
        (Deposit { amount: 1, padding: 0, has_id: true }, simulation.nodes_of(0)[0]);
    for _ in 0..90 {
        let mut write = simulation.begin_operation(0, Some(deposit), SECOND);
        for _ in 0..4 {
            write = simulation.oracle.history.latest(write);
            simulation.attempt(write, leader);
            simulation.run_for(SECOND / 4);
        }
        assert!(simulation.oracle.history.is_complete(write), "the jump has returned");
    }
    assert!(simulation.counts.get("operations: writes under fresh ids") > 0);
}
