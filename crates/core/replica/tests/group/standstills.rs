//! What stands still holds up nothing else.

use crate::{
    fixture::{Group, written_once},
    room::{pass, send},
};
use quillmark_model::Body;
use quillmark_proto::Op;
use quillmark_replica::{Input, Limits};
use std::time::Duration;

#[test]
fn a_follower_keeps_an_order_only_while_copies_leave_for_the_receiver() {
    let mut group = written_once();
    group.move_away(1);
    pass(&mut group, 1);
    let sender = group.orders[0].from.node();
    assert_ne!(sender, 1);
    for _ in 0..20 {
        let now = group.now;
        group.node(sender).budget.stalls.note_copy_sent(4, now);
        pass(&mut group, 5);
    }
    assert_eq!(group.orders.len(), 1);
    pass(&mut group, 50);
    let senders: Vec<_> = group.orders.iter().map(|it| it.from.node()).collect();
    assert_eq!(senders, [sender, 5 - sender, 1]);
}

#[test]
fn a_leader_frees_the_replies_of_the_clients_that_it_has_given_up_on() {
    for is_majority_lost in [true, false] {
        let mut group = Group::new();
        group.write_bytes(1, 64 << 10);
        pass(&mut group, 1);
        let ops = vec![Op::add("n", 1, None), Op::get("key")];
        crate::reads::read_together(&mut group, vec![(ops, 1_000_000)]);
        assert!(group.node(1).budget.reply_bytes() >= 64 << 10);
        if is_majority_lost {
            group.incarnations[2..].fill(None);
            group.review();
        } else {
            group.wait(Duration::from_secs(1));
        }
        assert_eq!(group.versions(), [Some(1), None]);
        assert_eq!(group.node(1).budget.reply_bytes(), 0);
    }
}

#[test]
fn a_member_that_is_cut_off_frees_its_index_and_still_knows_a_repeat_afterwards() {
    for node in [1, 2] {
        let fill = |group: &mut Group| {
            for id in 0..200 {
                send(group, 1, id, vec![Op::add("n", 1, None)]);
                group.deliver_all();
            }
            group.node(node).budget.index_bytes()
        };
        let index_bytes = fill(&mut Group::new()) * 3 / 2;
        let mut group = Group::with_limits(Limits { index_bytes, ..Limits::default() });
        assert!(fill(&mut group) > 0);
        let incarnations = group.incarnations;
        (1..=3).filter(|&it| it != node).for_each(|it| group.incarnations[it as usize] = None);
        group.turn(node, Some(Input::Review));
        assert_eq!(group.node(node).budget.index_bytes(), 0);

        group.incarnations = incarnations;
        group.review();
        send(&mut group, 1, 7, vec![Op::add("n", 1, None)]);
        pass(&mut group, 1);
        assert_eq!((group.versions().pop(), group.proofs.len()), (Some(Some(8)), 0));
    }
}

#[test]
fn a_long_wait_deposes_a_leader_only_if_no_overload_has_led_up_to_it() {
    for (delays, term) in [(&[2, 5, 12, 12, 12][..], 1), (&[12], 2)] {
        for ask in [Group::write, Group::read] {
            let mut group = written_once();
            for &seconds in delays {
                ask(&mut group, 1);
                (0..seconds * 10).for_each(|_| group.wait(Duration::from_millis(100)));
                // A successor may not hand the lead back.
                group.deliver(|it| it.from.node() == 1 || it.body != Body::TimeoutNow);
            }
            assert_eq!(group.status(3).term, term);
        }
    }
}
