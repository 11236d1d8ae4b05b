//! What a replica does for the scrubber, and how a damaged copy is replaced.

use crate::fixture::{A_WHILE, Group, envelope, id, written_once};
use quillmark_model::{
    Applied, Backpressure, Body, CopyId, Data, Ending, Entry, EntryKind, IncarnationId, LogRecord,
    NodeId, ReplicaId, Stored,
};
use quillmark_proto::refusal::Reason;
use quillmark_replica::{Input, Limits, Role, Snapshot, is_loadable};
use std::{cell::Cell, collections::VecDeque, fmt::Debug, time::Duration};

/// Lets the group run, with its snapshots, and returns who sent one to whom.
pub(crate) fn settle(group: &mut Group, is_up: impl Fn(NodeId) -> bool) -> Vec<(NodeId, NodeId)> {
    let mut transfers = Vec::new();
    for _ in 0..50 {
        group.deliver(|it| is_up(it.from.node()) && is_up(it.to.node()));
        if let Some(order) = group.orders.last().copied() {
            transfers.push((order.from.node(), order.to.node()));
            group.send_snapshot();
            group.turn(order.from.node(), Some(Input::SnapshotEnded(order.to, Ending::Final)));
        }
        group.wait(A_WHILE / 50);
    }
    transfers
}

fn contents(group: &mut Group, node: NodeId) -> impl PartialEq + Debug + use<> {
    let data = &group.node(node).data;
    let applied = data.applied(0).unwrap();
    (data.contents(0, applied.copy), applied.position, applied.summary)
}

pub(crate) fn assert_all_alike(group: &mut Group) {
    assert_eq!(contents(group, 1), contents(group, 2));
    assert_eq!(contents(group, 1), contents(group, 3));
}

#[test]
fn an_idle_follower_that_is_condemned_gets_its_leaders_copy() {
    let mut group = written_once();
    group.node(2).data.discard(0, CopyId::BOOTSTRAP);
    group.turn(2, Some(Input::Quarantine(id(2))));
    assert_eq!(settle(&mut group, |_| true), [(1, 2)]);
    assert_all_alike(&mut group);
}

#[test]
fn a_condemned_leader_serves_nothing_and_sends_its_copy_to_nobody() {
    let mut group = written_once();
    group.node(1).data.discard(0, CopyId::BOOTSTRAP);
    group.turn(1, Some(Input::Quarantine(id(1))));
    group.read(1);
    group.move_away(3);
    let transfers = settle(&mut group, |_| true);
    assert!(transfers.contains(&(2, 1)), "{transfers:?}");
    assert_eq!(group.versions(), [None]);
    assert_eq!(contents(&mut group, 4), contents(&mut group, 2));
    assert_eq!(contents(&mut group, 1), contents(&mut group, 2));
}

#[test]
fn a_leader_that_cannot_read_its_copy_gives_no_answer_from_it() {
    for (is_write, reason) in [(true, Reason::OutcomeUnknown), (false, Reason::NotLeader)] {
        let mut group = written_once();
        group.node(1).data.damage(0);
        if is_write {
            group.write(1)
        } else {
            group.read(1)
        }
        assert_eq!(settle(&mut group, |_| true), [(2, 1)]);
        let reasons: Vec<_> =
            group.replies.iter().map(|it| it.refusal().map(|it| it.reason())).collect();
        assert_eq!(reasons, [Some(reason)]);
        assert_all_alike(&mut group);
        assert_eq!(group.status(1).role, Role::Leader);
    }
}

#[test]
fn a_log_with_a_malformed_membership_cannot_be_loaded() {
    let mut group = written_once();
    let mut stored = Stored { record: group.node(2).record.clone(), ..Stored::default() };
    assert!(is_loadable(&stored));
    let Some(LogRecord::Tail(tail)) = &mut stored.record else { panic!("nothing is stored") };
    tail.entries.push(Entry { term: 1, kind: EntryKind::Membership, data: vec![0x80].into() });
    assert!(!is_loadable(&stored));
}

