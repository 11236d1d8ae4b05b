//! What the health tools say of a group whose leader gets no turn, while its node runs.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::Fault,
};
use quillmark_model::{GroupId, NodeId};
use quillmark_replica::Input;

impl Simulation {
    /// Runs `meanwhile` with `group` waiting for a worker on `node`.
    fn deny_turns(&mut self, node: NodeId, group: GroupId, meanwhile: impl Fn(&mut Simulation)) {
        self.await_state("it is between turns", |it| {
            it.running(node).is_some_and(|it| !it.replicas[&group].scheduled)
        });
        self.process(node).replicas.get_mut(&group).unwrap().scheduled = true;
        meanwhile(self);
        self.process(node).replicas.get_mut(&group).unwrap().scheduled = false;
        self.post(node, group, Input::Review);
    }
}

#[test]
fn a_group_is_not_said_to_have_caught_up_while_a_member_lacks_an_entry() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.run_for(SECOND);
        let nodes = simulation.nodes_of(0);
        simulation.starve(0, nodes[2]);
        assert!(simulation.takes_write(0, 0, SECOND));
        simulation.deny_turns(nodes[0], 0, |simulation| {
            assert!(simulation.survey().is_replicated(0), "the entry is no longer in flight");
            simulation.run_for(600 * MILLISECOND);
            assert!(!simulation.survey().is_replicated(0));
            simulation.run_for(3 * SECOND);
        });
        simulation.recover_unaided();
    }
}

#[test]
fn a_group_is_not_said_to_serve_while_its_leader_has_long_heard_no_follower() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.run_for(SECOND);
        let nodes = simulation.nodes_of(0);
        nodes[1..].iter().for_each(|&node| simulation.starve(0, node));
        simulation.begin_write(0, nodes[0]);
        simulation.run_for(10 * MILLISECOND);
        simulation.deny_turns(nodes[0], 0, |simulation| {
            assert!(simulation.survey().serves(0), "the entry is no longer in flight");
            simulation.run_for(2 * SECOND);
            assert!(!simulation.survey().serves(0));
        });
        simulation.recover_unaided();
    }
}

/// The steps that the first has put off would stay so, while the rest of the node ran.
#[test]
fn a_second_pause_does_not_shorten_the_first() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.storm_until = simulation.event_queue.now() + 10 * SECOND;
        for _ in 0..10 {
            let before = simulation.process(1).paused_until;
            simulation.inflict(Fault::Pause, 1);
            assert!(simulation.process(1).paused_until >= before);
        }
    }
}
