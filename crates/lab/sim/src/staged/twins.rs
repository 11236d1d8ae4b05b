//! A second process starts on a copy of a disk, while the first is only paused.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Absence, Event, Packet},
};
use quillmark_model::{Body, IncarnationId, NodeId};
use quillmark_placement::Command;
use std::mem;

impl Simulation {
    /// Clones `node`, lets the clone recover, and returns the incarnation of the original.
    fn supersede(&mut self, node: NodeId) -> IncarnationId {
        let (original, copy) = (self.process(node).incarnation, self.copy_of(node));
        assert!(self.start_twin(node, copy));
        self.await_state("the clone speaks", |it| it.speaks(node, 0));
        self.run_for(SECOND);
        original
    }

    fn has_exited(&self, node: NodeId, incarnation: IncarnationId) -> bool {
        self.running(node).is_none_or(|process| process.incarnation != incarnation)
    }
}

#[test]
fn a_member_that_restarts_does_not_go_back_to_the_original_of_a_clone() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let original = simulation.supersede(1);
        simulation.starve(0, 2);
        simulation.demand_writes(0);
        // Only node 2 can reach the original, and nobody can remind it of the clone.
        let cut = Absence::partition(&[1, 2], [3].into_iter());
        simulation.begin_absence(cut.clone());
        simulation.halt(2);
        simulation.run_for(SECOND);
        simulation.swap_twins();
        simulation.network.filters.clear();
        simulation.starve(0, 2);
        simulation.start(2);
        let is_admitted = |it: &Simulation| it.running(2).unwrap().frame_filter.admits(1, original);
        simulation.await_state("it is judged", |it| is_admitted(it) || it.has_exited(1, original));
        assert!(!is_admitted(&simulation));
        simulation.delete_twin();
        simulation.recover_unaided();
    }
}

#[test]
fn a_member_whose_disk_goes_back_is_told_of_the_clone_again() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let copy = simulation.copy_of(2);
        let original = simulation.supersede(1);
        // Node 3 does not hear that node 2 has forgotten, and leaves out what that has once read.
        let cut = Absence::partition(&[1], simulation.nodes());
        simulation.begin_absence(cut.clone());
        simulation.network.filters.push(Box::new(|from, _, _| from == 2));
        simulation.halt(2);
        simulation.mount_copy(2, copy);
        simulation.start(2);
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        simulation.run_for(SECOND);

        simulation.begin_absence(Absence::partition(&[1, 2], [3].into_iter()));
        simulation.swap_twins();
        simulation.run_for(SECOND);
        simulation.end_absence(&cut);
        let is_admitted = |it: &Simulation| it.running(2).unwrap().frame_filter.admits(1, original);
        simulation.await_state("it is judged", |it| is_admitted(it) || it.has_exited(1, original));
        assert!(!is_admitted(&simulation));
        simulation.delete_twin();
        simulation.recover_unaided();
    }
}

#[test]
fn a_member_that_never_met_the_clone_shuts_the_original_out_all_the_same() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let (original, copy) = (simulation.process(1).incarnation, simulation.copy_of(1));
        simulation.begin_absence(Absence::partition(&[1], [2].into_iter()));
        assert!(simulation.start_twin(1, copy));
        simulation.run_for(200 * MILLISECOND);
        assert!(!simulation.process(2).frame_filter.admits(1, original));
    }
}

#[test]
fn an_old_copy_rejoins_though_the_clock_is_behind_its_last_start() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        let copy = simulation.copy_of(1);
        simulation.machine(1).clock_error = 3_600 * SECOND as i64;
        simulation.crash(1);
        simulation.run_for(SECOND);
        simulation.machine(1).clock_error = 0;
        assert!(simulation.roll_back(1, copy));
        simulation.recover_unaided();
        assert_eq!(simulation.counts.get("nodes: superseded"), 1);
    }
}

/// Seven nodes, of which `third` was cut off and fenced. The clone of the group's leader has done
/// without its answer and taken a write, and has been paused for long enough to be missed.
fn beside_a_fence(seed: u64) -> (Simulation, [NodeId; 3], IncarnationId, Absence) {
    let mut simulation = Simulation::calm(seed, 7, 21);
    let [cloned, second, third] = simulation.nodes_of(0)[..] else { unreachable!() };
    let cut = Absence::partition(&[third], simulation.nodes());
    simulation.begin_absence(cut.clone());
    simulation.await_state("the fence is marked", |it| it.has_mark(cloned, third));
    simulation.run_for(3 * SECOND);
    let original = simulation.supersede(cloned);
    assert!(simulation.takes_write(0, 0, 5 * SECOND));
    simulation.begin_absence(Absence::partition(&[cloned], simulation.nodes()));
    simulation.run_for(700 * MILLISECOND);
    (simulation, [cloned, second, third], original, cut)
}

