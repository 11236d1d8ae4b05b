//! A write's result is stored and told only once a second copy has worked out the same.

use crate::{
    fixture::{A_WHILE, Group, envelope, id},
    reads::read_together,
    scrubbing::{assert_all_alike, settle},
};
use quillmark_ledger::{Adoption, ContentChecksum, Proof, prove};
use quillmark_model::{
    Body, Condition, CopyId, Data, Envelope, IncarnationId, NodeId, ReportedHash,
};
use quillmark_proto::{Op, Request, refusal::Reason, reply::Outcome};
use quillmark_replica::{ForcedRecovery, Input, Limits, Role};
use std::{mem, time::Duration};

pub(crate) const DONE: &str = "done";
pub(crate) const ABORTED: &str = "aborted";
const UNKNOWN: &str = "unknown";

/// Sends a write to node 1. It has no id if `id` is 0.
pub(crate) fn send(group: &mut Group, id: u8, ops: Vec<Op>) {
    group.turn(1, Some(write(id, ops)));
}

fn write(id: u8, ops: Vec<Op>) -> Input<()> {
    let request = Request {
        account: "account".into(),
        ops,
        request_id: vec![id; if id == 0 { 0 } else { 16 }].into(),
        deadline_unix_micros: 30_000_000,
        ..Request::default()
    };
    Input::Request(Box::new(request), ())
}

pub(crate) fn debit(group: &mut Group, id: u8, amount: i64) {
    send(group, id, vec![Op::add("balance", -amount, Some(0))]);
}

/// Takes the replies so far.
pub(crate) fn told(group: &mut Group) -> Vec<&'static str> {
    let name = |outcome| match outcome {
        Some(Outcome::Done(_)) => DONE,
        Some(Outcome::Aborted(_)) => ABORTED,
        Some(Outcome::Refusal(it)) if it.reason() == Reason::OutcomeUnknown => UNKNOWN,
        other => panic!("{other:?}"),
    };
    mem::take(&mut group.replies).into_iter().map(|it| name(it.outcome)).collect()
}

pub(crate) fn with_a_balance_of_100() -> Group {
    let mut group = Group::new();
    send(&mut group, 0, vec![Op::add("balance", 100, None)]);
    group.deliver_all();
    assert_eq!(told(&mut group), [DONE]);
    group
}

/// The same, but bad memory has made it `balance` on `node`.
pub(crate) fn with_damage(node: NodeId, balance: &'static str) -> Group {
    let mut group = with_a_balance_of_100();
    let data = &group.node(node).data;
    let mut contents = data.contents(0, CopyId::BOOTSTRAP).into_iter();
    let (key, _) = contents.find(|(_, value)| value == "100").unwrap();
    data.write(0, &data.applied(0).unwrap(), &[(key, Some(balance.into()))]);
    group
}

fn proof(group: &mut Group, node: NodeId) -> Proof {
    let (data, mut found) = (&group.node(node).data, ContentChecksum::default());
    let applied = data.applied(0).unwrap();
    data.contents(0, applied.copy).iter().for_each(|(key, value)| found.add(key, value));
    prove(&applied, found)
}

pub(crate) fn stored(group: &mut Group, node: NodeId) -> u64 {
    group.node(node).data.applied(0).unwrap().position.index
}

/// Delivers what passes, but no follower's state hash reaches node 1.
fn deliver_without_state_hashes(group: &mut Group, passes: impl Fn(&Envelope) -> bool) {
    while let Some(envelope) = group.in_flight.pop_front() {
        let reported_hash = envelope.reported_hash.filter(|_| envelope.to != id(1));
        if passes(&envelope) {
            group.receive(Envelope { reported_hash, ..envelope });
        }
    }
}

#[test]
fn a_write_takes_one_round_trip_and_six_messages() {
    let mut group = with_a_balance_of_100();
    debit(&mut group, 7, 1);
    let mut hops = Vec::new();
    while !group.in_flight.is_empty() {
        let sent = mem::take(&mut group.in_flight);
        let count = sent.len();
        sent.into_iter().for_each(|envelope| group.receive(envelope));
        hops.push((count, group.replies.len()));
    }
    assert_eq!(hops, [(2, 0), (2, 1), (2, 1)]);
    assert_all_alike(&mut group);
}

