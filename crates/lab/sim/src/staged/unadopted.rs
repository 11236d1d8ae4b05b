//! Damage to a group that has no sums yet, so that no proof can tell which copy is right.

use super::SEEDS;
use crate::{
    event_queue::SECOND, lulls::SERVICE_TIMEOUT, scenario::Scenario, simulation::Simulation,
    world::Absence,
};
use quillmark_ledger::Flaw;
use quillmark_model::{Body, section};

#[test]
fn a_leader_that_makes_way_first_gives_its_follower_the_log_with_which_to_win() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::unadopted(seed, |_| {});
        assert!(simulation.takes_write(0, 0, 5 * SECOND));
        let [leader, follower, third] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.starve(0, third);
        simulation.spoil(leader, section::NUMBERS, None, Some("555"));
        simulation.begin_write(0, leader);
        simulation.run_for(10 * SECOND);
        simulation.starve(0, follower);
        simulation.begin_write(0, leader);
        simulation.begin_absence(Absence::Cut(vec![(leader, third), (third, leader)]));
        simulation.await_state("it has made way", |it| !it.describe_copy(leader, 0).unwrap().leads);
        simulation.network.filters.clear();
        simulation
            .withhold(0, move |it| it.from.node() == third && matches!(it.body, Body::Vote { .. }));
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT), "seed {seed}");
    }
}

#[test]
fn one_wrong_read_does_not_give_an_accepted_copy_wrong_sums() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::unadopted(seed, |_| {});
        assert!(simulation.takes_write(0, 0, 5 * SECOND));
        simulation.run_for(SECOND);
        let [leader, one, other] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.spoil(one, section::NUMBERS, None, Some("555"));
        simulation.spoil(other, section::NUMBERS, None, Some("556"));
        simulation.spoil(leader, section::NUMBERS, Some(Flaw::OneRead), Some("557"));
        simulation.accept_sound_copy(leader, 0);
        simulation.run_for(SECOND);
        simulation.accept_sound_copy(leader, 0);
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT), "seed {seed}");
        simulation.recover_unaided();
    }
}

/// The oracle fails any copy that has inherited the damage.
#[test]
fn a_damaged_copy_that_no_other_can_be_compared_with_is_not_passed_on() {
    for seed in 0..SEEDS {
        let adjust = |it: &mut Scenario| (it.limits.group_log_bytes, it.spool_bytes) = (0, 0);
        let mut simulation = Simulation::unadopted(seed, adjust);
        let [leader, lost, laggard] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.withhold(0, move |it| it.to.node() == laggard);
        simulation.starve(0, laggard);
        simulation.begin_absence(Absence::Cut(vec![(leader, laggard), (laggard, leader)]));
        assert!((0..20).all(|_| simulation.takes_write(0, 0, 5 * SECOND)));
        simulation.run_for(SECOND);
        simulation.lose(&[lost]);
        assert!(!simulation.describe_copy(leader, 0).unwrap().is_adopted);
        simulation.spoil(leader, section::NUMBERS, None, Some("555"));
        simulation.network.filters.clear();
        simulation.await_calm();
        simulation.run_for(5 * SECOND);
        simulation.declare_graves();
        simulation.run_for(20 * SECOND);
        assert!(simulation.counts.get("unadopted copies: held back as the last") > 0);
        assert!(simulation.is_sound(0, simulation.latest_map().replica_on(0, laggard).unwrap()));
    }
}

#[test]
fn the_cut_of_a_group_that_is_not_adopted_exceeds_its_sums_by_just_what_it_has_inherited() {
    let mut simulation = Simulation::unadopted(0, |_| {});
    assert!(simulation.takes_write(0, 0, 5 * SECOND));
    assert!(!simulation.describe_copy(1, 0).unwrap().is_adopted);
    simulation.oracle.check_audit(&[], 1, &mut simulation.counts);
}

#[test]
fn a_head_that_is_damaged_before_it_has_a_receipt_is_outvoted() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::unadopted(seed, |_| {});
        let victim = simulation.nodes_of(0)[seed as usize % 3];
        simulation.withhold(0, |_| true);
        simulation.await_state("it has a copy", |it| {
            it.describe_copy(victim, 0).is_some_and(|it| it.index > 0)
        });
        simulation.run_for(SECOND);
        assert!(!simulation.describe_copy(victim, 0).unwrap().has_receipt);
        // Its version.
        simulation.restart_with_head(victim, |summary| summary[1] ^= 4);
        simulation.network.filters.clear();
        assert!((0..3).all(|_| simulation.takes_write(0, 0, 10 * SECOND)));
        simulation.recover_unaided();
    }
}
