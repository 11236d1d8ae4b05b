//! Entries that stay in memory or in the spool, because some member has yet to take them.

use super::SEEDS;
use crate::{event_queue::SECOND, oracle::Deposit, simulation::Simulation, world::Absence};
use quillmark_model::Body;
use quillmark_placement::Command;
use quillmark_replica::Limits;

#[test]
fn entries_of_groups_without_a_majority_leave_the_others_room_for_large_writes() {
    let limits = Limits { retained_bytes: 48 << 10, entry_bytes: 64 << 10, ..Limits::default() };
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 5, 40, |it| it.limits = limits);
        let stuck = simulation.group_where(|nodes| nodes[1..].iter().all(|&it| it > 3));
        let leader = simulation.nodes_of(stuck)[0];
        let sound = simulation.group_where(|it| it[0] == leader && it.iter().all(|&it| it <= 3));
        simulation.begin_absence(Absence::Paused(4));
        simulation.begin_absence(Absence::Paused(5));
        let deposit = Deposit { amount: 1, padding: 40_000, has_id: true };
        for _ in 0..2 {
            let write = simulation.begin_operation(stuck, Some(deposit), SECOND);
            simulation.attempt(write, leader);
        }
        simulation.run_for(2 * SECOND);
        assert!(simulation.process(leader).budget.entry_bytes() > limits.entry_bytes);
        assert!((0..5).all(|_| simulation.takes_write(sound, 10_000, SECOND)));
        simulation.recover_unaided();
    }
}

#[test]
fn groups_that_sleep_keep_little_in_memory_for_a_member_that_lags() {
    let limits = Limits { retained_bytes: 48 << 10, entry_bytes: 64 << 10, ..Limits::default() };
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 3, 40, |it| it.limits = limits);
        let groups: Vec<_> = (0..40).filter(|&it| simulation.nodes_of(it)[0] == 1).collect();
        for &group in &groups {
            simulation.starve(group, 3);
            assert!(simulation.takes_write(group, 3_000, SECOND));
        }
        simulation.run_for(2 * SECOND);
        for node in [1, 2] {
            let bytes = simulation.process(node).budget.entry_bytes();
            assert!(bytes <= limits.entry_bytes / 8, "node {node} keeps {bytes} bytes");
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_follower_that_is_sent_spooled_entries_keeps_them_for_another_that_lags() {
    let limits = Limits { group_log_bytes: 0, ..Limits::default() };
    for seed in 0..SEEDS {
        let adjust =
            |it: &mut crate::scenario::Scenario| (it.limits, it.spool_bytes) = (limits, 1 << 20);
        let mut simulation = Simulation::calm_with(seed, 4, 8, adjust);
        let group = simulation.group_where(|nodes| !nodes.contains(&4));
        let [leader, follower, from] = simulation.nodes_of(group)[..] else { unreachable!() };
        simulation.starve(group, 4);
        simulation.command_at(4, Command::Move { groups: vec![group], from, to: 4, move_id: None });
        let has_learner = |it: &Simulation| {
            it.latest_membership(follower, group).is_some_and(|it| !it.learners.is_empty())
        };
        simulation.await_state("node 4 is a learner", has_learner);
        // From here on only spooled entries reach it.
        simulation.starve(group, follower);
        simulation.withhold(group, move |it| {
            it.to.node() == follower && matches!(it.body, Body::Notice { .. })
        });
        assert!((0..20).all(|_| simulation.takes_write(group, 0, SECOND)));
        let applied = |it: &Simulation, node| it.replica(node, group).unwrap().status().applied;
        let last = applied(&simulation, leader);
        simulation.await_state("it has caught up", |it| applied(it, follower) >= last);
        simulation.run_for(SECOND);
        assert!(!simulation.process(follower).spool.read(group, last - 1).is_empty());
        simulation.recover_unaided();
    }
}

#[test]
fn a_follower_that_missed_the_last_notice_loses_nothing_when_its_leader_dies() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let [leader, follower, _] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.withhold(0, |it| matches!(it.body, Body::Notice { .. }));
        assert!(simulation.takes_write(0, 0, SECOND));
        simulation.run_for(5 * SECOND);
        let applied = |it: &Simulation, node| it.replica(node, 0).unwrap().status().applied;
        let last = applied(&simulation, leader);
        assert!(applied(&simulation, follower) < last);
        simulation.begin_absence(Absence::Down(leader));
        simulation.await_state("it applies the write", |it| applied(it, follower) >= last);
        simulation.recover_unaided();
    }
}

/// Bug 956.
#[test]
fn a_follower_with_little_room_for_applying_takes_a_long_transfer_of_spooled_entries() {
    let limits = Limits {
        retained_bytes: 6 << 10,
        entry_bytes: 8 << 10,
        group_log_bytes: 500,
        ..Limits::default()
    };
    for seed in 0..SEEDS {
        let mut simulation =
            Simulation::calm_with(seed, 3, 1, |it| (it.limits, it.spool_bytes) = (limits, 1 << 20));
        let nodes = simulation.nodes_of(0);
        simulation.begin_absence(Absence::Down(nodes[2]));
        simulation.run_for(3 * SECOND);
        (0..300).for_each(|_| simulation.demand_writes(600));
        simulation.scenario.scheduling = 20_000;
        simulation.end_absence(&Absence::Down(nodes[2]));
        let (last, lagger) = (simulation.oracle.last_committed(0), nodes[2]);
        let has_caught_up =
            |it: &Simulation| it.status(lagger, 0).is_some_and(|it| it.applied >= last);
        assert!(simulation.run_until(10 * SECOND, has_caught_up), "seed {seed}");
    }
}
