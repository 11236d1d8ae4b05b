//! Payments to the shop, which has standing prepares, and to a merchant that has none.

use super::{GROUPS, on, sale};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    payments::whole,
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_ledger::Step;
use quillmark_model::{Body, GroupId};
use quillmark_proto::{Leg, Op, reply::Outcome};
use std::time::Duration;

const MIXED: &str = "standing: payments with intents";

/// A leg with a floor is never under a standing prepare.
fn with_fee(payer: GroupId, merchant: GroupId, floor: i64) -> Leg {
    let legs = [(payer, -10, None), (merchant, 9, Some(floor)), (0, 1, None)];
    whole(
        legs.map(|(group, amount, floor)| on(group, Op::add("balance", amount, floor))).into(),
        "",
    )
}

/// With a payer whose node has a prepare for the shop, and a merchant that another node leads.
fn market() -> (Simulation, GroupId, GroupId) {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let merchant = (1..GROUPS).find(|&it| simulation.nodes_of(it)[0] != holder).unwrap();
    (simulation, payer, merchant)
}

#[test]
fn a_payment_to_a_warm_merchant_takes_one_entry_of_its_payer_and_no_vote_of_the_shop() {
    let (mut simulation, payer, merchant) = market();
    let before = simulation.check_books().get("steps: commits");
    for _ in 0..5 {
        let payment = simulation.ask(with_fee(payer, merchant, 0));
        assert!(matches!(simulation.outcome_within(50 * MILLISECOND, payment), Outcome::Done(_)));
    }
    let counts = simulation.check_books();
    assert_eq!((counts.get(MIXED), counts.get("steps: commits")), (5, before));
    simulation.demand_balanced_books();
}

#[test]
fn a_failure_at_the_merchant_pays_no_fee() {
    let (mut simulation, payer, merchant) = market();
    let payment = simulation.ask(with_fee(payer, merchant, 100));
    assert!(matches!(simulation.outcome_within(SECOND, payment), Outcome::Aborted(_)));
    simulation.demand_balanced_books();
}

#[test]
fn the_shop_is_asked_after_all_if_its_prepare_ends_before_the_merchant_has_voted() {
    let (mut simulation, payer, merchant) = market();
    let prepares = simulation.capture_steps(|it| matches!(it, Step::Prepare(..) | Step::Open(..)));
    let payment = simulation.ask(with_fee(payer, merchant, 0));
    let write = simulation.ask(on(0, Op::add("balance", 0, None)));
    simulation.outcome_within(90 * MILLISECOND, write);
    simulation.withhold_steps(|_, it| matches!(it, Step::Open(..)));
    let is_vote = |it: &(_, _, _)| matches!(&it.2, Packet::Step(_, group, _) if *group == merchant);
    for (from, to, packet) in Vec::from_iter({ prepares }.try_iter().filter(is_vote)) {
        simulation.arrive(from, to, packet);
    }
    assert!(matches!(simulation.outcome_within(SECOND, payment), Outcome::Done(_)));
    let counts = simulation.check_books();
    assert_eq!((counts.get(MIXED), counts.get("steps: conclusions")), (0, 1));
    simulation.network.filters.clear();
    simulation.demand_balanced_books();
}

#[test]
fn a_payment_does_not_commit_once_an_inquiry_has_ended_the_merchants_intent() {
    let mut simulation = sale(|it| it.patience = Duration::from_secs(1));
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let merchant = (1..GROUPS).find(|&it| simulation.nodes_of(it)[0] != holder).unwrap();
    let announcements = simulation
        .capture(|it| matches!(it, Packet::Message(_, it) if matches!(it.body, Body::Announce(_))));
    let payment = simulation.ask(with_fee(payer, merchant, 0));
    // The merchant's leader asks the home, which bars the attempt once its vote is overdue.
    simulation.run_for(900 * MILLISECOND);
    assert!(!simulation.oracle.has_unfinished(merchant));
    simulation.release(announcements);
    simulation.outcome_within(SECOND, payment);
    assert_eq!(simulation.check_books().get(MIXED), 0);
    simulation.demand_balanced_books();
}

#[test]
fn the_merchant_is_credited_though_the_coordinator_dies_after_answering() {
    let (mut simulation, payer, merchant) = market();
    let holder = simulation.nodes_of(payer)[0];
    simulation.withhold_steps(move |from, it| {
        from == holder && matches!(it, Step::Resolve(..) | Step::Deposit(_))
    });
    let payment = simulation.ask(with_fee(payer, merchant, 0));
    simulation.outcome_within(50 * MILLISECOND, payment);
    assert_eq!(simulation.check_books().get(MIXED), 1);
    simulation.begin_absence(Absence::Down(holder));
    assert_eq!(simulation.shops_balance_within(5 * SECOND), 2);
    simulation.network.filters.clear();
    simulation.demand_balanced_books();
}
