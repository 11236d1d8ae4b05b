//! `quillmark cluster safe-to-stop`, and the stops that follow its word.

use super::SEEDS;
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::NodeId;

impl Simulation {
    pub(super) fn is_safe_to_stop(&self, nodes: &[NodeId]) -> bool {
        self.survey_before_stopping(nodes).objection_to_stopping().is_none()
    }

    fn await_leave_to_stop(&mut self, nodes: &[NodeId]) {
        assert!(
            self.run_until(30 * SECOND, |it| it.is_safe_to_stop(nodes)),
            "{nodes:?} may not stop"
        );
    }

    fn zone_of(&self, node: NodeId) -> Vec<NodeId> {
        self.nodes().filter(|it| it % 3 == node % 3).collect()
    }
}

#[test]
fn a_dead_node_stands_in_the_way_of_only_those_that_share_a_group_with_it() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 15, 45, |it| it.zones = Some(3));
        let dead = simulation.rng.pick_from(simulation.nodes()).unwrap();
        simulation.begin_absence(Absence::Down(dead));
        // Nobody has missed it yet.
        let peers = simulation.latest_map().neighbours(dead);
        assert!(!peers.iter().any(|&peer| simulation.is_safe_to_stop(&[peer])));
        simulation.run_for(10 * SECOND);
        let peers = simulation.latest_map().neighbours(dead);
        for node in simulation.nodes() {
            assert_eq!(simulation.is_safe_to_stop(&[node]), !peers.contains(&node), "node {node}");
        }

        let zone = simulation.zone_of(dead);
        assert!(simulation.is_safe_to_stop(&zone));
        assert!(!simulation.is_safe_to_stop(&simulation.zone_of(dead + 1)));
        zone.iter()
            .filter(|&&it| it != dead)
            .for_each(|&it| simulation.begin_absence(Absence::Down(it)));
        simulation.run_for(2 * SECOND);
        simulation.demand_writes(0);
    }
}

#[test]
fn nodes_that_hold_a_majority_between_them_may_not_stop_together() {
    let mut simulation = Simulation::calm(0, 5, 60);
    simulation.run_for(SECOND);
    for one in 1..=5 {
        (1..=5)
            .for_each(|other| assert_eq!(simulation.is_safe_to_stop(&[one, other]), one == other));
    }
}

#[test]
fn a_copy_that_lags_keeps_the_other_two_from_stopping_but_not_its_own_node() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        let group = simulation.group_where(|nodes| nodes[0] == 1);
        simulation.starve(group, 3);
        assert!(simulation.takes_write(group, 0, SECOND));
        simulation.run_for(SECOND);
        assert_eq!([1, 2, 3].map(|it| simulation.is_safe_to_stop(&[it])), [false, false, true]);
        simulation.network.filters.clear();
        simulation.await_leave_to_stop(&[1]);
    }
}

#[test]
fn every_group_serves_while_each_zone_is_killed_as_soon_as_that_is_safe() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 9, 27, |it| it.zones = Some(3));
        for first in 1..=3 {
            let zone = simulation.zone_of(first);
            simulation.await_leave_to_stop(&zone);
            zone.iter().for_each(|&it| simulation.begin_absence(Absence::Down(it)));
            simulation.run_for(2 * SECOND + seed * SECOND / 2);
            simulation.demand_writes(0);
            for &node in &zone {
                simulation.end_absence(&Absence::Down(node));
            }
        }
        simulation.recover_unaided();
    }
}

#[test]
fn the_next_node_may_stop_before_a_restarted_one_leads_again() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 60);
        let incarnation = simulation.process(1).incarnation;
        simulation.terminate(1);
        simulation.await_state("it runs again", |it| {
            it.running(1).is_some_and(|it| it.incarnation != incarnation)
        });
        assert!(!simulation.is_safe_to_stop(&[2]));
        simulation.await_state("it speaks", |it| it.speaks_everywhere(1));
        assert!(simulation.run_until(SECOND, |it| it.is_safe_to_stop(&[2])), "seed {seed}");
    }
}

#[test]
fn the_only_node_that_reaches_both_others_may_not_stop() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 1);
        let [leader, one, other] = simulation.nodes_of(0).try_into().unwrap();
        let until = simulation.event_queue.now() + 60 * SECOND;
        simulation.network.cut(one, other, until);
        simulation.network.cut(other, one, until);
        simulation.run_for(10 * SECOND);
        assert!(simulation.takes_write(0, 0, SECOND));
        simulation.run_for(SECOND);
        let survey = simulation.survey();
        assert!(survey.serves(0) && !survey.is_replicated(0), "seed {seed}");
        assert!(!simulation.is_safe_to_stop(&[leader]), "seed {seed}");
        assert!(simulation.survey_before_stopping(&[one]).is_replicated(0), "seed {seed}");
    }
}
