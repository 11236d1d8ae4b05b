//! Payments beside hot accounts, and beside failures at the worst moments.

mod cancellations;
mod cuts;
mod damage;
mod progress;
mod restores;
mod revivals;
mod standing;

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    payments::{Trade, whole},
    rng::Rng,
    scenario::Scenario,
    simulation::Simulation,
    world::{Absence, Damage, Packet},
};
use bytes::Bytes;
use quillmark_ledger::{Flaw, Step, entry_key};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId, section};
use quillmark_proto::{Leg, Op, Statement, group_of, op::Kind, reply::Outcome};

pub(super) const GROUPS: u64 = 10;

fn account_in(group: GroupId) -> Bytes {
    let mut names = (0..).map(|number| Bytes::from(format!("a{number}")));
    names.find(|name| group_of(name, GROUPS) == group).unwrap()
}

/// Five calm nodes, with an account in each group.
pub(super) fn market(seed: u64) -> Simulation {
    market_with(seed, &[])
}

/// Only nodes that start with some kind of damage in store care for their copies.
fn market_with(seed: u64, damages: &[Damage]) -> Simulation {
    market_where(seed, |it| it.damages = damages.into())
}

fn market_where(seed: u64, adjust: impl Fn(&mut Scenario)) -> Simulation {
    let mut trade = Trade::draw(&mut Rng::new(seed));
    (trade.accounts, trade.stretch) = ((0..GROUPS).map(account_in).collect(), 1);
    let mut simulation = Simulation::calm_with(seed, 5, GROUPS, adjust);
    (simulation.scenario.trade, simulation.oracle.history.has_only_probes) = (Some(trade), true);
    simulation
}

pub(super) fn on(group: GroupId, op: Op) -> Leg {
    Leg::new(account_in(group), [op])
}

pub(super) fn transfer(payer: GroupId, payee: GroupId, amount: i64, floor: Option<i64>) -> Leg {
    let (debit, credit) = (Op::add("balance", -amount, floor), Op::add("balance", amount, None));
    whole(vec![on(payer, debit), on(payee, credit)], "")
}

impl Simulation {
    /// Sends a request once, to the node that should lead its group.
    pub(super) fn ask(&mut self, leg: Leg) -> usize {
        let node = self.nodes_of(group_of(&leg.account, GROUPS))[0];
        let number = self.begin_order(leg, 5 * SECOND);
        self.deliver_payment(number, 0, node);
        number
    }

    #[track_caller]
    pub(super) fn outcome_within(&mut self, timeout: Micros, number: usize) -> Outcome {
        let is_answered = self.run_until(timeout, |it| it.oracle.books.reply(number).is_some());
        assert!(is_answered, "request {number} is not answered in time");
        self.oracle.books.reply(number).unwrap().outcome.clone().unwrap()
    }

    /// 2,000 payments a second to the account of group 0, which so always has posts pending.
    fn pay_hot_account(&mut self, duration: Micros) -> Vec<usize> {
        let pay = |turn| {
            self.run_for(500);
            self.ask(transfer(1 + turn % (GROUPS - 1), 0, 1, Some(-1_000)))
        };
        (0..duration / 500).map(pay).collect()
    }

    pub(super) fn withhold_steps(&mut self, matches: impl Fn(NodeId, &Step) -> bool + 'static) {
        self.network.filters.push(Box::new(move |from, _, packet| {
            matches!(packet, Packet::Step(.., step) if matches(from, &Step::of(step).unwrap()))
        }));
    }

    pub(super) fn demand_balanced_books(mut self) {
        self.recover_unaided();
        assert_eq!(self.check_books().get("payments: books balanced"), 1);
    }
}

#[test]
fn credits_to_a_hot_account_and_debits_within_its_floor_never_wait() {
    let mut simulation = market(0);
    let mut payments = simulation.pay_hot_account(100 * MILLISECOND);
    payments.push(simulation.ask(transfer(0, 1, 100, Some(0))));
    payments.extend(simulation.pay_hot_account(100 * MILLISECOND));
    for number in payments {
        assert!(matches!(simulation.outcome_within(20 * MILLISECOND, number), Outcome::Done(_)));
    }
    let counts = simulation.check_books();
    assert_eq!(counts.get("steps: held") + counts.get("steps: outranked"), 0);
    simulation.demand_balanced_books();
}

