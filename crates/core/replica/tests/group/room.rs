//! What writes may store is counted before it enters a log, and is given back without a client's help.

use crate::fixture::Group;
use quillmark_model::{Body, CopyId, NodeId};
use quillmark_proto::{Op, Request, refusal::Reason};
use quillmark_replica::{Input, Limits, Role};
use std::time::Duration;

const MIB: usize = 1 << 20;

pub(crate) fn send(group: &mut Group, node: NodeId, id: u128, ops: Vec<Op>) {
    let request = Request {
        account: "account".into(),
        ops,
        request_id: id.to_be_bytes().to_vec().into(),
        deadline_unix_micros: 30_000_000,
        ..Request::default()
    };
    group.turn(node, Some(Input::Request(Box::new(request), ())));
}

/// About 150 bytes, which store nearly 1 MiB.
fn greedy() -> Vec<Op> {
    [vec![Op::delete("none")], vec![Op::get("key"); 15]].concat()
}

fn with_a_large_value() -> Group {
    let mut group = Group::new();
    group.write_bytes(1, 64 << 10);
    pass(&mut group, 1);
    group.replies.clear();
    group
}

pub(crate) fn pass(group: &mut Group, seconds: u64) {
    for _ in 0..seconds * 20 {
        group.deliver_all();
        group.wait(Duration::from_millis(50));
    }
}

fn stored_bytes(group: &mut Group, node: NodeId) -> usize {
    group.node(node).data.contents(0, CopyId::BOOTSTRAP).values().map(|it| it.len()).sum()
}

fn bytes_beside_history(group: &mut Group, node: NodeId) -> usize {
    let contents = group.node(node).data.contents(0, CopyId::BOOTSTRAP);
    contents.range(..vec![quillmark_model::section::HISTORY]).map(|it| it.1.len()).sum()
}

fn count_busy(group: &Group) -> usize {
    let refusals = group.replies.iter().filter_map(|reply| reply.refusal());
    refusals.inspect(|refusal| assert_eq!(refusal.reason(), Reason::Busy)).count()
}

#[test]
fn large_replies_are_stored_only_as_far_as_the_leader_has_room() {
    let mut group = with_a_large_value();
    group.node(1).budget.set_disk_headroom(32 * MIB as u64);
    (0..40).for_each(|id| send(&mut group, 1, id, greedy()));
    pass(&mut group, 10);
    assert_eq!(group.replies.len(), 40);
    assert!((1..40).contains(&count_busy(&group)));
    assert!(stored_bytes(&mut group, 1) < 4 * MIB);
}

#[test]
fn a_follower_takes_only_the_entries_whose_replies_it_has_room_for() {
    let mut group = with_a_large_value();
    group.node(3).budget.set_disk_headroom(8 * MIB as u64);
    (0..20).for_each(|id| send(&mut group, 1, id, greedy()));
    pass(&mut group, 10);
    assert_eq!((group.replies.len(), count_busy(&group)), (20, 0));
    assert!(stored_bytes(&mut group, 3) < 4 * MIB);

    group.node(3).budget.set_disk_headroom(u64::MAX);
    pass(&mut group, 10);
    assert_eq!(stored_bytes(&mut group, 3), stored_bytes(&mut group, 1));
}

#[test]
fn a_full_disk_takes_deletes_unless_they_would_store_large_replies() {
    let mut group = with_a_large_value();
    group.full = Some(3);
    send(&mut group, 1, 1, vec![Op::get("key"), Op::delete("key")]);
    pass(&mut group, 1);
    send(&mut group, 1, 2, vec![Op::get("none"), Op::delete("key")]);
    pass(&mut group, 1);
    assert_eq!((group.versions(), count_busy(&group)), (vec![None, Some(2)], 1));
}

fn send_many_that_abort_after(group: &mut Group, op: &Op) {
    for id in 0..1_000 {
        send(group, 1, id, vec![op.clone(), Op::add("n", -1, Some(0))]);
        group.deliver_all();
        group.wait(Duration::from_micros(100));
    }
}

