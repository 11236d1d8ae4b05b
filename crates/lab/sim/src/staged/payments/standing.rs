//! Payments under standing prepares, and their recovery. The shop is in group 0.

mod failures;
mod reads;
mod revivals;
mod warm;

use super::{GROUPS, market, on, transfer};
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    payments::{IS_SURGING, whole},
    simulation::Simulation,
    world::Packet,
};
use quillmark_ledger::{CREDIT_LIMIT, STANDING_TERM_NANOS, Step};
use quillmark_model::{Body, GroupId, NodeId};
use quillmark_proto::{Op, Statement, aborted::Reason, op::Kind, reply::Outcome};
use quillmark_runtime::Payments;
use quillmark_transactions::standing::Policy;
use std::{rc::Rc, sync::mpsc, time::Duration};

const PAYMENTS: &str = "standing: payments";
/// Where ledger time is far ahead of the clocks, and so rises only by one for each write.
const FAR_FUTURE: u64 = u64::MAX / 2;

type Captured = mpsc::Receiver<(NodeId, NodeId, Packet)>;

/// A market whose nodes ask for a prepare at their first credit.
fn sale(adjust: impl FnOnce(&mut Policy)) -> Simulation {
    let mut simulation = market(0);
    let mut policy = Policy { busy_credits: 1, period: Duration::from_secs(4), ..<_>::default() };
    adjust(&mut policy);
    simulation.scenario.trade.as_mut().unwrap().standing = Some(policy);
    for node in simulation.nodes() {
        let payments = Payments::new(u64::from(node) << 32, policy);
        simulation.process(node).coordinator.payments = Some(Rc::new(payments));
    }
    (0..GROUPS).for_each(|group| _ = simulation.ask(on(group, Op::add("balance", 0, None))));
    simulation.run_for(100 * MILLISECOND);
    simulation
}

impl Simulation {
    /// A node that has no replica of the shop's group, and two groups that it leads.
    fn far_payers(&self) -> (NodeId, [GroupId; 2]) {
        let holder = self.nodes().find(|it| !self.nodes_of(0).contains(it)).unwrap();
        let mut led = (1..GROUPS).filter(|&it| self.nodes_of(it)[0] == holder);
        (holder, [(); 2].map(|()| led.next().unwrap()))
    }

    /// Pays the shop until a prepare covers these groups.
    fn open_prepares(&mut self, payers: &[GroupId]) {
        for &payer in payers {
            self.pay(payer, 1);
            self.run_for(40 * MILLISECOND);
        }
    }

    #[track_caller]
    fn pay(&mut self, payer: GroupId, amount: i64) {
        let payment = self.ask(transfer(payer, 0, amount, None));
        assert!(matches!(self.outcome_within(SECOND, payment), Outcome::Done(_)));
    }

    #[track_caller]
    fn pay_under_prepare(&mut self, payer: GroupId, amount: i64) {
        let before = self.check_books().get(PAYMENTS);
        self.pay(payer, amount);
        assert_eq!(self.check_books().get(PAYMENTS), before + 1, "it has taken the other path");
    }

    #[track_caller]
    fn shops_balance_within(&mut self, timeout: Micros) -> i64 {
        self.balance_within(0, timeout)
    }

    /// Asks whoever leads, until it is answered.
    #[track_caller]
    fn balance_within(&mut self, group: GroupId, timeout: Micros) -> i64 {
        let read = self.order(on(group, Op::get("balance")), timeout, 0);
        let Outcome::Done(done) = self.outcome_within(timeout, read) else { panic!() };
        str::from_utf8(done.results[0].value.as_ref().unwrap()).unwrap().parse().unwrap()
    }

    fn withhold_deposits_of(&mut self, holder: NodeId) {
        self.withhold_steps(move |from, it| from == holder && matches!(it, Step::Deposit(_)));
    }

    /// Keeps packets for the test to deliver, until the result is dropped.
    fn capture(&mut self, matches: impl Fn(&Packet) -> bool + 'static) -> Captured {
        let (sender, captured) = mpsc::channel();
        self.network.filters.push(Box::new(move |from, to, packet| {
            matches(packet) && sender.send((from, to, packet.clone())).is_ok()
        }));
        captured
    }

    fn release(&mut self, captured: Captured) {
        let packets = Vec::from_iter({ captured }.try_iter());
        for (from, to, packet) in packets {
            self.arrive(from, to, packet);
        }
    }
}

fn is_deposit(packet: &Packet) -> bool {
    matches!(packet, Packet::Step(.., step) if Step::is_deposit(step))
}

#[test]
fn a_payment_to_a_busy_account_is_one_entry_and_its_credits_share_others() {
    let mut simulation = sale(|_| {});
    simulation.open_prepares(&Vec::from_iter(1..GROUPS));
    let before = simulation.check_books();
    let payments = simulation.pay_hot_account(500 * MILLISECOND);
    payments.into_iter().for_each(|it| _ = simulation.outcome_within(20 * MILLISECOND, it));
    let after = simulation.check_books();
    let added = |name| after.get(name) - before.get(name);
    assert_eq!((added(PAYMENTS), added("steps: commits")), (1_000, 0));
    assert!(added("standing: deposits") <= 5 * 52);
    simulation.demand_balanced_books();
}

