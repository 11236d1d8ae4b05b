//! Moves that make no progress, and replicas that can make none where they are.

use crate::{
    cluster::{Cluster, nodes_of},
    moves::moving,
};
use quillmark_placement::{Change, Command, Refused};

#[test]
fn a_repair_that_is_stuck_wherever_it_goes_tries_three_nodes_and_then_waits() {
    let mut cluster = Cluster::new(9, 90, 0);
    cluster.run(Command::GiveUp(9)).unwrap();
    cluster.conditions.stuck.extend(1..9);
    assert!((0..20).any(|_| !cluster.step()), "it goes on for ever");
    let mut repairs = cluster.map.spans_of(9).peekable();
    assert!(repairs.peek().is_some() && repairs.all(|span| span.assignment.leaving.len() == 3));
}

#[test]
fn an_earlier_move_that_is_stuck_holds_up_the_retirement_of_none_of_its_nodes() {
    for retiring in 0..3 {
        let mut cluster = Cluster::new(6, 6, 0);
        let nodes = nodes_of(cluster.map.assignment(0).unwrap());
        let stuck = (1..=6).find(|node| !nodes.contains(node)).unwrap();
        cluster.run(moving(&[0], nodes[0], stuck)).unwrap();
        cluster.conditions.stuck.insert(stuck);
        assert!(!cluster.step(), "the operator's choice is given up for no reason");
        cluster.run(Change::Retire([nodes[0], nodes[1], stuck][retiring]).into()).unwrap();
        while cluster.step() {}
        assert!(!nodes_of(cluster.map.assignment(0).unwrap()).contains(&stuck), "{retiring}");
    }
}

#[test]
fn groups_whose_last_two_members_are_cut_off_hold_up_no_other_repair() {
    let mut cluster = Cluster::new(4, 40_000, 0);
    cluster.conditions.cut_links.insert([1, 2]);
    cluster.run(Command::GiveUp(4)).unwrap();
    cluster.settle();
    assert_eq!(cluster.map.loads()[&4].replicas, 10_000);
    assert!(cluster.map.spans_of(4).all(|span| !nodes_of(&span.assignment).contains(&3)));
}

#[test]
fn a_replica_without_room_is_evicted_only_while_that_can_succeed() {
    let mut cluster = Cluster::new(4, 4, 0);
    let assignment = cluster.map.assignment(0).unwrap().clone();
    let spare = (1..=4).find(|node| !nodes_of(&assignment).contains(node)).unwrap();
    let evict = |cluster: &mut Cluster| cluster.run(Command::Evict(0, assignment.wanted[2])).err();
    cluster.conditions.full.insert(spare);
    assert_eq!(evict(&mut cluster), Some(Refused::NowhereToPut(0)));
    cluster.conditions.full.clear();
    assert_eq!([evict(&mut cluster), evict(&mut cluster)], [None, None]);
    assert_eq!(cluster.map.assignment(0).unwrap().leaving[..], assignment.wanted[2..]);
    cluster.conditions.stuck.insert(spare);
    assert_eq!(evict(&mut cluster), Some(Refused::NowhereToPut(0)));
}
