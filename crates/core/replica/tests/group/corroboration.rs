//! A client is told a write's outcome only once a second copy has had the same.

use crate::{
    fixture::{A_WHILE, Group, id},
    scrubbing::settle,
};
use quillmark_model::{Body, BootId, Condition, CopyId, Data, Envelope, NodeId};
use quillmark_proto::{Op, Request, refusal::Reason, reply::Outcome};
use quillmark_replica::{Input, Limits, Role};
use std::{mem, time::Duration};

const DONE: &str = "done";
const ABORTED: &str = "aborted";
const UNKNOWN: &str = "unknown";

/// Sends a write to node 1. It has no id if `id` is 0.
fn send(group: &mut Group, id: u8, ops: Vec<Op>) {
    let request = Request {
        account: "account".into(),
        ops,
        request_id: vec![id; if id == 0 { 0 } else { 16 }].into(),
        deadline_unix_micros: 30_000_000,
        ..Request::default()
    };
    group.turn(1, Some(Input::Request(Box::new(request), ())));
}

fn debit(group: &mut Group, id: u8, amount: i64) {
    send(group, id, vec![Op::add("balance", -amount, Some(0))]);
}

/// Takes the replies so far.
fn told(group: &mut Group) -> Vec<&'static str> {
    let name = |outcome| match outcome {
        Some(Outcome::Done(_)) => DONE,
        Some(Outcome::Aborted(_)) => ABORTED,
        Some(Outcome::Refusal(it)) if it.reason() == Reason::OutcomeUnknown => UNKNOWN,
        other => panic!("{other:?}"),
    };
    mem::take(&mut group.replies).into_iter().map(|it| name(it.outcome)).collect()
}

fn with_a_balance_of_100() -> Group {
    let mut group = Group::new();
    send(&mut group, 0, vec![Op::add("balance", 100, None)]);
    group.deliver_all();
    assert_eq!(told(&mut group), [DONE]);
    group
}

/// The same, but bad memory has made it `balance` on `node`.
fn with_damage(node: NodeId, balance: &'static str) -> Group {
    let mut group = with_a_balance_of_100();
    let data = &group.node(node).data;
    let mut contents = data.contents(0, CopyId::BOOTSTRAP).into_iter();
    let (key, _) = contents.find(|(_, value)| value == "100").unwrap();
    data.write(0, &data.applied(0).unwrap(), &[(key, Some(balance.into()))]);
    group
}

fn is_report(envelope: &Envelope) -> bool {
    matches!(envelope.body, Body::Outcomes { .. })
}

#[test]
fn an_outcome_that_only_a_damaged_leader_had_is_never_told_even_to_a_resent_write() {
    // It runs only there, it is aborted only there, and it runs everywhere with another sum.
    for (balance, amount) in [("101", 101), ("99", 100), ("101", 1)] {
        let mut group = with_damage(1, balance);
        for sent in 1..=2 {
            debit(&mut group, 7, amount);
            group.deliver_all();
            assert_eq!((told(&mut group), group.contradictions), (vec![UNKNOWN], sent));
        }
    }
}

#[test]
fn a_damaged_follower_does_not_keep_the_majoritys_outcome_from_the_client() {
    for damaged in [2, 3] {
        let mut group = with_damage(damaged, "101");
        debit(&mut group, 7, 101);
        let late = group.deliver(|it| it.to != id(5 - damaged));
        assert!(group.replies.is_empty());
        group.in_flight.extend(late);
        group.deliver_all();
        assert_eq!((told(&mut group), group.contradictions), (vec![ABORTED], 1));
    }
}

#[test]
fn with_a_member_away_the_other_corroborates_or_the_outcome_is_unknown() {
    for (balance, expected) in [("100", ABORTED), ("101", UNKNOWN)] {
        let mut group = with_damage(1, balance);
        group.boots[3] = None;
        group.review();
        debit(&mut group, 7, 101);
        group.deliver(|it| it.to != id(3));
        assert_eq!(told(&mut group), [expected]);
    }
}

