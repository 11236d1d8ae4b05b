//! Faults through which a majority must go on serving.

use super::SEEDS;
use crate::{
    event_queue::{Micros, SECOND},
    lulls::{MARK_TIMEOUT, RESTART_TIMEOUT, Stop},
    oracle::Deposit,
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::NodeId;
use quillmark_placement::{Change, Command};
use quillmark_replica::Limits;

const DAY: Micros = 86_400 * SECOND;

impl Simulation {
    /// Pauses nodes 4 and 5, and sends a write to the leader of a group that needs them. Returns that leader.
    fn strand_write(&mut self, padding: usize) -> NodeId {
        let stuck = self.group_where(|nodes| nodes[1..].iter().all(|&it| it > 3));
        let leader = self.nodes_of(stuck)[0];
        self.begin_absence(Absence::Paused(4));
        self.begin_absence(Absence::Paused(5));
        let deposit = Deposit { amount: 1, padding, has_id: true };
        let write = self.begin_operation(stuck, Some(deposit), SECOND);
        self.attempt(write, leader);
        self.run_for(SECOND);
        leader
    }
}

#[test]
fn a_follower_that_restarts_behind_a_cut_link_makes_no_leader_busy() {
    let limits = Limits {
        group_log_bytes: 16 << 10,
        retained_bytes: 48 << 10,
        entry_bytes: 64 << 10,
        ..Limits::default()
    };
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 3, 40, |it| it.limits = limits);
        // Node 1 sees node 3 as present, but node 3 stays silent until it has heard from node 2.
        let until = simulation.event_queue.now() + 40 * SECOND;
        simulation.network.cut(2, 3, until);
        simulation.network.cut(3, 2, until);
        simulation.halt(3);
        simulation.start(3);
        simulation.run_for(3 * SECOND);
        for _ in 0..10 {
            simulation.demand_writes(2_000);
        }
        assert!(simulation.event_queue.now() < until, "the cut did not last");
        simulation.run_for(until - simulation.event_queue.now());
        simulation.recover_unaided();
    }
}

#[test]
fn entries_of_groups_without_a_majority_stop_no_other_group() {
    let limits = Limits { retained_bytes: 6 << 10, entry_bytes: 8 << 10, ..Limits::default() };
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 5, 40, |it| it.limits = limits);
        let leader = simulation.strand_write(10_000);
        assert!(simulation.process(leader).budget.entry_bytes() > limits.entry_bytes);
        simulation.demand_service(5 * SECOND);
    }
}

#[test]
fn a_node_whose_memory_for_entries_is_exhausted_still_answers_scans() {
    let limits = Limits { retained_bytes: 6 << 10, entry_bytes: 8 << 10, ..Limits::default() };
    let mut simulation = Simulation::calm_with(0, 5, 40, |it| it.limits = limits);
    let leader = simulation.strand_write(20_000);
    assert!(simulation.process(leader).budget.entry_bytes() > 2 * limits.entry_bytes);
    let other = simulation.group_where(|it| it[0] == leader && it[1..].iter().any(|&it| it <= 3));
    simulation.oracle.history.has_scans = true;
    for _ in 0..2 {
        let read = simulation.begin_operation(other, None, SECOND);
        simulation.attempt(read, leader);
        assert!(simulation.run_until(SECOND, |it| it.oracle.history.is_complete(read)));
    }
}

#[test]
fn writes_resume_once_the_clocks_are_back_from_a_day_ahead() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        for error in [0, DAY as i64, 0] {
            simulation.set_all_clocks(error);
            for _ in 0..4 {
                simulation.run_for(2 * SECOND);
                simulation.demand_writes(0);
            }
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_node_that_was_given_up_on_still_counts_when_a_second_dies() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 5, 30, |it| it.repair_after = 5 * SECOND);
        simulation.begin_absence(Absence::Paused(5));
        simulation.await_state("node 5 is given up on", |it| it.record(5).given_up);
        simulation.begin_absence(Absence::Down(4));
        simulation.run_for(2 * SECOND);
        simulation.end_absence(&Absence::Paused(5));
        simulation.demand_full_service(10 * SECOND);
        simulation.recover_unaided();
    }
}

#[test]
fn two_failed_mounts_cost_no_group_its_majority() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 30);
        simulation.demand_writes(0);
        let mounts = [simulation.fail_mount(4), simulation.fail_mount(5)];
        simulation.run_for(5 * SECOND);
        mounts.iter().for_each(|mount| simulation.end_absence(mount));
        simulation.recover_unaided();
    }
}

#[test]
fn an_empty_or_old_disk_needs_no_operator_while_the_others_keep_running() {
    for (seed, nodes) in (0..SEEDS).zip((3..=7).cycle()) {
        let mut simulation = Simulation::calm(seed, nodes, 12);
        let copy = simulation.copy_of(1);
        simulation.demand_writes(0);
        assert!(simulation.roll_back(1, copy));
        simulation.recover_unaided();
        assert!(simulation.wipe(2));
        simulation.recover_unaided();
    }
}

