//! What may move ledger time. The oracle objects whenever that is too far ahead.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Absence, EPOCH},
};
use quillmark_feed::Question;
use quillmark_model::{Body, GroupId, NodeId};
use quillmark_time::Purpose;

pub(super) const YEAR: i64 = 365 * 86_400 * SECOND as i64;

impl Simulation {
    /// Asks every running node for a closed timestamp ten times a second, as a stream does.
    pub(super) fn poll_for(&mut self, seconds: u64) {
        for _ in 0..10 * seconds {
            for node in self.nodes() {
                if self.is_awake(node) {
                    self.report_on_groups(node, &Question::Close { groups: Vec::new(), heard: 0 });
                    self.check_ledger_time(node);
                }
            }
            self.run_for(100 * MILLISECOND);
        }
    }

    pub(super) fn give_time_as_past(&mut self, nodes: &[NodeId]) {
        self.telling = self.begin_telling(Purpose::Client, nodes);
        while self.telling.is_some() {
            self.go_on_telling();
            self.run_for(MILLISECOND);
        }
        assert_eq!(self.counts.get("payments: times given out as past"), 1);
    }

    /// Its client is heard before its neighbours.
    fn wake_the_second_to_a_write(&mut self, group: GroupId) {
        self.begin_write(group, 2);
        self.run_for(5 * MILLISECOND);
        self.machine(2).held.reverse();
        self.end_absence(&Absence::Paused(2));
        self.demand_writes(0);
    }

    /// All nodes are down for an hour, and start with clocks that are wrong by `error`. Those are then set right.
    pub(super) fn set_right_after_an_hour(&mut self, error: i64) {
        self.nodes().for_each(|node| self.halt(node));
        self.run_for(3_600 * SECOND);
        self.nodes().for_each(|node| self.machine(node).clock_error = error);
        self.nodes().for_each(|node| self.start(node));
        self.run_for(10 * SECOND);
        self.nodes().for_each(|node| self.machine(node).clock_error = 0);
        self.run_for(3 * SECOND);
    }

    #[track_caller]
    pub(super) fn demand_true_time(&mut self, node: NodeId) {
        let time = self.process(node).budget.clock.latest_observed().time / 1_000;
        let truth = EPOCH + self.event_queue.now();
        assert!(time.abs_diff(truth) < SECOND, "node {node} has {time} at {truth}");
    }
}

#[test]
fn a_node_that_starts_a_year_ahead_leaves_ledger_time_alone() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3 + seed as NodeId % 3, 6);
        simulation.halt(1);
        simulation.machine(1).clock_error = YEAR;
        simulation.separate(&[1], simulation.event_queue.now() + seed % 2 * 2 * SECOND);
        simulation.start(1);
        simulation.poll_for(5);
        simulation.demand_writes(0);
        simulation.demand_true_time(1);
    }
}

#[test]
fn so_does_a_clock_that_steps_while_its_node_is_cut_off_for_minutes() {
    let mut simulation = Simulation::calm(0, 3, 6);
    simulation.separate(&[1], simulation.event_queue.now() + 130 * SECOND);
    simulation.poll_for(3);
    simulation.machine(1).clock_error = YEAR;
    simulation.poll_for(125);
    simulation.demand_true_time(1);
    simulation.poll_for(10);
    simulation.demand_writes(0);
}

#[test]
fn two_nodes_that_start_by_themselves_guess_no_time_and_take_that_of_the_third() {
    for (seed, error) in (0..SEEDS).zip([YEAR, -YEAR].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.begin_absence(Absence::Down(3));
        simulation.run_for(20 * SECOND);
        [1, 2].into_iter().for_each(|node| simulation.halt(node));
        simulation.run_for(100 * SECOND);
        simulation.machine(1).clock_error = error;
        [1, 2].into_iter().for_each(|node| simulation.start(node));
        simulation.poll_for(70);
        assert!(
            !(1..=2).any(|node| simulation.time_of_day(node).has_write_time()),
            "it has guessed"
        );
        simulation.end_absence(&Absence::Down(3));
        simulation.poll_for(3);
        (1..=3).for_each(|node| simulation.demand_true_time(node));
    }
}

#[test]
fn a_node_that_restarts_at_once_is_not_ahead_by_its_ceiling() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.poll_for(2);
        simulation.halt(1);
        simulation.start(1);
        simulation.poll_for(3);
        simulation.demand_true_time(1);
    }
}

#[test]
fn the_first_time_that_a_new_cluster_gives_is_the_true_one() {
    let mut simulation = Simulation::founded_with(0, 3, 1, |_| {});
    let has_view = |it: &Simulation, node| it.running(node).is_some_and(|it| it.view.is_some());
    simulation.await_state("all have views", |it| it.nodes().all(|node| has_view(it, node)));
    let first = (0..1_000).find_map(|_| {
        simulation.run_for(50);
        simulation.ask_for_time(&[1, 2, 3])
    });
    assert!(first > Some(1_000 * EPOCH), "{first:?}");
}

