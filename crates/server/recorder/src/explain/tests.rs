//! Each test stages the stalls of some nodes around one request of 50 ms, which node 1 has answered.

use super::*;
use crate::{Outcome, Trace};
use quillmark_proto::{Leg, Op, Request};
use std::time::{Duration, Instant};

const WHOLE: Range<Micros> = 0..50_000;

/// Its group is 7. If it is a payment, its payee's is 0.
fn slow(op: Op) -> Slow {
    let request = Request { account: "payer".into(), ops: vec![op], ..Request::default() };
    let trace = Trace::new(&request, (7, 1), false, (Duration::ZERO, Instant::now()));
    let times =
        Times { sent: 0, arrived: 0, submitted: 100, taken: 300, answered: 49_900, ended: 50_000 };
    Slow { trace, times, outcome: Outcome::Done, was_held: false, weight: 1 }
}

fn write() -> Slow {
    slow(Op::put("key", "value"))
}

fn payment() -> Slow {
    slow(Op::transact(["payer", "shop"].map(|it| Leg::new(it, [Op::add("balance", 1, None)])), ""))
}

/// Group 7 is on the first nodes, and group 0 on 7 to 9. All have answered.
fn evidence(voters: u32, stalls: &[(u32, Stage, Cause, Range<Micros>)]) -> Evidence {
    let report = |node| {
        let own = stalls.iter().filter(|it| it.0 == node);
        let stalls = own.map(|it| Stall::new(it.1, it.2, it.3.clone())).collect();
        (node, (Report { stalls, ..Report::default() }, if node == 1 { 0 } else { 200 }))
    };
    let members = [
        (7, Members { leader: 1, voters: (1..=voters).collect() }),
        (0, Members { leader: 7, voters: (7..=9).collect() }),
    ];
    Evidence {
        own_node: 1,
        neighbour: Some(6),
        members: members.into(),
        reports: (1..=9).map(report).collect(),
    }
}

fn slow_disk(node: u32, millis: Micros) -> (u32, Stage, Cause, Range<Micros>) {
    (node, Stage::Log, Cause::Disk, 1_000..1_000 + millis * 1_000)
}

/// The longest part, which must also be the verdict.
fn blame(evidence: &Evidence, slow: &Slow) -> (Stage, Cause, u32) {
    let parts = evidence.explain(slow);
    let total: Micros = parts.0.iter().map(|it| it.micros).sum();
    assert_eq!(total, slow.times.ended - slow.times.sent, "{parts:?}");
    let Part { stage, cause, node, .. } = parts.0[0];
    assert_eq!(parts.verdict(), (stage, cause), "{parts:?}");
    (stage, cause, node)
}

#[test]
fn the_member_that_completes_a_majority_is_charged_however_large_that_is() {
    let stalls = [slow_disk(2, 900), slow_disk(3, 47), slow_disk(4, 46)];
    assert_eq!(blame(&evidence(3, &stalls), &write()), (Stage::Log, Cause::Disk, 3));
    assert_eq!(blame(&evidence(5, &stalls), &write()), (Stage::Log, Cause::Disk, 4));
    assert_eq!(blame(&evidence(1, &[slow_disk(1, 47)]), &write()), (Stage::Log, Cause::Disk, 1));
}

#[test]
fn the_slow_disks_of_a_minority_are_not_charged_even_if_one_is_the_leaders() {
    for (voters, stalls) in
        [(3, vec![slow_disk(1, 47)]), (5, vec![slow_disk(1, 47), slow_disk(2, 47)])]
    {
        assert_eq!(blame(&evidence(voters, &stalls), &write()).1, Cause::Network);
    }
}

#[test]
fn with_a_member_gone_one_slow_disk_is_enough_and_with_a_majority_gone_it_is_the_network() {
    let mut evidence = evidence(3, &[slow_disk(1, 47)]);
    evidence.reports.remove(&3);
    assert_eq!(blame(&evidence, &write()), (Stage::Log, Cause::Disk, 1));
    evidence.reports.remove(&2);
    assert_eq!(blame(&evidence, &write()), (Stage::Replication, Cause::Network, 2));
}

