//! However full its disks are, a group can expire history.

use crate::{
    backlog::{prepare, take_step},
    fixture::{Group, written_once},
    room::{pass, send},
};
use quillmark_ledger::{Errand, Expiry, Head, Step, Thresholds};
use quillmark_model::{Data, NodeId};
use quillmark_proto::{Op, Refusal, account_hash};

fn use_up_headroom(group: &mut Group, nodes: &[NodeId]) {
    for &node in nodes {
        group.node(node).budget.set_disk_headroom(0);
        group.node(node).budget.set_last_disk_room([8 << 20, 16 << 20]);
    }
}

fn expire_all(group: &mut Group) {
    let expiry = Expiry::through(Thresholds { all: u64::MAX, plain: 0 });
    take_step(group, Step::Errand(Errand::Expire(expiry)));
    pass(group, 8);
}

fn has_lost_history(group: &mut Group, node: NodeId) -> bool {
    Head::of(&group.node(node).data.applied(0).unwrap()).unwrap().extent.kept_after > 0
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
#[should_panic(expected = "a step of deletes is refused")]
fn a_full_disk_takes_a_step_that_only_deletes_while_every_voter_has_headroom() {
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
    assert_eq!(refusal_of(&ops[..1], &[3]), full);
}