/// Nodes 4 and 5 of five start a year ahead, and hear only each other for so many seconds.
fn start_two_a_year_ahead(seed: u64, seconds: u64) {
    let mut simulation = Simulation::calm(seed, 5, 24);
    for node in [4, 5] {
        simulation.halt(node);
        simulation.machine(node).clock_error = YEAR;
    }
    simulation.separate(&[4, 5], simulation.event_queue.now() + seconds * SECOND);
    [4, 5].into_iter().for_each(|node| simulation.start(node));
    simulation.poll_for(seconds + 8);
    (1..=5).for_each(|node| simulation.demand_true_time(node));
}

#[test]
fn two_of_five_that_start_a_year_ahead_and_hear_each_other_first_leave_ledger_time_alone() {
    for seed in 0..SEEDS {
        start_two_a_year_ahead(seed, [0, 3, 40][seed as usize % 3]);
    }
}

#[test]
fn they_do_so_even_if_they_share_a_group_and_hear_nobody_else_for_over_a_minute() {
    start_two_a_year_ahead(0, 70);
}

#[test]
fn two_clocks_of_five_that_step_while_they_are_cut_off_leave_ledger_time_alone() {
    let mut simulation = Simulation::calm(0, 5, 24);
    simulation.separate(&[4, 5], simulation.event_queue.now() + 130 * SECOND);
    simulation.poll_for(3);
    [4, 5].into_iter().for_each(|node| simulation.machine(node).clock_error = YEAR);
    simulation.poll_for(135);
    (1..=5).for_each(|node| simulation.demand_true_time(node));
}

#[test]
fn two_of_five_keep_the_clock_without_the_others_and_after_an_outage_wait_for_a_third() {
    let mut simulation = Simulation::calm(0, 5, 24);
    (1..=3).for_each(|node| simulation.begin_absence(Absence::Down(node)));
    simulation.poll_for(5);
    simulation.demand_true_time(4);
    [4, 5].into_iter().for_each(|node| simulation.halt(node));
    simulation.run_for(100 * SECOND);
    [4, 5].into_iter().for_each(|node| simulation.start(node));
    simulation.poll_for(5);
    // Until then they serve nothing.
    simulation.trust_disks();
    let group = simulation.group_where(|nodes| nodes.contains(&4) && nodes.contains(&5));
    assert!(!simulation.takes_write(group, 0, 5 * SECOND), "a minority has made up a clock");
    simulation.end_absence(&Absence::Down(1));
    assert!(simulation.takes_write(group, 0, 5 * SECOND), "a majority takes no write");
    simulation.poll_for(1);
    simulation.demand_true_time(4);
}

#[test]
fn a_new_cluster_dates_its_first_writes_rightly_though_some_nodes_hear_only_one_other() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::founded_with(seed, 5, 24, |_| {});
        let has_view = |it: &Simulation, node| it.running(node).is_some_and(|it| it.view.is_some());
        while !has_view(&simulation, 4) || !has_view(&simulation, 5) {
            simulation.run_for(20);
        }
        simulation.separate(&[4, 5], simulation.event_queue.now() + 20 * SECOND);
        let group = simulation.group_where(|nodes| nodes.contains(&4) && nodes.contains(&5));
        // They may have been cut off before they had the clock. The oracle judges the date.
        assert!(simulation.takes_write(group, 0, 25 * SECOND), "a majority takes no write");
    }
}

#[test]
fn two_of_five_that_start_far_behind_and_hear_each_other_first_hold_no_date_back() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 24);
        (1..=5).for_each(|node| simulation.halt(node));
        simulation.run_for(100 * SECOND);
        [4, 5].into_iter().for_each(|node| simulation.machine(node).clock_error = -YEAR);
        simulation.separate(&[4, 5], simulation.event_queue.now() + 2 * SECOND);
        (1..=5).for_each(|node| simulation.start(node));
        simulation.poll_for(8);
        (1..=5).for_each(|node| simulation.demand_true_time(node));
    }
}

/// One clock resumes where a power cut of an hour stopped it. For all they know, the other is an hour ahead.
#[test]
fn two_nodes_that_start_far_apart_date_no_write_until_a_clock_is_set() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.demand_writes(0);
        simulation.begin_absence(Absence::Down(3));
        [1, 2].into_iter().for_each(|node| simulation.halt(node));
        simulation.run_for(3_600 * SECOND);
        simulation.machine(1).clock_error = -3_600 * SECOND as i64;
        [1, 2].into_iter().for_each(|node| simulation.start(node));
        simulation.run_for(5 * SECOND);
        simulation.trust_disks();
        assert!(
            !(0..6).any(|group| simulation.takes_write(group, 0, 2 * SECOND)),
            "it is misdated"
        );
        simulation.machine(1).clock_error = 0;
        simulation.run_for(SECOND);
        simulation.demand_writes(0);
        simulation.demand_true_time(2);
    }
}