#[test]
fn a_damaged_leader_hands_over_and_a_resent_write_gets_the_right_outcome() {
    // It runs only there, it is aborted only there, and it runs everywhere with another sum.
    for (balance, amount, right) in [("101", 101, ABORTED), ("99", 100, DONE), ("101", 1, DONE)] {
        let mut group = with_damage(1, balance);
        debit(&mut group, 7, amount);
        assert_eq!(settle(&mut group, |_| true), [(2, 1)]);
        assert_eq!(told(&mut group), [UNKNOWN]);
        debit(&mut group, 7, amount);
        group.deliver_all();
        assert_eq!((told(&mut group), proof(&mut group, 1)), (vec![right], Proof::Sound));
        assert_all_alike(&mut group);
    }
}

#[test]
fn a_damaged_follower_stores_nothing_wrong_and_does_not_keep_the_outcome_from_the_client() {
    for damaged in [2, 3] {
        let mut group = with_damage(damaged, "101");
        let before = stored(&mut group, damaged);
        debit(&mut group, 7, 101);
        let late = group.deliver(|it| it.to != id(5 - damaged));
        assert!(group.replies.is_empty());
        group.in_flight.extend(late);
        group.deliver_all();
        assert_eq!((told(&mut group), stored(&mut group, damaged)), (vec![ABORTED], before));
        assert_eq!(settle(&mut group, |_| true), [(1, damaged)]);
        assert_all_alike(&mut group);
    }
}

/// Node 3 is away, and the other two have differed about a debit for some seconds.
fn with_a_disagreement(damaged: NodeId, amount: i64) -> Group {
    let mut group = with_damage(damaged, "101");
    let before = stored(&mut group, 1);
    group.incarnations[3] = None;
    group.review();
    debit(&mut group, 7, amount);
    assert_eq!(settle(&mut group, |node| node != 3), []);
    assert_eq!((told(&mut group), group.condition(1)), (vec![], Condition::NoQuorum));
    assert_eq!([1, 2].map(|node| stored(&mut group, node)), [before; 2]);
    assert!(group.proofs.contains(&1) && group.proofs.contains(&2));
    group
}

#[test]
fn with_a_member_away_the_other_is_second_copy_enough() {
    let mut group = with_a_balance_of_100();
    group.incarnations[3] = None;
    group.review();
    debit(&mut group, 7, 101);
    group.deliver(|it| it.to != id(3));
    assert_eq!(told(&mut group), [ABORTED]);
}

#[test]
fn two_copies_that_differ_go_on_once_the_one_that_fails_its_proof_is_replaced() {
    // The debit of 1 runs on both, with another sum.
    let cases = [(2, 101, [ABORTED; 2]), (1, 101, [UNKNOWN, ABORTED]), (2, 1, [DONE; 2])];
    for (damaged, amount, expected) in cases {
        let mut group = with_a_disagreement(damaged, amount);
        let sound = 3 - damaged;
        assert_eq!(proof(&mut group, sound), Proof::Sound);
        assert!(matches!(proof(&mut group, damaged), Proof::Damaged(_)));
        group.turn(damaged, Some(Input::Quarantine(id(damaged))));
        assert_eq!(settle(&mut group, |node| node != 3), [(sound, damaged)]);
        debit(&mut group, 7, amount);
        group.deliver(|it| it.to != id(3));
        assert_eq!(told(&mut group), expected);
        assert_eq!(group.condition(1), Condition::LeadingShort([id(2)][..].into()));
    }
}

#[test]
fn two_copies_that_differ_go_on_once_the_third_returns() {
    let mut group = with_a_disagreement(2, 101);
    group.incarnations[3] = Some(IncarnationId(0));
    group.review();
    settle(&mut group, |_| true);
    assert_eq!(told(&mut group), [ABORTED]);
    assert!(matches!(group.condition(1), Condition::Leading(_)));
    assert_all_alike(&mut group);
}

#[test]
fn a_copy_that_an_operator_trusts_goes_on_alone_and_replaces_the_other() {
    for trusted in [1, 2] {
        let mut group = with_a_disagreement(trusted, 101);
        let Proof::Damaged(adoption) = proof(&mut group, trusted) else { panic!("it is sound") };
        let adoption = Adoption { trusted: Some(id(trusted)), ..adoption };
        group.turn(1, Some(Input::Adopt(adoption.into())));
        let transfers: Vec<_> = (0..3).flat_map(|_| settle(&mut group, |it| it != 3)).collect();
        assert_eq!(transfers, [(trusted, 3 - trusted)]);
        assert_eq!([1, 2].map(|node| proof(&mut group, node)), [Proof::Sound; 2]);
        group.replies.clear();
        debit(&mut group, 7, 101);
        group.deliver(|it| it.to != id(3));
        assert_eq!(told(&mut group), [DONE]);
    }
}

