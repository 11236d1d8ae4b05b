//! However full its disks are, a group can expire history and end its intents.

use crate::{
    backlog::{has_finalized, prepare, take_step},
    fixture::{Group, written_once},
    room::{pass, send},
};
use quillmark_ledger::{Answer, Attempt, Counted, Expiry, Head, HistoryRpc, Step, Thresholds};
use quillmark_model::{Data, NodeId};
use quillmark_proto::{Op, Refusal, account_hash};
use std::{mem, ops::Range};

fn use_up_headroom(group: &mut Group, nodes: &[NodeId]) {
    for &node in nodes {
        group.node(node).budget.set_disk_headroom(0);
        group.node(node).budget.set_last_disk_room([8 << 20, 16 << 20, 20 << 20]);
    }
}

fn expire_all(group: &mut Group) {
    let expiry = Expiry::through(Thresholds { all: u64::MAX, plain: 0 });
    take_step(group, Step::HistoryRpc(HistoryRpc::Expire(expiry)));
    pass(group, 8);
}

fn has_lost_history(group: &mut Group, node: NodeId) -> bool {
    Head::of(&group.node(node).data.applied(0).unwrap()).unwrap().bounds.kept_after > 0
}

fn last_refusal(group: &Group) -> Option<Refusal> {
    group.replies.last().unwrap().refusal().cloned()
}

#[test]
fn an_expiry_has_room_that_no_delete_may_take() {
    let mut group = written_once();
    use_up_headroom(&mut group, &[1, 2, 3]);
    send(&mut group, 1, 1, vec![Op::delete("key")]);
    assert_eq!(last_refusal(&group), Some(Refusal::disk_full(1)));
    expire_all(&mut group);
    assert!((1..=3).all(|node| has_lost_history(&mut group, node)));
}

#[test]
fn deletes_that_no_follower_had_room_for_do_not_hold_an_expiry_up() {
    let mut group = written_once();
    use_up_headroom(&mut group, &[2, 3]);
    (0..8).for_each(|id| send(&mut group, 1, id, vec![Op::delete("key")]));
    group.deliver_all();
    assert!(group.replies.is_empty());
    group.shortage.without_headroom = &[2, 3];
    expire_all(&mut group);
    assert!(has_lost_history(&mut group, 1) && has_lost_history(&mut group, 2));

    send(&mut group, 1, 9, vec![Op::delete("key")]);
    assert_eq!(last_refusal(&group), Some(Refusal::disk_full(2)));
}

#[test]
fn a_delete_on_a_full_disk_leaves_its_change() {
    let mut group = Group::new();
    group.write_bytes(1, 64 << 10);
    pass(&mut group, 1);
    group.full = Some(3);
    send(&mut group, 1, 1, vec![Op::delete("key")]);
    pass(&mut group, 1);
    assert_eq!(group.versions(), [Some(1), Some(2)]);
    assert!(!has_lost_history(&mut group, 1));
}

#[test]
fn a_large_account_is_refused_as_any_leg_of_a_payment() {
    let mut group = written_once();
    group.shortage.refused_account = Some(account_hash(b"merchant"));
    take_step(&mut group, prepare(&["payee", "merchant"]));
    group.deliver_all();
    assert_eq!(last_refusal(&group), Some(Refusal::account_too_large(1)));
}

#[test]
fn a_follower_catches_up_with_deletes_that_move_much_of_its_headroom() {
    let mut group = Group::new();
    for key in 0..64 {
        send(&mut group, 1, key, vec![Op::put(key.to_string(), vec![0; 64 << 10])]);
    }
    pass(&mut group, 2);
    group.node(3).budget.set_disk_headroom(0);
    for keys in [0..32, 32..64] {
        send(&mut group, 1, 100 + keys.start, keys.map(|it| Op::delete(it.to_string())).collect());
        pass(&mut group, 1);
    }
    assert_eq!(group.versions().last(), Some(&Some(66)));
    for _ in 0..20 {
        group.node(3).budget.set_disk_headroom(8 << 20);
        pass(&mut group, 1);
    }
    assert_eq!(group.status(3).applied, group.status(1).applied);
}

