//! Writes are dated, and rightly, though clocks differ.

use super::{SEEDS, ledger_time::YEAR};
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::{METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command};
use quillmark_time::{ClockTrouble, TimeOfDay};

impl Simulation {
    pub(super) fn time_of_day(&self, node: NodeId) -> TimeOfDay {
        self.running(node).and_then(|it| it.view.as_ref()).unwrap().time_of_day()
    }

    /// The nodes of the metadata group, ascending.
    fn voters(&self) -> Vec<NodeId> {
        let mut voters = self.nodes_of(METADATA_GROUP);
        voters.sort_unstable();
        voters
    }

    fn start_all_after_an_hour(&mut self, errors: &[i64]) {
        self.nodes().for_each(|node| self.halt(node));
        self.run_for(3_600 * SECOND);
        self.nodes().zip(errors).for_each(|(node, &it)| self.machine(node).clock_error = it);
        self.nodes().for_each(|node| self.start(node));
        self.run_for(10 * SECOND);
    }
}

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
fn a_node_that_restarts_takes_the_time_from_one_that_has_kept_it_beside_a_wrong_clock() {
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

/// Also returns those nodes, of which the last is the one in the middle.
fn with_most_of_a_neighbourhood() -> (Simulation, Vec<NodeId>) {
    let simulation = Simulation::calm(0, 18, 18);
    let around = |node| simulation.latest_map().watched(node);
    let node = simulation.nodes().min_by_key(|&it| around(it).len()).unwrap();
    let most = around(node).into_iter().take(around(node).len().div_ceil(2));
    let wrong: Vec<_> = most.chain([node]).collect();
    assert!(wrong.len() < 9);
    (simulation, wrong)
}

#[test]
fn clocks_that_are_most_of_one_neighbourhood_but_few_in_the_cluster_leave_ledger_time_alone() {
    let (mut simulation, wrong) = with_most_of_a_neighbourhood();
    let node = *wrong.last().unwrap();
    let time =
        |it: &Simulation| it.running(node).unwrap().budget.clock.latest_observed().time / 1_000;
    simulation.poll_for(1);
    let before = time(&simulation);
    wrong.into_iter().for_each(|it| simulation.machine(it).clock_error = YEAR);
    simulation.poll_for(65);
    assert!(time(&simulation) < before + 70 * SECOND, "a minority has moved ledger time");
}

#[test]
fn they_misdate_no_write_and_are_the_ones_to_be_named_though_their_nodes_restart() {
    for (error, restart) in [(-YEAR, false), (-YEAR, true), (YEAR, true)] {
        let (mut simulation, wrong) = with_most_of_a_neighbourhood();
        for &node in &wrong {
            simulation.machine(node).clock_error = error;
        }
        if restart {
            simulation.nodes().for_each(|node| simulation.halt(node));
            simulation.run_for(100 * SECOND);
            simulation.nodes().for_each(|node| simulation.start(node));
        }
        simulation.poll_for(10);
        for node in simulation.nodes() {
            simulation.demand_true_time(node);
            let trouble = simulation.time_of_day(node).trouble();
            assert_eq!(trouble.is_some(), wrong.contains(&node), "node {node} has {trouble:?}");
        }
    }
}

#[test]
fn three_nodes_that_start_with_three_times_go_by_the_middle_one() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.start_all_after_an_hour(&[-600 * SECOND as i64, 0, YEAR]);
        let has_write_time = |node| simulation.time_of_day(node).has_write_time();
        assert!((1..=3).all(has_write_time), "a node dates no write");
        simulation.demand_writes(0);
        simulation.poll_for(1);
        (1..=3).for_each(|node| simulation.demand_true_time(node));
    }
}

#[test]
fn two_nodes_that_start_far_apart_are_not_said_to_serve_and_say_why() {
    let mut simulation = Simulation::calm(0, 3, 6);
    simulation.begin_absence(Absence::Down(3));
    (1..=2).for_each(|node| simulation.halt(node));
    simulation.machine(2).clock_error = YEAR;
    (1..=2).for_each(|node| simulation.start(node));
    simulation.run_for(5 * SECOND);
    simulation.trust_disks();
    simulation.run_for(10 * SECOND);
    assert!(!(0..6).any(|group| simulation.survey().serves(group)), "one is said to serve");
    for time_of_day in [1, 2].map(|node| simulation.time_of_day(node)) {
        assert!(time_of_day.write_refusal().is_some());
        assert_eq!(time_of_day.trouble(), Some(ClockTrouble::Disputed));
    }
    simulation.machine(2).clock_error = 0;
    simulation.run_for(6 * SECOND);
    simulation.demand_writes(0);
    assert!((0..6).all(|group| simulation.survey().serves(group)));
    assert!((1..=2).all(|node| simulation.time_of_day(node).write_refusal().is_none()));
}

