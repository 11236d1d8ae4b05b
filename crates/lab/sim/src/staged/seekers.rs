//! A voter whose disk has gone back to before its promotion cannot stand, and can only seek a leader.

use super::SEEDS;
use crate::{
    event_queue::SECOND,
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_model::METADATA_GROUP;
use quillmark_placement::{Change, Command};
use quillmark_replica::Role;

#[test]
fn a_follower_that_is_cut_off_from_a_useless_leader_stands_once_the_third_voter_seeks_one() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 1);
        simulation.command_at(1, Change::PauseRebalancer(true).into());
        let nodes = simulation.nodes_of(0);
        let [leader, follower, from] = nodes[..] else { unreachable!() };
        let to = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
        simulation.stop_before(0, to, |it| !it.outgoing.is_empty());
        simulation.command_at(1, Command::Move { groups: vec![0], from, to, move_id: None });
        simulation.await_state("it learns", |it| it.latest_membership(to, 0).is_some());
        simulation.run_for(SECOND / 10);
        let old_disk = simulation.copy_of(to);
        simulation.network.filters.clear();
        simulation.await_state("it has moved", |it| it.latest_map().replica_on(0, from).is_none());

        simulation.withhold(0, move |it| it.from.node() == leader);
        simulation.network.filters.push(Box::new(move |from, _, packet| {
            from == leader && !matches!(packet, Packet::ControlMessage(_) | Packet::Message(..))
        }));
        assert!(simulation.roll_back(to, old_disk));
        simulation.await_state("it has its floors", |it| it.speaks(to, 0));
        simulation.begin_absence(Absence::Cut(vec![(leader, follower), (follower, leader)]));
        simulation.run_for(SECOND);
        assert_eq!(simulation.status(to, 0).unwrap().role, Role::Learner);
        assert!(simulation.takes_write(0, 0, 50 * SECOND), "seed {seed}");
    }
}

#[test]
fn followers_that_are_cut_off_from_a_former_leader_stand_beside_a_voter_that_missed_its_promotion()
{
    for seed in 0..SEEDS {
        let (mut simulation, group) = (Simulation::calm(seed, 6, 1), METADATA_GROUP);
        simulation.run_for(SECOND);
        let mut nodes = simulation.nodes_of(group);
        let leads = |it: &Simulation, node| it.status(node, group).unwrap().role == Role::Leader;
        nodes.sort_by_key(|&node| !leads(&simulation, node));
        let [leader, one, other, away, from] = nodes[..] else { unreachable!() };
        let to = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
        simulation.stop_before(group, to, |it| !it.outgoing.is_empty());
        simulation.lose(&[from]);
        simulation.declare_graves();
        simulation
            .await_state("it has moved", |it| it.latest_map().replica_on(group, from).is_none());

        simulation.begin_absence(Absence::partition(&[away], simulation.nodes()));
        let links = [one, other].into_iter().flat_map(|it| [(leader, it), (it, leader)]);
        simulation.begin_absence(Absence::Cut(links.collect()));
        simulation.command_at(leader, Change::PauseRebalancer(true).into());
        simulation.await_state("it has stood down", |it| !leads(it, leader));
        simulation.network.filters.clear();
        assert_eq!(simulation.status(to, group).unwrap().role, Role::Learner);
        assert!(simulation.groups_owed_service().contains(&group));
        simulation.demand_service(30 * SECOND);
    }
}
