//! Damage to the map in one node's memory.

use super::*;
use quillmark_control::Event;
use quillmark_model::METADATA_GROUP;
use quillmark_placement::{Change, Command, Damage};

impl Simulation {
    fn damage_map(&mut self, node: NodeId, damage: Damage) {
        trace!(self, "the map of node {node} suffers {damage:?}");
        self.machine(node).has_bad_map = true;
        self.run_control_plane(node, Event::DamageMap(damage));
    }

    fn has_right_map(&self, node: NodeId) -> bool {
        let view = self.running(node).and_then(|it| it.view.as_ref());
        view.is_some_and(|it| **it.map() == *self.latest_map())
    }

    /// The map on the disk must be right too, so every node restarts.
    fn demand_right_maps(&mut self) {
        self.await_state("all maps are right", |it| it.nodes().all(|node| it.has_right_map(node)));
        self.nodes().for_each(|node| self.machine(node).has_bad_map = false);
        self.nodes().for_each(|node| self.halt(node));
        self.nodes().for_each(|node| self.start(node));
        self.recover_unaided();
        self.demand_full_service(SECOND);
    }

    /// No replica that the map wants has been removed by mistake.
    fn demand_all_replicas(&self) {
        for group in 0..self.scenario.groups {
            for &id in &self.latest_map().assignment(group).unwrap().wanted {
                assert_eq!(self.replica(id.node(), group).unwrap().status().id, Some(id));
            }
        }
    }

    fn silence_notes_to(&mut self, node: NodeId) {
        self.network.filters.push(Box::new(move |_, to, packet| {
            to == node && matches!(packet, Packet::ControlMessage(_))
        }));
    }

    fn edit_map(&mut self, node: NodeId, command: Command) {
        let token = self.command_at(node, command);
        self.await_state("the edit is made", |it| it.accepted.contains(&token));
    }
}

#[test]
fn each_kind_of_damage_to_any_nodes_map_is_repaired_and_costs_no_replica() {
    for seed in 0..3 * SEEDS {
        let mut simulation = Simulation::calm(seed, 3 + seed as NodeId % 4, 6);
        if seed % 2 == 0 {
            simulation.edit_map(1, Change::PauseRebalancer(true).into());
        }
        let group = simulation.rng.within(0..6);
        let nodes = simulation.nodes_of(group);
        let (node, other) = (simulation.rng.pick(&nodes), simulation.any_node());
        let kinds = [Damage::Replica(group, node), Damage::Node(other), Damage::Edit(group)];
        simulation.run_for(SECOND);
        simulation.damage_map(node, kinds[seed as usize % 3]);
        assert!(!simulation.has_right_map(node));
        simulation.await_state("it is repaired", |it| it.has_right_map(node));
        simulation.demand_all_replicas();
        simulation.demand_writes(0);
        simulation.demand_right_maps();
    }
}

#[test]
fn a_wrong_map_goes_neither_to_the_disk_nor_to_a_node_that_returns() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let [leader, wrong, away] = simulation.nodes_of(METADATA_GROUP)[..] else { panic!() };
        // With one neighbour, no vote shows which of the two is wrong.
        simulation.halt(away);
        simulation.run_for(5 * SECOND);
        simulation.damage_map(wrong, Damage::Edit(0));
        assert!(!simulation.has_right_map(wrong));
        simulation.run_for(3 * SECOND);
        assert!(simulation.has_right_map(leader) && simulation.has_right_map(wrong));
        // This time, edits reach it before it looks.
        simulation.damage_map(wrong, Damage::Edit(0));
        assert!(!simulation.has_right_map(wrong));
        for edit in 0..4 {
            simulation.edit_map(leader, Change::PauseRebalancer(edit % 2 == 0).into());
        }
        simulation.await_state("it has the edits", |it| it.has_right_map(wrong));
        simulation.start(away);
        simulation.demand_right_maps();
    }
}

