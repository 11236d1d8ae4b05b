//! Fences that must come, and fences that must not.

use super::{SEEDS, side_by_side};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    lulls::{MARK_TIMEOUT, Stop},
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_model::{Body, METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command};
use std::collections::BTreeSet;

fn cut_between(one: &[NodeId], other: &[NodeId]) -> Absence {
    Absence::partition(one, other.iter().copied())
}

impl Simulation {
    fn missing_nodes(&self) -> Vec<NodeId> {
        self.nodes().filter(|&node| self.record(node).is_missing()).collect()
    }

    fn demand_every_write(&mut self) {
        for group in 0..self.scenario.groups {
            assert!(self.takes_write(group, 0, 10 * SECOND), "group {group} takes no write");
        }
    }
}

#[test]
fn a_node_that_has_just_become_a_dead_nodes_peer_serves_at_once_after_a_kill() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 20, 20);
        let dead = 20;
        let group = simulation.group_where(|nodes| nodes.contains(&dead));
        let members = simulation.nodes_of(group);
        let map = simulation.latest_map();
        let near: BTreeSet<_> = members.iter().flat_map(|&it| map.neighbours(it)).collect();
        let to = (6..20).find(|node| !near.contains(node)).expect("the layout is sparse");
        let from = members.into_iter().find(|&node| node != dead).unwrap();
        simulation.begin_absence(Absence::Down(dead));
        simulation.run_for(MARK_TIMEOUT);
        simulation.command_at(1, Command::Move { groups: vec![group], from, to, move_id: None });
        simulation
            .await_state("it has moved", |it| it.latest_map().replica_on(group, from).is_none());
        simulation.restart_alone(to, Stop::Kill);
        assert!(simulation.takes_write(group, 0, 5 * SECOND));
        simulation.recover_unaided();
    }
}

#[test]
fn a_dead_node_is_fenced_though_the_only_spare_one_is_drained() {
    for (seed, stop) in (0..SEEDS).zip([Stop::Kill, Stop::Clean].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 4, 12);
        assert_eq!(simulation.nodes_of(METADATA_GROUP), [1, 2, 3]);
        simulation.command_at(1, Change::Drain(4).into());
        simulation.run_for(2 * SECOND);
        simulation.begin_absence(Absence::Down(1));
        simulation.run_for(if stop == Stop::Kill { MARK_TIMEOUT } else { 0 });
        simulation.restart_alone(2 + seed as NodeId / 2 % 3, stop);
        simulation.demand_every_write();
        simulation.command_at(2, Change::Resume(4).into());
        simulation.recover_unaided();
    }
}

#[test]
fn a_silent_newcomer_to_the_metadata_group_holds_up_no_fence() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        simulation.begin_absence(Absence::Down(5));
        simulation.run_for(MARK_TIMEOUT);
        assert_eq!(simulation.nodes_of(METADATA_GROUP), [1, 2, 3]);
        simulation.starve(METADATA_GROUP, 4);
        simulation.end_absence(&Absence::Down(5));
        simulation.await_state("node 4 has heard that the group grows", |it| {
            let view = it.running(4).and_then(|process| process.view.as_ref());
            view.is_some_and(|view| view.map().metadata().wanted.len() == 5)
        });
        simulation.begin_absence(Absence::Down(3));
        simulation.crash(4);
        simulation.network.filters.clear();
        simulation.run_for(MARK_TIMEOUT);
        assert!(simulation.latest_map().metadata().moving.is_none(), "it still moves");
        assert!(simulation.speaks(4, METADATA_GROUP));
        simulation.restart_alone(1, Stop::Kill);
        simulation.recover_unaided();
    }
}

#[test]
fn a_fence_is_lifted_for_the_groups_that_have_no_other_majority() {
    for (seed, repair_after) in (0..SEEDS).zip([300 * SECOND, 4 * SECOND].into_iter().cycle()) {
        let mut simulation =
            Simulation::calm_with(seed, 5, 30, |it| it.repair_after = repair_after);
        simulation.begin_absence(cut_between(&[5], &[1, 2, 4]));
        simulation.await_state("node 5 is fenced", |it| it.has_mark(1, 5));
        simulation.begin_absence(Absence::Down(4));
        let group = simulation.group_where(|nodes| nodes.iter().all(|&it| it >= 3));
        assert!(simulation.takes_write(group, 0, 15 * SECOND));
        for _ in 0..10 {
            simulation.run_for(SECOND);
            assert!(simulation.takes_write(group, 0, SECOND), "it is fenced again");
        }
        simulation.recover_unaided();
    }
}