#[test]
fn a_full_disk_takes_a_step_that_only_deletes_while_a_majority_has_headroom() {
    let refusal_of = |ops: &[Op], without_headroom| {
        let (mut group, mut step) = (written_once(), prepare(&["account"]));
        (group.full, group.shortage.without_headroom) = (Some(3), without_headroom);
        let Step::Prepare(it, _) = &mut step else { unreachable!() };
        it.work.transact.legs[0].ops = ops.into();
        group.replies.clear();
        take_step(&mut group, step);
        pass(&mut group, 1);
        last_refusal(&group)
    };
    let (ops, full) = ([Op::delete("key"), Op::put("new", "")], Some(Refusal::disk_full(3)));
    assert_eq!(refusal_of(&ops[..1], &[]), None, "a step of deletes is refused");
    assert_eq!(refusal_of(&ops, &[]), full);
    assert_eq!(refusal_of(&ops[..1], &[3]), None);
    assert_eq!(refusal_of(&ops[..1], &[2, 3]), Some(Refusal::disk_full(2)));
}

fn with_large_values(count: u128) -> Group {
    let mut group = Group::new();
    for key in 0..count {
        send(&mut group, 1, key, vec![Op::put(key.to_string(), vec![0; 64 << 10])]);
    }
    pass(&mut group, 10);
    assert_eq!(group.versions().last(), Some(&Some(count as u64)));
    group
}

/// Asks for an intent that deletes these keys. Returns the step that commits it, if it was made.
fn intend_deletes(group: &mut Group, keys: Range<u64>) -> Option<Step> {
    let mut step = prepare(&["account"]);
    let Step::Prepare(it, _) = &mut step else { unreachable!() };
    let attempt = Attempt { born: 1 + keys.start, id: [keys.start as u8; _], coordinator: 0 };
    it.work.attempt = attempt;
    it.work.transact.legs[0].ops = keys.map(|key| Op::delete(key.to_string())).collect();
    take_step(group, step);
    pass(group, 1);
    let Answer::Vote(vote) = Answer::of(group.replies.last()?)? else { return None };
    Some(Step::Resolve(attempt, Some(Counted { time: vote, vote })))
}

fn holds_intents(group: &mut Group) -> [bool; 3] {
    [1, 2, 3].map(|node| group.node(node).budget.reserved_disk_bytes() > 0)
}

#[test]
fn an_intent_ends_though_the_disks_have_filled_beneath_it() {
    for (nodes, headroom) in [(&[1][..], 8 << 20), (&[2, 3], 6 << 20), (&[1, 2, 3], 0)] {
        let mut group = with_large_values(64);
        let commit = intend_deletes(&mut group, 0..64).unwrap();
        use_up_headroom(&mut group, nodes);
        nodes.iter().for_each(|&node| group.node(node).budget.set_disk_headroom(headroom));
        // A leader with room puts this ahead of the commit.
        send(&mut group, 1, 100, vec![Op::delete("other")]);
        take_step(&mut group, commit);
        pass(&mut group, 3);
        assert_eq!(holds_intents(&mut group), [false; 3], "{nodes:?} have filled");
    }
}

#[test]
fn a_disk_that_cannot_hold_what_an_intent_moves_can_still_abort_it() {
    let mut group = with_large_values(64);
    let commit = intend_deletes(&mut group, 0..64).unwrap();
    let Step::Resolve(attempt, _) = commit else { unreachable!() };
    use_up_headroom(&mut group, &[1, 2, 3]);
    (1..=3).for_each(|node| group.node(node).budget.set_last_disk_room([0, 0, 1 << 20]));
    for (step, stays) in [(commit, true), (Step::Resolve(attempt, None), false)] {
        take_step(&mut group, step);
        pass(&mut group, 3);
        assert_eq!(holds_intents(&mut group), [stays; 3]);
    }
}

#[test]
fn a_follower_takes_a_commit_only_once_it_can_hold_what_that_moves() {
    let mut group = with_large_values(64);
    let commit = intend_deletes(&mut group, 0..64).unwrap();
    use_up_headroom(&mut group, &[3]);
    take_step(&mut group, commit);
    for (bytes, stays) in [(3 << 20, true), (5 << 20, false)] {
        group.node(3).budget.set_last_disk_room([0, 0, bytes]);
        pass(&mut group, 8);
        assert_eq!(holds_intents(&mut group), [false, false, stays]);
    }
}

#[test]
fn full_disks_take_only_as_many_intents_as_their_reserves_can_commit() {
    let mut group = with_large_values(160);
    (group.full, group.incarnations[2]) = (Some(1), None);
    assert_eq!(intend_deletes(&mut group, 0..160), None);
    assert_eq!(last_refusal(&group), Some(Refusal::deletes_too_much(1)));
    let commit = intend_deletes(&mut group, 0..80).unwrap();
    assert_eq!(intend_deletes(&mut group, 80..160), None);
    take_step(&mut group, commit);
    pass(&mut group, 1);
    assert!(intend_deletes(&mut group, 80..160).is_some());
}