#[test]
fn a_follower_whose_summary_is_malformed_gets_its_leaders_copy() {
    let mut group = written_once();
    let applied = group.node(2).data.applied(0).unwrap();
    let applied = Applied { summary: applied.summary.slice(..3), ..applied };
    group.node(2).data.write(0, &applied, &[]);
    group.node(2).data.allow_malformed();
    group.restart(2);
    group.write(1);
    assert_eq!(settle(&mut group, |_| true), [(1, 2)]);
    assert_eq!(group.versions(), [Some(2)]);
    assert_all_alike(&mut group);
}

/// The leader finds its copy unreadable as it applies a write, and so do the others.
fn with_no_readable_copy() -> Group {
    let mut group = written_once();
    (1..=3).for_each(|node| group.node(node).data.set_unreadable(0, true));
    group.write(1);
    assert_eq!(settle(&mut group, |_| true), []);
    (1..=3).for_each(|node| group.turn(node, Some(Input::Quarantine(id(node)))));
    assert_eq!(group.versions(), [None]);
    group
}

fn assert_serves_both_writes(group: &mut Group) {
    settle(group, |_| true);
    settle(group, |_| true);
    let leader = (1..=3).find(|&node| group.status(node).role == Role::Leader).unwrap();
    group.write(leader);
    settle(group, |_| true);
    assert_eq!(group.versions(), [None, Some(3)]);
    assert_all_alike(group);
}

#[test]
fn a_group_with_no_readable_copy_goes_on_from_any_that_can_be_read_again() {
    for resumed in [&[1][..], &[2], &[3], &[1, 2], &[1, 3], &[2, 3], &[1, 2, 3]] {
        // The quarantined pass the lead round, so this has each of them hold it.
        for pause in 0..40 {
            let mut group = with_no_readable_copy();
            for _ in 0..pause {
                group.wait(A_WHILE / 20);
                group.deliver_all();
            }
            resumed.iter().for_each(|&node| group.turn(node, Some(Input::Resume(id(node)))));
            assert_serves_both_writes(&mut group);
        }
    }
}

#[test]
fn a_copy_with_a_verdict_on_it_is_not_resumed() {
    let mut group = with_no_readable_copy();
    group.node(1).data.quarantine(0, CopyId::BOOTSTRAP);
    group.node(1).data.discard(0, CopyId::BOOTSTRAP);
    (1..=2).for_each(|node| group.turn(node, Some(Input::Resume(id(node)))));
    assert_serves_both_writes(&mut group);
}

#[test]
fn a_copy_that_is_condemned_by_late_news_can_be_resumed_again() {
    let mut group = with_no_readable_copy();
    group.turn(2, Some(Input::Resume(id(2))));
    group.turn(2, Some(Input::Quarantine(id(2))));
    assert!(group.node(2).data.is_unreadable(0));
    group.turn(2, Some(Input::Resume(id(2))));
    assert_serves_both_writes(&mut group);
}

#[test]
fn a_condemned_member_is_repaired_while_the_third_is_away() {
    for condemned in [1, 2] {
        let mut group = written_once();
        group.incarnations[3] = None;
        group.review();
        // The second holds an entry that the leader does not know to be committed.
        group.write(1);
        group.deliver(|it| it.to == id(2));
        group.turn(condemned, Some(Input::Quarantine(id(condemned))));
        group.write(1);
        assert_eq!(settle(&mut group, |node| node != 3), [(3 - condemned, condemned)]);
        assert_eq!(contents(&mut group, 1), contents(&mut group, 2));
    }
}

/// Node 3 has missed three writes and is quarantined, and then node 2 has taken over from node 1.
fn condemned_laggard_of_a_new_leader() -> Group {
    let mut group = written_once();
    for _ in 0..3 {
        group.write(1);
        group.deliver(|it| it.to != id(3));
    }
    group.turn(3, Some(Input::Quarantine(id(3))));
    group.in_flight.clear();
    // While all seem present, the new leader has those entries in memory.
    let term = group.status(2).term;
    group.receive(envelope(1, 2, term, Body::TimeoutNow));
    group
}

