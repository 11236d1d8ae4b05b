//! Strict reads of the shop, which pause its standing prepares.

use super::{Captured, GROUPS, is_deposit, on, sale, transfer};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::Packet,
};
use quillmark_ledger::Step;
use quillmark_proto::{Op, reply::Outcome};

impl Simulation {
    pub(super) fn capture_steps(&mut self, matches: impl Fn(&Step) -> bool + 'static) -> Captured {
        self.capture(move |it| {
            matches!(it, Packet::Step(.., step) if Step::of(step).is_some_and(|it| matches(&it)))
        })
    }

    #[track_caller]
    fn balance_in(&mut self, read: usize) -> i64 {
        let Outcome::Done(done) = self.outcome_within(SECOND, read) else { panic!() };
        str::from_utf8(done.results[0].value.as_ref().unwrap()).unwrap().parse().unwrap()
    }

    fn ends_demanded(&self) -> u64 {
        self.counts.get("standing: ends demanded")
    }
}

#[test]
fn reads_amid_a_sale_end_no_prepare_and_send_no_payment_the_other_way() {
    let mut simulation = sale(|_| {});
    simulation.open_prepares(&Vec::from_iter(1..GROUPS));
    let before = simulation.check_books().get("steps: commits");
    for _ in 0..20 {
        let read = simulation.ask(on(0, Op::get("balance")));
        simulation.pay_hot_account(40 * MILLISECOND);
        assert!(simulation.oracle.books.reply(read).is_some());
    }
    assert_eq!(simulation.ends_demanded(), 0);
    assert_eq!(simulation.check_books().get("steps: commits"), before);
    simulation.demand_balanced_books();
}

#[test]
fn a_read_leaves_out_the_credits_that_are_deposited_beyond_its_mark() {
    let mut simulation = sale(|_| {});
    let (_, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let deposits = simulation.capture(is_deposit);
    simulation.run_for(15 * MILLISECOND);
    simulation.pay_under_prepare(payer, 10);
    let read = simulation.ask(on(0, Op::get("balance")));
    simulation.run_for(20 * MILLISECOND);
    simulation.pay_under_prepare(payer, 100);
    simulation.release(deposits);
    assert_eq!((simulation.balance_in(read), simulation.ends_demanded()), (11, 0));
    let later = simulation.ask(on(0, Op::get("balance")));
    assert_eq!(simulation.balance_in(later), 111);
    let versions = [read, later].map(|it| simulation.oracle.books.reply(it).unwrap().version);
    assert_eq!(versions[0] + 1, versions[1]);
    simulation.demand_balanced_books();
}

#[test]
fn a_payment_waits_for_a_pause_to_end() {
    let mut simulation = sale(|_| {});
    let (_, [payer, other]) = simulation.far_payers();
    simulation.open_prepares(&[payer, other]);
    let resumes = simulation.capture_steps(|it| matches!(it, Step::Resume { .. }));
    let read = simulation.ask(on(0, Op::get("balance")));
    simulation.run_for(20 * MILLISECOND);
    let payment = simulation.ask(transfer(other, 0, 100, None));
    simulation.run_for(20 * MILLISECOND);
    assert!(simulation.oracle.books.reply(payment).is_none());
    simulation.release(resumes);
    assert_eq!(simulation.balance_in(read), 2);
    simulation.outcome_within(20 * MILLISECOND, payment);
    simulation.demand_balanced_books();
}

#[test]
fn a_pause_waits_for_a_payment_that_is_under_way() {
    let mut simulation = sale(|_| {});
    let (holder, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    simulation.slow_down(
        simulation.nodes_of(payer).into_iter().filter(|&it| it != holder),
        40 * MILLISECOND,
    );
    let payment = simulation.ask(transfer(payer, 0, 100, None));
    simulation.run_for(5 * MILLISECOND);
    let read = simulation.ask(on(0, Op::get("balance")));
    assert_eq!((simulation.balance_in(read), simulation.ends_demanded()), (101, 0));
    simulation.outcome_within(0, payment);
    simulation.slow_down(1..=5, 0);
    simulation.demand_balanced_books();
}

#[test]
fn a_pause_that_has_ended_by_itself_leaves_no_mark() {
    let mut simulation = sale(|it| it.patience = std::time::Duration::from_millis(30));
    let (_, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let resumes = simulation.capture_steps(|it| matches!(it, Step::Resume { .. }));
    let read = simulation.ask(on(0, Op::get("balance")));
    simulation.run_for(20 * MILLISECOND);
    simulation.pay_under_prepare(payer, 100);
    simulation.release(resumes);
    assert_eq!(simulation.balance_in(read), 101);
    simulation.demand_balanced_books();
}

#[test]
fn a_write_between_the_pause_and_the_read_has_it_begun_again() {
    let mut simulation = sale(|_| {});
    let (_, [payer, _]) = simulation.far_payers();
    simulation.open_prepares(&[payer]);
    let deposits = simulation.capture(is_deposit);
    let read = simulation.ask(on(0, Op::scan("", "", 0)));
    simulation.run_for(20 * MILLISECOND);
    simulation.pay_under_prepare(payer, 100);
    let write = simulation.ask(on(0, Op::put("note", "after the payment")));
    simulation.outcome_within(20 * MILLISECOND, write);
    simulation.release(deposits);
    simulation.outcome_within(SECOND, read);
    assert_eq!(simulation.ends_demanded(), 0);
    simulation.demand_balanced_books();
}