#[test]
fn whatever_conflicts_with_standing_prepares_is_answered_amid_a_sale_and_costs_no_payment() {
    let statement = Statement { limit: 5, keys: vec!["balance".into()], ..Statement::default() };
    for (leg, ends_them) in [
        (on(0, Op::get("balance")), false),
        (on(0, Op::scan("", "", 0)), false),
        (on(0, Op::add("balance", 0, None)), true),
        (transfer(0, 1, 1_000_000, Some(0)), true),
        (whole((0..GROUPS).map(|group| on(group, Op::get("balance"))).collect(), ""), true),
        (on(0, Kind::Statement(statement).into()), false),
        (transfer(0, 1, 5, Some(0)), false),
        (on(0, Op::put("note", "1")), false),
    ] {
        let mut simulation = sale(|_| {});
        simulation.open_prepares(&Vec::from_iter(1..GROUPS));
        let mut payments = simulation.pay_hot_account(50 * MILLISECOND);
        let number = simulation.ask(leg.clone());
        payments.extend(simulation.pay_hot_account(500 * MILLISECOND));
        assert!(simulation.oracle.books.reply(number).is_some(), "{leg:?} starves");
        payments.into_iter().for_each(|it| _ = simulation.outcome_within(150 * MILLISECOND, it));
        assert_eq!(simulation.counts.get("standing: ends demanded") > 0, ends_them, "{leg:?}");
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_surge_that_is_paced_is_served_at_that_pace_and_the_rest_is_refused() {
    let mut simulation = sale(|_| {});
    simulation.open_prepares(&Vec::from_iter(1..GROUPS));
    let (holder, [payer, _]) = simulation.far_payers();
    let payments = simulation.process(holder).coordinator.payments.clone().unwrap();
    payments.holder.set_pace(100.try_into().ok());
    let offered = Vec::from_iter((0..60).map(|_| simulation.ask(transfer(payer, 0, 1, None))));
    let mut served_after = |time| {
        simulation.run_for(time);
        offered.iter().filter(|&&it| simulation.oracle.books.reply(it).is_some()).count()
    };
    assert!((9..=11).contains(&served_after(100 * MILLISECOND)));
    assert_eq!(served_after(SECOND), 22);
    payments.holder.set_pace(None);
    simulation.pay_under_prepare(payer, 1);
    simulation.demand_balanced_books();
}

#[test]
fn a_usual_payment_overtakes_a_surge_that_is_paced() {
    let mut simulation = sale(|_| {});
    simulation.open_prepares(&Vec::from_iter(1..GROUPS));
    let (holder, [payer, other]) = simulation.far_payers();
    let payments = simulation.process(holder).coordinator.payments.clone().unwrap();
    payments.holder.set_pace(100.try_into().ok());
    IS_SURGING.set(true);
    let surge = Vec::from_iter((0..60).map(|_| simulation.ask(transfer(payer, 0, 1, None))));
    simulation.run_for(5 * MILLISECOND);
    IS_SURGING.set(false);
    for _ in 0..5 {
        let usual = simulation.ask(transfer(other, 0, 1, None));
        assert!(matches!(simulation.outcome_within(20 * MILLISECOND, usual), Outcome::Done(_)));
    }
    simulation.run_for(SECOND);
    let served = surge.iter().filter(|&&it| simulation.oracle.books.reply(it).is_some());
    assert_eq!(served.count(), 22);
    simulation.demand_balanced_books();
}

#[test]
fn a_debit_that_only_an_undeposited_credit_covers_waits_for_that() {
    let mut simulation = sale(|_| {});
    let (_, [payer, other]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let deposits = simulation.capture(is_deposit);
    simulation.pay_under_prepare(payer, 100);
    let payout = simulation.ask(transfer(0, other, 100, Some(0)));
    simulation.run_for(20 * MILLISECOND);
    simulation.release(deposits);
    assert!(matches!(simulation.outcome_within(SECOND, payout), Outcome::Done(_)));
    simulation.demand_balanced_books();
}

#[test]
fn credits_that_would_overflow_or_find_no_number_are_aborted() {
    let nearly_full = (i64::MAX - CREDIT_LIMIT - CREDIT_LIMIT / 8).to_string();
    for (held, amount, reason) in [
        ("text".to_string(), 1, Reason::NotANumber),
        ((i64::MAX - 3).to_string(), 1, Reason::Overflow),
        (nearly_full, CREDIT_LIMIT / 4, Reason::Overflow),
    ] {
        let mut simulation = sale(|_| {});
        let (_, [payer, _]) = simulation.far_payers();
        let credit = |amount| {
            whole(
                vec![on(payer, Op::add("count", 0, None)), on(0, Op::add("count", amount, None))],
                "",
            )
        };
        simulation.ask(on(0, Op::put("count", held)));
        simulation.run_for(20 * MILLISECOND);
        simulation.ask(credit(0));
        simulation.run_for(40 * MILLISECOND);
        let payments = [(); 5].map(|()| simulation.ask(credit(amount)));
        simulation.run_for(SECOND);
        let is_aborted = |&number: &usize| {
            let outcome = simulation.oracle.books.reply(number).and_then(|it| it.outcome.as_ref());
            matches!(outcome, Some(Outcome::Aborted(it)) if it.reason() == reason)
        };
        assert!(payments.iter().any(is_aborted), "{reason:?}");
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_payment_is_dated_after_a_read_that_came_before_its_prepare() {
    let mut simulation = sale(|it| it.has_neighbour = false);
    simulation.nodes().for_each(|node| simulation.push_ledger_time(node, FAR_FUTURE));
    let (holder, [payer, _]) = simulation.far_payers();
    let is_opening = |it: &Packet| matches!(it, Packet::Step(.., step) if matches!(Step::of(step), Some(Step::Open(..))));
    let opening = simulation.capture(is_opening);
    simulation.pay(payer, 1);
    simulation.run_for(20 * MILLISECOND);
    // Heartbeats would tell the holder of the time too.
    let heartbeats = simulation.capture(|it| matches!(it, Packet::ControlMessage(_)));
    simulation.push_ledger_time(simulation.nodes_of(0)[0], FAR_FUTURE + STANDING_TERM_NANOS / 2);
    simulation.ask(on(0, Op::add("balance", 0, None)));
    simulation.run_for(10 * MILLISECOND);
    simulation.withhold_steps(move |from, it| from == holder && matches!(it, Step::Deposit(_)));
    simulation.release(opening);
    simulation.run_for(10 * MILLISECOND);
    simulation.pay_under_prepare(payer, 7);
    simulation.release(heartbeats);
    simulation.demand_balanced_books();
}

#[test]
fn a_statement_covers_an_answered_payment_whose_time_its_group_has_not_heard_of() {
    let mut simulation = sale(|it| it.has_neighbour = false);
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let deposits = simulation.capture(is_deposit);
    simulation.run_for(15 * MILLISECOND);
    let heartbeats = simulation.capture(|it| matches!(it, Packet::ControlMessage(_)));
    let leader = simulation.nodes_of(0)[0];
    simulation.starve(payer, leader);
    let ahead = simulation.process(holder).budget.clock.latest_observed().time + 800_000_000;
    simulation.push_ledger_time(holder, ahead);
    simulation.pay_under_prepare(payer, 7);
    let statement = Statement { limit: 5, ..Statement::default() };
    let number = simulation.ask(on(0, Kind::Statement(statement).into()));
    simulation.run_for(5 * MILLISECOND);
    simulation.release(deposits);
    simulation.outcome_within(100 * MILLISECOND, number);
    simulation.release(heartbeats);
    simulation.demand_balanced_books();
}

#[test]
fn a_statement_gets_its_deposit_as_soon_as_the_payments_before_it_have_ended_and_no_sooner() {
    let mut simulation = sale(|it| it.interval = Duration::from_millis(80));
    let (_, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let first = simulation.capture(is_deposit);
    simulation.await_state("a deposit is due", |it| {
        it.payments.calls.values().any(|call| Step::is_deposit(&call.step))
    });
    simulation.release(first);
    simulation.run_for(10 * MILLISECOND);
    let appends = simulation.capture(move |packet| {
        matches!(packet, Packet::Message(_, it) if it.group == payer && matches!(it.body, Body::Append { .. }))
    });
    simulation.ask(transfer(payer, 0, 7, None));
    simulation.run_for(2 * MILLISECOND);
    let deposits = |it: &mut Simulation| it.check_books().get("standing: deposits");
    let before = deposits(&mut simulation);
    let statement = Statement { limit: 5, ..Statement::default() };
    let number = simulation.ask(on(0, Kind::Statement(statement).into()));
    simulation.run_for(20 * MILLISECOND);
    assert_eq!(deposits(&mut simulation), before);
    simulation.release(appends);
    simulation.outcome_within(20 * MILLISECOND, number);
    simulation.demand_balanced_books();
}

#[test]
fn credits_reach_a_shop_whose_disks_have_filled_up_and_its_prepares_then_end() {
    let mut simulation = sale(|it| it.period = Duration::from_secs(10));
    let (_, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let deposits = simulation.capture(is_deposit);
    simulation.pay_under_prepare(payer, 7);
    simulation.machines.iter_mut().for_each(|machine| machine.disk_bytes = Some(0));
    simulation.run_for(400 * MILLISECOND);
    simulation.release(deposits);
    simulation.run_for(2 * SECOND);
    assert!(!simulation.oracle.has_unfinished(0));
    assert_eq!(simulation.shops_balance_within(SECOND), 8);
    simulation.machines.iter_mut().for_each(|machine| machine.disk_bytes = None);
    simulation.demand_balanced_books();
}
