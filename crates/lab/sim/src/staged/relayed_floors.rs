//! A node restarts beside a cut link, and needs the peer log positions of its other end.

use super::{
    SEEDS,
    partings::{DEAD, STOPPED},
};
use crate::{event_queue::SECOND, lulls::Stop, simulation::Simulation, world::Absence};

#[test]
fn every_group_serves_after_both_ends_of_a_cut_link_have_restarted() {
    for (seed, nodes) in (0..SEEDS).zip([3, 4, 7].into_iter().cycle()) {
        let mut simulation = Simulation::calm(seed, nodes, 12);
        simulation.cut_for_good([1, 2]);
        for node in [1, 2, 3, 1] {
            simulation.restart_alone(node, if seed % 2 == 0 { Stop::Kill } else { Stop::Clean });
            simulation.demand_full_service(10 * SECOND);
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_member_that_answers_a_clone_through_another_node_has_shut_the_original_out_for_good() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        let cut = Absence::partition(&[1], [2].into_iter());
        simulation.cut_for_good([1, 2]);
        let (original, copy) = (simulation.process(1).incarnation, simulation.copy_of(1));
        assert!(simulation.start_twin(1, copy));
        simulation.await_state("the clone speaks", |it| it.speaks(1, 0));
        // Nobody can remind node 2 of the clone.
        simulation.begin_absence(Absence::partition(&[1, 2], [3].into_iter()));
        simulation.halt(2);
        simulation.run_for(SECOND);
        simulation.swap_twins();
        simulation.end_absence(&cut);
        simulation.start(2);
        let is_admitted = |it: &Simulation| it.running(2).unwrap().frame_filter.admits(1, original);
        assert!(!simulation.run_until(3 * SECOND, is_admitted), "seed {seed}");
        simulation.delete_twin();
        simulation.recover_unaided();
    }
}

#[test]
fn a_witness_that_has_answered_a_later_boot_through_another_node_says_nothing_of_the_parting() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let (copy, group, witness) = simulation.part();
        let cut = Absence::partition(&[STOPPED], [witness].into_iter());
        simulation.begin_absence(cut.clone());
        simulation.end_absence(&Absence::Down(DEAD));
        simulation.start(STOPPED);
        simulation.await_state("it speaks", |it| it.speaks(STOPPED, group));
        simulation.run_for(10 * SECOND);
        simulation.halt(STOPPED);
        simulation.begin_absence(Absence::Down(DEAD));
        simulation.run_for(SECOND);
        simulation.end_absence(&cut);
        assert!(simulation.roll_back(STOPPED, copy));
        simulation.start(STOPPED);
        assert!(!simulation.run_until(15 * SECOND, |it| it.speaks(STOPPED, group)), "seed {seed}");
        simulation.recover_unaided();
    }
}
