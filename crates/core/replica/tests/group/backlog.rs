//! Changes that have waited for an intent are finalized once it ends, with no client's help.

use crate::{
    fixture::Group,
    room::{pass, send},
};
use quillmark_ledger::{Answer, Attempt, Counted, Head, Prepare, Role, Step, Work};
use quillmark_model::{Body, Data, NodeId};
use quillmark_proto::{Leg, Op, Request, Transact};
use quillmark_replica::Input;
use std::time::Duration;

const ATTEMPT: Attempt = Attempt { born: 1, id: [1; _], coordinator: 0 };

pub(crate) fn take_step(group: &mut Group, step: Step) {
    let deadline_unix_micros = group.now.0 + 10_000_000;
    let request = Request { deadline_unix_micros, ..step.to_request("payee".into()) };
    group.turn(1, Some(Input::Request(Box::new(request), ())));
}

pub(crate) fn prepare(accounts: &[&'static str]) -> Step {
    let legs = accounts.iter().map(|&it| Leg::new(it, [Op::add("balance", 1, None)])).collect();
    let transact = Transact { legs, ..Transact::default() };
    let work = Work {
        attempt: ATTEMPT,
        deadline: 30_000_000,
        transact: transact.into(),
        own: u16::MAX,
        accounts: 3,
    };
    Step::Prepare(Prepare { work, role: Role::Away { home: "payer".into(), place: 1 } }, Vec::new())
}

/// Returns once the entry that ends the intent has been proposed.
fn with_backlog(write: impl Fn(&mut Group, u128)) -> Group {
    let mut group = Group::new();
    take_step(&mut group, prepare(&["payee"]));
    pass(&mut group, 2);
    let Some(Answer::Vote(vote)) = Answer::of(&group.replies[0]) else {
        panic!("it has not voted")
    };
    for id in 0..5_000 {
        write(&mut group, id);
        group.deliver_all();
        group.wait(Duration::from_millis(1));
    }
    pass(&mut group, 1);
    assert_eq!(group.versions().last(), Some(&Some(5_000)));
    take_step(&mut group, Step::Resolve(ATTEMPT, Some(Counted { time: vote, vote })));
    group
}

pub(crate) fn has_finalized(group: &mut Group, node: NodeId) -> bool {
    let head = Head::of(&group.node(node).data.applied(0).unwrap()).unwrap();
    head.final_through == head.time
}

#[test]
fn a_new_leader_settles_the_backlog_that_it_finds() {
    let mut group = with_backlog(|group, _| group.write(1));
    let before = group.status(2).applied;
    // The followers store the end of the intent, and get no entry beyond that.
    while let Some(mut envelope) = group.in_flight.pop_front() {
        if let Body::Append { previous, entries, .. } = &mut envelope.body {
            entries.truncate((before + 1).saturating_sub(previous.index) as usize);
        }
        group.receive(envelope);
    }
    assert!([2, 3].map(|node| group.status(node).applied) == [before + 1; 2]);
    group.incarnations[1] = None;
    group.review();
    let pass = |group: &mut Group, seconds: u64| {
        for _ in 0..seconds * 20 {
            group.deliver(|it| it.from.node() != 1 && it.to.node() != 1);
            group.wait(Duration::from_millis(50));
        }
    };
    pass(&mut group, 5);
    assert!(has_finalized(&mut group, 2) && has_finalized(&mut group, 3));
    let applied = group.status(3).applied;
    pass(&mut group, 100);
    assert_eq!(group.status(3).applied, applied, "it does not rest");
}

#[test]
fn a_backlog_does_not_wait_for_a_prune_that_was_planned_for_outcomes() {
    let mut group = with_backlog(|group, id| send(group, 1, id, vec![Op::add("n", 1, None)]));
    pass(&mut group, 1);
    assert!(has_finalized(&mut group, 1));
}

#[test]
fn a_snapshot_ends_what_was_reserved_for_the_old_copys_intents() {
    let mut group = Group::new();
    take_step(&mut group, prepare(&["payee"]));
    pass(&mut group, 2);
    group.turn(2, Some(Input::Quarantine(crate::fixture::id(2))));
    take_step(&mut group, Step::Resolve(ATTEMPT, None));
    pass(&mut group, 2);
    assert_eq!(group.node(1).budget.reserved_disk_bytes(), 0);
    assert!(group.node(2).budget.reserved_disk_bytes() > 0);
    group.send_snapshot();
    assert_eq!(group.node(2).budget.reserved_disk_bytes(), 0);
}
