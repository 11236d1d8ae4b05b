//! A read is answered only once a second copy has worked out the same.

use crate::{
    agreement::{with_a_balance_of_100, with_damage},
    fixture::{A_WHILE, Group, envelope, id, written_once},
    scrubbing::{assert_all_alike, settle},
};
use quillmark_model::{Body, Envelope};
use quillmark_proto::{Op, Request, refusal::Reason, reply::Outcome};
use quillmark_replica::{Input, Limits};
use std::{collections::VecDeque, mem};

/// Has node 1 take reads, each with the time that it may take, in one turn.
pub(crate) fn read_together(group: &mut Group, reads: Vec<(Vec<Op>, u64)>) {
    let now = group.now.0;
    let input = |(ops, micros)| {
        let (account, deadline_unix_micros) = ("account".into(), now + micros);
        Input::Request(Request { account, ops, deadline_unix_micros, ..<_>::default() }.into(), ())
    };
    group.turn(1, reads.into_iter().map(input));
}

fn get(group: &mut Group, keys: &[&'static str]) {
    read_together(group, keys.iter().map(|&key| (vec![Op::get(key)], 60_000_000)).collect());
}

/// Takes the replies so far: the value that each has found, or why it was refused.
fn told(group: &mut Group) -> Vec<Result<String, Reason>> {
    let text = |outcome| match outcome {
        Some(Outcome::Done(done)) => {
            let value = done.results[0].value.clone().unwrap_or_default();
            Ok(String::from_utf8(value.into()).unwrap())
        }
        Some(Outcome::Refusal(refusal)) => Err(refusal.reason()),
        other => panic!("{other:?}"),
    };
    mem::take(&mut group.replies).into_iter().map(|it| text(it.outcome)).collect()
}

#[test]
fn a_read_takes_one_round_trip() {
    let mut group = with_a_balance_of_100();
    get(&mut group, &["balance"]);
    for _ in 0..2 {
        assert!(group.replies.is_empty());
        mem::take(&mut group.in_flight).into_iter().for_each(|it| group.receive(it));
    }
    assert_eq!(told(&mut group), [Ok("100".into())]);
    assert!(group.in_flight.is_empty());
}

#[test]
fn a_damaged_leader_tells_only_what_is_right_and_is_replaced() {
    let mut group = with_damage(1, "101");
    get(&mut group, &["balance", "other"]);
    assert_eq!(settle(&mut group, |_| true), [(2, 1)]);
    assert_eq!(told(&mut group), [Ok("".into()), Err(Reason::NotLeader)]);
    get(&mut group, &["balance"]);
    group.deliver_all();
    assert_eq!(told(&mut group), [Ok("100".into())]);
    assert_all_alike(&mut group);
}

#[test]
fn a_damaged_follower_holds_up_no_read() {
    for damaged in [2, 3] {
        let mut group = with_damage(damaged, "101");
        get(&mut group, &["balance"]);
        group.deliver_all();
        assert_eq!(told(&mut group), [Ok("100".into())]);
    }
}

#[test]
fn with_a_member_away_a_read_that_differs_waits_for_the_bad_copy_to_be_replaced() {
    let mut group = with_damage(2, "101");
    group.incarnations[3] = None;
    group.review();
    get(&mut group, &["balance"]);
    settle(&mut group, |node| node != 3);
    assert!(group.replies.is_empty() && group.proofs.contains(&1) && group.proofs.contains(&2));
    group.turn(2, Some(Input::Quarantine(id(2))));
    assert_eq!(settle(&mut group, |node| node != 3), [(1, 2)]);
    assert_eq!(told(&mut group), [Ok("100".into())]);
}

#[test]
fn a_read_is_tried_again_if_its_question_is_lost_or_overtaken_by_writes() {
    for is_lost in [false, true] {
        let mut group = written_once();
        get(&mut group, &["key"]);
        let late = group.deliver(|it| !matches!(it.body, Body::Read { .. }));
        group.write(1);
        group.deliver_all();
        assert_eq!(told(&mut group), [Ok("2".into())]);
        match is_lost {
            true => group.wait(A_WHILE / 20),
            false => group.in_flight.extend(late),
        }
        group.deliver_all();
        assert_eq!((told(&mut group), &group.proofs), (vec![Ok("2".into())], &vec![]));
    }
}

#[test]
fn a_deposed_leader_tells_nothing_though_a_follower_that_lags_finds_the_same() {
    let mut group = written_once();
    group.receive(envelope(1, 2, 1, Body::TimeoutNow));
    group.write(2);
    // Node 3 hears of no commit, and so stores nothing more.
    while let Some(mut envelope) = group.in_flight.pop_front() {
        if let Body::Append { commit, .. } | Body::Notice { commit, .. } = &mut envelope.body {
            *commit = 0;
        }
        if envelope.to != id(1) {
            group.receive(envelope);
        }
    }
    assert_eq!(told(&mut group), [Ok("2".into())]);
    get(&mut group, &["key"]);
    let late =
        group.deliver(|it| matches!(it.body, Body::Read { .. } | Body::ReadChecksums { .. }));
    assert_eq!(told(&mut group), []);
    group.in_flight.extend(late);
    group.deliver_all();
    assert_eq!(told(&mut group), [Err(Reason::NotLeader)]);
}

#[test]
fn a_read_sees_no_draft_that_is_not_committed() {
    let mut group = written_once();
    group.write(1);
    get(&mut group, &["key"]);
    group.deliver(|it| !matches!(it.body, Body::AppendAccepted { .. }));
    assert_eq!(told(&mut group), [Ok("1".into())]);
}

#[test]
fn every_read_behind_one_that_finds_the_copy_unreadable_is_refused_too() {
    let mut group = written_once();
    group.node(1).data.damage(0);
    get(&mut group, &["key"; 3]);
    group.deliver_all();
    assert_eq!(told(&mut group), vec![Err(Reason::NotLeader); 3]);
}

#[test]
fn a_read_whose_deadline_passes_behind_other_reads_is_not_run() {
    let mut group = written_once();
    group.node(1).data.set_cached(false);
    group.read_micros = 10;
    read_together(&mut group, [15, 15, 15, 100].map(|it| (vec![Op::get("key")], it)).into());
    group.deliver_all();
    assert_eq!(
        told(&mut group),
        [Err(Reason::Expired), Ok("1".into()), Ok("1".into()), Ok("1".into())]
    );
}

#[test]
fn a_read_is_answered_though_the_only_follower_that_can_check_it_is_slow() {
    for is_quarantined in [false, true] {
        let mut group = with_damage(2, "101");
        if is_quarantined {
            group.turn(2, Some(Input::Quarantine(id(2))));
            group.deliver_all();
        }
        get(&mut group, &["balance"]);
        // Each of node 3's checksums takes half a second.
        let is_slow =
            |it: &Envelope| it.from == id(3) && matches!(it.body, Body::ReadChecksums { .. });
        let mut on_the_way = VecDeque::from(vec![Vec::new(); 5]);
        for _ in 0..if is_quarantined { 6 } else { 40 } {
            on_the_way.push_back(group.deliver(|it| !is_slow(it)));
            on_the_way.pop_front().into_iter().flatten().for_each(|it| group.receive(it));
            group.wait(A_WHILE / 50);
        }
        assert_eq!(told(&mut group), [Ok("100".into())], "{is_quarantined}");
    }
}

/// It has a value of 64 KiB, and may hold 2 MiB of replies.
fn with_little_memory() -> Group {
    let limits = Limits { entry_bytes: 4 << 20, retained_bytes: 3 << 20, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    group.write_bytes(1, 64 << 10);
    group.deliver_all();
    group.wait(A_WHILE);
    group.replies.clear();
    group
}

#[test]
fn the_results_of_many_reads_are_not_all_held_at_once() {
    let mut group = with_little_memory();
    get(&mut group, &["key"; 500]);
    let mut answered = 0;
    while let Some(envelope) = group.in_flight.pop_front() {
        group.receive(envelope);
        let told = told(&mut group);
        assert!(told.len() <= 32 && told.iter().all(Result::is_ok), "{} at once", told.len());
        answered += told.len();
    }
    assert_eq!(answered, 500);
}

#[test]
fn results_that_wait_for_a_second_copy_are_held_only_as_far_as_there_is_memory_for_them() {
    let mut group = with_little_memory();
    for _ in 0..2 {
        (0..5).for_each(|_| get(&mut group, &["key"; 10]));
        group.deliver_all();
        let (answered, refused): (Vec<_>, Vec<_>) =
            told(&mut group).into_iter().partition(Result::is_ok);
        assert_eq!((answered.len(), refused), (32, vec![Err(Reason::Busy); 18]));
        group.wait(A_WHILE);
    }
}