#[test]
fn a_trusted_follower_outvotes_its_leader_though_a_later_entry_has_reached_it() {
    let mut group = with_a_disagreement(2, 101);
    let Proof::Damaged(adoption) = proof(&mut group, 2) else { panic!("it is sound") };
    let adoption = Adoption { trusted: Some(id(2)), ..adoption };
    group.turn(1, Some(Input::Adopt(adoption.into())));
    for _ in 0..3 {
        deliver_without_state_hashes(&mut group, |it| it.to != id(3));
        group.wait(A_WHILE);
    }
    assert_eq!(proof(&mut group, 2), Proof::Sound);
    debit(&mut group, 8, 1);
    deliver_without_state_hashes(&mut group, |it| it.to != id(3));
    let transfers: Vec<_> = (0..3).flat_map(|_| settle(&mut group, |it| it != 3)).collect();
    assert_eq!(transfers, [(2, 1)]);
}

#[test]
fn a_receipt_that_needs_the_disk_follows_its_acknowledgement_unasked() {
    let mut group = with_a_balance_of_100();
    (1..=3).for_each(|node| group.node(node).data.set_cached(false));
    debit(&mut group, 7, 1);
    group.deliver(|it| it.body != Body::AskStateHash);
    assert_eq!(told(&mut group), [DONE]);
    assert_all_alike(&mut group);
}

#[test]
fn lost_receipts_are_asked_for_again_however_many_writes_follow() {
    let mut group = with_a_balance_of_100();
    for _ in 0..50 {
        debit(&mut group, 0, 1);
        deliver_without_state_hashes(&mut group, |_| true);
    }
    assert!(group.replies.is_empty());
    group.wait(Duration::from_secs(1));
    group.deliver_all();
    assert_eq!(told(&mut group), [DONE; 50]);
}

#[test]
fn a_write_without_a_second_receipt_is_not_stored_and_ends_at_its_deadline() {
    let mut group = with_a_balance_of_100();
    let before = stored(&mut group, 1);
    debit(&mut group, 7, 1);
    for _ in 0..6 {
        deliver_without_state_hashes(&mut group, |_| true);
        assert!(group.replies.is_empty());
        group.wait(A_WHILE);
    }
    assert_eq!((told(&mut group), stored(&mut group, 1)), (vec![UNKNOWN], before));
}

#[test]
fn a_write_is_answered_though_its_only_other_holder_restarts() {
    let mut group = with_a_balance_of_100();
    debit(&mut group, 7, 1);
    // Node 3 is present, and says nothing.
    deliver_without_state_hashes(&mut group, |it| it.to != id(3));
    group.restart(2);
    for _ in 0..2 {
        group.wait(A_WHILE / 5);
        group.deliver(|it| it.to != id(3));
    }
    assert_eq!((told(&mut group), &group.proofs), (vec![DONE], &vec![]));
    debit(&mut group, 7, 1);
    group.deliver(|it| it.to != id(3));
    assert_eq!(group.versions(), [Some(2)]);
}

#[test]
fn a_replay_checks_itself_against_the_receipts_in_its_entries() {
    for (balance, replayed) in [("100", 99), ("101", 0)] {
        let mut group = with_a_balance_of_100();
        let (flushed, before) =
            (with_damage(2, balance).node(2).data.clone(), stored(&mut group, 2));
        for _ in 0..100 {
            debit(&mut group, 0, 1);
            group.deliver_all();
        }
        group.node(2).data = flushed;
        group.restart(2);
        group.turn(2, Some(Input::Review));
        assert_eq!(stored(&mut group, 2), before + replayed);
        assert_eq!(group.node(2).data.is_unreadable(0), replayed == 0);
    }
}

#[test]
fn the_drafts_of_a_deposed_leader_are_dropped() {
    let mut group = with_a_balance_of_100();
    debit(&mut group, 7, 60);
    group.in_flight.clear();
    group.receive(envelope(1, 2, 1, Body::TimeoutNow));
    group.deliver(|it| it.to != id(1));
    assert_eq!(settle(&mut group, |_| true), []);
    group.replies.clear();
    debit(&mut group, 8, 60);
    group.deliver_all();
    assert_eq!((told(&mut group), &group.proofs), (vec![DONE], &vec![]));
    assert_all_alike(&mut group);
}

