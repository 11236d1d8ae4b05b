use super::{refusals, turn, turn_at, wide_read};
use crate::{Action, Event, LastAgentPolicy, TransactionCoordinator};
use quillmark_ledger::Step;
use quillmark_model::Moment;
use quillmark_proto::{Leg, LegResult, Op, OpResult, Refusal, Reply, Transact, refusal::Reason};

/// Another node's look at so many keys.
fn look(group: u64, keys: usize) -> Event<u32> {
    let legs = Transact {
        legs: vec![Leg::new("a", vec![Op::get("key"); keys])],
        memo: "".into(),
        ..<_>::default()
    };
    let request = Step::Read { legs, reader: None }.to_request("a".into());
    Event::Request { group, request, ticket: 0 }
}

fn submitted(actions: &[Action<u32>]) -> Vec<u64> {
    let group_of = |action: &Action<u32>| match action {
        &Action::Submit { group, .. } => Some(group),
        _ => None,
    };
    actions.iter().filter_map(group_of).collect()
}

fn answer(actions: &[Action<u32>], reply: &Reply) -> Vec<Event<u32>> {
    let answer = |action: &Action<u32>| match action {
        &Action::Call { token, .. } | &Action::Submit { token, .. } => {
            Event::Reply { token, reply: reply.clone() }
        }
        other => panic!("{other:?}"),
    };
    actions.iter().map(answer).collect()
}

fn large_values() -> Reply {
    let value = OpResult { value: Some(vec![0; 64 << 10].into()), ..OpResult::default() };
    let legs = vec![LegResult { results: vec![value; 15], time: 1 }];
    Reply::done(OpResult { legs, ..OpResult::default() }, 1)
}

#[test]
fn looks_that_could_find_much_take_turns_at_a_leader_and_small_ones_pass_them() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    let first =
        turn(coordinator, (0..10).map(|group| look(group, 15)).chain([look(10, 2)]).collect());
    assert_eq!(submitted(&first), [10, 0, 1, 2, 3]);
    assert_eq!(submitted(&turn(coordinator, answer(&first[..2], &large_values()))), [4]);
    let later = turn_at(Moment(250_000), coordinator, Vec::new());
    assert_eq!(submitted(&later), [5, 6, 7, 8], "silent groups give up their turns");
    let mut last = turn_at(Moment(2_000_000), coordinator, vec![look(11, 15), look(12, 1)]);
    assert_eq!(refusals(vec![last.remove(0)]), [(0, Reason::Busy)]);
    assert_eq!(submitted(&last), [12, 9]);
}

#[test]
fn small_looks_are_bounded_too() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    assert_eq!(turn(coordinator, (0..300).map(|it| look(it, 1)).collect()).len(), 256);
    let rest = turn(coordinator, (300..800).map(|it| look(it, 1)).collect());
    assert_eq!(refusals(rest).len(), 800 - 256 - 512);
}

#[test]
fn a_read_that_is_refused_keeps_its_turn_while_its_other_groups_are_at_work() {
    let (coordinator, busy) =
        (&mut TransactionCoordinator::new(1, LastAgentPolicy::default()), Refusal::busy(1).into());
    let calls = turn(coordinator, (0..2).map(wide_read).collect());
    assert_eq!(refusals(turn(coordinator, answer(&calls[..1], &busy))), [(0, Reason::Busy)]);
    assert_eq!(turn(coordinator, answer(&calls[1..], &large_values())).len(), 16);
}

#[test]
fn a_read_is_invalid_as_soon_as_it_has_found_far_too_much() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    let calls = turn(coordinator, vec![wide_read(0)]);
    assert_eq!(refusals(turn(coordinator, answer(&calls[..2], &large_values()))), []);
    let third = turn(coordinator, answer(&calls[2..3], &large_values()));
    assert_eq!(refusals(third), [(0, Reason::Invalid)]);
}