#[test]
fn deletes_that_have_waited_for_an_intent_settle_only_as_each_disk_has_room() {
    let mut group = with_large_values(64);
    let commit = intend_deletes(&mut group, 100..101).unwrap();
    send(&mut group, 1, 100, (0..64).map(|key| Op::delete(key.to_string())).collect());
    pass(&mut group, 1);
    use_up_headroom(&mut group, &[1, 3]);
    [1, 3].into_iter().for_each(|node| group.node(node).budget.set_last_disk_room([0, 0, 1 << 20]));
    take_step(&mut group, commit);
    for (relieved, finalized) in [(2, [false; 3]), (1, [true, true, false]), (3, [true; 3])] {
        group.node(relieved).budget.set_disk_headroom(64 << 20);
        pass(&mut group, 8);
        assert_eq!([1, 2, 3].map(|node| has_finalized(&mut group, node)), finalized);
        assert_eq!(holds_intents(&mut group), [false; 3]);
    }
}

#[test]
fn a_full_disk_takes_an_intent_that_only_deletes() {
    let mut group = with_large_values(1);
    group.full = Some(3);
    assert!(intend_deletes(&mut group, 0..1).is_some());
}

fn delete(group: &mut Group, id: u128, keys: Range<u64>) {
    send(group, 1, id, keys.map(|key| Op::delete(key.to_string())).collect());
    pass(group, 1);
}

/// Lets the other group go on with what the first has left of a node's budget.
fn swap_budgets([first, other]: &mut [Group; 2], node: NodeId) {
    mem::swap(&mut first.node(node).budget, &mut other.node(node).budget);
}

#[test]
fn a_backlog_that_no_follower_has_room_to_settle_does_not_hold_an_expiry_up() {
    let mut group = with_large_values(16);
    let commit = intend_deletes(&mut group, 100..101).unwrap();
    delete(&mut group, 100, 0..16);
    use_up_headroom(&mut group, &[2, 3]);
    (2..=3).for_each(|node| group.node(node).budget.set_last_disk_room([0, 4 << 20, 8 << 20]));
    group.shortage.without_headroom = &[2, 3];
    take_step(&mut group, commit);
    pass(&mut group, 1);
    expire_all(&mut group);
    assert!((1..=3).all(|node| has_lost_history(&mut group, node)));

    group.shortage.without_headroom = &[];
    (2..=3).for_each(|node| group.node(node).budget.set_disk_headroom(64 << 20));
    pass(&mut group, 1);
    assert!((1..=3).all(|node| has_finalized(&mut group, node)));
}

#[test]
fn the_groups_of_one_leader_share_what_it_may_ask_of_full_disks() {
    let mut groups = [80, 80].map(with_large_values);
    for group in &mut groups {
        (group.full, group.shortage.without_headroom) = (Some(2), &[3]);
    }
    let commit = intend_deletes(&mut groups[0], 0..80).unwrap();
    let other_deletes = |groups: &mut [Group; 2], id| {
        swap_budgets(groups, 1);
        delete(&mut groups[1], id, 0..80);
        swap_budgets(groups, 1);
        last_refusal(&groups[1]).is_none()
    };
    assert!(!other_deletes(&mut groups, 100));
    take_step(&mut groups[0], commit);
    pass(&mut groups[0], 1);
    assert!(other_deletes(&mut groups, 101));
}

#[test]
fn a_follower_takes_nothing_that_would_not_fit_beside_its_other_logs() {
    for (for_blocking, version) in [(7 << 20, 80), (12 << 20, 81)] {
        let mut groups = [40, 80].map(with_large_values);
        // Node 2 takes these deletes, and never hears that they are committed.
        send(&mut groups[0], 1, 100, (0..40).map(|key| Op::delete(key.to_string())).collect());
        while groups[0].node(2).budget.entry_bytes() < 2 << 20 {
            let envelope = groups[0].in_flight.pop_front().unwrap();
            groups[0].receive(envelope);
        }
        swap_budgets(&mut groups, 2);
        let group = &mut groups[1];
        use_up_headroom(group, &[3]);
        group.node(3).budget.set_last_disk_room([0; 3]);
        (group.full, group.shortage.without_headroom) = (Some(2), &[3]);
        group.node(2).budget.set_disk_headroom(16 << 20);
        group.node(2).budget.set_last_disk_room([for_blocking, 20 << 20, 20 << 20]);
        delete(group, 100, 0..80);
        assert_eq!(group.versions().last(), Some(&Some(version)));
    }
}
