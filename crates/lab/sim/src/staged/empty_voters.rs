//! A disk goes back to before it had its replica, and no leader is left to give it another copy.

use super::SEEDS;
use crate::{
    disk::Disk, event_queue::SECOND, lulls::MARK_TIMEOUT, simulation::Simulation, world::Absence,
};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command};
use quillmark_replica::Role;

struct Cast {
    group: GroupId,
    newcomer: NodeId,
    /// The newcomer's disk, with a map that lists its replica, and no copy.
    empty: Disk,
    holder: NodeId,
    /// It does not lead.
    third: NodeId,
    leaver: NodeId,
}

fn has_settled_on(simulation: &Simulation, group: GroupId, node: NodeId) -> bool {
    let assignment = simulation.latest_map().assignment(group).expect("the map has every group");
    assignment.moving.is_none() && simulation.nodes_of(group).contains(&node)
}

fn leads(simulation: &Simulation, group: GroupId, node: NodeId) -> bool {
    simulation.replica(node, group).is_some_and(|it| it.status().role == Role::Leader)
}

fn demand_recovery(simulation: &mut Simulation) {
    let survivor = simulation.nodes().find(|&node| simulation.is_awake(node)).expect("most run");
    simulation.command_at(survivor, Change::PauseRebalancer(false).into());
    simulation.replace_victims(100);
    simulation.recover_unaided();
}

fn order_move(simulation: &mut Simulation, group: GroupId, from: NodeId, to: NodeId) {
    simulation.command_at(1, Command::Move { groups: vec![group], from, to, move_id: None });
}

/// A data group that has moved to the newcomer.
fn after_a_move(seed: u64) -> (Simulation, Cast) {
    let mut simulation = Simulation::calm(seed, 7, 35);
    simulation.command_at(1, Change::PauseRebalancer(true).into());
    let (newcomer, holder) = (6, 7);
    let group =
        simulation.group_where(|nodes| nodes.contains(&holder) && !nodes.contains(&newcomer));
    let mut others = simulation.nodes_of(group);
    others.retain(|&node| node != holder);
    others.rotate_left(seed as usize % 2);
    let (leaver, third) = (others[0], others[1]);
    simulation.starve(group, newcomer);
    order_move(&mut simulation, group, leaver, newcomer);
    simulation.run_for(3 * SECOND);
    let empty = simulation.copy_of(newcomer);
    simulation.network.filters.clear();
    simulation.await_state("the move ends", |it| has_settled_on(it, group, newcomer));
    assert!(simulation.takes_write(group, 0, 5 * SECOND));
    simulation.run_for(3 * SECOND);
    let (holder, third) =
        if leads(&simulation, group, third) { (third, holder) } else { (holder, third) };
    (simulation, Cast { group, newcomer, empty, holder, third, leaver })
}

/// The disk has its answers, but the leader has yet to refill it.
fn empty_again(simulation: &mut Simulation, group: GroupId, node: NodeId, empty: Disk) {
    simulation.starve(group, node);
    assert!(simulation.roll_back(node, empty));
    simulation.run_for(3 * SECOND);
    assert!(simulation.speaks(node, group) && simulation.log_of(node, group).is_none());
}

#[test]
fn a_data_group_with_an_empty_voter_serves_after_it_loses_another_disk() {
    for seed in 0..SEEDS {
        let (mut simulation, Cast { group, newcomer, empty, holder, third, .. }) =
            after_a_move(seed);
        empty_again(&mut simulation, group, newcomer, empty);
        simulation.lose(&[if leads(&simulation, group, third) { third } else { holder }]);
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        assert!(simulation.run_recover().is_ok());
        if seed < SEEDS / 2 {
            let has_copy = |it: &Simulation| it.log_of(newcomer, group).is_some();
            assert!(simulation.run_until(180 * SECOND, has_copy), "it gets no copy");
        }
        assert!(simulation.takes_write(group, 0, 10 * SECOND), "the group stays stopped");
        demand_recovery(&mut simulation);
    }
}

#[test]
fn a_copy_from_a_candidate_does_not_elect_it_without_a_forgotten_write() {
    for seed in 0..SEEDS {
        let (mut simulation, cast) = after_a_move(seed);
        let Cast { group, newcomer, empty, holder, third, .. } = cast;
        simulation.starve(group, third);
        assert!(simulation.takes_write(group, 0, 5 * SECOND));
        empty_again(&mut simulation, group, newcomer, empty);
        simulation.begin_absence(Absence::Down(holder));
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        assert!(!simulation.takes_write(group, 0, 30 * SECOND), "seed {seed}: it did not wait");
        assert!(simulation.log_of(newcomer, group).is_some(), "seed {seed}: it got no copy");
        demand_recovery(&mut simulation);
    }
}

#[test]
fn a_candidate_that_lags_does_not_bring_back_a_removed_replica() {
    for seed in 0..SEEDS {
        let (mut simulation, cast) = after_a_move(seed);
        let Cast { group, newcomer, empty, holder, third, leaver } = cast;
        let isolation = Absence::partition(&[third], simulation.nodes());
        simulation.begin_absence(isolation.clone());
        let spare = (1..=5).find(|node| ![third, leaver].contains(node)).expect("there are five");
        simulation.command_at(
            holder,
            Command::Move { groups: vec![group], from: newcomer, to: spare, move_id: None },
        );
        simulation.await_state("it has moved on", |it| has_settled_on(it, group, spare));
        assert!(simulation.takes_write(group, 0, 5 * SECOND));
        simulation.run_for(seed % 2 * MARK_TIMEOUT);

        simulation.begin_absence(Absence::partition(&[third, newcomer], simulation.nodes()));
        assert!(simulation.roll_back(newcomer, empty));
        simulation.end_absence(&isolation);
        simulation.begin_write(group, third);
        let is_back = |it: &Simulation| it.log_of(newcomer, group).is_some();
        assert!(!simulation.run_until(60 * SECOND, is_back), "seed {seed}");
        demand_recovery(&mut simulation);
    }
}

#[test]
fn a_copy_from_a_candidate_does_not_elect_it_without_a_forgotten_edit() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 4);
        let empty = simulation.copy_of(4);
        simulation.lose(&[3]);
        simulation.run_for(SECOND);
        simulation.declare_graves();
        simulation.await_state("it has moved", |it| has_settled_on(it, METADATA_GROUP, 4));
        simulation.run_for(30 * SECOND);
        simulation.accidents.retain(|_| false);

        simulation.starve(METADATA_GROUP, 2);
        simulation.command_at(1, Change::PauseRebalancer(true).into());
        simulation.run_for(3 * SECOND);
        empty_again(&mut simulation, METADATA_GROUP, 4, empty);
        simulation.begin_absence(Absence::Down(1));
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        let version = simulation.latest_map().version();
        simulation.command_at(2, Change::PauseRebalancer(false).into());
        simulation.run_for(60 * SECOND);
        assert!(simulation.log_of(4, METADATA_GROUP).is_some(), "seed {seed}: it got no copy");
        assert_eq!(simulation.latest_map().version(), version, "seed {seed}");
        demand_recovery(&mut simulation);
    }
}
