//! What only a state hash can show, and state hashes that are lost.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    oracle::Deposit,
    simulation::Simulation,
};
use quillmark_ledger::Flaw;
use quillmark_model::{Body, section};

/// An aborted write that has no id stores nothing, so the copies differ in their replies alone.
#[test]
fn an_aborted_write_without_an_id_is_not_told_a_balance_from_a_bad_cache() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        let leader = simulation.nodes_of(0)[0];
        simulation.spoil(leader, section::NUMBERS, Some(Flaw::Cache), Some("101"));
        let overdraft = Deposit { amount: -1_000, padding: 0, has_id: false };
        let write = simulation.begin_operation(0, Some(overdraft), 5 * SECOND);
        simulation.attempt(write, leader);
        assert!(simulation.run_until(5 * SECOND, |it| it.oracle.history.is_complete(write)));
        simulation.recover_unaided();
    }
}

#[test]
fn a_write_is_answered_though_the_receipts_that_followed_its_acknowledgements_were_lost() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        let nodes = simulation.nodes_of(0);
        let until = simulation.event_queue.now() + 50 * MILLISECOND;
        nodes[1..].iter().for_each(|&node| simulation.machine(node).reads_hang_until = until);
        simulation.withhold(0, |it| it.body == Body::StateHash);
        let write = simulation.begin_write(0, nodes[0]);
        simulation.run_for(200 * MILLISECOND);
        assert!(!simulation.oracle.history.is_complete(write), "a receipt has got through");
        simulation.network.filters.clear();
        assert!(simulation.run_until(2 * SECOND, |it| it.oracle.history.is_complete(write)));
        simulation.recover_unaided();
    }
}

/// A checksum shows that a second copy has the same, and not that its node still follows.
#[test]
fn a_leader_answers_no_read_on_checksums_alone() {
    let mut simulation = Simulation::calm(0, 3, 1);
    simulation.withhold(0, |it| matches!(it.body, Body::ReadIndexAck { .. }));
    let read = simulation.begin_operation(0, None, 10 * SECOND);
    simulation.attempt(read, simulation.nodes_of(0)[0]);
    assert!(!simulation.run_until(100 * MILLISECOND, |it| it.oracle.history.is_complete(read)));
    simulation.network.filters.clear();
    assert!(simulation.run_until(5 * SECOND, |it| it.oracle.history.is_complete(read)));
}
