//! A shop's or a payer's group is revived from a copy that lacks its last entries.

use super::{GROUPS, on, sale, transfer};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    payments::whole,
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_ledger::{Reconcile, Step};
use quillmark_model::{GroupId, NodeId};
use quillmark_placement::Command;
use quillmark_proto::Op;

impl Simulation {
    fn revive_without(&mut self, lost: &[NodeId]) {
        self.lose(lost);
        self.run_for(SECOND);
        self.network.filters.clear();
        self.recover_once();
        self.replace_and_repair();
        self.oracle.check_legs(GROUPS, &mut self.counts);
    }

    /// Without the payment to all accounts by which the repair was checked.
    fn revived_shops_balance(&mut self) -> i64 {
        self.shops_balance_within(5 * SECOND) + GROUPS as i64 - 1
    }
}

#[test]
fn a_revived_shop_gets_back_the_credits_of_the_deposits_renewals_and_payers_that_it_has_lost() {
    let mut simulation = sale(|_| {});
    let (nodes, (_, [payer, latecomer])) = (simulation.nodes_of(0), simulation.far_payers());
    simulation.open_prepares(&[payer]);
    simulation.starve(0, nodes[2]);
    simulation.open_prepares(&[latecomer]);
    for _ in 0..15 {
        simulation.pay_under_prepare(latecomer, 7);
        simulation.run_for(100 * MILLISECOND);
    }
    simulation.revive_without(&nodes[..2]);
    // The latecomer's first payment took the other path, and its leg is lost.
    assert_eq!(simulation.revived_shops_balance(), 1 + 15 * 7);
}

#[test]
fn a_payment_that_a_revived_payer_has_lost_before_its_deposit_is_lost_whole() {
    let mut simulation = sale(|_| {});
    let shops = simulation.nodes_of(0);
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    assert!(nodes[..2].iter().filter(|it| shops.contains(it)).count() < 2);
    simulation.open_prepares(&[payer]);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 10);
    simulation.run_for(20 * MILLISECOND);
    simulation.starve(payer, nodes[2]);
    simulation.pay_under_prepare(payer, 100);
    simulation.revive_without(&nodes[..2]);
    assert_eq!(simulation.revived_shops_balance(), 11);
}

#[test]
fn a_recovery_passes_over_a_payer_whose_only_living_replica_is_empty() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    let to = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
    simulation.open_prepares(&[payer]);
    simulation.starve(payer, to);
    simulation
        .command_at(to, Command::Move { groups: vec![payer], from: nodes[2], to, move_id: None });
    simulation.run_for(200 * MILLISECOND);
    simulation.withhold_deposits_of(holder);
    simulation.pay_under_prepare(payer, 7);
    simulation.lose(&nodes);
    simulation.run_for(SECOND);
    simulation.network.filters.clear();
    assert!(simulation.run_recover().is_err(), "the payer's group has a copy");
    assert!(simulation.nodes_of(payer).contains(&to) && simulation.log_of(to, payer).is_none());
    simulation.run_for(20 * SECOND);
    assert_eq!(simulation.shops_balance_within(5 * SECOND), 1);
}

/// The holder crashes with payments of 7 and 20 in its log alone, and its prepare is recovered without them.
/// Returns the payer's group, and the first of those payments.
fn strand_payments(simulation: &mut Simulation) -> (GroupId, usize) {
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    simulation.open_prepares(&[payer]);
    nodes[1..].iter().for_each(|&node| simulation.starve(payer, node));
    let payments = [7, 20].map(|amount| {
        let payment = simulation.begin_order(transfer(payer, 0, amount, None), 50 * SECOND);
        simulation.deliver_payment(payment, 0, holder);
        simulation.run_for(20 * MILLISECOND);
        payment
    });
    simulation.begin_absence(Absence::Down(holder));
    simulation.run_for(20 * MILLISECOND);
    simulation.network.filters.clear();
    assert_eq!(simulation.shops_balance_within(10 * SECOND), 1);
    (payer, payments[0])
}

impl Simulation {
    /// Loses the other disks of the `payer`'s group, and starts the holder.
    fn leave_only_the_holder(&mut self, payer: GroupId) {
        let nodes = self.nodes_of(payer);
        self.lose(&nodes[1..]);
        self.end_absence(&Absence::Down(nodes[0]));
        self.run_for(SECOND);
    }

    /// Demands that the shop has had both stranded payments once, and that nothing is left over.
    #[track_caller]
    fn demand_both_credits(&mut self) {
        self.replace_and_repair();
        self.oracle.check_legs(GROUPS, &mut self.counts);
        assert_eq!(self.counts.get("recover: credits made later"), 2);
        assert_eq!(self.revived_shops_balance(), 1 + 7 + 20);
        assert!((0..GROUPS).all(|group| !self.oracle.has_unfinished(group)));
    }
}

/// Bug 705.
#[test]
fn payments_that_only_a_revival_commits_get_their_credits() {
    let mut simulation = sale(|_| {});
    let (payer, _) = strand_payments(&mut simulation);
    simulation.leave_only_the_holder(payer);
    simulation.recover_once();
    simulation.demand_both_credits();
}

#[test]
fn one_that_was_sent_again_and_credited_before_the_loss_is_not_credited_twice() {
    let mut simulation = sale(|_| {});
    let (payer, payment) = strand_payments(&mut simulation);
    for node in simulation.nodes_of(payer).into_iter().skip(1).cycle().take(10) {
        simulation.deliver_payment(payment, 0, node);
        simulation.run_for(200 * MILLISECOND);
    }
    assert_eq!(simulation.shops_balance_within(SECOND), 1 + 7);
    simulation.leave_only_the_holder(payer);
    simulation.recover_once();
    simulation.demand_both_credits();
}

