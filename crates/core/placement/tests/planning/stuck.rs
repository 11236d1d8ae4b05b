//! Moves that make no progress, and replicas that can make none where they are.

use crate::cluster::{Cluster, nodes_of};
use quillmark_placement::{Command, Refused};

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
