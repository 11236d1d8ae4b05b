//! Disks whose every sync takes about as long as a timeout, as on a saturated volume.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{Body, NodeId};
use quillmark_placement::{Change, Command};
use quillmark_replica::Role;

impl Simulation {
    pub(super) fn slow_down(&mut self, nodes: impl IntoIterator<Item = NodeId>, sync: Micros) {
        nodes.into_iter().for_each(|node| self.machine(node).slowness = (sync, Micros::MAX));
    }

    fn demand_slow_writes(&mut self) {
        for group in 0..self.scenario.groups {
            assert!(self.takes_write(group, 0, 50 * SECOND), "group {group} takes no write");
        }
    }
}

#[test]
fn a_move_ends_though_every_sync_takes_longer_than_a_stall() {
    for (seed, sync) in (0..SEEDS).zip([800 * MILLISECOND, 1500 * MILLISECOND].into_iter().cycle())
    {
        let mut simulation = Simulation::calm(seed, 4, 12);
        simulation.demand_writes(0);
        simulation.slow_down(1..=4, sync);
        let groups: Vec<_> = (0..12).filter(|&it| simulation.nodes_of(it).contains(&1)).collect();
        // A command can run out of time, and is then given again, as `quillmark move` does.
        let command =
            Command::Move { groups: groups.clone(), from: 1, to: 0, move_id: Some([1; 16]) };
        for _ in 0..20 {
            simulation.command_at(2, command.clone());
            simulation.run_for(10 * sync);
        }
        let map = simulation.latest_map();
        assert!(groups.iter().all(|&group| map.replica_on(group, 1).is_none()), "seed {seed}");
        simulation.demand_slow_writes();
    }
}

#[test]
fn groups_elect_on_slow_disks_while_clients_wait() {
    let syncs = [500, 600, 900, 1500].map(|it| it * MILLISECOND);
    for (seed, sync) in (0..SEEDS).zip(syncs.into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.slow_down(1..=3, sync);
        simulation.demand_slow_writes();
        simulation.begin_absence(Absence::Down(3));
        simulation.demand_slow_writes();
    }
}

#[test]
fn a_group_serves_though_its_majority_is_slow_and_the_rest_of_the_cluster_is_not() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        simulation.slow_down([1, 2], 900 * MILLISECOND);
        simulation.demand_slow_writes();
        simulation.demand_slow_writes();
    }
}

#[test]
fn a_leader_on_slow_disks_is_moved_though_it_always_has_a_write_in_flight() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 1);
        let leader = simulation.nodes_of(0)[0];
        simulation.slow_down(1..=4, 600 * MILLISECOND);
        let command =
            Command::Move { groups: vec![0], from: leader, to: 0, move_id: Some([1; 16]) };
        for _ in 0..12 {
            simulation.command_at(2, command.clone());
            for _ in 0..50 {
                simulation.begin_write(0, leader);
                simulation.run_for(200 * MILLISECOND);
            }
        }
        assert!(simulation.latest_map().replica_on(0, leader).is_none(), "seed {seed}");
    }
}

#[test]
fn a_lost_vote_costs_little_after_the_candidates_disk_has_hung_once() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        simulation.demand_writes(0);
        let [leader, next, _] = simulation.nodes_of(0)[..] else { panic!("it has three members") };
        let term = |it: &Simulation| it.replica(next, 0).unwrap().status().term;
        let before = term(&simulation);
        simulation.begin_absence(Absence::Down(leader));
        simulation.withhold(0, |it| matches!(it.body, Body::Vote { pre_vote: false, .. }));
        let stall = [300, 650, 1100, 4000][seed as usize % 4] * MILLISECOND;
        simulation.machine(next).stalled_until = simulation.event_queue.now() + stall;
        assert!(!simulation.takes_write(0, 0, stall + 600 * MILLISECOND));
        assert!(term(&simulation) > before, "it never stood");
        simulation.network.filters.clear();
        simulation.network.withheld.clear();
        assert!(simulation.takes_write(0, 0, 3 * SECOND), "seed {seed}");
    }
}