#[test]
fn a_read_waits_for_no_sync_but_for_its_own_groups_turn_in_the_apply_pool() {
    let cold = (1, Stage::Apply, Cause::Disk, 1_000..45_000);
    let mut evidence = evidence(3, &[cold, slow_disk(2, 900), slow_disk(3, 900)]);
    for (group, stage) in [(7, Stage::Apply), (8, Stage::Replication)] {
        evidence.reports.get_mut(&1).unwrap().0.stalls[0].group = Some(group);
        assert_eq!(blame(&evidence, &slow(Op::get("key"))).0, stage);
    }
}

#[test]
fn a_long_sync_outranks_a_run_of_slightly_long_rounds() {
    let mut evidence = evidence(3, &[slow_disk(2, 35), slow_disk(3, 48)]);
    let busy = Stall { longest: 1_200, ..Stall::new(Stage::Lane, Cause::Work, WHOLE) };
    for node in 1..=3 {
        evidence.reports.get_mut(&node).unwrap().0.stalls.push(busy.clone());
        assert_eq!(blame(&evidence, &write()), (Stage::Log, Cause::Disk, 2));
    }
}

#[test]
fn the_leaders_lane_holds_up_whichever_stage_a_request_is_in() {
    let evidence = evidence(3, &[(1, Stage::Lane, Cause::Core, -90_000..40_000)]);
    let mut slow = write();
    assert_eq!(blame(&evidence, &slow), (Stage::Lane, Cause::Core, 1));
    slow.times.taken = 45_000;
    assert_eq!(blame(&evidence, &slow), (Stage::RunQueue, Cause::Core, 1));
    slow.times.sent = -90_000;
    assert_eq!(blame(&evidence, &slow), (Stage::Unread, Cause::Core, 1));
}

#[test]
fn a_payment_waits_for_its_payees_group_only_if_it_takes_two_phases() {
    let (evidence, mut payment) = (evidence(3, &[slow_disk(8, 46), slow_disk(9, 47)]), payment());
    assert_eq!(blame(&evidence, &payment).1, Cause::Network);
    payment.trace.note_coordination();
    assert_eq!(blame(&evidence, &payment), (Stage::Log, Cause::Disk, 8));
}

#[test]
fn a_payment_under_standing_prepares_waits_for_the_neighbour_before_its_turn() {
    let evidence = evidence(3, &[(6, Stage::Lane, Cause::Core, 0..44_000)]);
    let [mut payment, mut write] = [payment(), write()];
    (payment.times.taken, write.times.taken) = (45_000, 45_000);
    assert_eq!(blame(&evidence, &payment), (Stage::Transaction, Cause::Core, 6));
    assert_eq!(blame(&evidence, &write), (Stage::RunQueue, Cause::Work, 1));
}

#[test]
fn time_without_a_stall_is_explained_by_elimination() {
    let mut evidence = evidence(3, &[]);
    let (held, mut coordinated) = (Slow { was_held: true, ..write() }, payment());
    coordinated.trace.note_coordination();
    assert_eq!(blame(&evidence, &write()), (Stage::Replication, Cause::Network, 2));
    assert_eq!(blame(&evidence, &held), (Stage::Proposal, Cause::Work, 1));
    assert_eq!(blame(&evidence, &coordinated), (Stage::Transaction, Cause::Work, 1));

    evidence.reports.get_mut(&2).unwrap().0.is_crowded = true;
    assert_eq!(blame(&evidence, &write()), (Stage::Replication, Cause::Host, 2));

    for (resumed, cause) in [(45_000, Cause::Host), (-1, Cause::Work)] {
        evidence.reports.get_mut(&2).unwrap().0.resumed = Some(resumed);
        assert_eq!(blame(&evidence, &held).1, cause);
    }

    evidence.reports.iter_mut().skip(1).for_each(|(_, report)| report.1 = 45_000);
    for slow in [write(), held, coordinated] {
        assert_eq!(blame(&evidence, &slow).1, Cause::Network);
    }
}