#[test]
fn writes_that_abort_do_not_have_the_appliers_read_what_they_would_replace() {
    for op in [Op::delete("key"), Op::put("key", "small")] {
        let mut group = with_a_large_value();
        for node in 1..=3 {
            group.node(node).data.set_cached(false);
            group.node(node).data.take_read_bytes();
        }
        send_many_that_abort_after(&mut group, &op);
        pass(&mut group, 5);
        assert_eq!((group.replies.len(), count_busy(&group)), (1_000, 0));
        let read = [1, 2, 3].map(|node| group.node(node).data.take_read_bytes());
        assert!(read.iter().all(|&bytes| bytes < 64 << 10), "{read:?}");
    }
}

#[test]
fn writes_that_get_much_and_then_abort_are_paced_by_what_they_read() {
    let mut group = with_a_large_value();
    send_many_that_abort_after(&mut group, &Op::get("key"));
    // In that time one hot group may have 5 MB, and they would read 64.
    assert!(group.replies.len() < 500, "{} were not held back", group.replies.len());
    pass(&mut group, 5);
    assert_eq!((group.replies.len(), count_busy(&group)), (1_000, 0));
}

#[test]
fn a_write_that_has_waited_is_refused_if_a_disk_has_filled_meanwhile() {
    let mut group = Group::new();
    (0..20).for_each(|_| group.write(1));
    group.full = Some(3);
    pass(&mut group, 1);
    assert_eq!((group.replies.len(), count_busy(&group)), (20, 12), "8 had been proposed");
}

#[test]
fn an_idle_group_forgets_its_outcomes_whoever_leads_it_and_then_rests() {
    for fails_over in [false, true] {
        let mut group = Group::new();
        (0..3_000).for_each(|id| send(&mut group, 1, id, vec![Op::add("n", 1, None)]));
        pass(&mut group, 5);
        assert!(
            group.node(3).budget.index_bytes() > 0 && bytes_beside_history(&mut group, 3) > 50_000
        );
        // Only a prune can bring room back.
        (1..=3).for_each(|node| group.node(node).budget.set_disk_headroom(0));
        if fails_over {
            group.restart(1);
            group.review();
        }
        pass(&mut group, 30);
        for node in [2, 3] {
            assert!(bytes_beside_history(&mut group, node) < 10, "only the number is left");
            assert_eq!(group.node(node).budget.index_bytes(), 0);
        }
        let applied = group.status(3).applied;
        pass(&mut group, 200);
        assert_eq!(group.status(3).applied, applied);
    }
}

#[test]
fn a_small_index_is_dropped_when_memory_is_short_and_no_write_runs_twice() {
    let mut group = Group::with_limits(Limits { index_bytes: 4 << 10, ..Limits::default() });
    for id in (0..300).chain(0..300) {
        send(&mut group, 1, id, vec![Op::add("n", 1, None)]);
        group.wait(Duration::from_millis(1));
        group.deliver_all();
        assert!((1..=3).all(|node| group.node(node).budget.index_bytes() <= 4 << 10));
    }
    assert_eq!(group.versions(), Vec::from_iter((1..=300).chain(1..=300).map(Some)));
}

#[test]
fn a_hot_group_refuses_ids_once_its_index_has_taken_the_share() {
    let mut group = Group::with_limits(Limits { index_bytes: 2 * MIB, ..Limits::default() });
    for id in 0..80_000 {
        send(&mut group, 1, id, vec![Op::add("n", 1, None)]);
        if id % 500 == 0 {
            group.deliver_all();
            group.wait(Duration::from_millis(5));
        }
    }
    assert!(count_busy(&group) > 0);
    assert!(group.node(1).budget.index_bytes() < 4 * MIB);
}

#[test]
fn a_short_jump_of_the_clocks_does_not_leave_a_hot_groups_index_full() {
    const DAY_MICROS: u64 = 86_400_000_000;
    let mut group = Group::with_limits(Limits { index_bytes: 2 * MIB, ..Limits::default() });
    for id in 0..100_000u128 {
        group.step_micros = if id < 80_000 { DAY_MICROS } else { 0 };
        let request = Request {
            account: "account".into(),
            ops: vec![Op::add("n", 1, None)],
            request_id: id.to_be_bytes().to_vec().into(),
            deadline_unix_micros: group.now.0 + group.step_micros + 500_000,
            ..Request::default()
        };
        group.turn(1, Some(Input::Request(Box::new(request), ())));
        if id % 500 == 499 {
            for _ in 0..5 {
                group.deliver_all();
                group.wait(Duration::from_millis(10));
            }
        }
    }
    assert_eq!(group.versions().into_iter().flatten().count(), 100_000);
}