#[test]
fn a_leaders_wrong_map_that_adds_up_does_not_spread_to_its_only_neighbour() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let [leader, other, away] = simulation.nodes_of(METADATA_GROUP)[..] else { panic!() };
        simulation.halt(away);
        simulation.run_for(seed % 2 * 5 * SECOND);
        simulation.damage_map(leader, Damage::Edit(0));
        simulation.edit_map(other, Change::PauseRebalancer(true).into());
        simulation.edit_map(other, Change::PauseRebalancer(false).into());
        simulation.start(away);
        simulation.demand_right_maps();
        assert!(simulation.latest_map().spans_in(0..1).all(|it| it.pins.is_empty()));
    }
}

#[test]
fn a_leader_with_a_damaged_map_makes_no_edit_from_it() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 4);
        let (leader, group) = (simulation.nodes_of(METADATA_GROUP)[0], seed % 4);
        let nodes = simulation.nodes_of(group);
        simulation.damage_map(leader, Damage::Replica(group, nodes[1]));
        let to = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
        let command = Command::Move { groups: vec![group], from: nodes[0], to, move_id: None };
        simulation.edit_map(to, command);
        simulation.recover_unaided();
        assert!(simulation.nodes_of(group).contains(&to));
        simulation.demand_all_replicas();
        simulation.demand_right_maps();
    }
}

#[test]
fn an_empty_disk_takes_no_map_that_does_not_add_up() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 4);
        simulation.edit_map(1, Change::PauseRebalancer(false).into());
        simulation.run_for(SECOND);
        simulation.add_machine();
        // The oracle judges every map of the new node.
        simulation.damage_map(1, Damage::Node(2));
        simulation.damage_map(2, Damage::Node(3));
        simulation.await_state("it has joined", |it| it.latest_map().node(4).is_some());
        simulation.recover_unaided();
        simulation.demand_right_maps();
    }
}

#[test]
fn a_removal_under_a_damaged_map_is_confirmed_only_once_it_has_been_carried_out() {
    // The damage races with the replica's turn.
    let mut spared = 0;
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 4);
        let leader = simulation.nodes_of(METADATA_GROUP)[0];
        let nodes = simulation.nodes_of(0);
        let from = *nodes.iter().find(|&&it| it != leader).unwrap();
        let to = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
        let replica = simulation.latest_map().replica_on(0, from).unwrap();
        simulation.call_move(vec![0], from, to);
        let has_dropped = |map: &Map| map.replica_on(0, from).is_none();
        simulation.await_state("its node knows that it is dropped", |it| {
            it.running(from).unwrap().view.as_ref().is_some_and(|view| has_dropped(view.map()))
        });
        simulation.damage_map(from, Damage::Replica(3, simulation.nodes_of(3)[0]));
        simulation.silence_notes_to(from);
        simulation.run_for(SECOND);
        let is_spared = simulation.replica(from, 0).unwrap().status().id == Some(replica);
        let view = simulation.running(from).unwrap().view.clone().unwrap();
        assert_eq!(view.enforced_map_version() < view.map().version(), is_spared);
        spared += u64::from(is_spared);
        simulation.recover_unaided();
        simulation.await_state("it is removed", |it| {
            let view = it.running(from).unwrap().view.as_ref().unwrap();
            view.enforced_map_version() == view.map().version()
                && it.replica(from, 0).unwrap().status().id.is_none()
        });
        simulation.demand_right_maps();
    }
    assert!(spared > 0, "the damage always came too late");
}

#[test]
fn one_nodes_map_may_be_damaged_again_and_again_among_faults_writes_and_moves() {
    // In the last, the victim's map once came to name no neighbour that could have replaced it.
    for seed in (0..5 * SEEDS).chain([758]) {
        let mut simulation = Simulation::calm(seed, 3 + seed as NodeId % 5, 6);
        let victim = simulation.any_node();
        simulation.weather(15 * SECOND, |it| {
            let (group, node) = (it.rng.within(0..6), it.any_node());
            let kinds =
                [Damage::Replica(group, victim), Damage::Replica(group, node), Damage::Node(node)];
            let damage = it.rng.pick(&kinds);
            if it.is_awake(victim) && it.rng.percent(40) {
                it.damage_map(victim, damage);
            }
        });
        simulation.recover_unaided();
        simulation.demand_right_maps();
        simulation.demand_all_replicas();
    }
}