#[test]
fn every_group_serves_while_two_zones_have_lost_each_other() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 9, 36, |it| it.zones = Some(3));
        // Most of each node's neighbours are then in the zone that it loses.
        simulation.command_at(1, Change::PauseRebalancer(false).into());
        for node in [4, 7] {
            simulation.command_at(1, Change::Retire(node).into());
            simulation.await_state("it is retired", |it| it.record(node).departed);
        }
        simulation.run_for(5 * SECOND);
        let zone = |zone| simulation.nodes().filter(|node| node % 3 == zone).collect::<Vec<_>>();
        simulation.begin_absence(cut_between(&zone(0), &zone(2)));
        simulation.run_for(15 * SECOND);
        simulation.demand_every_write();
        simulation.recover_unaided();
    }
}

#[test]
fn members_that_are_cut_off_from_their_leader_campaign_once_the_laggard_between_them_has() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 5);
        simulation.starve(METADATA_GROUP, 3);
        simulation.command_at(1, Change::PauseRebalancer(true).into());
        simulation.run_for(SECOND);
        simulation.begin_absence(Absence::Down(5));
        simulation.begin_absence(cut_between(&[1], &[2, 4]));
        simulation.run_for(2 * SECOND);
        simulation.network.filters.clear();
        assert!(simulation.groups_owed_service().contains(&METADATA_GROUP));
        simulation.demand_service(30 * SECOND);
    }
}

#[test]
fn no_node_is_fenced_or_given_up_on_when_the_network_returns_link_by_link() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 9, 18, |it| it.repair_after = 6 * SECOND);
        let version = simulation.latest_map().version();
        // The links of the metadata group's leader come first.
        let silence = |from, to, _: &Packet| from != 1 && to != 1;
        simulation.network.filters.push(Box::new(silence));
        simulation.network.filters.push(Box::new(|_, _, _| true));
        simulation.run_for(9 * SECOND + seed * 130 * MILLISECOND);
        simulation.network.filters.pop();
        simulation.run_for(1200 * MILLISECOND);
        simulation.network.filters.clear();
        simulation.run_for(10 * SECOND);
        assert_eq!(simulation.missing_nodes(), []);
        assert_eq!(simulation.latest_map().version(), version, "the map was edited");
        simulation.recover_unaided();
    }
}

#[test]
fn the_metadata_group_is_not_handed_to_a_member_that_reaches_no_majority() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 21);
        simulation.begin_absence(cut_between(&[1], &[3, 4, 5, 6, 7]));
        simulation.run_for(4 * SECOND);
        simulation.begin_absence(Absence::Down(5));
        simulation.await_state("node 5 is missed", |it| it.record(5).is_missing());
        let term = |it: &Simulation| it.replica(2, METADATA_GROUP).unwrap().status().term;
        let before = term(&simulation);
        simulation.run_for(20 * SECOND);
        assert!(term(&simulation) - before < 5, "it elects again and again");
        simulation.recover_unaided();
    }
}

/// A node that has just started misses nobody yet, which does not mean that it hears them.
#[test]
fn a_node_that_keeps_restarting_does_not_hold_up_a_dead_neighbours_fence() {
    for (seed, life) in (0..SEEDS).zip([300, 1_000, 1_900].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, 7, 35);
        simulation.begin_absence(Absence::Down(7));
        simulation.run_for(MARK_TIMEOUT);
        simulation.begin_absence(Absence::Down(6));
        for _ in 0..MARK_TIMEOUT / (life * MILLISECOND) {
            simulation.crash(5);
            simulation.start(5);
            simulation.run_for(life * MILLISECOND);
        }
        assert!(simulation.record(6).is_missing());
        simulation.recover_unaided();
    }
}

/// Node 5 has restarted, and waits for nodes that it cannot reach. Node 3 reaches all.
#[test]
fn a_leader_whose_majority_needs_a_silent_member_makes_way() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 5);
        simulation.halt(5);
        if seed % 2 == 0 {
            simulation.command_at(1, Change::PauseRebalancer(true).into());
            simulation.run_for(500 * MILLISECOND);
        }
        simulation.begin_absence(cut_between(&[1, 5], &[2, 4]));
        simulation.start(5);
        simulation.run_for(3 * SECOND);
        assert!(simulation.groups_owed_service().contains(&METADATA_GROUP));
        simulation.demand_service(30 * SECOND);
        simulation.recover_unaided();
    }
}