#[test]
fn nor_does_it_if_the_deadlines_outlast_the_jump() {
    let mut group = Group::with_limits(Limits { index_bytes: 2 * MIB, ..Limits::default() });
    let write = |group: &mut Group, ids: std::ops::Range<u128>| {
        for id in ids {
            let request = Request {
                account: "account".into(),
                ops: vec![Op::add("n", 1, None)],
                request_id: id.to_be_bytes().to_vec().into(),
                deadline_unix_micros: group.now.0 + group.step_micros + 30_000_000,
                ..Request::default()
            };
            group.turn(1, Some(Input::Request(Box::new(request), ())));
            if id % 500 == 499 {
                group.deliver_all();
                group.wait(Duration::from_millis(5));
            }
        }
    };
    group.step_micros = 86_400_000_000;
    write(&mut group, 0..80_000);
    group.step_micros = 0;
    pass(&mut group, 100);
    group.replies.clear();
    write(&mut group, 80_000..90_000);
    assert_eq!(count_busy(&group), 0, "the index is still full");
}

#[test]
fn a_follower_with_no_room_for_what_it_missed_gets_a_snapshot_of_what_is_left() {
    let mut group = with_a_large_value();
    group.node(3).budget.set_disk_headroom(0);
    group.write_bytes(1, 64 << 10);
    pass(&mut group, 1);
    group.full = Some(3);
    send(&mut group, 1, 1, vec![Op::delete("key")]);
    pass(&mut group, 15);
    group.send_snapshot();
    pass(&mut group, 1);
    assert_eq!(bytes_beside_history(&mut group, 3), 0);
}

/// Each record is within a deadline's length of the one before.
#[test]
fn outcomes_from_a_clock_that_was_ahead_keep_no_idle_group_awake() {
    let write = |group: &mut Group, deadline_seconds: u64| {
        for id in 0..20 {
            let request = Request {
                account: "account".into(),
                ops: vec![Op::add("n", 1, None)],
                request_id: u128::from(deadline_seconds << 8 | id).to_be_bytes().to_vec().into(),
                deadline_unix_micros: deadline_seconds * 1_000_000,
                ..Request::default()
            };
            group.turn(1, Some(Input::Request(Box::new(request), ())));
        }
        pass(group, 1);
    };
    for fails_over in [false, true] {
        let mut group = Group::new();
        [30, 80, 130, 180].into_iter().for_each(|deadline| write(&mut group, deadline));
        let stored = stored_bytes(&mut group, 3);
        if fails_over {
            group.restart(1);
            group.review();
        }
        pass(&mut group, 70);
        assert!(stored_bytes(&mut group, 3) < stored, "what has expired is forgotten");
        let applied = group.status(3).applied;
        pass(&mut group, 200);
        assert_eq!(group.status(3).applied, applied, "it woke again");
    }
}

#[test]
fn a_client_that_is_refused_for_lack_of_memory_still_brings_on_an_election() {
    let limits = Limits { retained_bytes: 6 << 10, entry_bytes: 8 << 10, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    // Only node 3 gets this entry, which fills its memory, and then the leader dies.
    group.write_bytes(1, 32 << 10);
    group.deliver(|it| it.to.node() == 3);
    group.incarnations[1] = None;
    // Node 2 asks for no vote of node 3, as when it has missed the move that brought that in.
    let run = |group: &mut Group| {
        for _ in 0..40 {
            group.deliver(|it| {
                let is_request = matches!(it.body, Body::RequestVote { pre_vote: true, .. });
                it.to.node() != 1 && !(is_request && it.from.node() == 2)
            });
            group.wait(Duration::from_millis(50));
        }
    };
    group.turn(3, Some(Input::Review));
    group.write(3);
    assert_eq!(count_busy(&group), 1);
    run(&mut group);
    let leader = [2, 3].into_iter().find(|&node| group.status(node).role == Role::Leader);
    group.write_bytes(leader.expect("nobody was elected"), 1);
    run(&mut group);
    assert_eq!(group.versions().last(), Some(&Some(2)));
}
