//! A second process starts on a copy of a disk, while the first is only paused.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{BootId, NodeId};

impl Simulation {
    /// Clones `node`, lets the clone recover, and returns the boot of the original.
    fn supersede(&mut self, node: NodeId) -> BootId {
        let (original, copy) = (self.process(node).boot, self.copy_of(node));
        assert!(self.start_twin(node, copy));
        self.await_state("the clone speaks", |it| it.speaks(node, 0));
        self.run_for(SECOND);
        original
    }

    fn has_exited(&self, node: NodeId, boot: BootId) -> bool {
        self.running(node).is_none_or(|process| process.boot != boot)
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
        let cut = Absence::partition(&[1], [3].into_iter());
        simulation.begin_absence(cut.clone());
        simulation.halt(2);
        simulation.run_for(SECOND);
        simulation.swap_twins();
        simulation.network.filters.clear();
        simulation.starve(0, 2);
        simulation.start(2);
        let is_admitted = |it: &Simulation| it.running(2).unwrap().gate.admits(1, original);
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
        let (original, copy) = (simulation.process(1).boot, simulation.copy_of(1));
        simulation.begin_absence(Absence::partition(&[1], [2].into_iter()));
        assert!(simulation.start_twin(1, copy));
        simulation.run_for(200 * MILLISECOND);
        assert!(!simulation.process(2).gate.admits(1, original));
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
