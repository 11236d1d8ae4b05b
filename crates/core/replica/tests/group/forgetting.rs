//! Disks that go back in time.

use crate::fixture::{A_WHILE, Group, envelope, id, written_once};
use quillmark_model::{Body, Entry, EntryKind, Envelope, NodeId, Position, ReplicaId};
use quillmark_replica::{Input, Limits, Role};
use std::time::Duration;

/// Node 1 acknowledges a write that only node 2 also has, and comes back without it.
fn forgotten_by_its_leader() -> Group {
    let mut group = written_once();
    let before = (group.node(1).data.clone(), group.node(1).record.clone());
    group.write(1);
    group.deliver(|envelope| envelope.to != id(3) && !matches!(envelope.body, Body::Notice { .. }));
    assert_eq!(group.versions().pop(), Some(Some(2)));
    (group.node(1).data, group.node(1).record) = before;
    group.restart(1);
    group.review();
    group
}

#[test]
fn a_write_that_one_disk_forgot_is_kept_by_the_other_though_that_is_slow_to_answer() {
    let mut group = forgotten_by_its_leader();
    for _ in 0..15 {
        group.deliver(|envelope| envelope.from != id(2));
        group.wait(Duration::from_millis(100));
    }
    for _ in 0..10 {
        group.deliver_all();
        group.wait(A_WHILE);
    }
    group.read(1);
    group.deliver_all();
    assert_eq!(group.versions().pop(), Some(Some(2)));
}

#[test]
fn a_voter_that_is_present_and_silent_does_not_stop_an_election() {
    let mut group = written_once();
    group.restart(1);
    group.review();
    for _ in 0..40 {
        group.deliver(|envelope| envelope.from != id(2));
        group.wait(Duration::from_millis(100));
    }
    assert_eq!(group.status(1).role, Role::Leader);
}

/// Lets a good while pass, with no message to or from the nodes that are away.
fn carry_on(group: &mut Group) {
    let incarnations = group.incarnations;
    for _ in 0..20 {
        group.deliver(|it| {
            [it.from, it.to].iter().all(|id| incarnations[id.node() as usize].is_some())
        });
        group.wait(A_WHILE);
    }
}

/// Has `holder` go away, and checks that the group waits for it and then still has the second write.
fn assert_waits_for(group: &mut Group, holder: NodeId) {
    let incarnation = group.incarnations[holder as usize].take();
    group.review();
    carry_on(group);
    for other in (1..=3).filter(|&node| node != holder) {
        assert_ne!(group.status(other).role, Role::Leader);
    }
    group.incarnations[holder as usize] = incarnation;
    group.review();
    carry_on(group);
    group.read(1);
    group.deliver_all();
    assert_eq!(group.versions().pop(), Some(Some(2)));
}

#[test]
fn a_write_that_its_leader_forgot_is_waited_for_while_its_holder_is_away() {
    assert_waits_for(&mut forgotten_by_its_leader(), 2);
}

#[test]
fn a_write_that_a_follower_forgot_is_waited_for_while_its_holder_is_away() {
    let mut group = written_once();
    let before = (group.node(2).data.clone(), group.node(2).record.clone());
    group.write(1);
    group.deliver(|envelope| envelope.to != id(3));
    assert_eq!(group.versions(), [Some(2)]);
    group.restart(1);
    (group.node(2).data, group.node(2).record) = before;
    group.restart(2);
    assert_waits_for(&mut group, 1);
}

#[test]
fn a_floor_holds_up_no_election_if_another_member_reaches_it() {
    let mut group = written_once();
    group.incarnations[3] = None;
    group.write(1);
    carry_on(&mut group);
    group.restart(3);
    group.incarnations[1] = None;
    group.review();
    carry_on(&mut group);
    assert_eq!(group.status(2).role, Role::Leader);
}