#[test]
fn a_cut_between_two_halves_that_start_far_apart_gives_only_the_right_one_a_present() {
    let mut simulation = Simulation::calm(0, 4, 12);
    assert_eq!(simulation.voters(), [1, 2, 3]);
    simulation.separate(&[3, 4], simulation.event_queue.now() + 3_700 * SECOND);
    simulation.start_all_after_an_hour(&[0, 0, YEAR, YEAR]);
    simulation.poll_for(70);
    let have_one = [1, 2, 3, 4].map(|node| simulation.time_of_day(node).has_write_time());
    assert_eq!(have_one, [true, true, false, false]);
}

#[test]
fn the_clock_outlasts_every_member_of_the_metadata_group_and_then_follows_the_new_ones() {
    let mut simulation = Simulation::calm(0, 10, 10);
    let old = simulation.voters();
    // Had any of the new members a cold start, it would be a year ahead.
    simulation.set_all_clocks(YEAR);
    old.iter().for_each(|&node| _ = simulation.command_at(1, Change::Retire(node).into()));
    let are_replaced = |it: &Simulation| it.voters().iter().all(|node| !old.contains(node));
    assert!(simulation.run_until(50 * SECOND, are_replaced), "the members have not changed");
    let new = simulation.voters();
    simulation.poll_for(2);
    new.iter().for_each(|&node| simulation.demand_true_time(node));

    simulation.set_all_clocks(0);
    old.iter().for_each(|&node| simulation.machine(node).clock_error = YEAR);
    simulation.poll_for(70);
    new.iter().for_each(|&node| simulation.demand_true_time(node));
    simulation.set_all_clocks(100 * SECOND as i64);
    simulation.run_for(66 * SECOND);
    simulation.demand_writes(0);
    assert!(
        simulation.process(new[0]).budget.clock.latest_observed().time / 1_000
            > simulation.clocks(new[0]).1 - SECOND
    );
}

#[test]
fn nodes_that_share_no_group_with_the_metadata_group_ask_it_for_the_clock() {
    let mut simulation = Simulation::calm(0, 8, 1);
    let voters = simulation.voters();
    simulation.command_at(1, Change::PauseRebalancer(true).into());
    while let Some(&from) = simulation.nodes_of(0).iter().find(|it| voters.contains(it)) {
        let holders = simulation.nodes_of(0);
        let to =
            simulation.nodes().find(|it| !voters.contains(it) && !holders.contains(it)).unwrap();
        simulation.command_at(1, Command::Move { groups: vec![0], from, to, move_id: None });
        simulation.await_state("it has moved", |it| {
            it.latest_map().assignment(0).unwrap().replicas().all(|it| it.node() != from)
        });
    }
    assert!(
        simulation.nodes_of(0).iter().all(|&it| simulation.latest_map().watched(it).len() == 2)
    );
    simulation.start_all_after_an_hour(&[0; 8]);
    simulation.demand_writes(0);
}

/// In ten minutes the slowest and the fastest are 12 s apart.
#[test]
fn monotonic_clocks_that_drift_misdate_nothing_on_a_node_whose_wall_clock_is_wrong() {
    let mut simulation = Simulation::calm_with(0, 3, 3, |it| it.drift_ppm = 10_000);
    for node in [2, 3] {
        simulation.machine(node).clock_error = YEAR;
        simulation.poll_for(300);
        (1..=3).for_each(|node| simulation.demand_true_time(node));
        simulation.demand_no_late_writes();
        simulation.machine(node).clock_error = 0;
    }
}

#[test]
fn writes_are_dated_rightly_as_soon_as_all_clocks_return_from_a_short_jump_back() {
    let mut simulation = Simulation::calm(0, 3, 6);
    simulation.run_for(100 * SECOND);
    simulation.set_all_clocks(-50 * SECOND as i64);
    simulation.run_for(5 * SECOND);
    simulation.set_all_clocks(0);
    simulation.poll_for(2);
    simulation.demand_true_time(1);
}

#[test]
fn a_short_jump_as_the_probation_of_a_small_step_ends_leaves_ledger_time_alone() {
    let mut simulation = Simulation::calm(0, 3, 6);
    simulation.set_right_after_an_hour(-5 * SECOND as i64);
    simulation.poll_for(52);
    simulation.set_all_clocks(YEAR);
    simulation.poll_for(10);
    simulation.set_all_clocks(0);
    simulation.poll_for(62);
    simulation.demand_true_time(1);
}

#[test]
fn one_clock_that_stays_ahead_after_a_short_jump_of_all_leaves_ledger_time_alone() {
    let mut simulation = Simulation::calm(0, 3, 6);
    simulation.begin_absence(Absence::Down(3));
    simulation.set_all_clocks(YEAR);
    simulation.poll_for(5);
    simulation.set_all_clocks(0);
    simulation.machine(1).clock_error = YEAR;
    simulation.poll_for(70);
    (1..=2).for_each(|node| simulation.demand_true_time(node));
}
