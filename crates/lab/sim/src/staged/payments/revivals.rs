//! A group is revived from a copy that holds intents, and lacks the entries that ended them.

mod late_legs;

use super::{GROUPS, market, on, transfer};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    payments::whole,
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_ledger::{Answer, Step};
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::{Leg, Op, reply::Outcome};
use std::sync::mpsc;

/// Group 0 is to lose all but its last replica. Two others will keep their majorities.
struct Stage {
    simulation: Simulation,
    nodes: Vec<NodeId>,
    sound: [GroupId; 2],
}

impl Stage {
    fn new() -> Stage {
        let simulation = market(0);
        let nodes = simulation.nodes_of(0);
        let is_sound =
            |&it: &_| !nodes[..2].iter().all(|node| simulation.nodes_of(it).contains(node));
        let sound = Vec::from_iter((0..GROUPS).filter(is_sound));
        Stage { sound: [sound[0], sound[1]], simulation, nodes }
    }

    fn revive_after(&mut self, begin: impl FnOnce(&mut Simulation)) {
        self.lose_after(begin);
        self.revive();
    }

    /// The survivor gets the intents of what `begin` sends. All others end them, and forget the decisions.
    fn lose_after(&mut self, begin: impl FnOnce(&mut Simulation)) {
        let Stage { simulation, nodes, .. } = self;
        simulation.withhold_steps(|_, it| !matches!(it, Step::Prepare(..)));
        begin(simulation);
        simulation.run_for(100 * MILLISECOND);
        assert!(simulation.oracle.has_unfinished(0));
        drop(simulation.network.filters.remove(0));
        simulation.starve(0, nodes[2]);
        simulation.run_for(15 * SECOND);
        assert!(!(0..GROUPS).any(|group| simulation.oracle.has_unfinished(group)));
        simulation.lose(&nodes[..2]);
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
    }

    fn revive(&mut self) {
        let simulation = &mut self.simulation;
        simulation.recover_once();
        simulation.replace_and_repair();
        simulation.oracle.check_legs(GROUPS, &mut simulation.counts);
    }

    /// Without the payment to all accounts by which the repair was checked.
    fn revived_balance(&mut self) -> i64 {
        let read = self.simulation.ask(on(0, Op::get("balance")));
        let Outcome::Done(done) = self.simulation.outcome_within(SECOND, read) else { panic!() };
        let balance = str::from_utf8(done.results[0].value.as_ref().unwrap()).unwrap();
        balance.parse::<i64>().unwrap() + GROUPS as i64 - 1
    }
}

fn post(group: GroupId, delta: i64) -> Leg {
    on(group, Op::add("balance", delta, None))
}

#[test]
fn a_revived_group_ends_its_intents_as_the_other_groups_did_though_they_have_forgotten() {
    let [one, other] = Stage::new().sound;
    let guard = || on(one, Op::expect_missing("note"));
    for (payment, balance) in [
        (transfer(one, 0, 7, None), 7),
        (transfer(0, one, 7, None), -7),
        (whole(vec![post(0, -7), post(one, 6), post(other, 1)], ""), -7),
        (whole(vec![guard(), post(0, 7), post(other, -7)], ""), 7),
        (transfer(one, 0, 7, Some(0)), 0),
        (whole(vec![post(0, 7), on(one, Op::add("balance", -7, Some(0)))], ""), 0),
    ] {
        let mut stage = Stage::new();
        stage.revive_after(|it| _ = it.ask(payment.clone()));
        assert_eq!(stage.revived_balance(), balance, "{payment:?}");
        assert_eq!(stage.simulation.counts.get("recover: intents in doubt"), 0);
    }
}

#[test]
fn a_revived_group_that_holds_two_attempts_at_one_payment_makes_its_leg_once() {
    let mut stage = Stage::new();
    let [payer, fees] = stage.sound;
    stage.revive_after(|it| {
        it.network.filters.clear();
        it.withhold_steps(|_, step| matches!(step, Step::Resolve(..)));
        let is_for_fees =
            move |step: &Step| step.work().is_some_and(|it| it.transact.legs[0] == post(fees, 1));
        it.withhold_steps(move |_, step| is_for_fees(step));
        let payment = it.ask(whole(vec![post(payer, -8), post(0, 7), post(fees, 1)], ""));
        it.run_for(SECOND);
        assert!(it.oracle.books.reply(payment).is_none());
        it.network.filters.pop();
        it.deliver_payment(payment, 0, it.nodes_of(payer)[0]);
        it.outcome_within(SECOND, payment);
    });
    assert!(stage.simulation.counts.get("recover: commits traced") >= 2);
    assert_eq!(stage.revived_balance(), 7);
}

#[test]
fn an_intent_whose_commit_would_have_left_no_change_elsewhere_is_left_to_the_operator() {
    let mut stage = Stage::new();
    let legs = vec![on(stage.sound[0], Op::expect_missing("note")), on(0, Op::put("note", "1"))];
    stage.revive_after(|it| _ = it.ask(whole(legs, "")));
    assert!(stage.simulation.counts.get("recover: intents in doubt") > 0);
}