#[test]
fn a_forgotten_vote_is_not_cast_again() {
    let mut group = written_once();
    let before = group.node(3).record.clone();
    group.receive(envelope(1, 2, 1, Body::TimeoutNow));
    let is_vote = |it: &Envelope| matches!(it.body, Body::Vote { granted: true, .. });
    assert_eq!(group.deliver(|it| it.to == id(3)).iter().filter(|it| is_vote(it)).count(), 1);
    group.node(3).record = before;
    group.restart(3);

    let last = group.peer_position_from(1).last;
    let request_vote =
        Body::RequestVote { pre_vote: false, leader_transfer: true, last, commit: last };
    for (term, votes) in [(2, 0), (3, 1)] {
        group.receive(envelope(1, 3, term, request_vote.clone()));
        assert_eq!(group.in_flight.iter().filter(|it| is_vote(it)).count(), votes);
    }
}

#[test]
fn a_learner_sets_a_floor_only_with_its_committed_entries() {
    let mut group = written_once();
    group.move_away(3);
    group.deliver_all();
    group.send_snapshot();
    assert_eq!(group.status(4).role, Role::Learner);
    let committed = group.peer_position_from(4).last;
    assert_eq!(committed.index, group.status(4).applied);
    let entries = vec![Entry { term: 1, kind: EntryKind::Requests, data: Default::default() }];
    let append = Body::Append {
        previous: committed,
        entries: entries.into(),
        commit: committed.index,
        settled: 0,
    };
    let to = group.status(4).id.unwrap();
    group.receive(Envelope { to, ..envelope(1, 4, 1, append) });
    let is_stored = |it: &Envelope| it.body == Body::AppendAccepted { index: committed.index + 1 };
    assert!(group.in_flight.iter().any(is_stored));
    assert_eq!(group.peer_position_from(4).last, committed);
}

#[test]
fn a_first_leader_that_a_floor_moves_to_a_later_term_does_not_lead_it() {
    let mut group = Group::unstarted(Limits::default());
    group.node(1).peer_position.term = 3;
    group.turn(1, Some(Input::Review));
    assert_eq!(group.status(1).term, 3);
    assert_ne!(group.status(1).role, Role::Leader);
}

#[test]
fn a_replica_that_was_forgotten_altogether_does_not_vote_again() {
    let mut group = written_once();
    group.move_away(3);
    group.deliver_all();
    group.node(4).peer_position.term = 2;
    group.send_snapshot();
    let last = group.peer_position_from(1).last;
    let request_vote = Body::RequestVote {
        pre_vote: false,
        leader_transfer: true,
        last,
        commit: Position::BOOTSTRAP,
    };
    group.receive(envelope(2, 4, 2, request_vote));
    assert!(!group.in_flight.iter().any(|it| matches!(it.body, Body::Vote { granted: true, .. })));
}

/// Otherwise it could commit the entry on a forgotten acknowledgement, lose it in a crash, and leave
/// the other side of the joint consensus to elect without it.
#[test]
fn a_leader_in_joint_consensus_sends_no_entry_before_it_has_synced_it() {
    let mut group = written_once();
    group.move_away(3);
    group.deliver_all();
    group.send_snapshot();
    let is_append = |envelope: &Envelope| matches!(envelope.body, Body::Append { .. });
    // The learner has caught up, so the joint membership is proposed. Nobody has acknowledged it.
    let held_back = group.deliver(|envelope| !is_append(envelope) || envelope.to.node() == 4);
    group.in_flight.clear();
    assert_eq!(group.status(4).role, Role::Learner, "{held_back:?}");
    group.node(1).stalled = true;
    group.write(1);
    assert!(!group.in_flight.iter().any(is_append));
    group.node(1).stalled = false;
    group.turn(1, None);
    assert!(group.in_flight.iter().any(is_append));
}

#[test]
fn a_removed_replica_on_an_old_disk_shows_no_role_between_the_new_map_and_its_turn() {
    // The group may have moved away, or away and back.
    for successor in [id(4), ReplicaId::new(3, 5)] {
        let mut group = written_once();
        group.restart(3);
        group.turn(3, None);
        assert_eq!(group.shown(3), Some(Role::Follower));
        group.publish([id(1), id(2), successor]);
        assert_eq!(group.shown(3), None);
        group.turn(3, None);
        assert_eq!(group.shown(3), Some(Role::Removed));
    }
}