#[test]
fn a_condemned_member_takes_no_entries_that_a_new_leader_has_committed() {
    let mut group = condemned_laggard_of_a_new_leader();
    let last = group.peer_position_from(3).last;
    for _ in 0..20 {
        group.deliver(|it| it.from != id(1) && it.to != id(1));
        group.wait(A_WHILE / 50);
    }
    assert_eq!(group.status(2).role, Role::Leader);
    assert_eq!(group.peer_position_from(3).last, last);

    // It has acknowledged nothing, so the leader alone can commit nothing.
    group.replies.clear();
    group.write(2);
    group.deliver(|it| it.from != id(1) && it.to != id(1));
    assert!(!group.versions().iter().any(Option::is_some));
    assert_eq!(settle(&mut group, |node| node != 1), [(2, 3)]);
    group.replies.clear();
    group.write(2);
    settle(&mut group, |node| node != 1);
    assert!(matches!(group.versions()[..], [Some(5..)]), "{:?}", group.versions());
    assert_eq!(contents(&mut group, 2), contents(&mut group, 3));
}

#[test]
fn a_condemned_leader_and_a_condemned_laggard_wait_quietly_for_the_third() {
    let mut group = condemned_laggard_of_a_new_leader();
    let (sent, is_up) = (Cell::new(0), |node| node != 1);
    group.wait(A_WHILE);
    group.deliver(|it| is_up(it.to.node()) && is_up(it.from.node()));
    assert_eq!(group.status(2).role, Role::Leader);
    group.turn(2, Some(Input::Quarantine(id(2))));
    group.orders.clear();
    for _ in 0..50 {
        group.deliver(|it| {
            assert!(sent.replace(sent.get() + 1) < 1_000, "they never stop");
            is_up(it.to.node()) && is_up(it.from.node())
        });
        group.wait(A_WHILE / 50);
    }
    group.review();
    (0..3).for_each(|_| _ = settle(&mut group, |_| true));
    assert_all_alike(&mut group);
}

#[test]
fn two_unreadable_copies_are_replaced_from_the_third() {
    let mut group = written_once();
    [1, 2].into_iter().for_each(|node| group.node(node).data.damage(0));
    group.write(1);
    settle(&mut group, |_| true);
    assert_all_alike(&mut group);
}

#[test]
fn a_snapshot_that_lacks_an_acknowledged_entry_replaces_no_copy() {
    let mut group = written_once();
    group.turn(2, Some(Input::Quarantine(id(2))));
    group.deliver_all();
    let old = group.take_snapshot();
    group.deliver_snapshot(old.clone());
    group.write(1);
    group.deliver_all();
    let peer_position = group.peer_position_from(2);
    group.turn(2, Some(Input::Quarantine(id(2))));
    group
        .deliver_snapshot(Snapshot { applied: Applied { copy: CopyId(99), ..old.applied }, ..old });
    assert_eq!(group.peer_position_from(2), peer_position);
    assert_ne!(group.node(2).data.applied(0).unwrap().copy, CopyId(99));
}

#[test]
fn a_verdict_does_not_pass_to_a_later_replica_on_the_same_node() {
    let mut group = written_once();
    group.turn(1, Some(Input::Quarantine(ReplicaId::new(1, 0))));
    assert_eq!(settle(&mut group, |_| true), []);
}

#[test]
fn a_restart_does_not_lift_a_stored_verdict() {
    let mut group = written_once();
    group.node(2).data.discard(0, CopyId::BOOTSTRAP);
    group.node(2).data.quarantine(0, CopyId::BOOTSTRAP);
    group.restart(2);
    group.review();
    assert_eq!(settle(&mut group, |_| true), [(1, 2)]);
    assert_all_alike(&mut group);
}

#[test]
fn a_restart_just_after_a_repair_keeps_the_new_copy() {
    let mut group = written_once();
    group.node(2).data.discard(0, CopyId::BOOTSTRAP);
    group.turn(2, Some(Input::Quarantine(id(2))));
    group.deliver_all();
    let snapshot = group.take_snapshot();
    let flushed = group.node(2).data.clone();
    group.deliver_snapshot(snapshot);
    assert_all_alike(&mut group);
    group.node(2).data = flushed;
    group.restart(2);
    group.review();
    assert_all_alike(&mut group);
}