#[test]
fn a_follower_drops_an_entry_that_was_damaged_on_its_way() {
    let mut group = with_a_balance_of_100();
    debit(&mut group, 7, 1);
    for mut envelope in mem::take(&mut group.in_flight) {
        let Body::Append { entries, .. } = &mut envelope.body else { panic!("{envelope:?}") };
        let mut data = entries[0].data.to_vec();
        *data.last_mut().unwrap() ^= 1;
        entries[0].data = data.into();
        group.receive(envelope);
    }
    assert!(group.in_flight.is_empty());
    assert_eq!(settle(&mut group, |_| true), []);
    assert_eq!(told(&mut group), [DONE]);
}

#[test]
fn a_leader_transfer_waits_for_a_second_receipt_but_not_for_long() {
    for (is_stuck, expected) in [(false, DONE), (true, UNKNOWN)] {
        let mut group = with_a_balance_of_100();
        debit(&mut group, 7, 1);
        deliver_without_state_hashes(&mut group, |_| true);
        group.publish([2, 1, 3].map(id));
        group.review();
        deliver_without_state_hashes(&mut group, |_| true);
        assert_eq!(group.status(1).role, Role::Leader);
        for _ in 0..50 {
            group.wait(A_WHILE / 50);
            match is_stuck {
                true => deliver_without_state_hashes(&mut group, |_| true),
                false => group.deliver_all(),
            }
        }
        assert_eq!((group.status(2).role, told(&mut group)), (Role::Leader, vec![expected]));
    }
}

#[test]
fn large_replies_are_held_only_as_far_as_there_is_memory_for_them() {
    let limits = Limits { entry_bytes: 8 << 20, retained_bytes: 6 << 20, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    group.write_bytes(1, 64 << 10);
    group.deliver_all();
    let greedy = || [vec![Op::delete("none")], vec![Op::get("key"); 15]].concat();
    group.wait(A_WHILE);
    group.replies.clear();
    group.turn(1, (0..8).map(|_| write(0, greedy())));
    group.deliver_all();
    assert_eq!(told(&mut group), [[DONE; 5].as_slice(), &[UNKNOWN; 3]].concat());

    send(&mut group, 0, greedy());
    group.deliver_all();
    assert_eq!(told(&mut group), [DONE]);
}

#[test]
fn reads_that_wait_for_a_second_copy_cost_no_write_its_outcome() {
    let limits = Limits { entry_bytes: 4 << 20, retained_bytes: 3 << 20, ..Limits::default() };
    let mut group = Group::with_limits(limits);
    group.write_bytes(1, 64 << 10);
    group.deliver_all();
    group.wait(A_WHILE);
    let greedy = || (vec![Op::get("key"); 15], 60_000_000);
    for _ in 0..4 {
        read_together(&mut group, vec![greedy()]);
        group.deliver(|it| !matches!(it.body, Body::Read { .. }));
    }
    group.replies.clear();
    send(&mut group, 0, vec![Op::delete("none"), Op::get("key")]);
    group.deliver(|it| !matches!(it.body, Body::Read { .. }));
    assert_eq!(told(&mut group), [DONE]);
}

#[test]
fn a_survivor_is_not_contradicted_by_the_receipt_of_an_entry_that_was_lost() {
    let mut group = Group::new();
    group.write(1);
    group.deliver_all();
    let peer_position = group.peer_position_from(3);
    // The others go on into the next term, and one late message tells of their first entry there.
    group.receive(envelope(1, 2, peer_position.term, Body::TimeoutNow));
    let withheld = group.deliver(|it| it.to != id(3));
    let mut reported_hashes = withheld.iter().filter_map(|it| it.reported_hash);
    let state_hash = reported_hashes
        .find(|it| it.state_hash.position.term > peer_position.term)
        .unwrap()
        .state_hash;
    let reported_hash = Some(ReportedHash { state_hash, is_agreed: true });
    let late = Body::ReadChecksums { number: 0, checksums: <_>::default() };
    group.receive(Envelope { reported_hash, ..envelope(2, 3, peer_position.term, late) });

    (group.incarnations[1], group.incarnations[2]) = (None, None);
    group.turn(
        3,
        Some(Input::Revive(ForcedRecovery {
            last: peer_position.last,
            term: peer_position.term + 1,
        })),
    );
    assert!(group.status(3).applied > peer_position.last.index);
    assert_eq!(group.proofs, []);
}
