//! A write that stores far more than its size is counted against memory before that is taken.

use crate::{
    fixture::Group,
    room::{pass, send},
};
use quillmark_model::NodeId;
use quillmark_proto::Op;
use quillmark_replica::Limits;
use std::mem::swap;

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
