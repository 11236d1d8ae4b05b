//! Three data nodes and a witness.

use super::SEEDS;
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::METADATA_GROUP;
use quillmark_placement::{Change, NodeState};

/// Demands that each of two nodes serves again after a restart, while `dead` is down for good.
fn restart_without(simulation: &mut Simulation, dead: u32) {
    simulation.begin_absence(Absence::Down(dead));
    for node in (1..=3).filter(|&it| it != dead) {
        simulation.await_state("it has a mark", |it| it.has_mark(node, dead));
        simulation.crash(node);
        simulation.start(node);
        for group in 0..simulation.scenario.groups {
            assert!(simulation.takes_write(group, 0, 5 * SECOND), "group {group} waits");
        }
    }
}

#[test]
fn with_a_witness_two_data_nodes_restart_in_turn_while_the_third_is_down() {
    for (seed, dead) in (0..SEEDS).zip((1..=3).cycle()) {
        let mut simulation = Simulation::calm_with(seed, 4, 6, |it| {
            (it.witness, it.repair_after) = (Some(4), 5 * SECOND);
        });
        assert_eq!(simulation.nodes_of(METADATA_GROUP), [1, 2, 4]);
        restart_without(&mut simulation, dead);
        simulation.run_for(20 * SECOND);
        assert!(!simulation.record(dead).given_up, "its replicas have nowhere to go");
        simulation.recover_unaided();
    }
}

#[test]
fn a_witness_that_joins_later_does_as_well_and_can_be_retired() {
    for (seed, dead) in (0..SEEDS).zip((1..=3).cycle()) {
        let mut simulation = Simulation::calm_with(seed, 3, 6, |it| it.witness = Some(4));
        simulation.add_machine();
        simulation.recover_unaided();
        restart_without(&mut simulation, dead);
        simulation.recover_unaided();
        assert!(simulation.nodes_of(METADATA_GROUP).contains(&4));
        simulation.command_at(1, Change::PauseRebalancer(false).into());
        simulation.command_at(1, Change::Retire(4).into());
        simulation.await_state("it has left", |it| it.record(4).standing == NodeState::Retired);
        simulation.recover_unaided();
    }
}