/// The oracle judges the write, which is there as the leader wakes.
#[test]
fn an_absent_leader_dates_no_write_before_a_time_from_now_whatever_its_clock_shows() {
    for (seed, is_ledger_ahead) in (0..2 * SEEDS).zip([false, true].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 3, 6);
        let group = simulation.group_where(|nodes| nodes[0] == 2);
        simulation.begin_absence(Absence::Paused(2));
        simulation.machine(2).clock_error = -600 * MILLISECOND as i64;
        simulation.run_for(SECOND);
        if is_ledger_ahead {
            simulation.push_ledger_time(1, 1_000 * (EPOCH + YEAR as u64));
        }
        simulation.give_time_as_past(&[1, 3]);
        simulation.wake_the_second_to_a_write(group);
    }
}

/// Nothing tells it that it has been away. `Now` is called at once, before any failover, and its clock was behind already.
#[test]
fn nor_does_one_whose_monotonic_clock_stood_still() {
    let mut doomed = 0;
    for (seed, wait) in (0..4 * SEEDS).zip([0, SECOND].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 3, 6);
        let group = simulation.group_where(|nodes| nodes[0] == 2);
        let began = simulation.event_queue.now();
        simulation.begin_absence(Absence::Paused(2));
        simulation.run_for(wait);
        simulation.push_ledger_time(1, 1_000 * (EPOCH + 3_600 * SECOND));
        simulation.give_time_as_past(&[1, 3]);
        let lost = simulation.event_queue.now() - began;
        simulation.process(2).started_at += lost;
        simulation.machine(2).clock_error = -(lost as i64);
        simulation.wake_the_second_to_a_write(group);
        doomed += simulation.oracle.past.doomed.len();
    }
    assert!(doomed > 0, "the leader never dated a write before it had read a heartbeat");
}

/// The others have given up on it, and may yet follow it again.
#[test]
fn now_waits_while_a_group_of_a_silent_node_has_no_other_leader() {
    let mut simulation = Simulation::calm(0, 3, 6);
    let group = simulation.group_where(|nodes| nodes[0] == 2);
    simulation.withhold(group, |it| matches!(it.body, Body::Append { .. }));
    simulation.begin_absence(Absence::Paused(2));
    simulation.run_for(2 * SECOND);
    simulation.telling = simulation.begin_telling(Purpose::Client, &[1, 3]);
    assert!(simulation.run_until(10 * SECOND, |it| it.telling.is_none()));
    assert_eq!(simulation.counts.get("payments: times that were not vouched for"), 1);
    simulation.network.filters.clear();
    assert!(simulation.takes_write(group, 0, 5 * SECOND));
    simulation.give_time_as_past(&[1, 3]);
}

#[test]
fn now_does_not_wait_for_a_node_whose_groups_have_other_leaders() {
    let mut simulation = Simulation::calm(0, 3, 6);
    simulation.begin_absence(Absence::Down(2));
    simulation.run_for(3 * SECOND);
    simulation.push_ledger_time(1, 1_000 * (EPOCH + YEAR as u64));
    let began = simulation.event_queue.now();
    simulation.give_time_as_past(&[1, 3]);
    assert!(simulation.event_queue.now() - began < 100 * MILLISECOND);
}

/// For a minute that looks just like a jump ahead of right clocks.
#[test]
fn clocks_that_started_behind_are_followed_a_minute_after_they_are_set_right() {
    for error in [-YEAR, -3_600 * SECOND as i64] {
        let mut simulation = Simulation::calm(0, 3, 6);
        simulation.set_right_after_an_hour(error);
        simulation.demand_writes(0);
        simulation.run_for(64 * SECOND);
        simulation.demand_writes(0);
        simulation.demand_true_time(1);
    }
}

#[test]
fn two_of_five_take_writes_though_they_are_cut_off_while_all_clocks_return_from_a_jump() {
    let mut simulation = Simulation::calm(0, 5, 24);
    simulation.set_all_clocks(YEAR);
    simulation.run_for(3 * SECOND);
    simulation.separate(&[4, 5], simulation.event_queue.now() + 30 * SECOND);
    simulation.run_for(SECOND);
    simulation.set_all_clocks(0);
    let group = simulation.group_where(|nodes| nodes.contains(&4) && nodes.contains(&5));
    simulation.run_for(SECOND);
    assert!(simulation.takes_write(group, 0, 10 * SECOND), "a majority takes no write");
    simulation.demand_true_time(4);
}
