//! A node's only neighbour is cut off from the metadata group's leader, which must still hear its reports.

use super::SEEDS;
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::{GroupId, NodeId};
use quillmark_placement::Map;

/// It leads the metadata group.
const LEADER: NodeId = 1;

impl Simulation {
    /// A group of that leader, and its other two nodes. Of seven nodes, two are not in the metadata group.
    fn beside_the_leader(seed: u64) -> (Simulation, GroupId, [NodeId; 2]) {
        let mut simulation = Simulation::calm(seed, [5, 7][seed as usize % 2], 35);
        let group = simulation.group_where(|nodes| nodes.contains(&LEADER));
        let mut others = simulation.nodes_of(group);
        others.retain(|&node| node != LEADER);
        (simulation, group, [others[0], others[1]])
    }

    fn leave_one_link(&mut self, node: NodeId, neighbour: NodeId) {
        let far = self.nodes().filter(|&other| other != neighbour);
        self.begin_absence(Absence::partition(&[node], far));
    }

    /// Cuts all but the last node of `chain` off from everything but the nodes beside them there.
    fn leave_only(&mut self, chain: &[NodeId]) {
        for (place, &node) in chain[..chain.len() - 1].iter().enumerate() {
            let near = &chain[place.saturating_sub(1)..=place + 1];
            let far = self.nodes().filter(|it| !near.contains(it));
            self.begin_absence(Absence::partition(&[node], far));
        }
    }

    fn demand_steady_writes(&mut self, group: GroupId, needed: NodeId) {
        assert!(self.takes_write(group, 0, 15 * SECOND), "the group stays down");
        for _ in 0..20 {
            self.run_for(SECOND);
            assert!(!self.record(needed).is_missing(), "node {needed} is fenced");
            assert!(self.takes_write(group, 0, SECOND), "the group has stopped");
        }
    }
}

#[test]
fn a_node_is_not_fenced_though_its_only_neighbour_cannot_reach_the_metadata_leader() {
    for seed in 0..4 * SEEDS {
        let (mut simulation, group, [lone, neighbour]) = Simulation::beside_the_leader(seed);
        simulation.begin_absence(Absence::partition(&[neighbour], [LEADER].into_iter()));
        simulation.leave_one_link(lone, neighbour);
        simulation.demand_steady_writes(group, lone);
        assert!(!simulation.has_mark(LEADER, lone), "it was fenced for a while");
        simulation.recover_unaided();
    }
}

#[test]
fn a_fence_is_lifted_on_the_word_of_a_neighbour_that_cannot_reach_the_metadata_leader() {
    for seed in 0..4 * SEEDS {
        let (mut simulation, group, [lone, neighbour]) = Simulation::beside_the_leader(seed);
        simulation.leave_one_link(lone, neighbour);
        simulation.await_state("it is fenced", |it| it.has_mark(neighbour, lone));
        // In half of the runs it is left with a single member of the metadata group besides itself.
        let kept = (2..=5).find(|node| ![lone, neighbour].contains(node)).unwrap();
        let is_far = |&node: &NodeId| {
            node == LEADER || seed % 4 >= 2 && node <= 5 && node != kept && node != lone
        };
        simulation
            .begin_absence(Absence::partition(&[neighbour], simulation.nodes().filter(is_far)));
        simulation.demand_steady_writes(group, lone);
        simulation.recover_unaided();
    }
}

#[test]
fn two_members_serve_though_they_reach_the_metadata_group_only_through_another_node() {
    for seed in 0..4 * SEEDS {
        let mut simulation = Simulation::calm(seed, 9, 45);
        // The chain runs from `lone` over `neighbour` to `bridge`, which is not in the metadata group.
        let group = simulation.group_where(|nodes| nodes.iter().any(|&it| it > 5));
        let mut members = simulation.nodes_of(group);
        members.sort_unstable();
        let (lone, neighbour) = (members[1], members[2]);
        let near = simulation.latest_map().neighbours(neighbour);
        let Some(bridge) = near.into_iter().rfind(|it| *it > 5 && !members.contains(it)) else {
            continue;
        };
        let far = simulation.nodes().filter(|it| ![lone, bridge].contains(it));
        simulation.begin_absence(Absence::partition(&[neighbour], far));
        simulation.leave_one_link(lone, neighbour);
        simulation.run_for(10 * SECOND);
        assert!(simulation.takes_write(group, 0, 30 * SECOND), "the group has stopped");
        simulation.demand_steady_writes(group, lone);
        simulation.recover_unaided();
    }
}

