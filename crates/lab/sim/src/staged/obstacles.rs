//! A cut link or a stalled store is in the way of a repair, a move or a fence, and stays there.

use super::SEEDS;
use crate::{
    event_queue::SECOND,
    lulls::{MARK_TIMEOUT, Stop},
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command};

impl Simulation {
    fn quick_to_repair(seed: u64, nodes: NodeId) -> Simulation {
        Simulation::calm_with(seed, nodes, 36, |it| it.repair_after = 3 * SECOND)
    }

    pub(super) fn cut_for_good(&mut self, [one, other]: [NodeId; 2]) {
        self.begin_absence(Absence::partition(&[one], [other].into_iter()));
        self.run_for(5 * SECOND);
    }

    /// No copy gets to `node`. Only if that `is_noticed` do its heartbeats tell of any trouble.
    fn block_copies_to(&mut self, node: NodeId, is_noticed: bool) {
        if is_noticed {
            self.hang_reads(node, 600 * SECOND);
            let group = self.group_where(|nodes| nodes[0] == node);
            assert!(self.takes_write(group, 0, 15 * SECOND));
            self.run_for(12 * SECOND);
        }
        self.network.filters.push(Box::new(move |_, to, packet| {
            to == node && matches!(packet, Packet::Snapshot(_))
        }));
    }

    fn groups_where(&self, fits: impl Fn(&[NodeId]) -> bool) -> Vec<GroupId> {
        (0..self.scenario.groups).filter(|&it| fits(&self.nodes_of(it))).collect()
    }

    fn gets_off(&mut self, groups: &[GroupId], node: NodeId) -> bool {
        assert!(!groups.is_empty());
        self.run_until(40 * SECOND, |it| {
            groups.iter().all(|&group| it.latest_map().replica_on(group, node).is_none())
        })
    }

    /// Node 2 is restarted once `dead` should have been fenced, and must then do without it.
    fn demand_fence(&mut self, dead: NodeId) {
        self.begin_absence(Absence::Down(dead));
        self.run_for(MARK_TIMEOUT);
        self.restart_alone(2, Stop::Kill);
    }
}

#[test]
fn a_dead_node_is_repaired_whichever_link_is_cut() {
    for (seed, nodes) in (0..).zip([4, 6]) {
        for link in (1..nodes).flat_map(|one| (1..one).map(move |other| [other, one])) {
            let mut simulation = Simulation::quick_to_repair(seed, nodes);
            let groups = simulation
                .groups_where(|on| on.contains(&nodes) && !link.iter().all(|it| on.contains(it)));
            simulation.cut_for_good(link);
            simulation.begin_absence(Absence::Down(nodes));
            assert!(simulation.gets_off(&groups, nodes), "{nodes} nodes, {link:?}");
        }
    }
}

#[test]
fn a_dead_node_is_fenced_and_repaired_though_a_link_is_cut_one_way() {
    for (seed, nodes) in (0..).zip([4, 5]) {
        let links = (2..=nodes).flat_map(|one| (2..=nodes).map(move |other| (one, other)));
        for (from, to) in links.filter(|(from, to)| from != to) {
            let mut simulation = Simulation::quick_to_repair(seed, nodes);
            let groups = simulation
                .groups_where(|on| on.contains(&1) && !(on.contains(&from) && on.contains(&to)));
            simulation.begin_absence(Absence::Cut(vec![(from, to)]));
            simulation.begin_absence(Absence::Down(1));
            // On four nodes, that is the link between the last two members of the metadata group.
            let has_metadata = nodes > 4 || from + to != 5;
            assert_eq!(simulation.gets_off(&groups, 1), has_metadata, "{nodes}: {from} to {to}");
            assert_eq!(simulation.gets_off(&[METADATA_GROUP], 1), has_metadata);
        }
    }
}

#[test]
fn a_group_moves_to_a_node_that_its_leader_cannot_reach() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 6, 12);
        let group = simulation.group_where(|nodes| !nodes.contains(&6));
        let nodes = simulation.nodes_of(group);
        simulation.cut_for_good([nodes[0], 6]);
        let from = nodes[seed as usize % 3];
        simulation.command_at(1, Command::Move { groups: vec![group], from, to: 6, move_id: None });
        assert!(simulation.gets_off(&[group], from), "seed {seed}");
        simulation.recover_unaided();
    }
}

#[test]
fn neither_a_repair_nor_a_retirement_waits_for_a_node_that_takes_no_copies() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::quick_to_repair(seed, 5);
        let groups = simulation.groups_where(|on| on.contains(&5) && !on.contains(&4));
        simulation.block_copies_to(4, seed % 2 == 0);
        match seed % 4 < 2 {
            true => simulation.begin_absence(Absence::Down(5)),
            false => drop(simulation.command_at(1, Change::Retire(5).into())),
        }
        assert!(simulation.gets_off(&groups, 5), "seed {seed}");
    }
}

#[test]
fn a_dead_node_is_fenced_though_the_heir_to_its_seat_is_cut_off_from_the_leader() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 12);
        simulation.cut_for_good([1, 4]);
        simulation.demand_fence(3);
    }
}

#[test]
fn a_dead_node_is_fenced_though_the_heir_to_its_seat_has_a_stalled_store() {
    let cases = [(7, 5, 6), (6, 5, 6), (4, 3, 4), (21, 5, 6)];
    for (seed, (nodes, dead, stalled)) in (0..SEEDS).zip(cases.into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, nodes, 24);
        simulation.block_copies_to(stalled, true);
        simulation.demand_fence(dead);
    }
}

#[test]
fn a_seat_goes_to_another_node_if_its_heir_gets_no_copy_for_no_known_reason() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 21);
        simulation.block_copies_to(6, false);
        simulation.begin_absence(Absence::Down(5));
        simulation.await_state("it is fenced", |it| it.nodes().any(|node| it.has_mark(node, 5)));
    }
}
