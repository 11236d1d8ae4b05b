//! The time for a cut in the middle of a move.

use super::{market, on};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    staged::SEEDS,
};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::Command;
use quillmark_proto::Op;

fn all_but(silent: &[NodeId]) -> Vec<NodeId> {
    (1..=5).filter(|it| !silent.contains(it)).collect()
}

impl Simulation {
    /// Returns a group, its leader, the follower that stays, the one that is to leave, and the newcomer.
    fn plan_move(&mut self) -> (GroupId, [NodeId; 4]) {
        let editor = self.nodes_of(METADATA_GROUP)[0];
        let group = self.group_where(|nodes| !nodes.contains(&editor));
        let [leader, stayer, leaver] = self.nodes_of(group)[..] else { unreachable!() };
        let newcomer = all_but(&[editor, leader, stayer, leaver])[0];
        let groups = vec![group];
        self.command_at(
            editor,
            Command::Move { groups, from: leaver, to: newcomer, move_id: None },
        );
        (group, [leader, stayer, leaver, newcomer])
    }

    /// Sends a write whose time only those who get its entry hear of.
    fn write_ahead(&mut self, group: GroupId, leader: NodeId) -> usize {
        let time = self.process(leader).budget.clock.latest_observed().time + 3_600_000 * SECOND;
        self.push_ledger_time(leader, time);
        self.ask(on(group, Op::put("note", "1")))
    }
}

#[test]
fn a_cut_can_do_without_a_newcomer_that_has_no_copy_and_any_one_voter() {
    for seed in 0..SEEDS {
        let mut simulation = market(seed);
        let (group, [leader, stayer, leaver, newcomer]) = simulation.plan_move();
        simulation.starve(group, newcomer);
        simulation.run_for(2 * SECOND);
        let write = simulation.write_ahead(group, leader);
        simulation.outcome_within(SECOND, write);
        simulation.try_every_few(&all_but(&[]));
        for voter in [leader, stayer, leaver] {
            assert!(!simulation.times_amid_move(group, &all_but(&[voter, newcomer])).is_empty());
        }
        assert!(simulation.times_amid_move(group, &all_but(&[stayer, leaver])).is_empty());
    }
}

/// The newcomer and the leader then commit by themselves, while the map still shows the move.
#[test]
fn no_few_nodes_give_too_early_a_time_at_any_step_of_a_move_that_one_voter_lags() {
    for seed in 0..SEEDS {
        let mut simulation = market(seed);
        let (group, [leader, stayer, ..]) = simulation.plan_move();
        simulation.starve(group, stayer);
        for _ in 0..500 {
            simulation.write_ahead(group, leader);
            for _ in 0..4 {
                simulation.run_for(MILLISECOND / 2);
                simulation.try_every_few(&all_but(&[]));
            }
        }
        assert!(
            simulation.latest_membership(leader, group).is_some_and(|it| it.sealed && it.epoch > 1)
        );
    }
}