impl Simulation {
    /// Wakes the original of `cloned`, alone with `member`, and offers them a write.
    fn leave_with_original(&mut self, cloned: NodeId, original: IncarnationId, member: NodeId) {
        self.absences.retain(|it| matches!(it, Absence::Down(_)));
        self.begin_absence(Absence::partition(&[cloned, member], self.nodes()));
        self.swap_twins();
        assert_eq!(self.process(cloned).incarnation, original);
        self.begin_write(0, cloned);
        self.begin_write(0, member);
        self.run_for(5 * SECOND);
        assert!(self.has_exited(cloned, original), "the original runs on");
        self.delete_twin();
        self.recover_unaided();
    }
}

#[test]
fn a_member_that_was_fenced_learns_of_the_clone_with_the_map_that_lets_it_in() {
    for (mut simulation, [cloned, second, third], original, cut) in (0..SEEDS).map(beside_a_fence) {
        // It hears nothing from the one member that answered the clone.
        simulation.begin_absence(Absence::Down(second));
        simulation.end_absence(&cut);
        let fenced = simulation.latest_map().version();
        simulation.await_state("it is let in", |it| {
            let view = it.running(third).unwrap().view.as_ref().unwrap();
            view.map().version() >= fenced && !view.is_fenced()
        });
        simulation.leave_with_original(cloned, original, third);
    }
}

#[test]
fn a_learner_that_gets_no_heartbeats_learns_of_the_clone_before_it_is_made_a_voter() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 1);
        let [leader, cloned, leaver] = simulation.nodes_of(0)[..] else { unreachable!() };
        let learner = simulation.nodes().find(|it| ![leader, cloned, leaver].contains(it)).unwrap();
        simulation.withhold(0, move |it| {
            it.from.node() == learner && matches!(it.body, Body::AppendAccepted { .. })
        });
        let command = Command::Move { groups: vec![0], from: leaver, to: learner, move_id: None };
        simulation.command_at(leader, command);
        simulation.await_state("it has a copy", |it| it.latest_membership(learner, 0).is_some());

        simulation.network.filters = vec![Box::new(move |from, to, packet| {
            let is_own = matches!(packet, Packet::Message(_, it) if it.from.node() == learner);
            to == learner && matches!(packet, Packet::ControlMessage(_))
                || from == learner && is_own
        })];
        let (original, copy) = (simulation.process(cloned).incarnation, simulation.copy_of(cloned));
        assert!(simulation.start_twin(cloned, copy));
        simulation.await_state("the clone speaks", |it| it.speaks(cloned, 0));
        let last =
            |it: &Simulation| it.replica(learner, 0).unwrap().summary().unwrap().peer_position.last;
        let before = last(&simulation);
        for (from, to, packet) in mem::take(&mut simulation.network.withheld) {
            if matches!(packet, Packet::Message(..)) {
                simulation.event_queue.after(0, Event::Arrival { from, to, packet });
            }
        }
        assert!(simulation.takes_write(0, 0, 200 * MILLISECOND));
        simulation.run_for(100 * MILLISECOND);
        assert!(simulation.process(learner).frame_filter.admits(cloned, original));
        assert_eq!(last(&simulation), before, "it took entries while it admitted the original");
        simulation.delete_twin();
        simulation.recover_unaided();
    }
}

#[test]
fn the_original_takes_nothing_that_was_meant_for_its_clone() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let [_, cloned, _] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.demand_writes(0);
        simulation.run_for(SECOND);
        let original = simulation.supersede(cloned);
        simulation.network.filters.push(Box::new(move |_, to, packet| {
            to == cloned && matches!(packet, Packet::ControlMessage(_))
        }));
        simulation.run_for(5 * MILLISECOND);
        simulation.swap_twins();
        let last =
            |it: &Simulation| it.replica(cloned, 0).unwrap().summary().unwrap().peer_position.last;
        let before = last(&simulation);
        simulation.demand_writes(0);
        simulation.run_for(100 * MILLISECOND);
        assert!(!simulation.has_exited(cloned, original));
        assert_eq!(last(&simulation), before);
        simulation.delete_twin();
        simulation.recover_unaided();
    }
}

#[test]
fn a_write_waits_only_for_a_sync_when_another_node_restarts() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 3, 1, |it| it.sync = 5 * MILLISECOND);
        let [leader, _, restarted] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.demand_writes(0);
        let table_version = simulation.process(leader).frame_filter.table_version();
        simulation.crash(restarted);
        simulation.start(restarted);
        simulation.await_state("it is heard", |it| {
            it.running(leader).unwrap().frame_filter.table_version() > table_version
        });
        let write = simulation.begin_write(0, leader);
        simulation.run_for(50 * MILLISECOND);
        assert!(simulation.oracle.history.is_complete(write));
    }
}
