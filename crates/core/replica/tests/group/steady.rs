//! What a group does without the Raft library. The fixture compares every such step with the library's.

use crate::fixture::{Group, written_once};

/// Returns how often that took the library.
fn write_and_read(group: &mut Group) -> u64 {
    let (rebuilds, replies) = (group.rebuilds, group.replies.len());
    for _ in 0..3 {
        group.write(1);
        group.read(1);
        group.write(1);
        let incarnations = group.incarnations;
        group.deliver(|envelope| incarnations[envelope.to.node() as usize].is_some());
    }
    assert_eq!(group.versions()[replies..].iter().flatten().count(), 9);
    group.rebuilds - rebuilds
}

#[test]
fn overlapping_writes_and_reads_need_no_library() {
    assert_eq!(write_and_read(&mut written_once()), 0);
}

#[test]
fn nor_do_they_while_a_follower_is_away() {
    let mut group = written_once();
    group.incarnations[3] = None;
    group.review();
    assert_eq!(write_and_read(&mut group), 0);
}

#[test]
fn the_library_makes_up_for_a_lost_append_and_then_gives_way_again() {
    let mut group = written_once();
    group.write(1);
    group.deliver(|envelope| envelope.to.node() != 3);
    assert!(write_and_read(&mut group) > 0);
    assert_eq!(group.status(3).applied, group.status(1).applied);
    assert_eq!(write_and_read(&mut group), 0);
}