#[test]
fn a_revived_home_commits_at_the_first_time_though_a_late_prepare_has_brought_a_new_vote() {
    let (mut stage, (sender, steps)) = (Stage::new(), mpsc::channel());
    let payee = stage.sound[0];
    stage.lose_after(|it| {
        it.network.filters.push(Box::new(move |_, _, packet| {
            matches!(packet, Packet::Step(.., step) if sender.send(step.clone()).is_err())
        }));
        it.ask(transfer(0, payee, 7, None));
    });
    let (simulation, prepare) = (&mut stage.simulation, steps.recv().unwrap());
    simulation.run_for(3 * SECOND);
    let leader = simulation.guess_leader(payee);
    simulation.receive_step(leader, leader, 0, payee, *prepare);
    simulation.run_for(100 * MILLISECOND);
    assert!(simulation.oracle.has_unfinished(payee), "it has not voted again");
    stage.revive();
    assert_eq!(stage.revived_balance(), -7);
}

#[test]
fn a_revived_group_finds_the_commit_in_a_third_group_if_the_home_has_lost_it_all() {
    let mut stage = Stage::new();
    let (nodes, fees) = (stage.nodes.clone(), stage.sound[0]);
    let loses_too =
        |&it: &_| nodes[..2].iter().all(|node| stage.simulation.nodes_of(it).contains(node));
    let home = (1..GROUPS).find(loses_too).unwrap();
    stage.revive_after(|it| {
        let survivor = it.nodes_of(home).into_iter().find(|it| !nodes[..2].contains(it)).unwrap();
        it.starve(home, survivor);
        it.ask(whole(vec![post(home, -8), post(0, 7), post(fees, 1)], ""));
    });
    assert_eq!(stage.revived_balance(), 7);
    assert_eq!(stage.simulation.counts.get("recover: commits traced"), 1);
}

#[test]
fn a_home_that_is_revived_from_its_deposed_leader_makes_the_leg_that_a_successor_committed() {
    for awake_for in [0, SECOND, 15 * SECOND] {
        let mut stage = Stage::new();
        let Stage { simulation, nodes, .. } = &mut stage;
        let (leader, lost) = (nodes[0], &nodes[1..]);
        let payee = simulation
            .group_where(|it| it[0] != leader && !lost.iter().all(|node| it.contains(node)));
        simulation.network.filters.push(Box::new(|_, _, it| matches!(it, Packet::Stepped(..))));
        simulation.ask(transfer(0, payee, 7, None));
        simulation.run_for(50 * MILLISECOND);
        let absences = [Absence::partition(&[leader], simulation.nodes()), Absence::Paused(leader)];
        absences.iter().for_each(|it| simulation.begin_absence(it.clone()));
        simulation.network.filters.clear();
        simulation.run_for(15 * SECOND);
        assert!(!simulation.oracle.has_unfinished(payee));
        simulation.lose(lost);
        absences.iter().for_each(|it| simulation.end_absence(it));
        simulation.run_for(awake_for);
        stage.revive();
        assert_eq!(stage.revived_balance(), -7);
    }
}

#[test]
fn a_deposed_leader_that_is_told_of_no_decision_keeps_its_intent_for_the_revival() {
    let mut stage = Stage::new();
    let Stage { simulation, nodes, .. } = &mut stage;
    let (leader, lost) = (nodes[0], &nodes[1..]);
    let payer =
        simulation.group_where(|it| it[0] != leader && !lost.iter().all(|node| it.contains(node)));
    simulation.withhold_steps(|_, it| matches!(it, Step::Resolve(..) | Step::QueryStatus(_)));
    simulation.ask(transfer(payer, 0, 7, None));
    simulation.run_for(2 * SECOND);
    // Its status query is on its way, while a recovery coordinator ends the intent and the home
    // forgets.
    simulation.network.filters.clear();
    simulation.withhold_steps(move |from, _| from == leader);
    let absences = [Absence::partition(&[leader], simulation.nodes()), Absence::Paused(leader)];
    absences.iter().for_each(|it| simulation.begin_absence(it.clone()));
    simulation.run_for(4 * SECOND);
    assert!(!simulation.oracle.has_unfinished(0));
    let third = (1..GROUPS).find(|&it| it != payer).unwrap();
    let next = simulation.ask(transfer(payer, third, 1, None));
    assert!(matches!(simulation.outcome_within(2 * SECOND, next), Outcome::Done(_)));
    simulation.lose(lost);
    simulation.run_for(SECOND);
    simulation.network.filters.clear();
    absences.iter().for_each(|it| simulation.end_absence(it));
    simulation.run_for(SECOND);
    stage.revive();
    assert_eq!(stage.revived_balance(), 7);
}

