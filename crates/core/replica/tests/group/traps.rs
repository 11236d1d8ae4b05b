//! Ways in which the Raft library, used without ticks, goes wrong or gets stuck.

use crate::fixture::{A_WHILE, Group, envelope, id, written_once};
use quillmark_model::{Body, Ending, Envelope, LogRecord, Position};
use quillmark_replica::{Input, Limits, Role};
use std::time::Duration;

fn is_append(envelope: &Envelope) -> bool {
    matches!(envelope.body, Body::Append { .. })
}

#[test]
fn an_entry_that_only_the_leader_holds_is_not_committed() {
    let mut group = written_once();
    group.write(1);
    let early = group.deliver(is_append);
    group.write(1);
    group.in_flight.clear();
    group.in_flight.extend(early);
    group.deliver(|envelope| !is_append(envelope));
    assert_eq!(group.versions(), [Some(2)]);
}

#[test]
fn a_write_is_answered_once_any_two_have_synced_it_and_no_sooner() {
    for [first, second, last] in [[1, 2, 3], [2, 1, 3], [2, 3, 1]] {
        let mut group = written_once();
        [second, last].into_iter().for_each(|node| group.node(node).stalled = true);
        group.write(1);
        group.deliver_all();
        assert_eq!(group.versions(), [], "only node {first} has it");
        group.node(second).stalled = false;
        group.turn(second, None);
        group.deliver_all();
        assert_eq!(group.versions(), [Some(2)]);
    }
}

#[test]
fn a_leader_restarts_twice_having_applied_more_than_it_logged() {
    let mut group = written_once();
    group.node(1).stalled = true;
    group.write(1);
    group.deliver_all();
    for version in [3, 4] {
        group.restart(1);
        group.review();
        for _ in 0..10 {
            group.deliver_all();
            group.wait(A_WHILE);
        }
        group.write(1);
        group.deliver_all();
        assert_eq!(group.versions().last(), Some(&Some(version)));
    }
    assert_eq!(group.orders.len(), 0);
}

#[test]
fn an_answer_from_before_parking_confirms_no_later_read() {
    let passes = |envelope: &Envelope| !matches!(envelope.body, Body::ReadIndexAck { .. });
    let mut group = written_once();
    group.read(1);
    let answers = group.deliver(passes);
    for _ in 0..2 {
        group.deliver(passes);
        answers.iter().for_each(|answer| group.receive(answer.clone()));
        assert_eq!(group.versions(), [Some(1)]);
        group.read(1);
    }
}

#[test]
fn a_read_waits_for_the_first_commit_of_the_term() {
    let mut group = written_once();
    group.incarnations[1] = None;
    group.read(2);
    group.deliver(|envelope| envelope.to != id(1) && !is_append(envelope));
    assert_eq!((group.status(2).role, group.versions()), (Role::Leader, vec![]));
    group.wait(A_WHILE);
    group.deliver_all();
    assert_eq!(group.versions(), [Some(1)]);
}

#[test]
fn a_lost_check_is_repeated() {
    let mut group = written_once();
    group.read(1);
    group.in_flight.clear();
    group.wait(A_WHILE);
    group.deliver_all();
    assert_eq!(group.versions(), [Some(1)]);
}

#[test]
fn a_leader_that_crashed_with_an_entry_unsynced_must_be_elected_again() {
    for state_was_flushed in [false, true] {
        let mut group = Group::new();
        let before = group.node(1).data.clone();
        group.node(1).stalled = true;
        group.write(1);
        group.deliver_all();
        if !state_was_flushed {
            group.node(1).data = before;
        }
        group.restart(1);
        group.turn(1, None);
        assert_eq!(group.status(1).role, Role::Follower);

        // Its node never looked absent, so only the new incarnation can free the followers' votes.
        group.review();
        for _ in 0..10 {
            group.deliver_all();
            group.wait(A_WHILE);
        }
        group.read(1);
        group.deliver_all();
        assert!(group.status(1).term > 1);
        assert_eq!(group.versions(), [Some(1), Some(1)], "the write, then the read");
    }
}

#[test]
fn a_leader_gets_only_so_far_ahead_of_its_disk() {
    let mut group = written_once();
    group.node(1).stalled = true;
    for _ in 0..100 {
        group.write(1);
        group.deliver_all();
    }
    assert_eq!(group.versions().len(), 64);
}

