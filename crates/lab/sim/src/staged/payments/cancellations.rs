//! Requests whose calls are cancelled while they wait, wherever that is.

use super::{market, market_where, on, transfer};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    oracle::AttemptId,
    payments::{CANCELLED, whole},
    simulation::Simulation,
};
use quillmark_ledger::Step;
use quillmark_proto::{Leg, Op};
use quillmark_transactions::{LastAgentPolicy, TransactionCoordinator};

/// `stage` must hold `request` up for a while. It then runs, unless its call is cancelled meanwhile.
fn demand_that_cancelling_stops(request: Leg, stage: impl Fn() -> Simulation) {
    for is_cancelled in [false, true] {
        CANCELLED.set(None);
        let mut simulation = stage();
        let ticket = AttemptId::MAX - simulation.payments.issued - 1;
        let number = simulation.ask(request.clone());
        simulation.run_for(5 * MILLISECOND);
        assert!(simulation.payments.tickets.contains_key(&ticket), "{request:?} does not wait");
        CANCELLED.set(is_cancelled.then_some(ticket));
        simulation.network.filters.clear();
        simulation.run_for(4 * SECOND);
        assert_eq!(simulation.oracle.books.reply(number).is_none(), is_cancelled, "{request:?}");
        // The books demand that what was refused has not run.
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_payment_that_is_cancelled_in_the_replicas_queue_is_not_started() {
    for request in [transfer(0, 1, 7, None), whole(vec![on(0, Op::add("count", 1, None))], "")] {
        demand_that_cancelling_stops(request, || {
            let mut simulation = market_where(0, |it| it.limits.hot_bytes_per_second = 2_000_000);
            for _ in 0..12 {
                simulation.ask(on(0, Op::put("note", vec![b'x'; 60 << 10])));
            }
            simulation.run_for(MILLISECOND);
            simulation
        });
    }
}

#[test]
fn a_payment_that_is_cancelled_at_the_gate_is_not_proposed_again() {
    let notes = |other| whole([0, other].map(|it| on(it, Op::put("note", "1"))).into(), "");
    demand_that_cancelling_stops(notes(1), || {
        let mut simulation = market(0);
        simulation.withhold_steps(|_, step| matches!(step, Step::Decide(..)));
        let obstacle = simulation.begin_order(notes(2), 8 * SECOND);
        simulation.deliver_payment(obstacle, 0, simulation.nodes_of(0)[0]);
        simulation.run_for(90 * MILLISECOND);
        simulation
    });
}

#[test]
fn a_payment_that_is_cancelled_before_its_home_is_asked_is_not_started() {
    demand_that_cancelling_stops(transfer(0, 1, 7, None), || {
        let mut simulation = market(0);
        let coordinator = simulation.nodes_of(0)[0];
        simulation.process(coordinator).coordinator.coordinator =
            TransactionCoordinator::new(1, LastAgentPolicy { tasks: 0, sharers: 0 });
        simulation.withhold_steps(|_, step| matches!(step, Step::Prepare(..)));
        simulation
    });
}
