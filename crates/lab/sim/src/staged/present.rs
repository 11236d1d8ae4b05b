//! Writes are dated, and rightly, though clocks differ.

use super::{SEEDS, ledger_time::YEAR};
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};

#[test]
fn four_nodes_that_start_in_turn_take_writes_though_two_clocks_are_behind() {
    let second = SECOND as i64;
    for (seed, lags) in (0..).zip([[2 * second; 2], [3 * second / 2, 3 * second], [YEAR; 2]]) {
        let mut simulation = Simulation::calm(seed, 4, 12);
        simulation.demand_writes(0);
        (1..=4).for_each(|node| simulation.halt(node));
        (3..).zip(lags).for_each(|(node, lag)| simulation.machine(node).clock_error = -lag);
        for node in 1..=4 {
            simulation.start(node);
            simulation.run_for(SECOND);
        }
        simulation.run_for(8 * SECOND);
        assert!((0..12).all(|group| simulation.takes_write(group, 0, 10 * SECOND)), "{lags:?}");
    }
}

#[test]
fn a_node_that_gets_no_present_gives_way_to_one_that_has_kept_it_beside_a_wrong_clock() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 9);
        simulation.machine(1).clock_error = 600 * SECOND as i64;
        simulation.run_for(6 * SECOND);
        simulation.begin_absence(Absence::Down(3));
        simulation.run_for(4 * SECOND);
        simulation.halt(2);
        simulation.start(2);
        simulation.run_for(seed % 2 * 6 * SECOND + 2 * SECOND);
        simulation.trust_disks();
        simulation.run_for(15 * SECOND);
        assert!((0..9).all(|group| simulation.takes_write(group, 0, 5 * SECOND)), "seed {seed}");
        simulation.demand_true_time(1);
        simulation.machine(1).clock_error = 0;
        simulation.await_state("node 2 leads again", |it| it.leads_any(2));
    }
}

#[test]
#[should_panic(expected = "a minority has moved ledger time")]
fn clocks_that_are_most_of_one_neighbourhood_but_few_in_the_cluster_leave_ledger_time_alone() {
    let mut simulation = Simulation::calm(0, 18, 18);
    let around = |node| simulation.latest_map().watched(node);
    let node = simulation.nodes().min_by_key(|&it| around(it).len()).unwrap();
    let most = around(node).into_iter().take(around(node).len().div_ceil(2));
    let wrong: Vec<_> = most.chain([node]).collect();
    assert!(wrong.len() < 9);
    let time = |it: &Simulation| it.running(node).unwrap().budget.clock.horizon().time / 1_000;
    simulation.poll_for(1);
    let before = time(&simulation);
    wrong.into_iter().for_each(|it| simulation.machine(it).clock_error = YEAR);
    simulation.poll_for(65);
    assert!(time(&simulation) < before + 70 * SECOND, "a minority has moved ledger time");
}

/// Node 1 alone survives an outage of an hour. Its clock is wrong by `first` until it has recovered, and by `then` afterwards.
fn demand_true_time_of_a_sole_survivor(first: i64, then: i64) {
    let mut simulation = Simulation::calm(0, 3, 3);
    simulation.demand_writes(0);
    simulation.lose(&[2, 3]);
    simulation.halt(1);
    simulation.run_for(3_600 * SECOND);
    simulation.machine(1).clock_error = first;
    simulation.start(1);
    simulation.run_for(4 * SECOND);
    simulation.declare_graves();
    simulation.recover_once();
    simulation.poll_for(2);
    simulation.machine(1).clock_error = then;
    simulation.poll_for(70);
    simulation.demand_true_time(1);
}

#[test]
fn a_sole_survivor_follows_no_jump_of_its_clock() {
    demand_true_time_of_a_sole_survivor(0, YEAR);
}

#[test]
fn a_sole_survivor_follows_the_correction_of_a_clock_that_was_far_behind_ledger_time() {
    demand_true_time_of_a_sole_survivor(-YEAR, 0);
}

/// That looks just like a jump of a right clock.
#[test]
#[should_panic(expected = "node 1 has")]
fn a_sole_survivor_follows_the_correction_of_a_clock_that_resumed_where_it_had_stopped() {
    demand_true_time_of_a_sole_survivor(-3_600 * SECOND as i64, 0);
}