#[test]
fn a_membership_waits_for_the_leaders_own_disk() {
    let mut group = written_once();
    let applied = group.status(1).applied;
    group.node(1).stalled = true;
    group.move_away(3);
    group.deliver_all();
    assert_eq!(group.status(1).applied, applied);
    group.node(1).stalled = false;
    group.turn(1, None);
    assert_eq!(group.status(1).applied, applied + 1);
}

#[test]
#[should_panic(expected = "lost entries")]
fn a_gap_in_the_log_that_was_never_applied_is_not_passed_over() {
    let mut group = written_once();
    let record = group.node(2).record.as_mut().unwrap();
    let LogRecord::Tail(mut later) = record.clone() else { panic!("nothing is stored") };
    later.first_index += 2;
    record.absorb(LogRecord::Tail(later));
    group.restart(2);
    group.turn(2, None);
}

#[test]
fn votes_are_asked_for_only_once_the_own_vote_is_durable() {
    let mut group = written_once();
    group.node(2).stalled = true;
    group.receive(envelope(1, 2, 1, Body::TimeoutNow));
    assert_eq!(group.in_flight, []);
    group.node(2).stalled = false;
    group.turn(2, None);
    assert!(matches!(group.in_flight[0].body, Body::RequestVote { pre_vote: false, .. }));
}

#[test]
fn a_vote_that_nobody_has_asked_for_elects_nobody() {
    for is_same_turn in [false, true] {
        let mut group = written_once();
        group.node(2).stalled = true;
        let vote =
            Body::Vote { pre_vote: false, granted: true, commit: Position::default(), time: 0 };
        let messages = [envelope(1, 2, 1, Body::TimeoutNow), envelope(3, 2, 2, vote)];
        match is_same_turn {
            true => group.turn(2, messages.map(Input::Message)),
            false => messages.into_iter().for_each(|it| group.receive(it)),
        }
        assert_ne!(group.status(2).role, Role::Leader, "in the same turn: {is_same_turn}");
    }
}

#[test]
fn a_true_vote_counts_though_a_reply_and_a_new_map_wait_for_the_disk() {
    let mut group = written_once();
    group.node(2).stalled = true;
    group.receive(envelope(1, 2, 1, Body::TimeoutNow));
    // The refusal of this waits behind the candidate's own vote.
    let (last, commit) = (Position::BOOTSTRAP, Position::BOOTSTRAP);
    let rival = Body::RequestVote { pre_vote: false, leader_transfer: true, last, commit };
    group.receive(envelope(3, 2, 2, rival));
    group.turn(2, Some(Input::Enforce(2)));
    let own_vote = group.node(2).unsynced.remove(0);
    group.in_flight.extend(own_vote.then_send);
    group.turn(2, Some(Input::Persisted));
    group.deliver(|it| matches!(it.body, Body::RequestVote { .. } | Body::Vote { .. }));
    assert_eq!(group.status(2).role, Role::Leader);
}

#[test]
fn neither_a_learner_nor_an_empty_place_campaigns() {
    let mut group = written_once();
    group.move_away(3);
    group.receive(envelope(1, 4, 1, Body::TimeoutNow));
    assert_eq!(group.status(4).role, Role::Absent);
    group.deliver_all();
    group.send_snapshot();
    group.receive(envelope(1, 4, 1, Body::TimeoutNow));
    group.incarnations[1] = None;
    group.write(4);
    group.wait(10 * A_WHILE);
    assert_eq!(group.status(4).role, Role::Learner);
}

#[test]
fn a_commit_index_beyond_the_log_is_ignored() {
    let mut group = Group::new();
    let held = Position { index: 9, term: 1 };
    group.receive(envelope(
        1,
        2,
        1,
        Body::Notice { held: Position::BOOTSTRAP, commit: 9, settled: 9 },
    ));
    group.receive(envelope(1, 2, 2, Body::Notice { held, commit: 9, settled: 9 }));
    assert_eq!(group.status(2).applied, 1);
    assert_eq!(group.in_flight, [envelope(2, 1, 2, Body::Behind { last: 1 })]);
}

#[test]
fn a_replica_restarts_with_more_applied_than_its_log_calls_committed() {
    let mut group = written_once();
    let Some(LogRecord::Tail(tail)) = &group.node(2).record else { panic!("nothing is stored") };
    assert_eq!(tail.hard_state.commit, 1);
    assert_eq!(group.status(2).applied, 2, "the last commit is announced without being asked for");
    group.restart(2);
    group.write(1);
    group.deliver_all();
    assert_eq!(group.status(2).applied, 3);
}

