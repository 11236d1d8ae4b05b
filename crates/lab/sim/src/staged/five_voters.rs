//! Among five voters, a promise whose giver has gone back in time makes no majority with a later one.

use super::SEEDS;
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::{Body, Envelope, GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::Change;
use quillmark_replica::{Input, Role};

impl Simulation {
    fn last_index(&self, node: NodeId, group: GroupId) -> u64 {
        self.replica(node, group).and_then(|it| it.summary()).map_or(0, |it| it.last.index)
    }

    /// Delivers a message that the one replica could have sent to the other.
    fn forge(&mut self, group: GroupId, (from, to): (NodeId, NodeId), term: u64, body: Body) {
        let [sender, receiver] =
            [from, to].map(|it| self.latest_map().replica_on(group, it).unwrap());
        self.post(to, group, Input::Message(Envelope::new(group, sender, receiver, term, body)));
    }

    /// Lets only `node` hear anything in `group`, and its leader whatever that says.
    fn reach_only(&mut self, group: GroupId, leader: NodeId, node: NodeId) {
        self.network.filters.clear();
        self.withhold(group, move |it| {
            ![(leader, node), (node, leader)].contains(&(it.from.node(), it.to.node()))
        });
    }
}

/// Once that entry was committed, the loss of the leader's disk would let the other three elect without it.
#[test]
fn an_edit_is_not_committed_on_an_acknowledgement_that_was_forgotten_before_the_next_was_given() {
    for seed in 0..SEEDS {
        let (mut simulation, group) = (Simulation::calm(seed, 5, 1), METADATA_GROUP);
        simulation.run_for(10 * SECOND);
        let [leader, forgetful, late, ..] = simulation.nodes_of(group)[..] else { panic!() };
        let (copy, index) =
            (simulation.copy_of(forgetful), simulation.last_index(leader, group) + 1);
        simulation.reach_only(group, leader, forgetful);
        let token = simulation.command_at(leader, Change::PauseRebalancer(true).into());
        simulation
            .await_state("one follower has it", |it| it.last_index(forgetful, group) >= index);
        simulation.run_for(SECOND / 50);

        simulation.reach_only(group, leader, 0);
        assert!(simulation.roll_back(forgetful, copy));
        simulation.start(forgetful);
        simulation.await_state("it has its floors", |it| it.speaks(forgetful, group));
        simulation.reach_only(group, leader, late);
        simulation.await_state("a second has it", |it| it.last_index(late, group) >= index);
        simulation.run_for(SECOND);
        assert!(simulation.last_index(forgetful, group) < index);
        assert!(!simulation.accepted.contains(&token), "two of five have committed an edit");
        simulation.recover_unaided();
    }
}

#[test]
fn a_vote_that_was_forgotten_before_the_next_was_given_elects_nobody() {
    for seed in 0..SEEDS {
        let (mut simulation, group) = (Simulation::calm(seed, 5, 1), METADATA_GROUP);
        simulation.run_for(10 * SECOND);
        let [leader, heir, forgetful, late, _] = simulation.nodes_of(group)[..] else { panic!() };
        let term_of = |it: &Simulation, node| it.status(node, group).map_or(0, |it| it.term);
        let (copy, term) = (simulation.copy_of(forgetful), term_of(&simulation, leader));
        let only_votes_of = |simulation: &mut Simulation, voter: NodeId| {
            simulation.network.filters.clear();
            simulation.withhold(group, move |it| {
                matches!(it.body, Body::RequestVote { .. }) && it.to.node() != voter
            });
        };
        only_votes_of(&mut simulation, forgetful);
        simulation.forge(group, (leader, heir), term, Body::TimeoutNow);
        simulation.await_state("one has voted", |it| term_of(it, forgetful) > term);
        simulation.run_for(SECOND / 50);
        assert!(simulation.roll_back(forgetful, copy));
        simulation.start(forgetful);
        simulation.await_state("it has its floors", |it| it.speaks(forgetful, group));

        let last = simulation.replica(heir, group).and_then(|it| it.summary()).unwrap().last;
        let request =
            Body::RequestVote { pre_vote: false, leader_transfer: true, last, commit: last };
        assert_eq!(simulation.status(heir, group).unwrap().role, Role::Candidate);
        simulation.forge(group, (heir, late), term + 1, request);
        simulation.await_state("a second has voted", |it| term_of(it, late) > term);
        // A winner would hand the lead back at once.
        for _ in 0..400 {
            simulation.run_for(50);
            assert_ne!(simulation.status(heir, group).unwrap().role, Role::Leader);
        }
        simulation.recover_unaided();
    }
}

#[test]
fn five_replicas_serve_without_any_two_nodes_and_through_a_restart_of_a_third() {
    let pairs = (1..=5).flat_map(|one| (1..one).map(move |other| [one, other]));
    for (seed, pair) in (0..).zip(pairs) {
        let mut simulation =
            Simulation::calm_with(seed, 5 + seed as NodeId % 3, 10, |it| it.replicas = 5);
        simulation.demand_writes(0);
        pair.into_iter().for_each(|node| simulation.begin_absence(Absence::Down(node)));
        simulation.demand_full_service(5 * SECOND);
        simulation.run_for(15 * SECOND);
        let third = (1..=5).find(|it| !pair.contains(it)).unwrap();
        simulation.crash(third);
        simulation.start(third);
        for group in 0..10 {
            assert!(simulation.takes_write(group, 0, 5 * SECOND), "group {group} waits");
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_write_that_two_of_its_three_holders_forget_is_kept_by_the_third() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 5, 1, |it| it.replicas = 5);
        let mut nodes = simulation.nodes_of(0);
        nodes[3..].iter().for_each(|&node| simulation.starve(0, node));
        nodes[..3].rotate_left(seed as usize % 3);
        let copies = [nodes[0], nodes[1]].map(|node| (node, simulation.copy_of(node)));
        assert!(simulation.takes_write(0, 0, SECOND));
        let holder = Absence::Down(nodes[2]);
        simulation.begin_absence(holder.clone());
        for (node, copy) in copies {
            assert!(simulation.roll_back(node, copy));
        }
        simulation.network.filters.clear();
        assert!(!simulation.takes_write(0, 0, 15 * SECOND), "four went on without the write");
        simulation.end_absence(&holder);
        simulation.recover_unaided();
    }
}
