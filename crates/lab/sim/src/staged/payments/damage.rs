//! Wrong values that a payment reads, and that no reply shows.

use super::{account_in, market_with, on, transfer};
use crate::{
    event_queue::SECOND, payments::whole, simulation::Simulation, staged::SEEDS, world::Damage,
};
use quillmark_ledger::{Flaw, Step, entry_key};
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
    let leader = nodes[0];
    nodes.rotate_left(seed as usize % 3);
    // A sound follower would have the leader draft again, if its state hash came first.
    let sound = nodes[2];
    simulation.withhold(1, move |it| it.from.node() == sound && sound != leader);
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

#[test]
fn a_post_that_changes_nothing_does_not_store_what_a_cache_gave_it_that_went_bad_after_its_vote() {
    let mut simulation = market_with(0, &[Damage::Store(Flaw::Cache)]);
    let leader = simulation.nodes_of(0)[0];
    let home = simulation.group_where(|nodes| nodes[0] != leader);
    // Behind a change that has not settled, history does not store the value either.
    simulation.withhold_steps(move |from, it| from == leader && matches!(it, Step::Decide(..)));
    simulation.ask(transfer(0, 1, 7, None));
    simulation.ask(whole(vec![on(0, Op::add("count", 1, None))], ""));
    simulation.run_for(SECOND / 20);
    simulation.withhold_steps(|_, it| matches!(it, Step::Resolve(..)));
    let post =
        simulation.ask(whole([home, 0].map(|it| on(it, Op::add("count", 0, None))).into(), ""));
    simulation.outcome_within(SECOND, post);
    let mut key = entry_key(&account_in(0), b"count");
    key[0] = section::NUMBERS;
    simulation.impose(leader, 0, Some(Flaw::Cache), (key, Some("100".into())));
    simulation.network.filters.pop();
    simulation.run_for(2 * SECOND);
    simulation.demand_balanced_books();
}