#[test]
fn a_move_finishes_without_clients_and_despite_a_lost_snapshot() {
    let mut group = written_once();
    group.move_away(3);
    group.deliver_all();
    assert!(group.orders.pop().is_some());
    group.turn(1, Some(Input::SnapshotEnded(id(4), Ending::Final)));
    group.wait(A_WHILE);
    group.send_snapshot();
    group.deliver_all();
    assert_eq!(group.sealed.first(), Some(&(0, 2)));
}

#[test]
fn a_group_that_outruns_its_snapshot_is_slowed_until_one_arrives_in_time() {
    let mut group = Group::with_limits(Limits { group_log_bytes: 1 << 20, ..Limits::default() });
    let write_for_a_second = |group: &mut Group| {
        group.replies.clear();
        for _ in 0..100 {
            group.write_bytes(1, 20_000);
            group.deliver_all();
            group.wait(Duration::from_millis(10));
        }
        group.versions().into_iter().flatten().count()
    };
    group.move_away(3);
    group.deliver_all();
    for _ in 0..2 {
        let snapshot = group.take_snapshot();
        assert!(write_for_a_second(&mut group) > 0);
        group.deliver_snapshot(snapshot);
        group.deliver_all();
        group.turn(1, Some(Input::SnapshotEnded(id(4), Ending::Final)));
        write_for_a_second(&mut group);
    }
    assert_eq!(group.sealed.first(), Some(&(0, 2)));
    assert!(write_for_a_second(&mut group) >= 99, "it is back at full speed");
}

#[test]
fn a_leader_that_stays_sends_the_snapshot_unless_it_is_busy_with_a_hot_group() {
    for (rest, sender) in [(Duration::ZERO, 2), (Duration::from_secs(1), 1)] {
        let mut group = written_once();
        for _ in 0..10 {
            group.wait(Duration::from_millis(10));
            group.write_bytes(1, 20_000);
            group.deliver_all();
        }
        group.wait(rest);
        group.move_away(3);
        group.deliver_all();
        assert_eq!(group.take_snapshot().from, id(sender));
    }
}

#[test]
fn a_leader_is_moved_away_with_writes_in_flight() {
    let mut group = written_once();
    group.move_away(1);
    group.deliver_all();
    group.send_snapshot();
    let mut writes = 0;
    while group.sealed.is_empty() {
        let leader = if group.status(4).role == Role::Leader { 4 } else { 1 };
        group.write(leader);
        writes += 1;
        assert!(writes < 100, "the move is stuck");
        std::mem::take(&mut group.in_flight).into_iter().for_each(|it| group.receive(it));
    }
    group.deliver_all();
    assert_eq!(group.replies.len(), writes);
    let versions: Vec<_> = group.versions().into_iter().flatten().collect();
    assert!(versions.iter().copied().eq(2..versions.len() as u64 + 2), "{versions:?}");
}

#[test]
fn a_late_mismatch_does_not_set_a_follower_back() {
    let mut group = written_once();
    group.write(1);
    group.in_flight.clear();
    group.wait(A_WHILE);
    group.receive(envelope(2, 1, 1, Body::AppendRejected { index: 2, hint: Position::BOOTSTRAP }));
    group.deliver(|envelope| envelope.to != id(3));
    assert_eq!((group.versions(), group.orders.len()), (vec![Some(2)], 0));
}

