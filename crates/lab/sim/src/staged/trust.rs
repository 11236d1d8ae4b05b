//! After a power cut some nodes stay down, and an operator trusts the disks of the others.

use super::{
    SEEDS,
    partings::{DEAD, STOPPED},
};
use crate::{event_queue::SECOND, lulls::Stop, simulation::Simulation, world::Absence};
use quillmark_model::NodeId;

impl Simulation {
    pub(super) fn restart_all_but(&mut self, absent: &[NodeId]) {
        absent.iter().for_each(|&node| self.begin_absence(Absence::Down(node)));
        self.nodes().for_each(|node| self.crash(node));
    }

    fn demand_writes_within(&mut self, seconds: u64) {
        for group in 0..self.scenario.groups {
            assert!(self.takes_write(group, 0, seconds * SECOND), "group {group} takes no write");
        }
    }
}

#[test]
fn groups_serve_on_the_word_and_not_on_a_timeout_and_the_absent_disks_return() {
    let shapes: [(NodeId, &[NodeId]); 4] = [(3, &[3]), (6, &[6]), (6, &[3, 6]), (6, &[1, 4])];
    for (seed, (nodes, absent)) in (0..2 * SEEDS).zip(shapes.into_iter().cycle()) {
        let mut simulation = Simulation::calm_with(seed, nodes, 24, |it| {
            (it.zones, it.repair_after) = (Some(3), 5 * SECOND);
        });
        let disk = simulation.mounted(absent[0]);
        let group = simulation.group_where(|nodes| nodes.contains(&absent[0]));
        simulation.restart_all_but(absent);
        assert!(!simulation.takes_write(group, 0, 20 * SECOND), "it did not wait");
        simulation.trust_disks();
        simulation.demand_writes_within(5);
        simulation.recover_unaided();
        assert_eq!(simulation.mounted(absent[0]), disk);
    }
}

#[test]
fn a_trusted_node_gets_its_mark_and_then_restarts_without_the_word() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        simulation.restart_all_but(&[5]);
        simulation.run_for(3 * SECOND);
        simulation.trust_disks();
        simulation.await_state("there is a mark", |it| it.has_mark(1, 5));
        simulation.restart_alone(1, Stop::Kill);
        simulation.recover_unaided();
    }
}

#[test]
fn a_copy_of_a_trusted_disk_is_not_trusted() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.restart_all_but(&[3]);
        simulation.run_for(3 * SECOND);
        simulation.trust_disks();
        simulation.demand_writes_within(5);
        let copy = simulation.copy_of(1);
        simulation.recover_unaided();

        let group = simulation.group_where(|nodes| nodes[0] == 1);
        simulation.starve(group, 2);
        assert!(simulation.takes_write(group, 0, 5 * SECOND));
        simulation.begin_absence(Absence::Down(3));
        assert!(simulation.roll_back(1, copy));
        simulation.network.filters.clear();
        simulation.run_for(3 * SECOND);
        simulation.trust_disks();
        assert!(!simulation.takes_write(group, 0, 15 * SECOND), "it did not wait");
        simulation.recover_unaided();
    }
}

/// If it did, an old copy could later pass for the incarnation after the shutdown fence.
#[test]
fn a_trusted_node_does_not_speak_behind_the_back_of_the_witness_of_its_parting() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let (_, group, witness) = simulation.part();
        simulation.begin_absence(Absence::partition(&[witness], simulation.nodes()));
        simulation.end_absence(&Absence::Down(DEAD));
        simulation.start(STOPPED);
        simulation.run_for(3 * SECOND);
        simulation.trust_disks();
        assert!(!simulation.run_until(15 * SECOND, |it| it.speaks(STOPPED, group)), "seed {seed}");
        simulation.recover_unaided();

        // The confirming peer has now met a later incarnation, so the shutdown fence stands in the
        // way no longer.
        simulation.restart_all_but(&[witness]);
        simulation.run_for(3 * SECOND);
        simulation.trust_disks();
        simulation.demand_writes_within(5);
        simulation.recover_unaided();
    }
}