/// Makes `chain` this long, of neighbours outside the metadata group.
fn lengthen(chain: &mut Vec<NodeId>, length: usize, map: &Map) -> bool {
    chain.len() == length
        || map.neighbours(chain[chain.len() - 1]).into_iter().any(|next| {
            if next <= 5 || chain.contains(&next) {
                return false;
            }
            chain.push(next);
            lengthen(chain, length, map) || chain.pop().is_none()
        })
}

#[test]
fn two_members_serve_at_the_end_of_a_chain_of_ten_nodes() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 20, 100);
        let group = simulation.group_where(|nodes| nodes[0] > 5 && nodes[1] > 5);
        let mut chain = simulation.nodes_of(group)[..2].to_vec();
        assert!(lengthen(&mut chain, 10, simulation.latest_map()));
        simulation.leave_only(&chain);
        simulation.run_for(10 * SECOND);
        assert!(simulation.takes_write(group, 0, 30 * SECOND), "the group has stopped");
    }
}

/// Of the 16 nodes outside the metadata group, those that the chain leaves over hang off it, if they can.
#[test]
fn two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 21, 210);
        let group = simulation.group_where(|nodes| nodes[0] > 5 && nodes[1] > 5);
        let (mut chain, length) =
            (simulation.nodes_of(group)[..2].to_vec(), [10, 15][seed as usize % 2]);
        assert!(lengthen(&mut chain, length, simulation.latest_map()));
        let mut links: Vec<_> = chain.windows(2).map(|it| (it[0], it[1])).collect();
        let mut cut_off = chain[..length - 1].to_vec();
        for &node in &chain[2..length - 1] {
            let is_free = |it: &NodeId| *it > 5 && !chain.contains(it) && !cut_off.contains(it);
            let dead_end = simulation.latest_map().neighbours(node).into_iter().find(is_free);
            links.extend(dead_end.map(|it| (node, it)));
            cut_off.extend(dead_end);
        }
        for node in cut_off {
            let is_far = |&it: &NodeId| {
                it != node && !links.contains(&(node, it)) && !links.contains(&(it, node))
            };
            simulation
                .begin_absence(Absence::partition(&[node], simulation.nodes().filter(is_far)));
        }
        simulation.run_for(10 * SECOND);
        // In one seed the chain's end has no link left that heartbeats show.
        // In another it begins with all three members. The first may then be fenced, but not the second.
        let has_all_members = simulation.nodes_of(group)[2] == chain[2];
        simulation.demand_steady_writes(group, chain[usize::from(has_all_members)]);
    }
}

/// The map crosses that link too, in time, and would bring the fence.
#[test]
fn two_members_serve_though_their_only_way_out_is_a_link_without_heartbeats() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 20, 100);
        let group = simulation.group_where(|nodes| nodes[0] > 5 && nodes[1] > 5);
        let mut chain = simulation.nodes_of(group)[..2].to_vec();
        assert!(lengthen(&mut chain, [2, 8][seed as usize / 2 % 2], simulation.latest_map()));
        let near = simulation.latest_map().neighbours(chain[chain.len() - 1]);
        // It leads to a member of the metadata group in half of the runs.
        let mut exits = [2..=5, 6..=20][seed as usize % 2].clone();
        let exit = exits.find(|it| !near.contains(it) && !chain.contains(it));
        chain.push(exit.expect("some node is no neighbour"));
        simulation.leave_only(&chain);
        simulation.run_for(20 * SECOND);
        simulation.demand_steady_writes(group, chain[0]);
    }
}
