//! Two copies are each wrong in their own way, and would come to the same answer.

use super::{account_in, market_with, on, transfer};
use crate::{
    event_queue::SECOND, payments::whole, simulation::Simulation, staged::SEEDS, world::Damage,
};
use quillmark_ledger::{Flaw, entry_key};
use quillmark_model::section;
use quillmark_proto::{Op, reply::Outcome};

/// Group 1 has a balance of -7. One of its copies finds none, and another a large one.
fn market_with_two_wrong_balances(seed: u64) -> Simulation {
    let mut simulation = market_with(seed, &[Damage::Store(Flaw::Cache)]);
    simulation.ask(transfer(1, 2, 7, None));
    simulation.run_for(5 * SECOND);
    let mut key = entry_key(&account_in(1), b"balance");
    key[0] = section::NUMBERS;
    let mut nodes = simulation.nodes_of(1);
    nodes.rotate_left(seed as usize % 3);
    for (node, value) in nodes.into_iter().zip([None, Some("1000".into())]) {
        simulation.impose(node, 1, Some(Flaw::Cache), (key.clone(), value));
    }
    simulation
}

#[test]
fn two_copies_with_different_damage_do_not_agree_on_a_vote() {
    for (seed, is_home) in (0..SEEDS).zip([true, false].into_iter().cycle()) {
        let mut simulation = market_with_two_wrong_balances(seed);
        let mut legs =
            vec![on(0, Op::add("balance", 8, None)), on(1, Op::add("balance", -8, Some(-10)))];
        legs.rotate_left(is_home.into());
        let payment = simulation.ask(whole(legs, ""));
        let outcome = simulation.outcome_within(4 * SECOND, payment);
        assert!(matches!(outcome, Outcome::Aborted(_)), "seed {seed}: {outcome:?}");
        simulation.demand_balanced_books();
    }
}
