//! A write that stores far more than its size is counted against memory before that is taken.

use crate::{
    fixture::Group,
    room::{pass, send},
};
use quillmark_ledger::{Answer, Attempt, Prepare, Role, Step, Work};
use quillmark_model::NodeId;
use quillmark_proto::{Leg, Op, Request, Transact};
use quillmark_replica::{Input, Limits};
use std::{
    mem::{swap, take},
    time::Duration,
};

/// It has room for one such write at a time.
fn with_little_memory() -> Group {
    let limits = Limits { entry_bytes: 4 << 20, retained_bytes: 3 << 20, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    group.write_bytes(1, 64 << 10);
    pass(&mut group, 1);
    group.replies.clear();
    group
}

fn send_greedy(group: &mut Group, id: u128) {
    send_reading(group, id, 15);
}

fn send_reading(group: &mut Group, id: u128, gets: usize) {
    send(group, 1, id, [vec![Op::delete("none")], vec![Op::get("key"); gets]].concat());
}

/// Lets `work` use the other group as if it shared a node with this one.
fn beside(group: &mut Group, node: NodeId, other: &mut Group, work: impl FnOnce(&mut Group)) {
    swap(&mut group.node(node).budget, &mut other.node(node).budget);
    work(other);
    swap(&mut group.node(node).budget, &mut other.node(node).budget);
}

#[test]
fn one_that_waits_to_be_proposed_counts_already() {
    let mut group = with_little_memory();
    group.node(1).budget.set_bulk_rate(1_000_000);
    send_greedy(&mut group, 0);
    group.deliver_all();
    (1..20).for_each(|id| send_greedy(&mut group, id));
    pass(&mut group, 20);
    assert_eq!(group.replies.len(), 20);
    let done = group.versions().into_iter().flatten().count();
    assert!((2..=4).contains(&done), "{done} were done");
}

#[test]
fn a_follower_of_many_leaders_takes_one_only_when_it_has_stored_the_last() {
    let [mut first, mut second] = [(); 2].map(|()| with_little_memory());
    send_greedy(&mut first, 0);
    while first.node(3).budget.entry_bytes() < 1 << 20 {
        let envelope = first.in_flight.pop_front().unwrap();
        first.receive(envelope);
    }
    beside(&mut first, 3, &mut second, |group| {
        // Its leader keeps so little in memory, and needs no spool to send it again.
        send_reading(group, 0, 5);
        pass(group, 1);
        assert!(group.status(3).applied < group.status(1).applied);
    });
    pass(&mut first, 1);
    beside(&mut first, 3, &mut second, |group| pass(group, 5));
    assert_eq!(second.status(3).applied, second.status(1).applied);
}

const DOCUMENTS: usize = 24;

/// Each of its accounts `0` to `count` has 1.5 MiB. It has room for the intent of one leg that deletes that.
fn with_documents(count: u8) -> Group {
    let mut group = with_little_memory();
    for (account, key) in (0..count).flat_map(|it| (0..DOCUMENTS).map(move |key| (it, key))) {
        let ops = vec![Op::put(key.to_string(), vec![1; 64 << 10])];
        submit(&mut group, Request { account: vec![account].into(), ops, ..Request::default() });
        pass(&mut group, 1);
    }
    group.replies.clear();
    group
}

fn submit(group: &mut Group, request: Request) {
    let request = Request { deadline_unix_micros: group.now.0 + 10_000_000, ..request };
    group.turn(1, Some(Input::Request(Box::new(request), ())));
}

/// One group stands for all that a node leads, so each leg has an attempt of its own.
fn attempt(account: u8) -> Attempt {
    Attempt { born: 1, id: [account; _], coordinator: 0 }
}

/// Legs with one `deadline` belong to one transaction.
fn prepare_deletes(group: &mut Group, account: u8, deadline: u64) {
    let legs = vec![Leg::new(
        vec![account],
        Vec::from_iter((0..DOCUMENTS).map(|it| Op::delete(it.to_string()))),
    )];
    let (transact, attempt) = (Transact { legs, ..Transact::default() }, attempt(account));
    let work = Work { attempt, deadline, transact: transact.into(), own: 1, accounts: 2 };
    let role = Role::Away { home: "home".into(), place: 1 };
    submit(group, Step::Prepare(Prepare { work, role }, Vec::new()).to_request("-".into()));
}

fn abort(group: &mut Group, account: u8) {
    submit(group, Step::Resolve(attempt(account), None).to_request("-".into()));
}

/// How many votes and refusals come within so many `millis`.
fn votes_and_refusals(group: &mut Group, millis: u64) -> (usize, usize) {
    for _ in 0..millis / 10 {
        group.deliver_all();
        group.wait(Duration::from_millis(10));
    }
    let replies = take(&mut group.replies);
    let votes = replies.iter().filter(|it| matches!(Answer::of(it), Some(Answer::Vote(_))));
    (votes.count(), replies.iter().filter(|it| it.refusal().is_some()).count())
}

#[test]
fn of_transactions_whose_legs_do_not_all_fit_the_earliest_gets_every_one() {
    let group = &mut with_documents(7);
    // The first fits, and the second gets the right of way.
    for (account, deadline) in [(0, 40), (1, 30)] {
        prepare_deletes(group, account, deadline);
        assert_eq!(votes_and_refusals(group, 1_000), (1, 0));
    }
    for (account, deadline) in [(2, 20), (3, 10), (4, 20), (5, 10), (6, 10)] {
        prepare_deletes(group, account, deadline);
    }
    assert_eq!(votes_and_refusals(group, 300), (0, 0));
    abort(group, 1);
    assert_eq!(votes_and_refusals(group, 3_000), (3, 2));
}

#[test]
fn an_intent_that_cannot_end_loses_the_right_of_way_and_its_waiters_hold_up_no_write() {
    let group = &mut with_documents(3);
    for account in 0..2 {
        prepare_deletes(group, account, 20 + u64::from(account));
        assert_eq!(votes_and_refusals(group, 1_000), (1, 0));
    }
    prepare_deletes(group, 2, 10);
    assert_eq!(votes_and_refusals(group, 1_500), (0, 0), "it outlasts any later one");
    group.write(1);
    group.deliver_all();
    assert!(matches!(group.versions()[..], [Some(_)]));
    assert_eq!(votes_and_refusals(group, 10_000), (0, 1));
    prepare_deletes(group, 2, 10);
    assert_eq!(votes_and_refusals(group, 1_000), (1, 0));
}
