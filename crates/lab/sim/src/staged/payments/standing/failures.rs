//! Holders and neighbours that fail, and payments that are late or of unknown outcome.

use super::{FAR_FUTURE, PAYMENTS, is_deposit, on, sale, transfer};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_ledger::{Answer, Step};
use quillmark_model::{Body, NodeId};
use quillmark_placement::Command;
use quillmark_proto::Op;
use std::{collections::BTreeSet, time::Duration};

const BY_NEIGHBOUR: &str = "standing: payers named by a neighbour";
const RECOVERED: &str = "standing: credits found by a recovery";

impl Simulation {
    fn neighbour_of(&self, holder: NodeId) -> NodeId {
        holder % self.machines.len() as NodeId + 1
    }
}

#[test]
fn the_credits_of_a_holder_that_dies_are_recovered_within_two_seconds() {
    for has_neighbour in [true, false] {
        let mut simulation = sale(|it| it.has_neighbour = has_neighbour);
        let (holder, payers) = simulation.far_payers();
        simulation.open_prepares(&payers);
        simulation.withhold_deposits_of(holder);
        payers.into_iter().for_each(|payer| simulation.pay_under_prepare(payer, 7));
        simulation.begin_absence(Absence::Down(holder));
        assert_eq!(simulation.shops_balance_within(2 * SECOND), 16);
        assert_eq!(simulation.counts.get(BY_NEIGHBOUR), u64::from(has_neighbour));
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_neighbour_remembers_a_payer_until_its_credit_is_deposited() {
    let mut simulation = sale(|it| it.period = Duration::from_millis(60));
    let (holder, [payer, other]) = simulation.far_payers();
    simulation.open_prepares(&[payer, other]);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 7);
    for _ in 0..12 {
        simulation.pay_under_prepare(other, 1);
        simulation.run_for(20 * MILLISECOND);
    }
    simulation.begin_absence(Absence::Down(holder));
    assert_eq!(simulation.shops_balance_within(2 * SECOND), 21);
    simulation.demand_balanced_books();
}

#[test]
fn a_neighbour_that_has_restarted_leaves_the_recovery_to_a_sweep() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 7);
    let neighbour = simulation.neighbour_of(holder);
    simulation.halt(neighbour);
    simulation.start(neighbour);
    assert_eq!(simulation.shops_balance_within(10 * SECOND), 8);
    assert_eq!(simulation.counts.get(RECOVERED), 1);
    simulation.demand_balanced_books();
}

#[test]
fn after_a_power_cut_a_sweep_collects_only_from_the_groups_that_have_changed() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, other]) = simulation.far_payers();
    simulation.open_prepares(&[payer, other]);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 7);
    simulation.nodes().for_each(|node| simulation.halt(node));
    simulation.run_for(2 * SECOND);
    let (sender, collected) = std::sync::mpsc::channel();
    simulation.network.filters.push(Box::new(move |_, _, packet| {
        if let Packet::Step(_, group, step) = packet
            && let Some(Step::Collect(_)) = Step::of(step)
        {
            _ = sender.send(*group);
        }
        false
    }));
    // As the first write of any client would.
    let write_time = (crate::world::EPOCH + simulation.event_queue.now()) * 1_000;
    for node in simulation.nodes() {
        simulation.start(node);
        simulation.process(node).budget.clock.observe(write_time);
    }
    assert_eq!(simulation.shops_balance_within(10 * SECOND), 9);
    assert_eq!(BTreeSet::from_iter(collected.try_iter()), [payer].into());
    simulation.demand_balanced_books();
}

#[test]
fn a_sweep_passes_over_the_groups_that_have_been_written_to_only_since_the_power_cut() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, other]) = simulation.far_payers();
    simulation.open_prepares(&[payer, other]);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 7);
    simulation.nodes().for_each(|node| simulation.halt(node));
    simulation.run_for(2 * SECOND);
    let seals = simulation.capture(
        |it| matches!(it, Packet::Step(.., step) if matches!(Step::of(step), Some(Step::Seal(_)))),
    );
    let (sender, collected) = std::sync::mpsc::channel();
    simulation.network.filters.push(Box::new(move |_, _, packet| {
        if let Packet::Step(_, group, step) = packet
            && let Some(Step::Collect(_)) = Step::of(step)
        {
            _ = sender.send(*group);
        }
        false
    }));
    simulation.nodes().for_each(|node| simulation.start(node));
    for group in [payer, other, payer, other] {
        let write = simulation.order(on(group, Op::put("note", "1")), 10 * SECOND, 0);
        simulation.outcome_within(10 * SECOND, write);
    }
    simulation.release(seals);
    assert_eq!(simulation.shops_balance_within(10 * SECOND), 9);
    assert_eq!(BTreeSet::from_iter(collected.try_iter()), [payer].into());
    simulation.demand_balanced_books();
}

#[test]
fn payments_go_on_under_other_prepares_once_the_neighbour_has_stopped() {
    let mut simulation = sale(|_| {});
    let (holder, payers) = simulation.far_payers();
    let neighbour = simulation.neighbour_of(holder);
    simulation.open_prepares(&payers);
    simulation.network.filters.push(Box::new(move |_, to, packet| {
        to == neighbour
            && matches!(packet, Packet::Message(_, it) if matches!(it.body, Body::Announce(_)))
    }));
    simulation.pay(payers[0], 7);
    simulation.run_for(40 * MILLISECOND);
    simulation.pay_under_prepare(payers[1], 7);
    simulation.demand_balanced_books();
}