#[test]
fn a_rolling_restart_with_one_node_dead_stops_no_group() {
    let cases = (4..=7).flat_map(|nodes| [(nodes, Stop::Clean), (nodes, Stop::Kill)]);
    for (seed, (nodes, stop)) in (0..3 * SEEDS).zip(cases.cycle()) {
        let mut simulation = Simulation::calm(seed, nodes, 20);
        let (dead, first) = (simulation.any_node(), simulation.any_node());
        simulation.demand_writes(0);
        simulation.begin_absence(Absence::Down(dead));
        let any_time = simulation.rng.duration(1..4 * SECOND);
        simulation.run_for(if stop == Stop::Kill { MARK_TIMEOUT } else { any_time });
        for node in (first..=nodes).chain(1..first).filter(|&node| node != dead) {
            let ready_at = simulation.restart_alone(node, stop);
            simulation
                .demand_full_service(ready_at + RESTART_TIMEOUT - simulation.event_queue.now());
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_follower_that_missed_a_whole_move_gives_up_on_the_leader_that_it_removed() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 8);
        let group = simulation.group_where(|nodes| !nodes.contains(&4));
        let [leader, laggard, _] = simulation.nodes_of(group)[..] else { unreachable!() };
        simulation.withhold(group, move |it| it.to.node() == laggard);
        simulation.starve(group, laggard);
        let groups = vec![group];
        simulation.command_at(4, Command::Move { groups, from: leader, to: 4, move_id: None });
        simulation.await_state("the move is done", |it| {
            it.latest_map().replica_on(group, leader).is_none()
        });
        simulation.begin_absence(Absence::Down(4));
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        simulation.demand_full_service(5 * SECOND);
    }
}

#[test]
fn a_fenced_leader_is_replaced_though_one_follower_still_hears_it() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 20);
        let group = simulation
            .group_where(|nodes| nodes[0] == 5 && nodes.contains(&4) && !nodes.contains(&1));
        simulation.starve(group, 4);
        assert!(simulation.takes_write(group, 0, SECOND));
        simulation.begin_absence(Absence::partition(&[5], 1..=3));
        simulation.await_state("the leader is fenced", |it| it.has_mark(4, 5));
        simulation.network.filters.clear();
        simulation.demand_full_service(5 * SECOND);
    }
}

#[test]
fn a_node_that_stops_waits_for_the_metadata_group_to_take_in_a_stranger() {
    for seed in 0..SEEDS {
        // Node 4 holds nothing, and is nobody's neighbour until the metadata group needs it.
        let mut simulation = Simulation::calm(seed, 4, 1);
        simulation.begin_absence(Absence::Down(2));
        simulation.restart_alone(3, Stop::Clean);
        simulation.demand_full_service(RESTART_TIMEOUT);
    }
}

#[test]
fn a_node_that_stops_first_widens_a_mark_to_a_member_that_has_returned() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| nodes.contains(&6) && nodes.contains(&7));
        let stopped = simulation.nodes_of(group).into_iter().min().expect("there are three");
        simulation.begin_absence(Absence::Paused(6));
        simulation.begin_absence(Absence::Down(7));
        simulation.await_state("there is a mark", |it| it.has_mark(stopped, 7));
        simulation.end_absence(&Absence::Paused(6));
        simulation.await_state("node 6 is let in", |it| !it.record(6).is_missing());
        simulation.run_for(SECOND / 10);
        simulation.restart_alone(stopped, Stop::Clean);
    }
}

#[test]
fn marks_hold_for_a_node_that_went_away_while_its_second_disk_was_being_filled() {
    for (seed, stop) in (0..SEEDS).zip([Stop::Clean, Stop::Kill].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 5, 10);
        let group = simulation.group_where(|nodes| nodes.contains(&5) && !nodes.contains(&4));
        // Node 4 gets a replica that is older than the fences, and is no voter.
        let from = simulation.nodes_of(group).into_iter().min().expect("there are three");
        simulation.starve(group, 4);
        simulation.command_at(4, Command::Move { groups: vec![group], from, to: 4, move_id: None });
        simulation.await_state("node 4 is listed", |it| it.members(group).len() == 4);
        (0..10).for_each(|group| simulation.starve(group, 5));
        assert!(simulation.wipe(5));
        simulation.await_state("both disks are listed", |it| it.members(group).len() == 5);
        simulation.begin_absence(Absence::Down(5));
        simulation.run_for(MARK_TIMEOUT);
        for node in 1..=4 {
            simulation.restart_alone(node, stop);
            simulation.demand_full_service(RESTART_TIMEOUT);
        }
    }
}

#[test]
fn a_command_gets_past_two_silent_members_of_the_metadata_group_that_name_each_other() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 1);
        // Nodes 1 and 2 restart, and cannot have the answer of node 5.
        simulation.begin_absence(Absence::partition(&[5], 1..=2));
        (1..=2).for_each(|node| simulation.crash(node));
        simulation.run_for(5 * SECOND);
        let token = simulation.command_at(3, Change::PauseRebalancer(true).into());
        assert!(simulation.run_until(2 * SECOND, |it| it.accepted.contains(&token)));
    }
}