#[test]
fn a_leader_whose_store_is_strained_refuses_what_it_could_not_answer() {
    for (backpressure, versions) in [
        (Backpressure::Late, [Some(1), Some(2)]),
        (Backpressure::Overrun, [Some(1), None]),
        (Backpressure::Stalled, [None, None]),
    ] {
        let mut group = written_once();
        group.node(1).budget.set_backpressure(backpressure);
        group.read(1);
        group.deliver_all();
        group.write(1);
        group.deliver_all();
        assert_eq!(group.versions(), versions);
        let mut refusals = group.replies.iter().filter_map(|it| it.refusal());
        assert!(refusals.all(|it| it.reason() == Reason::Busy));
    }
}

/// A group whose members keep no entry in memory that a majority has, and have no spool.
fn group_without_room() -> Group {
    Group::with_limits(Limits { group_log_bytes: 0, retained_bytes: 0, ..Limits::default() })
}

/// Node 1 is quarantined, and node 3 goes away. The other two must serve `writes` versions again.
fn assert_mended_by_the_second(mut group: Group, writes: u64) {
    group.incarnations[3] = None;
    group.review();
    assert_eq!(settle(&mut group, |node| node != 3), [(2, 1)]);
    assert_eq!(contents(&mut group, 1), contents(&mut group, 2));
    group.replies.clear();
    group.read(1);
    settle(&mut group, |node| node != 3);
    assert_eq!(group.versions(), [Some(writes)]);
}

#[test]
fn a_condemned_leader_finds_out_that_a_follower_has_what_it_never_acknowledged() {
    let mut group = group_without_room();
    for _ in 0..3 {
        group.write(1);
        group.deliver(|it| it.from != id(2));
    }
    // The leader gives up on its appends having arrived.
    group.incarnations[2] = None;
    group.review();
    group.in_flight.clear();
    group.turn(1, Some(Input::Quarantine(id(1))));
    group.incarnations[2] = Some(IncarnationId(0));
    assert_mended_by_the_second(group, 3);
}

#[test]
fn a_condemned_member_keeps_the_entries_that_it_could_not_apply() {
    let mut group = group_without_room();
    for _ in 0..3 {
        group.write(1);
    }
    group.turn(1, Some(Input::Quarantine(id(1))));
    group.node(1).data.damage(0);
    group.deliver(|it| it.to != id(2) && it.body != Body::TimeoutNow);
    assert_mended_by_the_second(group, 3);
}

#[test]
fn a_condemned_leader_turns_to_another_successor_if_the_first_stays_silent() {
    let mut group = written_once();
    group.turn(1, Some(Input::Quarantine(id(1))));
    let transfers: Vec<_> = (0..3).flat_map(|_| settle(&mut group, |node| node != 2)).collect();
    assert_eq!(transfers, [(3, 1)]);
}

#[test]
fn the_only_sound_copy_takes_the_lead_however_slow_its_links_are() {
    const STEP: Duration = Duration::from_millis(10);
    for (keeper, millis) in [(2, 150), (3, 150), (2, 400), (3, 400)] {
        let mut group = written_once();
        for node in (1..=3).filter(|&node| node != keeper) {
            group.turn(node, Some(Input::Quarantine(id(node))));
        }
        let mut on_the_way = VecDeque::new();
        for _ in 0..6000 {
            let slow = group.deliver(|it| it.from.node() != keeper && it.to.node() != keeper);
            let due = group.now + Duration::from_millis(millis);
            on_the_way.extend(slow.into_iter().map(|it| (due, it)));
            while let Some((_, envelope)) = on_the_way.pop_front_if(|it| it.0 <= group.now) {
                group.receive(envelope);
            }
            group.wait(STEP);
        }
        assert_eq!(group.status(keeper).role, Role::Leader, "node {keeper} at {millis} ms");
        assert!(!group.orders.is_empty());
    }
}