#[test]
fn a_sweep_finds_a_payer_whose_group_has_left_the_holder() {
    let mut simulation = sale(|it| it.has_neighbour = false);
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    simulation.withhold_deposits_of(holder);
    simulation.withhold_steps(|_, it| matches!(it, Step::Collect(_)));
    simulation.pay_under_prepare(payer, 7);
    let to = simulation.nodes().find(|it| !simulation.nodes_of(payer).contains(it)).unwrap();
    simulation
        .command_at(to, Command::Move { groups: vec![payer], from: holder, to, move_id: None });
    simulation.await_state("it has moved", |it| it.latest_membership(holder, payer).is_none());
    simulation.network.filters.pop();
    simulation.begin_absence(Absence::Down(holder));
    assert_eq!(simulation.shops_balance_within(5 * SECOND), 8);
    simulation.demand_balanced_books();
}

#[test]
fn a_payment_that_commits_late_is_credited_once_though_its_outcome_was_unknown_and_it_is_resent() {
    for patience in [50 * MILLISECOND, 5 * SECOND] {
        let mut simulation = sale(|_| {});
        let (holder, [payer, other]) = simulation.far_payers();
        simulation.open_prepares(&[payer, other]);
        let appends = simulation.capture(move |packet| {
            matches!(packet, Packet::Message(_, it) if it.group == payer && matches!(it.body, Body::Append { .. }))
        });
        let payment = simulation.begin_order(transfer(payer, 0, 7, None), patience);
        (0..2).for_each(|_| simulation.deliver_payment(payment, 0, holder));
        simulation.pay_under_prepare(other, 10);
        simulation.run_for(150 * MILLISECOND);
        simulation.release(appends);
        assert_eq!(simulation.shops_balance_within(SECOND), 19);
        let is_unknown =
            simulation.counts.get("standing: credits found after an unknown outcome") > 0;
        assert_eq!((is_unknown, simulation.counts.get(RECOVERED)), (patience < SECOND, 0));
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_deposit_that_comes_twice_credits_once() {
    let mut simulation = sale(|_| {});
    let (_, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    simulation.pay_under_prepare(payer, 7);
    for _ in 0..4 {
        let deposits = simulation.capture(is_deposit);
        simulation.run_for(15 * MILLISECOND);
        let packets = Vec::from_iter({ deposits }.try_iter());
        for (from, to, packet) in packets {
            (0..2).for_each(|_| simulation.arrive(from, to, packet.clone()));
        }
    }
    assert_eq!(simulation.shops_balance_within(SECOND), 8);
    simulation.demand_balanced_books();
}

/// Ledger time stands still, and no heartbeat spreads it. So only the recovery itself can make that payment late.
#[test]
fn a_payment_that_is_proposed_just_after_a_recovery_has_looked_for_it_has_no_effect() {
    for sweeps in [false, true] {
        let mut simulation = sale(|it| it.patience = Duration::from_secs(5));
        simulation.nodes().for_each(|node| simulation.push_ledger_time(node, FAR_FUTURE));
        let (holder, [payer, other]) = simulation.far_payers();
        // If the neighbour names no group, then only its own answer tells the holder the time.
        simulation.open_prepares(&[payer]);
        if sweeps {
            simulation.open_prepares(&[other]);
            simulation.pay_under_prepare(other, 1);
        }
        simulation.run_for(100 * MILLISECOND);
        simulation.withhold_steps(|_, it| matches!(it, Step::Deposit(_)));
        simulation.withhold_steps(move |_, it| sweeps && matches!(it, Step::ListPayers { .. }));
        let announcement = simulation.capture(|packet| {
            matches!(packet, Packet::Message(_, it) if matches!(it.body, Body::Announce(_)))
        });
        let payment = simulation.ask(transfer(payer, 0, 7, None));
        simulation.await_state("the recovery has all that it wants", |it| {
            let sealed = it.payments.calls.values().filter_map(|call| Step::of(&call.step));
            sealed.into_iter().any(|step| matches!(step, Step::Deposit(it) if it.is_last))
        });
        let before = simulation.check_books().get(PAYMENTS);
        simulation.release(announcement);
        simulation.outcome_within(SECOND, payment);
        assert_eq!(simulation.check_books().get(PAYMENTS), before);
        simulation.network.filters.clear();
        simulation.withhold_deposits_of(holder);
        assert_eq!(simulation.shops_balance_within(5 * SECOND), if sweeps { 10 } else { 8 });
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_holder_that_returns_amid_a_recovery_gets_no_renewal() {
    let mut simulation = sale(|it| it.has_neighbour = false);
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let deposits = simulation.capture(is_deposit);
    let collected = simulation.capture(|packet| {
        matches!(packet, Packet::Stepped(_, it) if matches!(Answer::of(it), Some(Answer::Credits(..))))
    });
    simulation.run_for(1_300 * MILLISECOND);
    simulation.release(deposits);
    simulation.run_for(5 * MILLISECOND);
    simulation.withhold_deposits_of(holder);
    simulation.pay(payer, 7);
    simulation.release(collected);
    assert_eq!(simulation.shops_balance_within(5 * SECOND), 8);
    simulation.demand_balanced_books();
}
