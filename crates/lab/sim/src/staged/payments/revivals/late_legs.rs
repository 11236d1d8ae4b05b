//! A home that was asked last is revived from a leader that had decided alone. The other groups have undone their intents.

use super::{GROUPS, Stage, on, post};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    payments::whole,
    world::Absence,
};
use quillmark_ledger::{Reconcile, Step};
use quillmark_model::GroupId;
use quillmark_proto::{Leg, Op, reply::Outcome};
use quillmark_transactions::{LastAgentPolicy, TransactionCoordinator};

impl Stage {
    /// Two groups that keep their majorities without the followers of group 0.
    fn spared(&self) -> [GroupId; 2] {
        let is_spared = |&it: &_| {
            !self.nodes[1..].iter().all(|node| self.simulation.nodes_of(it).contains(node))
        };
        let mut spared = (1..GROUPS).filter(is_spared);
        [(); 2].map(|()| spared.next().unwrap())
    }

    /// The leader of group 0 crashes with the decision on `legs` in its log alone. Returns the request's number.
    fn strand_decision(&mut self, legs: Vec<Leg>) -> usize {
        let Stage { simulation, nodes, .. } = self;
        simulation.process(nodes[0]).coordinator.coordinator =
            TransactionCoordinator::new(1, LastAgentPolicy { tasks: 0, sharers: 0 });
        nodes[1..].iter().for_each(|&node| simulation.starve(0, node));
        let payment = simulation.begin_order(whole(legs, ""), 50 * SECOND);
        simulation.deliver_payment(payment, 0, nodes[0]);
        simulation.run_for(40 * MILLISECOND);
        simulation.begin_absence(Absence::Down(nodes[0]));
        simulation.run_for(20 * MILLISECOND);
        simulation.network.filters.clear();
        simulation.run_for(10 * SECOND);
        assert!(!(0..GROUPS).any(|group| simulation.oracle.has_unfinished(group)));
        payment
    }

    fn leave_only_the_leader(&mut self) {
        self.simulation.lose(&self.nodes[1..]);
        self.simulation.end_absence(&Absence::Down(self.nodes[0]));
        self.simulation.run_for(SECOND);
    }

    fn value(&mut self, group: GroupId, key: &'static str) -> Option<String> {
        let read = self.simulation.order(on(group, Op::get(key)), 5 * SECOND, 0);
        let Outcome::Done(done) = self.simulation.outcome_within(5 * SECOND, read) else {
            panic!()
        };
        done.results[0].value.as_deref().map(|it| String::from_utf8_lossy(it).into())
    }

    /// Without the payment to all accounts by which the repair was checked.
    pub(super) fn balances<const N: usize>(&mut self, groups: [GroupId; N]) -> [i64; N] {
        groups.map(|it| self.value(it, "balance").unwrap().parse::<i64>().unwrap() - 1)
    }
}

/// Bug 900.
#[test]
fn a_transaction_that_only_a_revival_commits_gets_its_credits_and_debits() {
    let mut stage = Stage::new();
    let [one, other] = stage.spared();
    stage.strand_decision(vec![post(0, -7), post(one, 9), post(other, -2)]);
    stage.leave_only_the_leader();
    stage.revive();
    assert_eq!((stage.revived_balance(), stage.balances([one, other])), (-7, [9, -2]));
    assert_eq!(stage.simulation.counts.get("recover: legs made later"), 2);
    stage.simulation.run_for(15 * SECOND);
    assert!(!(0..GROUPS).any(|group| stage.simulation.oracle.has_unfinished(group)));
}

#[test]
fn a_late_leg_is_made_whole_if_its_conditions_still_hold_and_else_moves_only_its_money() {
    let mut stage = Stage::new();
    let [one, other] = stage.spared();
    let noted = |group, delta| {
        let mut leg = post(group, delta);
        leg.ops.extend([Op::expect_missing("note"), Op::put("note", "late")]);
        leg
    };
    stage.strand_decision(vec![post(0, -7), noted(one, 3), noted(other, 4)]);
    let write = stage.simulation.order(on(other, Op::put("note", "since")), 5 * SECOND, 0);
    stage.simulation.outcome_within(5 * SECOND, write);
    stage.leave_only_the_leader();
    stage.revive();
    assert_eq!(stage.balances([one, other]), [3, 4]);
    assert_eq!([one, other].map(|it| stage.value(it, "note").unwrap()), ["late", "since"]);
}

#[test]
fn one_that_was_sent_again_and_committed_before_the_loss_gets_no_leg_twice() {
    let mut stage = Stage::new();
    let [one, other] = stage.spared();
    let payment = stage.strand_decision(vec![post(0, -7), post(one, 9), post(other, -2)]);
    for &node in stage.nodes[1..].iter().cycle().take(10) {
        stage.simulation.deliver_payment(payment, 0, node);
        stage.simulation.run_for(200 * MILLISECOND);
    }
    assert!(matches!(stage.simulation.outcome_within(SECOND, payment), Outcome::Done(_)));
    stage.simulation.run_for(SECOND);
    stage.leave_only_the_leader();
    stage.revive();
    assert_eq!((stage.revived_balance(), stage.balances([one, other])), (-7, [9, -2]));
}

#[test]
fn its_decision_is_not_forgotten_before_its_legs_have_been_listed() {
    let mut stage = Stage::new();
    let [one, _] = stage.spared();
    stage.strand_decision(vec![post(0, -7), post(one, 7)]);
    stage.leave_only_the_leader();
    stage
        .simulation
        .withhold_steps(|_, it| matches!(it, Step::Reconcile(Reconcile::ListDecided(_))));
    stage.simulation.recover_once();
    stage.simulation.run_for(25 * SECOND);
    stage.simulation.network.filters.clear();
    stage.simulation.replace_and_repair();
    stage.simulation.oracle.check_legs(GROUPS, &mut stage.simulation.counts);
    assert_eq!(stage.balances([one]), [7]);
}