#[test]
fn a_home_that_is_barred_while_it_awaits_its_revival_makes_the_leg_that_a_successor_committed() {
    let mut stage = Stage::new();
    let Stage { simulation, nodes, .. } = &mut stage;
    let (leader, lost) = (nodes[0], &nodes[1..]);
    let payee =
        simulation.group_where(|it| it[0] != leader && !lost.iter().all(|node| it.contains(node)));
    // No vote is late, and no call ends unanswered.
    simulation.scenario.trade.as_mut().unwrap().stretch = 100;
    let is_vote = move |_, to, it: &Packet| to == leader && matches!(it, Packet::Stepped(..));
    simulation.network.filters.push(Box::new(is_vote));
    simulation.ask(transfer(0, payee, 7, None));
    simulation.run_for(50 * MILLISECOND);
    let cut = Absence::partition(&[leader], simulation.nodes());
    simulation.begin_absence(cut.clone());
    simulation.run_for(15 * SECOND);
    assert!(!simulation.oracle.has_unfinished(payee));
    simulation.lose(lost);
    simulation.network.filters.clear();
    simulation.end_absence(&cut);
    // Any abort arrives once the group takes writes again, and before its traces have ended.
    simulation.withhold_steps(|_, it| matches!(it, Step::Decide(..) | Step::OutcomeLookup(_)));
    simulation.run_for(2 * SECOND);
    simulation.recover_once();
    simulation.run_for(5 * SECOND);
    simulation.network.filters.clear();
    simulation.withhold_steps(|_, it| matches!(it, Step::OutcomeLookup(_)));
    simulation.run_for(2 * SECOND);
    simulation.network.filters.clear();
    simulation.replace_and_repair();
    assert_eq!(stage.revived_balance(), -7);
}

impl Stage {
    /// A group that keeps its leader and its majority without the nodes of group 0.
    fn partner(&mut self) -> GroupId {
        let is_spared = |node: &&NodeId| !self.nodes.contains(node);
        self.simulation
            .group_where(|it| is_spared(&&it[0]) && it.iter().filter(is_spared).count() > 1)
    }

    /// Pauses the leader of group 0 until a successor has ended its intents and `partner` has forgotten all.
    /// It wakes without its followers, and `on_waking` comes before it can miss them.
    fn revive_from_deposed_leader(&mut self, on_waking: impl FnOnce(&mut Simulation)) {
        let partner = self.partner();
        let Stage { simulation, nodes, .. } = self;
        let absences =
            [Absence::partition(&nodes[..1], simulation.nodes()), Absence::Paused(nodes[0])];
        absences.iter().for_each(|it| simulation.begin_absence(it.clone()));
        simulation.network.filters.clear();
        simulation.run_for(4 * SECOND);
        let third = (1..GROUPS).find(|&it| it != partner).unwrap();
        let next = simulation.ask(transfer(partner, third, 1, None));
        assert!(matches!(simulation.outcome_within(2 * SECOND, next), Outcome::Done(_)));
        simulation.lose(&nodes[1..]);
        absences.iter().for_each(|it| simulation.end_absence(it));
        on_waking(simulation);
        simulation.run_for(SECOND);
        self.revive();
    }
}

#[test]
fn a_leader_that_is_deposed_between_its_search_and_its_inquiry_undoes_no_committed_leg() {
    let (mut stage, (sender, replies)) = (Stage::new(), mpsc::channel());
    let (leader, payer) = (stage.nodes[0], stage.partner());
    let simulation = &mut stage.simulation;
    simulation.withhold_steps(|_, it| matches!(it, Step::Resolve(..)));
    simulation.network.filters.push(Box::new(move |_, to, packet| {
        let Packet::Stepped(id, reply) = packet else { return false };
        let is_found = matches!(Answer::of(reply), Some(Answer::Orphans(..)));
        to == leader && is_found && sender.send((*id, reply.clone())).is_ok()
    }));
    simulation.ask(transfer(payer, 0, 7, None));
    simulation.run_for(300 * MILLISECOND);
    let (id, reply) = replies.try_recv().unwrap();
    stage.revive_from_deposed_leader(|it| {
        it.receive_reply(leader, id, *reply);
        it.run_for(MILLISECOND);
        let (&id, call) = it.payments.calls.iter().find(|it| it.1.group == payer).unwrap();
        let inquiry = call.step.clone();
        it.receive_step(leader, it.nodes_of(payer)[0], id, payer, inquiry);
    });
    assert_eq!(stage.revived_balance(), 7);
}

#[test]
fn a_home_that_is_deposed_just_as_it_gives_up_undoes_no_leg_that_its_successor_commits() {
    let (mut stage, (sender, steps)) = (Stage::new(), mpsc::channel());
    let (leader, payee) = (stage.nodes[0], stage.partner());
    let simulation = &mut stage.simulation;
    simulation.network.filters.push(Box::new(move |from, _, packet| match packet {
        Packet::Stepped(_, reply) => matches!(Answer::of(reply), Some(Answer::Vote(_))),
        Packet::Step(_, 0, step) => {
            from == leader && step.writes() && sender.send(step.clone()).is_ok()
        }
        _ => false,
    }));
    simulation.ask(transfer(0, payee, 7, None));
    simulation.run_for(700 * MILLISECOND);
    let step = steps.try_recv().unwrap();
    stage.revive_from_deposed_leader(|it| it.receive_step(leader, leader, 0, 0, *step));
    assert_eq!(stage.revived_balance(), -7);
}