#[test]
fn nodes_that_are_full_of_uncommitted_entries_still_commit() {
    let limits = Limits { retained_bytes: 0, entry_bytes: 1, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    group.write(1);
    group.deliver(is_append);
    assert!(group.node(2).budget.entry_bytes() > limits.entry_bytes);
    group.wait(A_WHILE);
    group.deliver_all();
    assert_eq!(group.versions(), [Some(1)]);
}

#[test]
fn entries_kept_for_a_laggard_never_make_the_leader_busy() {
    let limits = Limits { retained_bytes: 30_000, entry_bytes: 40_000, ..Limits::default() };
    // With short pauses the laggard seems to be catching up, and with long ones it is found to be silent.
    for pause in [Duration::from_millis(2), Duration::from_secs(1)] {
        let mut group = Group::with_limits(limits);
        for _ in 0..100 {
            group.write_bytes(1, 2_000);
            group.deliver(|envelope| envelope.to != id(3));
            group.wait(pause);
            assert!(group.node(1).budget.entry_bytes() < limits.entry_bytes + 5_000);
        }
        assert!(group.versions().into_iter().eq((1..=100).map(Some)));
    }
}

#[test]
fn a_stale_leader_lets_a_stranger_depose_it() {
    let mut group = written_once();
    let last = Position { index: 9, term: 5 };
    let request_vote =
        Body::RequestVote { pre_vote: true, leader_transfer: false, last, commit: last };
    group.receive(envelope(4, 1, 6, request_vote));
    assert_eq!(
        group.sent(),
        [envelope(1, 4, 1, Body::Notice { held: Position::default(), commit: 0, settled: 0 })]
    );
    group.receive(envelope(4, 1, 5, Body::AppendAccepted { index: 0 }));
    assert_eq!(group.status(1).role, Role::Follower);
}

#[test]
fn a_leader_that_is_being_moved_away_is_asked_whether_it_still_leads() {
    let mut group = written_once();
    group.move_away(1);
    group.in_flight.clear();
    group.wait(A_WHILE);
    assert!(group.sent().contains(&envelope(2, 1, 1, Body::AskIfLeading)));
}

#[test]
fn a_leader_that_was_called_back_too_late_is_asked_whether_it_still_leads() {
    let mut group = written_once();
    group.move_away(1);
    group.deliver_all();
    group.send_snapshot();
    assert!(!group.deliver(|envelope| envelope.body != Body::TimeoutNow).is_empty());
    group.call_back();
    group.turn(2, Some(Input::Review));
    group.wait(A_WHILE);
    assert!(group.sent().contains(&envelope(2, 1, 1, Body::AskIfLeading)));
}

#[test]
fn a_candidate_tries_again_soon_even_if_it_is_the_last_in_line() {
    let mut group = written_once();
    group.receive(envelope(1, 3, 1, Body::TimeoutNow));
    group.in_flight.clear();
    group.wait(A_WHILE);
    assert!(
        group.in_flight.iter().any(|envelope| matches!(envelope.body, Body::RequestVote { .. }))
    );
}

#[test]
fn a_snapshot_is_urgent_once_the_group_has_no_majority_without_it() {
    let mut group = Group::with_limits(Limits { group_log_bytes: 1 << 10, ..Limits::default() });
    for _ in 0..4 {
        group.write_bytes(1, 1 << 10);
        group.deliver(|envelope| envelope.to != id(2));
    }
    for _ in 0..3 {
        group.wait(A_WHILE);
        group.deliver_all();
    }
    let urgencies = |group: &Group| Vec::from_iter(group.orders.iter().map(|it| it.is_urgent));
    assert_eq!(urgencies(&group), [false]);
    group.incarnations[3] = None;
    (0..2).for_each(|_| group.review());
    assert_eq!(urgencies(&group), [false, true]);
}

#[test]
fn a_learners_snapshot_is_part_of_a_move() {
    let mut group = written_once();
    group.move_away(3);
    group.deliver_all();
    assert_eq!(Vec::from_iter(group.orders.iter().map(|it| it.is_move)), [true]);
}

#[test]
fn a_log_that_ends_in_an_earlier_term_than_the_data_is_superseded() {
    let mut group = written_once();
    let Some(LogRecord::Tail(tail)) = &mut group.node(2).record else {
        panic!("nothing is stored")
    };
    tail.hard_state.term = 0;
    let before = group.status(2);
    group.restart(2);
    group.turn(2, None);
    assert_eq!((group.status(2).term, group.status(2).applied), (before.term, before.applied));
}

#[test]
fn a_log_that_has_forgotten_all_of_a_group_is_superseded_too() {
    let mut group = written_once();
    group.receive(envelope(1, 2, 1, Body::TimeoutNow));
    group.deliver_all();
    group.write(2);
    group.deliver_all();
    let before = group.status(2);
    assert!(before.term > 1);
    group.node(2).record = None;
    group.restart(2);
    group.turn(2, None);
    assert_eq!((group.status(2).term, group.status(2).applied), (before.term, before.applied));
}

#[test]
fn a_notice_commits_nothing_on_a_disk_that_holds_another_terms_entry_in_its_place() {
    let mut group = written_once();
    let applied = group.status(2).applied;
    group.write(1);
    group.deliver(is_append);
    group.in_flight.clear();
    let held = Position { index: applied + 1, term: 2 };
    group.receive(envelope(3, 2, 2, Body::Notice { held, commit: held.index, settled: 0 }));
    assert_eq!(group.status(2).applied, applied);
    assert!(group.in_flight.iter().any(|it| matches!(it.body, Body::Behind { .. })));
}