#[test]
fn a_member_of_the_metadata_group_that_missed_the_last_notice_asks_for_it() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        simulation.withhold(METADATA_GROUP, |it| matches!(it.body, Body::Notice { .. }));
        simulation.command_at(1, Change::PauseRebalancer(false).into());
        simulation.run_for(3 * SECOND);
        simulation.recover_unaided();
    }
}

#[test]
fn a_node_that_few_can_reach_is_not_given_up_on_and_refilled_for_ever() {
    side_by_side((0..200).filter(|seed| seed % 8 >= 6), |seed| {
        let nodes = [9, 12][seed as usize % 2];
        let mut simulation = Simulation::calm_with(seed, nodes, 3 * u64::from(nodes), |it| {
            it.repair_after = 8 * SECOND;
        });
        let hidden = simulation.any_node();
        let far = simulation.nodes().filter(|&it| it != hidden && simulation.rng.percent(70));
        let cut = cut_between(&[hidden], &far.collect::<Vec<_>>());
        simulation.begin_absence(cut);
        let dead = simulation.any_node();
        simulation.run_for(seed % 3 * 4 * SECOND);
        if dead != hidden {
            simulation.begin_absence(Absence::Down(dead));
        }
        simulation.run_for(100 * SECOND);
        let version = simulation.latest_map().version();
        simulation.run_for(30 * SECOND);
        assert_eq!(simulation.latest_map().version(), version, "the map never comes to rest");
        simulation.recover_unaided();
        assert!(!simulation.record(hidden).given_up, "it stays empty once the cut is mended");
    });
}

#[test]
fn a_newcomer_that_is_only_slow_takes_no_absent_voters_place_in_the_metadata_group() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 10);
        assert_eq!(simulation.nodes_of(METADATA_GROUP), [1, 2, 3]);
        simulation.starve(METADATA_GROUP, 4);
        simulation.begin_absence(Absence::Down(3));
        simulation.run_for(MARK_TIMEOUT);
        let map = simulation.latest_map();
        assert!(map.replica_on(METADATA_GROUP, 4).is_some(), "it is not moving");
        assert!(map.replica_on(METADATA_GROUP, 3).is_some(), "a copy was dropped for none");
        simulation.network.filters.clear();
        simulation.recover_unaided();
    }
}

/// The leader has long been waiting for it by then, and nothing but a heartbeat says that it is silent.
#[test]
fn a_slow_newcomer_to_the_metadata_group_that_restarts_late_holds_up_no_fence() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        simulation.begin_absence(Absence::Down(5));
        simulation.run_for(MARK_TIMEOUT);
        simulation.starve(METADATA_GROUP, 4);
        simulation.end_absence(&Absence::Down(5));
        simulation.await_state("node 4 has heard that the group grows", |it| {
            let view = it.running(4).and_then(|process| process.view.as_ref());
            view.is_some_and(|view| view.map().metadata().wanted.len() == 5)
        });
        let absent = 1 + (seed % 3) as NodeId;
        let absence = match seed / 3 % 3 {
            0 => Absence::Down(absent),
            1 => Absence::Paused(absent),
            _ => Absence::partition(&[absent], simulation.nodes()),
        };
        simulation.begin_absence(absence);
        simulation.run_for(seed * 7 % 8 * 1_700 * MILLISECOND);
        simulation.crash(4);
        simulation.network.filters.clear();
        simulation.run_for(2 * MARK_TIMEOUT);
        assert!(simulation.latest_map().metadata().moving.is_none(), "it still moves");
        assert!(simulation.record(absent).is_missing());
        assert!(simulation.speaks(4, METADATA_GROUP));
        simulation.recover_unaided();
    }
}

/// It comes back as the third goes, and so is taken back only once the map says that the third is missing.
#[test]
fn a_restarted_node_that_was_owed_a_mark_does_not_wait() {
    for seed in 0..4 * SEEDS {
        let mut simulation = Simulation::calm_with(seed, 4, 6, |it| it.repair_after = 8 * SECOND);
        simulation.begin_absence(Absence::Down(4));
        simulation.run_for(30 * SECOND);
        simulation.begin_absence(cut_between(&[3], &[4]));
        simulation.end_absence(&Absence::Down(4));
        simulation.await_state("it is unfenced", |it| !it.record(4).is_missing());
        simulation.run_for(2 * SECOND);
        assert!(simulation.record(4).given_up, "it was taken back");

        simulation.begin_absence(Absence::Down(3));
        simulation.run_for(seed / 2 % 4 * 700 * MILLISECOND);
        simulation.restart_alone(1 + seed as NodeId % 2, Stop::Clean);
        simulation.demand_every_write();
        simulation.recover_unaided();
    }
}
