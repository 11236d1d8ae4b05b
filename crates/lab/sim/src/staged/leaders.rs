//! Leaderships that follow zones and load.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::Change;
use quillmark_replica::Role;

const GROUPS: u64 = 48;

/// Nodes 1 and 4 are in `zone1`, and 2 and 5 in `zone2`.
fn six_nodes(seed: u64) -> Simulation {
    let mut simulation = Simulation::calm_with(seed, 6, GROUPS, |it| it.zones = Some(3));
    simulation.run_for(5 * SECOND);
    simulation
}

impl Simulation {
    fn are_all_led_by(&self, nodes: &[NodeId]) -> bool {
        let leads =
            |node, group| self.status(node, group).is_some_and(|it| it.role == Role::Leader);
        (0..GROUPS).all(|group| nodes.iter().any(|&node| leads(node, group)))
    }

    #[track_caller]
    fn demand_leaders_on(&mut self, nodes: &[NodeId]) {
        assert!(self.run_until(30 * SECOND, |it| it.are_all_led_by(nodes)));
        self.demand_writes(0);
    }

    /// Has `count` of the groups that prefer `node` each ask for `percent` of a node's bandwidth.
    fn heat(&mut self, node: NodeId, count: usize, percent: u64) {
        let led = (0..self.scenario.groups).filter(|&group| self.nodes_of(group)[0] == node);
        let led: Vec<GroupId> = led.take(count).collect();
        assert_eq!(led.len(), count);
        self.scenario.hot_demands.extend(led.into_iter().map(|group| (group, percent)));
    }

    fn is_all_served(&self) -> bool {
        let served = self.nodes().flat_map(|node| self.hot_shares(node)).map(|(_, it)| it);
        served.sum::<u64>() == self.scenario.hot_demands.values().sum()
    }

    fn handovers(&self) -> u64 {
        self.counts.get("replicas: handovers")
    }

    /// Nor may a node begin to limp. Its groups then hold elections, which do not count as handovers.
    #[track_caller]
    pub(super) fn demand_no_handover(&mut self, duration: Micros) {
        let before = (self.handovers(), self.latest_map().version());
        let limps = |it: &Simulation, node| {
            let view = it.running(node).and_then(|it| it.view.as_deref());
            view.is_some_and(|it| it.symptom().is_some())
        };
        let well = Vec::from_iter(self.nodes().filter(|&node| !limps(self, node)));
        let has_begun = self.run_until(duration, |it| well.iter().any(|&node| limps(it, node)));
        assert!(!has_begun, "a node has begun to limp");
        assert_eq!((self.handovers(), self.latest_map().version()), before);
    }
}

#[test]
fn leaders_go_to_their_zone_leave_while_it_is_down_and_return() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        simulation.command_at(2, Change::PreferLeaders(vec!["zone1".into()]).into());
        simulation.demand_leaders_on(&[1, 4]);
        simulation.demand_no_handover(20 * SECOND);
        [1, 4].into_iter().for_each(|node| simulation.begin_absence(Absence::Down(node)));
        simulation.demand_leaders_on(&[2, 3, 5, 6]);
        simulation.recover_unaided();
        simulation.demand_leaders_on(&[1, 4]);
    }
}

#[test]
fn the_second_leader_zone_takes_over_from_the_first() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        let zones = vec!["zone1".into(), "zone2".into()];
        simulation.command_at(2, Change::PreferLeaders(zones).into());
        simulation.demand_leaders_on(&[1, 2, 4, 5]);
        [1, 4].into_iter().for_each(|node| simulation.begin_absence(Absence::Down(node)));
        simulation.demand_leaders_on(&[2, 5]);
    }
}

#[test]
fn five_hot_groups_on_one_node_spread_and_then_stay() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        let before = simulation.handovers();
        simulation.heat(seed as NodeId % 6 + 1, 5, 50);
        assert!(simulation.run_until(20 * SECOND, Simulation::is_all_served), "seed {seed}");
        simulation.run_for(20 * SECOND);
        assert!(simulation.handovers() - before <= 4, "seed {seed}");
        simulation.demand_no_handover(120 * SECOND);
        simulation.scenario.hot_demands.clear();
        simulation.demand_no_handover(20 * SECOND);
    }
}

#[test]
fn they_spread_from_a_node_that_is_no_neighbour_of_the_metadata_leader() {
    let mut simulation = Simulation::calm(0, 21, 84);
    let leader = simulation.nodes_of(METADATA_GROUP)[0];
    let near = simulation.latest_map().neighbours(leader);
    let far = simulation.nodes().find(|it| *it != leader && !near.contains(it)).unwrap();
    simulation.heat(far, 3, 100);
    assert!(simulation.run_until(30 * SECOND, Simulation::is_all_served));
}

#[test]
fn they_spread_though_the_metadata_leader_dies_meanwhile() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        let leader = simulation.nodes_of(METADATA_GROUP)[0];
        simulation.heat(leader % 6 + 1, 4, 50);
        simulation.run_for(4 * SECOND + seed * 500 * MILLISECOND);
        simulation.begin_absence(Absence::Down(leader));
        simulation.run_for(40 * SECOND);
        assert!(simulation.is_all_served(), "seed {seed}");
        simulation.demand_no_handover(60 * SECOND);
    }
}

#[test]
fn after_faults_and_moves_hot_groups_come_to_rest() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        simulation.heat(2, 5, 33);
        simulation.weather(20 * SECOND, |_| {});
        simulation.recover_unaided();
        simulation.command_at(2, Change::PauseRebalancer(false).into());
        simulation.run_for(40 * SECOND);
        assert!(simulation.is_all_served(), "seed {seed}");
        simulation.demand_no_handover(60 * SECOND);
    }
}

#[test]
fn overload_of_every_node_causes_no_handover_however_uneven() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        (1..).zip([6, 1, 1, 4, 1, 2]).for_each(|(node, count)| simulation.heat(node, count, 500));
        simulation.demand_no_handover(120 * SECOND);
    }
}

#[test]
fn a_slow_network_causes_no_handover() {
    for seed in 0..SEEDS {
        let mut simulation = six_nodes(seed);
        (1..).zip([2, 1, 1, 2, 1, 1]).for_each(|(node, count)| simulation.heat(node, count, 20));
        for _ in 0..12 {
            simulation.network.delay = simulation.rng.within(10 * MILLISECOND..150 * MILLISECOND);
            // Each background throttle may take four fifths of the bandwidth away.
            for demand in simulation.scenario.hot_demands.values_mut() {
                *demand = simulation.rng.within(20..101);
            }
            simulation.demand_no_handover(10 * SECOND);
        }
    }
}

#[test]
fn bursts_of_three_seconds_cause_no_handover() {
    let mut simulation = six_nodes(0);
    for _ in 0..10 {
        simulation.heat(1, 5, 100);
        simulation.demand_no_handover(3 * SECOND);
        simulation.scenario.hot_demands.clear();
        simulation.demand_no_handover(SECOND);
    }
}