#[test]
fn a_leader_stops_holding_requests_for_a_successor_that_has_died() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 1);
        let leader = simulation.nodes_of(0)[0];
        simulation.withhold(0, |it| it.body == Body::TimeoutNow);
        let command = Command::Move { groups: vec![0], from: leader, to: 4, move_id: None };
        simulation.command_at(2, command);
        // The transfers fail, and each is given longer, until one begins that has the longest.
        simulation.run_for(25 * SECOND);
        let write = simulation.begin_write(0, leader);
        simulation.run_for(500 * MILLISECOND);
        assert!(!simulation.oracle.history.is_complete(write), "no transfer is under way");
        simulation.begin_absence(Absence::Down(4));
        simulation.run_for(SECOND);
        assert!(simulation.oracle.history.is_complete(write), "seed {seed}");
    }
}

#[test]
fn the_lead_is_handed_back_in_one_election_on_slow_disks_while_a_client_writes() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let first = simulation.nodes_of(0)[0];
        let status = |it: &Simulation| it.replica(first, 0).unwrap().status();
        simulation.demand_writes(0);
        simulation.command_at(first, Change::Drain(first).into());
        simulation.await_state("it has handed over", |it| status(it).role == Role::Follower);
        simulation.slow_down(1..=3, 1100 * MILLISECOND);
        (0..40).for_each(|_| simulation.demand_slow_writes());
        let before = status(&simulation);
        assert_eq!(before.role, Role::Follower);
        simulation.command_at(first, Change::Resume(first).into());
        (0..60).for_each(|_| simulation.demand_slow_writes());
        let after = status(&simulation);
        assert_eq!((after.role, after.term), (Role::Leader, before.term + 1), "seed {seed}");
    }
}

#[test]
fn a_busy_group_is_moved_to_a_node_whose_syncs_are_slower() {
    for seed in 0..4 {
        let mut simulation = Simulation::calm(seed, 4, 1);
        let nodes = simulation.nodes_of(0);
        let (from, to) = (nodes[seed as usize % 2], 10 - nodes.iter().sum::<NodeId>());
        simulation.slow_down([to], 250 * MILLISECOND);
        simulation.command_at(from, Command::Move { groups: vec![0], from, to, move_id: None });
        let has_moved = (0..2_500).any(|_| {
            let leads = |&it: &NodeId| {
                simulation.replica(it, 0).is_some_and(|it| it.status().role == Role::Leader)
            };
            let leader = (1..=4).find(leads).unwrap_or(to);
            simulation.begin_write(0, leader);
            simulation.run_for(4 * MILLISECOND);
            simulation.latest_map().replica_on(0, from).is_none()
        });
        assert!(has_moved, "seed {seed}");
    }
}

#[test]
fn the_lead_is_handed_back_in_one_election_to_a_disk_that_is_slower_than_the_leaders() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 1);
        let [first, second, third] = simulation.nodes_of(0)[..] else { panic!("it has three") };
        let status = |it: &Simulation| it.replica(first, 0).unwrap().status();
        simulation.slow_down(1..=5, 250 * MILLISECOND);
        simulation.slow_down([second, third], 30 * MILLISECOND);
        // The other two nodes show how slow they are only by storing edits of the map.
        for change in [Change::Resume, Change::Drain].repeat(10) {
            simulation.command_at(second, change(first).into());
            simulation.run_for(2 * SECOND);
        }
        simulation.run_for(25 * SECOND);
        let before = status(&simulation);
        assert_eq!(before.role, Role::Follower);
        simulation.command_at(second, Change::Resume(first).into());
        (0..150).for_each(|_| simulation.demand_slow_writes());
        let after = status(&simulation);
        assert_eq!((after.role, after.term), (Role::Leader, before.term + 1), "seed {seed}");
    }
}