#[test]
fn a_group_whose_only_two_copies_disagree_counts_as_stopped_until_that_may_have_ended() {
    let is_up = |it: &Envelope| it.to != id(3);
    let with_a_disagreement = |amount| {
        let mut group = with_damage(2, "101");
        group.boots[3] = None;
        group.review();
        debit(&mut group, 7, amount);
        group.deliver(is_up);
        assert_eq!((told(&mut group), group.condition(1)), (vec![UNKNOWN], Condition::NoQuorum));
        group
    };
    let with_the_second = Condition::LeadingShort([id(2)].into_iter().collect());

    let mut group = with_a_disagreement(101);
    group.boots[3] = Some(BootId(0));
    group.review();
    settle(&mut group, |_| true);
    assert!(matches!(group.condition(1), Condition::Leading(_)));

    let mut group = with_a_disagreement(101);
    group.turn(2, Some(Input::Condemn(id(2))));
    assert_eq!(settle(&mut group, |node| node != 3), [(1, 2)]);
    assert_eq!(group.condition(1), with_the_second);

    // This debit runs on both, so they still agree about other keys.
    let mut group = with_a_disagreement(1);
    send(&mut group, 0, vec![Op::add("other", 1, None)]);
    group.deliver(is_up);
    assert_eq!((told(&mut group), group.condition(1)), (vec![DONE], with_the_second));
}

#[test]
fn lost_reports_are_asked_for_again_however_many_writes_follow() {
    let mut group = with_a_balance_of_100();
    for _ in 0..50 {
        debit(&mut group, 0, 1);
        group.deliver(|it| !is_report(it));
    }
    assert!(group.replies.is_empty());
    group.wait(Duration::from_secs(1));
    group.deliver_all();
    assert_eq!(told(&mut group), [DONE; 50]);
}

#[test]
fn a_write_that_nobody_corroborates_ends_at_its_deadline() {
    let mut group = with_a_balance_of_100();
    debit(&mut group, 7, 1);
    for _ in 0..6 {
        group.deliver(|it| !is_report(it));
        assert!(group.replies.is_empty());
        group.wait(A_WHILE);
    }
    assert_eq!(told(&mut group), [UNKNOWN]);
}

#[test]
fn a_write_that_its_only_other_holder_has_forgotten_is_answered_when_it_is_resent() {
    let mut group = with_a_balance_of_100();
    debit(&mut group, 7, 1);
    // Node 3 is present, and says nothing.
    group.deliver(|it| it.to != id(3) && !is_report(it));
    group.restart(2);
    for _ in 0..2 {
        group.wait(A_WHILE / 5);
        group.deliver(|it| it.to != id(3));
    }
    assert_eq!((told(&mut group), group.contradictions), (vec![UNKNOWN], 0));
    debit(&mut group, 7, 1);
    group.deliver(|it| it.to != id(3));
    assert_eq!(group.versions(), [Some(2)]);
}

#[test]
fn a_leader_transfer_waits_for_corroboration_but_not_for_long() {
    for (is_stuck, expected) in [(false, DONE), (true, UNKNOWN)] {
        let mut group = with_a_balance_of_100();
        debit(&mut group, 7, 1);
        group.deliver(|it| !is_report(it));
        group.publish([2, 1, 3].map(id));
        group.review();
        group.deliver(|it| !is_report(it));
        assert_eq!(group.status(1).role, Role::Leader);
        for _ in 0..50 {
            group.wait(A_WHILE / 50);
            group.deliver(|it| !is_stuck || !is_report(it));
        }
        assert_eq!((group.status(2).role, told(&mut group)), (Role::Leader, vec![expected]));
    }
}

#[test]
fn a_member_of_an_earlier_build_is_never_asked_and_its_group_serves() {
    let mut group = with_a_balance_of_100();
    group.outdated = Some(2);
    debit(&mut group, 7, 1);
    group.deliver(|it| {
        assert!(!matches!(it.body, Body::AskOutcomes { .. }));
        it.to != id(3)
    });
    assert_eq!(told(&mut group), [DONE]);
}

#[test]
fn large_replies_are_held_only_as_far_as_there_is_memory_for_them() {
    let limits = Limits { entry_bytes: 8 << 20, retained_bytes: 6 << 20, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    group.write_bytes(1, 64 << 10);
    group.deliver_all();
    let greedy = || [vec![Op::delete("none")], vec![Op::get("key"); 15]].concat();
    group.wait(A_WHILE);
    (0..8).for_each(|_| send(&mut group, 0, greedy()));
    group.replies.clear();
    group.deliver_all();
    assert_eq!(told(&mut group), [[DONE; 5].as_slice(), &[UNKNOWN; 3]].concat());

    send(&mut group, 0, greedy());
    group.deliver_all();
    assert_eq!(told(&mut group), [DONE]);
}