#[test]
fn a_late_credit_is_made_once_though_its_step_comes_twice_and_the_survivor_restarts() {
    let mut simulation = sale(|_| {});
    let (payer, _) = strand_payments(&mut simulation);
    let survivor = simulation.nodes_of(payer)[0];
    simulation.leave_only_the_holder(payer);
    let is_completion = |it| matches!(it, Some(Step::Reconcile(Reconcile::Complete { .. })));
    let captured = simulation
        .capture(move |it| matches!(it, Packet::Step(.., step) if is_completion(Step::of(step))));
    simulation.recover_once();
    simulation.run_for(3 * SECOND);
    let late = Vec::from_iter({ captured }.try_iter());
    assert!(!late.is_empty(), "no credit was to be made");
    simulation.crash(survivor);
    simulation.run_for(SECOND);
    simulation.start(survivor);
    simulation.run_for(10 * SECOND);
    for (from, to, packet) in late {
        simulation.arrive(from, to, packet);
    }
    simulation.demand_both_credits();
}

/// The holder crashes with one payment in its log alone. That pays 1 to the shop and these `amounts` to merchants
/// that have voted, and whose intents are then undone. Returns what each of them has gained after the revival.
fn revive_payment_to_warm_merchants<const N: usize>(amounts: [i64; N]) -> [i64; N] {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    let is_spared = |it: &GroupId| {
        simulation.nodes_of(*it).iter().filter(|node| nodes[1..].contains(node)).count() < 2
    };
    let merchants = Vec::from_iter((1..GROUPS).filter(is_spared).take(N));
    simulation.open_prepares(&[payer]);
    nodes[1..].iter().for_each(|&node| simulation.starve(payer, node));
    let ends = [(payer, -1 - amounts.iter().sum::<i64>()), (0, 1)];
    let legs = ends.into_iter().chain(merchants.iter().copied().zip(amounts));
    let legs = legs.map(|(group, amount)| on(group, Op::add("balance", amount, None)));
    let payment = simulation.begin_order(whole(legs.collect(), ""), 50 * SECOND);
    simulation.deliver_payment(payment, 0, holder);
    simulation.run_for(40 * MILLISECOND);
    simulation.begin_absence(Absence::Down(holder));
    simulation.run_for(20 * MILLISECOND);
    simulation.network.filters.clear();
    assert_eq!(simulation.shops_balance_within(10 * SECOND), 1);
    merchants.iter().for_each(|&it| assert_eq!(simulation.balance_within(it, 10 * SECOND), 0));

    simulation.leave_only_the_holder(payer);
    simulation.recover_once();
    simulation.replace_and_repair();
    simulation.oracle.check_legs(GROUPS, &mut simulation.counts);
    assert_eq!(simulation.revived_shops_balance(), 2);
    // The payment by which the repair was checked has given each of them 1.
    std::array::from_fn(|place| simulation.balance_within(merchants[place], 5 * SECOND) - 1)
}

/// Bug 840.
#[test]
fn a_warm_merchant_is_credited_for_a_payment_that_only_a_revival_commits() {
    assert_eq!(revive_payment_to_warm_merchants([9]), [9]);
}

/// Bug 900.
#[test]
fn a_voters_debit_is_made_too_though_it_has_been_undone() {
    assert_eq!(revive_payment_to_warm_merchants([9, -9]), [9, -9]);
}

/// Bug 762.
#[test]
fn a_resent_payment_is_credited_once_though_its_second_attempt_reaches_the_shop_last() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    let nodes = simulation.nodes_of(payer);
    simulation.open_prepares(&[payer]);
    nodes[1..].iter().for_each(|&node| simulation.starve(payer, node));
    let payment = simulation.begin_order(transfer(payer, 0, 7, None), 50 * SECOND);
    simulation.deliver_payment(payment, 0, holder);
    simulation.run_for(20 * MILLISECOND);
    simulation.begin_absence(Absence::Down(holder));
    simulation.run_for(20 * MILLISECOND);
    simulation.network.filters.clear();

    // The first attempt's prepare stays, and so does the second's intent.
    simulation.withhold_steps(|_, it| matches!(it, Step::QueryStatus(_)));
    let is_commit = |it| matches!(it, Some(Step::Resolve(_, Some(_))));
    let commits = simulation
        .capture(move |it| matches!(it, Packet::Step(.., step) if is_commit(Step::of(step))));
    simulation.withhold_steps(|_, it| matches!(it, Step::Collect(_) | Step::Open(..)));
    simulation.run_for(3 * SECOND);
    for &node in nodes[1..].iter().cycle().take(4) {
        simulation.deliver_payment(payment, 0, node);
        simulation.run_for(50 * MILLISECOND);
    }
    simulation.outcome_within(SECOND, payment);
    simulation.run_for(100 * MILLISECOND);
    simulation.leave_only_the_holder(payer);
    simulation.network.filters.pop();
    simulation.recover_once();
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.oracle.unconfirmed_deposits(0), 1);

    let leader = simulation.guess_leader(0);
    for (.., packet) in Vec::from_iter(commits.try_iter()) {
        if let Packet::Step(_, 0, commit) = packet {
            simulation.receive_step(leader, leader, 0, 0, *commit);
        }
    }
    simulation.run_for(SECOND);
    simulation.network.filters.clear();
    simulation.replace_and_repair();
    simulation.oracle.check_legs(GROUPS, &mut simulation.counts);
    assert_eq!(simulation.revived_shops_balance(), 1 + 7);
}
