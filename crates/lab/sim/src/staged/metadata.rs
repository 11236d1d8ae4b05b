//! The metadata group loses two disks while its members change, and a log that lags is restarted.

use super::SEEDS;
use crate::{event_queue::SECOND, lulls::MARK_TIMEOUT, simulation::Simulation, world::Absence};
use quillmark_forced_recovery::Recovery;
use quillmark_model::{METADATA_GROUP, Membership};
use quillmark_placement::Change;

#[test]
fn a_restarted_newcomer_votes_in_a_metadata_group_that_has_a_majority() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 1);
        assert_eq!(simulation.nodes_of(METADATA_GROUP), [1, 2, 3]);
        simulation.stop_before(METADATA_GROUP, 4, |it| !it.outgoing.is_empty());
        simulation.lose(&[3]);
        simulation.declare_graves();
        simulation.await_state("node 4 has taken its place", |it| {
            it.latest_map().replica_on(METADATA_GROUP, 3).is_none()
        });
        simulation.run_for(5 * SECOND);
        simulation.lose(&[2]);
        simulation.crash(4);
        simulation.network.filters.clear();
        simulation.start(4);
        simulation.run_for(SECOND);
        simulation.declare_graves();
        let token = simulation.command_at(1, Change::PauseRebalancer(true).into());
        let is_edited = simulation.run_until(30 * SECOND, |it| it.accepted.contains(&token));
        assert!(is_edited, "the map cannot be edited");
    }
}

/// By their own logs, the copy and the member that was being replaced are still a majority.
#[test]
fn an_old_copy_of_a_revived_metadata_replica_elects_nobody_with_a_member_that_lags() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 1);
        let copy = simulation.copy_of(1);
        simulation.starve(METADATA_GROUP, 3);
        simulation
            .nodes()
            .for_each(|it| simulation.stop_before(METADATA_GROUP, it, |it| it.sealed));
        let down = Absence::Down(3);
        simulation.begin_absence(down.clone());
        simulation.await_state("node 4 has the vote of node 3", |it| {
            let is_left = |it: Membership| it.sealed && it.epoch > 1;
            it.latest_membership(1, METADATA_GROUP).is_some_and(is_left)
        });
        simulation.lose(&[2, 4]);
        simulation.network.filters.clear();
        simulation.starve(METADATA_GROUP, 3);
        simulation.end_absence(&down);
        assert!(simulation.run_recover().is_ok());

        simulation.begin_absence(Absence::partition(&[3], simulation.nodes()));
        simulation.run_for(SECOND);
        simulation.accidents.retain(|_| false);
        assert!(simulation.roll_back(1, copy));
        simulation.absences.clone().iter().for_each(|it| simulation.end_absence(it));
        simulation.network.filters.clear();
        simulation.start(1);
        simulation.run_for(30 * SECOND);
        assert!(!simulation.speaks(1, METADATA_GROUP), "the copy speaks");
    }
}

/// Node 4 has the vote of node 3 but is still starved of its copy, and the leader is lost.
fn with_an_empty_voter(seed: u64) -> Simulation {
    let mut simulation = Simulation::calm(seed, 5, 10);
    simulation.begin_absence(Absence::Down(5));
    simulation.run_for(MARK_TIMEOUT);
    simulation.starve(METADATA_GROUP, 4);
    simulation.end_absence(&Absence::Down(5));
    simulation.await_state("node 4 has heard that the group grows", |it| {
        let view = it.running(4).and_then(|process| process.view.as_ref());
        view.is_some_and(|view| view.map().metadata().wanted.len() == 5)
    });
    simulation.begin_absence(Absence::Down(3));
    simulation.crash(4);
    simulation.run_for(MARK_TIMEOUT);
    simulation.lose(&[1]);
    assert!(simulation.latest_map().replica_on(METADATA_GROUP, 3).is_none());
    assert!(simulation.log_of(4, METADATA_GROUP).is_none(), "it has its copy");
    simulation
}

#[test]
fn the_metadata_group_survives_one_loss_just_after_it_has_promoted_a_silent_newcomer() {
    for seed in 0..SEEDS {
        let mut simulation = with_an_empty_voter(seed);
        simulation.network.filters.clear();
        simulation.end_absence(&Absence::Down(3));
        simulation.run_for(SECOND);
        simulation.declare_graves();
        let token = simulation.command_at(2, Change::PauseRebalancer(true).into());
        let is_edited = simulation.run_until(30 * SECOND, |it| it.accepted.contains(&token));
        assert!(is_edited, "the map cannot be edited");
    }
}

/// Nothing changes once the copy can pass, so only the candidate's own attempts can bring it.
#[test]
fn recover_ends_though_the_first_copies_for_an_empty_voter_are_lost() {
    for seed in 0..SEEDS {
        let mut simulation = with_an_empty_voter(seed);
        simulation.end_absence(&Absence::Down(3));
        simulation.run_for(SECOND);
        simulation.declare_graves();
        simulation.run_for(60 * SECOND);
        simulation.network.filters.clear();
        simulation.await_state("it has a copy", |it| it.log_of(4, METADATA_GROUP).is_some());
        assert!(simulation.run_recover().is_ok());
        simulation.replace_victims(100);
        simulation.recover_unaided();
    }
}

/// Its log names a living majority, and the map lists only one destroyed disk, or none.
#[test]
fn recover_calls_the_map_current_for_a_metadata_replica_from_before_a_leap() {
    for (seed, lost) in (0..SEEDS).flat_map(|seed| [(seed, &[2][..]), (seed, &[])]) {
        let mut simulation = Simulation::calm(seed, 4, 1);
        assert_eq!(simulation.nodes_of(METADATA_GROUP), [1, 2, 3]);
        let copy = simulation.copy_of(1);
        simulation.add_machine();
        let has_five = |it: &Simulation| {
            let metadata = it.latest_map().metadata();
            metadata.wanted.len() == 5 && metadata.moving.is_none()
        };
        simulation.await_state("the group has grown", has_five);
        simulation.lose(&[2, 4, 5]);
        assert!(simulation.run_recover().is_ok());
        simulation.replace_victims(100);
        simulation.recover_unaided();
        simulation.await_state("it has grown again", has_five);

        simulation.withhold(METADATA_GROUP, |_| true);
        simulation.accidents.retain(|_| false);
        assert!(simulation.roll_back(1, copy));
        simulation.start(1);
        simulation.lose(lost);
        simulation.run_for(SECOND);
        simulation.declare_graves();
        simulation.run_for(5 * SECOND);
        assert!(!simulation.speaks(1, METADATA_GROUP), "the copy speaks");
        let mut recovery = Recovery::default();
        for _ in 0..20 {
            simulation.take_step(&mut recovery);
            simulation.run_for(SECOND);
        }
        assert!(simulation.speaks(1, METADATA_GROUP), "nobody calls its map current");
    }
}