#[test]
fn a_hot_account_can_be_read_and_written_and_no_payment_is_refused_for_that() {
    let statement = Statement { limit: 5, keys: vec!["balance".into()], ..Statement::default() };
    for leg in [
        on(0, Op::get("balance")),
        on(0, Op::scan("", "", 0)),
        on(0, Op::add("balance", 0, None)),
        on(0, Kind::Statement(statement).into()),
        transfer(0, 1, 1_000_000, Some(0)),
        whole((0..GROUPS).map(|group| on(group, Op::get("balance"))).collect(), ""),
    ] {
        let mut simulation = market(0);
        let mut payments = simulation.pay_hot_account(50 * MILLISECOND);
        let number = simulation.ask(leg.clone());
        payments.extend(simulation.pay_hot_account(500 * MILLISECOND));
        assert!(simulation.oracle.books.reply(number).is_some(), "{leg:?} starves");
        payments.into_iter().for_each(|it| _ = simulation.outcome_within(150 * MILLISECOND, it));
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_hot_account_that_is_offered_far_more_than_it_can_take_still_takes_all_that_it_can() {
    let done = super::side_by_side(0..SEEDS, |seed| {
        let mut simulation = market_where(seed, |it| it.limits.hot_bytes_per_second = 100_000);
        let payments = simulation.pay_hot_account(2 * SECOND);
        simulation.run_for(2 * SECOND);
        // These were offered in the last second, behind a full queue.
        let done =
            payments[2_000..].iter().filter_map(|&it| simulation.oracle.books.reply(it)).count();
        simulation.demand_balanced_books();
        done
    });
    // It takes about 400 a second. One run's count varies by a fifth, so the mean has the higher floor.
    assert!(done.iter().all(|it| (200..900).contains(it)), "{done:?}");
    assert!((300..900).contains(&(done.iter().sum::<usize>() / done.len())), "{done:?}");
}

#[test]
fn a_read_of_several_accounts_is_answered_amid_plain_writes() {
    let mut simulation = market(0);
    let read = simulation.ask(whole(vec![on(0, Op::get("count")), on(1, Op::get("count"))], ""));
    for turn in 0..500 {
        simulation.ask(on(turn % 2, Op::add("count", 1, None)));
        simulation.run_for(200);
    }
    simulation.outcome_within(0, read);
    assert!(simulation.counts.get("payments: gates shut for a reader") > 0);
    simulation.demand_balanced_books();
}

#[test]
fn of_two_transactions_in_a_deadlock_the_earlier_deadline_wins_and_the_other_may_follow() {
    for seed in 0..SEEDS {
        let mut simulation = market(seed);
        let [older, younger] = [[0, 1], [1, 0]].map(|groups| {
            simulation.run_for(10);
            simulation.ask(whole(groups.map(|it| on(it, Op::put("note", "1"))).into(), ""))
        });
        simulation.outcome_within(50 * MILLISECOND, older);
        assert!(simulation.oracle.books.reply(younger).is_none(), "there was no deadlock");
        simulation.run_for(20 * MILLISECOND);
        simulation.deliver_payment(younger, 0, simulation.nodes_of(1)[0]);
        simulation.outcome_within(20 * MILLISECOND, younger);
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_payment_whose_coordinator_dies_after_answering_is_finished_within_two_seconds() {
    for seed in 0..SEEDS {
        let mut simulation = market(seed);
        let coordinator = simulation.nodes_of(0)[0];
        simulation
            .withhold_steps(move |from, it| from == coordinator && matches!(it, Step::Decide(..)));
        let payment = simulation.ask(transfer(0, 1 + seed, 7, None));
        simulation.outcome_within(20 * MILLISECOND, payment);
        simulation.begin_absence(Absence::Down(coordinator));
        simulation.run_for(2 * SECOND);
        assert!(!simulation.oracle.has_unfinished(1 + seed), "seed {seed}");
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_successor_waits_for_a_silent_group_since_the_client_may_have_been_answered() {
    let mut simulation = market(0);
    let coordinator = simulation.nodes_of(0)[0];
    let payee = simulation.group_where(|nodes| !nodes.contains(&coordinator));
    simulation
        .withhold_steps(move |from, it| from == coordinator && matches!(it, Step::Decide(..)));
    simulation.withhold_steps(|_, it| matches!(it, Step::QueryStatus(_)));
    let payment = simulation.ask(transfer(0, payee, 7, None));
    assert!(matches!(simulation.outcome_within(SECOND, payment), Outcome::Done(_)));
    simulation.begin_absence(Absence::Down(coordinator));
    simulation.run_for(70 * SECOND);
    assert!(simulation.oracle.has_unfinished(0), "it has decided without the payee's vote");
    simulation.demand_balanced_books();
}

#[test]
fn a_decision_is_kept_for_as_long_as_a_group_cannot_be_told_of_it() {
    let mut simulation = market(0);
    let coordinator = simulation.nodes_of(0)[0];
    let payee = simulation.group_where(|nodes| !nodes.contains(&coordinator));
    simulation.withhold_steps(|_, step| matches!(step, Step::Resolve(..)));
    let payment = simulation.ask(transfer(0, payee, 7, None));
    assert!(matches!(simulation.outcome_within(SECOND, payment), Outcome::Done(_)));
    simulation.run_for(70 * SECOND);
    assert!(simulation.oracle.has_unfinished(0), "the decision is forgotten");
    assert!(simulation.oracle.has_unfinished(payee), "it was told after all");
    simulation.demand_balanced_books();
}

#[test]
fn no_cut_link_keeps_a_manager_from_its_own_replicas() {
    let mut simulation = market(0);
    let coordinator = simulation.nodes_of(0)[0];
    simulation.begin_absence(Absence::Cut(vec![(coordinator, coordinator)]));
    let payment = simulation.ask(transfer(0, 1, 7, None));
    assert!(matches!(simulation.outcome_within(SECOND, payment), Outcome::Done(_)));
}

#[test]
fn a_read_waits_for_a_late_group_whose_members_only_other_nodes_hear() {
    let mut simulation = market(0);
    let (reader, follower) = (simulation.nodes_of(0)[0], simulation.nodes_of(0)[1]);
    let far = simulation.group_where(|it| !it.contains(&reader) && !it[1..].contains(&follower));
    let cuts =
        simulation.nodes_of(far)[1..].iter().flat_map(|&it| [(reader, it), (it, reader)]).collect();
    simulation.begin_absence(Absence::Cut(cuts));
    simulation.run_for(2 * SECOND);
    simulation.withhold_steps(|_, step| matches!(step, Step::Read { .. }));
    let legs = vec![on(0, Op::get("balance")), on(far, Op::get("balance"))];
    let read = simulation.ask(whole(legs, ""));
    simulation.run_for(SECOND);
    simulation.network.filters.clear();
    let outcome = simulation.outcome_within(4 * SECOND, read);
    assert!(matches!(outcome, Outcome::Done(_)), "{outcome:?}");
}

#[test]
fn a_merchant_without_a_majority_does_not_hold_the_payers_money() {
    for seed in 0..SEEDS {
        let mut simulation = market(seed);
        let alive = simulation.nodes_of(0);
        let dead: Vec<_> = simulation.nodes().filter(|it| !alive.contains(it)).collect();
        let merchant = simulation.group_where(|nodes| dead.iter().all(|it| nodes.contains(it)));
        dead.into_iter().for_each(|node| simulation.begin_absence(Absence::Paused(node)));
        let payment = simulation.ask(transfer(0, merchant, 7, None));
        simulation.run_for(20 * MILLISECOND);
        assert!(simulation.oracle.has_unfinished(0));
        let spending = simulation.ask(on(0, Op::add("balance", 0, Some(0))));
        assert!(matches!(simulation.outcome_within(600 * MILLISECOND, spending), Outcome::Done(_)));
        assert!(simulation.oracle.books.reply(payment).is_none());
        simulation.demand_balanced_books();
    }
}

#[test]
fn a_payment_that_was_answered_is_finished_on_full_disks_and_long_after_its_deadline() {
    let mut simulation = market(0);
    simulation.withhold_steps(|_, step| matches!(step, Step::Decide(..)));
    let payment = simulation.ask(transfer(0, 1, 7, None));
    simulation.outcome_within(20 * MILLISECOND, payment);
    simulation.machines.iter_mut().for_each(|machine| machine.disk_bytes = Some(0));
    simulation.run_for(70 * SECOND);
    let refused = simulation.ask(transfer(2, 3, 7, None));
    simulation.network.filters.clear();
    simulation.run_for(5 * SECOND);
    assert!(!simulation.oracle.has_unfinished(1));
    assert!(simulation.oracle.books.reply(refused).is_none(), "the disks were not full");
    simulation.machines.iter_mut().for_each(|machine| machine.disk_bytes = None);
    simulation.demand_balanced_books();
}

#[test]
fn a_deposed_coordinator_gets_no_second_vote_once_its_successor_has_committed() {
    let mut simulation = market(0);
    simulation.scenario.trade.as_mut().unwrap().stretch = 20;
    let coordinator = simulation.nodes_of(0)[0];
    let payee = simulation.group_where(|nodes| !nodes.contains(&coordinator));
    simulation.network.filters.push(Box::new(|_, _, it| matches!(it, Packet::Stepped(..))));
    let payment = simulation.ask(transfer(0, payee, 7, None));
    simulation.run_for(20 * MILLISECOND);
    simulation.network.filters.clear();
    simulation.begin_absence(Absence::Paused(coordinator));
    simulation.run_for(4 * SECOND);
    assert!(!simulation.oracle.has_unfinished(payee));
    simulation.recover_unaided();
    assert!(simulation.oracle.books.reply(payment).is_some(), "it has not learned of the commit");
    simulation.demand_balanced_books();
}

#[test]
fn a_home_does_not_vote_once_another_group_has_been_told_that_it_never_will() {
    let mut simulation = market(0);
    simulation.withhold_steps(|_, step| matches!(step, Step::Decide(..)));
    let notes = |other| whole([0, other].map(|it| on(it, Op::put("note", "1"))).into(), "");
    let older = simulation.begin_order(notes(1), 4 * SECOND);
    simulation.ask(notes(2));
    simulation.deliver_payment(older, 0, simulation.nodes_of(0)[0]);
    simulation.run_for(400 * MILLISECOND);
    assert!(!simulation.oracle.has_unfinished(1));
    simulation.demand_balanced_books();
}

#[test]
fn a_failed_condition_is_not_told_while_a_resend_could_still_succeed() {
    let mut simulation = market(0);
    let coordinator = simulation.nodes_of(0)[0];
    let other = simulation.group_where(|nodes| !nodes.contains(&coordinator));
    simulation
        .withhold_steps(move |from, it| from == coordinator && matches!(it, Step::Decide(..)));
    let legs = vec![on(0, Op::put("note", "1")), on(other, Op::expect("note", "1"))];
    let payment = simulation.ask(whole(legs, ""));
    simulation.run_for(20 * MILLISECOND);
    simulation.begin_absence(Absence::Down(coordinator));
    simulation.ask(on(other, Op::put("note", "1")));
    simulation.run_for(3 * SECOND);
    let successor = simulation.guess_leader(0);
    simulation.deliver_payment(payment, 6, successor);
    assert!(matches!(simulation.outcome_within(SECOND, payment), Outcome::Done(_)));
    simulation.demand_balanced_books();
}

#[test]
fn a_post_that_changes_nothing_does_not_store_what_a_bad_cache_gave_it() {
    let mut simulation = market_where(0, |it| it.damages = [Damage::Store(Flaw::Cache)].into());
    let leader = simulation.nodes_of(0)[0];
    simulation.ask(on(0, Op::add("count", 1, None)));
    simulation.run_for(SECOND);
    let mut key = entry_key(&account_in(0), b"count");
    key[0] = section::NUMBERS;
    // Behind a change that has not settled, history does not store the value either.
    simulation.withhold_steps(|_, step| matches!(step, Step::Decide(..)));
    simulation.ask(transfer(0, 1, 7, None));
    simulation.ask(whole(vec![on(0, Op::add("count", 1, None))], ""));
    simulation.run_for(50 * MILLISECOND);
    simulation.impose(leader, 0, Some(Flaw::Cache), (key, Some("100".into())));
    let post = simulation.ask(whole(vec![on(0, Op::add("count", 0, None))], ""));
    simulation.outcome_within(SECOND, post);
    simulation.demand_balanced_books();
}

#[test]
fn a_cut_covers_a_write_that_of_those_who_answer_only_an_old_disk_has_had() {
    let mut simulation = market(0);
    let bystander = simulation.nodes_of(METADATA_GROUP)[0];
    let group = simulation.group_where(|nodes| !nodes.contains(&bystander));
    let [leader, forgetful, starved] = simulation.nodes_of(group)[..] else { unreachable!() };
    let old_disk = simulation.copy_of(forgetful);
    simulation.push_ledger_time(leader, u64::MAX / 2);
    simulation.starve(group, starved);
    let write = simulation.ask(on(group, Op::put("note", "1")));
    simulation.outcome_within(SECOND, write);
    let without = |silent: &[NodeId]| (1..=5).filter(|it| !silent.contains(it)).collect::<Vec<_>>();
    assert_eq!(simulation.ask_for_time(&without(&[leader, forgetful])), None);

    simulation.starve(group, forgetful);
    assert!(simulation.roll_back(forgetful, old_disk));
    simulation.await_state("it has its floors", |it| it.speaks_everywhere(forgetful));
    simulation.run_for(2 * SECOND);
    assert!(simulation.ask_for_time(&without(&[leader])) > Some(u64::MAX / 2));
    simulation.demand_balanced_books();
}

#[test]
fn copies_that_bad_caches_have_stopped_get_past_them_when_they_resume() {
    let mut simulation = market_with(0, &[Damage::Store(Flaw::Cache)]);
    simulation.withhold_steps(|_, step| matches!(step, Step::Decide(..)));
    simulation.ask(transfer(0, 1, 7, None));
    simulation.run_for(SECOND);
    for node in simulation.nodes_of(1) {
        let (_, contents) = simulation.read_copy(node, 1).unwrap();
        let intent = contents.into_keys().find(|key| key[0] == section::TRANSACTIONS).unwrap();
        simulation.impose(node, 1, Some(Flaw::Cache), (intent, Some(node.to_string().into())));
    }
    simulation.demand_balanced_books();
}
