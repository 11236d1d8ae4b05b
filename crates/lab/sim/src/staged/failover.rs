//! Many idle groups that lose their leaders at once. No client asks for any of them.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Absence, Limp, Packet},
};
use quillmark_model::{Body, GroupId, NodeId};
use quillmark_replica::Role;
use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

fn three_nodes(seed: u64, groups: u64, permits: usize) -> Simulation {
    let mut simulation = Simulation::calm_with(seed, 3, groups, |it| it.limits.permits = permits);
    simulation.run_for(10 * SECOND);
    simulation
}

impl Simulation {
    fn groups_in(&self, role: Role, nodes: &[NodeId]) -> u64 {
        let has_role = |node, group| self.status(node, group).is_some_and(|it| it.role == role);
        let is_counted = |&group: &GroupId| nodes.iter().any(|&node| has_role(node, group));
        (0..self.scenario.groups).filter(is_counted).count() as u64
    }

    fn are_all_groups_led_by(&self, nodes: &[NodeId]) -> bool {
        self.groups_in(Role::Leader, nodes) == self.scenario.groups
    }
}

/// At that pace a full node's 80,000 take under 2 s, with no more than two nodes to take them over.
#[test]
fn idle_groups_fail_over_at_40_000_a_second() {
    let mut simulation = three_nodes(0, 6_000, usize::MAX);
    simulation.begin_absence(Absence::Down(1));
    let has_begun = |it: &Simulation| it.groups_in(Role::Follower, &[2]) < 4_000;
    assert!(simulation.run_until(2 * SECOND, has_begun));
    assert!(simulation.run_until(50 * MILLISECOND, |it| it.are_all_groups_led_by(&[2, 3])));
}

#[test]
fn a_node_has_only_so_many_elections_under_way_and_all_get_their_turn() {
    for seed in 0..SEEDS {
        let mut simulation = three_nodes(seed, 60, 2);
        simulation.begin_absence(Absence::Down(1));
        simulation.await_state("all groups have leaders", |it| {
            assert!([2, 3].iter().all(|&node| it.groups_in(Role::Candidate, &[node]) <= 2));
            it.are_all_groups_led_by(&[2, 3])
        });
        simulation.recover_unaided();
    }
}

/// It would be next in line, and hold its permit for the 20 s that such a member waits between tries.
#[test]
fn a_group_that_is_no_longer_first_in_line_when_its_permit_comes_gives_that_back() {
    let mut simulation = three_nodes(0, 600, 1);
    simulation.network.filters.push(Box::new(|_, _, packet| {
        matches!(packet, Packet::Message(_, it) if matches!(it.body, Body::RequestVote { .. }))
    }));
    let is_idle = |it: &Simulation| it.running(2).unwrap().budget.are_permits_unused();
    simulation.begin_absence(Absence::Down(1));
    assert!(simulation.run_until(2 * SECOND, |it| !is_idle(it)));
    simulation.end_absence(&Absence::Down(1));
    assert!(simulation.run_until(5 * SECOND, is_idle));
}

#[test]
fn a_limping_node_is_relieved_without_a_word_from_its_replicas_and_is_not_flooded() {
    for seed in 0..SEEDS {
        let mut simulation = three_nodes(seed, 60, 2);
        let led = BTreeSet::from_iter((0..60).filter(|&it| simulation.nodes_of(it)[0] == 1));
        let asked = Rc::new(RefCell::new(BTreeSet::new()));
        let noted = asked.clone();
        simulation.network.filters.push(Box::new(move |from, to, packet| match packet {
            Packet::Message(_, it) if led.contains(&it.group) => {
                noted.borrow_mut().extend((to == 1).then_some(it.group));
                from == 1 || to == 1
            }
            _ => false,
        }));
        simulation.set_limp(&[1], Some(Limp::Delay(10 * MILLISECOND)));
        assert!(simulation.run_until(15 * SECOND, |it| it.are_all_groups_led_by(&[2, 3])));
        let asked = asked.borrow().len();
        assert!(
            asked <= 10,
            "each of two nodes has two permits, and {asked} of 20 groups wrote to it"
        );
        assert!(simulation.run_until(SECOND, |it| it.groups_in(Role::Leader, &[1]) == 0));
        simulation.set_limp(&[1], None);
        simulation.recover_unaided();
    }
}

#[test]
fn all_groups_have_leaders_soon_after_all_nodes_restart() {
    let mut simulation = three_nodes(0, 6_000, usize::MAX);
    simulation.restart_all_but(&[]);
    assert!(
        simulation.run_until(10 * SECOND, |it| it.nodes().all(|node| it.speaks_everywhere(node)))
    );
    // The first few ask voters that cannot speak yet, and try again within 225 ms.
    assert!(simulation.run_until(400 * MILLISECOND, |it| it.are_all_groups_led_by(&[1, 2, 3])));
}
