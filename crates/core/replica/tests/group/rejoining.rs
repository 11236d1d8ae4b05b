//! A member that is new, behind or just repaired becomes a second copy, and stores nothing unchecked.

use crate::{
    agreement::{ABORTED, DONE, debit, send, stored, told, with_a_balance_of_100, with_damage},
    fixture::{A_WHILE, Group, envelope, id},
    reads::read_together,
    scrubbing::{assert_all_alike, settle},
};
use quillmark_ledger::{Adoption, ContentChecksum};
use quillmark_model::{Body, Condition, Ending, Envelope};
use quillmark_proto::Op;
use quillmark_replica::{ForcedRecovery, Input, Role};
use std::mem;

#[test]
fn the_learner_of_a_sole_voter_stores_nothing_on_its_own_word() {
    let mut group = with_a_balance_of_100();
    (group.incarnations[2], group.incarnations[3]) = (None, None);
    let last = group.peer_position_from(1).last;
    group.turn(1, Some(Input::Revive(ForcedRecovery { last, term: 9 })));
    group.move_away(3);
    let is_up = |node| node == 1 || node == 4;
    let transfers: Vec<_> = (0..3).flat_map(|_| settle(&mut group, is_up)).collect();
    assert_eq!((transfers, group.status(4).role), (vec![(1, 4)], Role::Learner));

    let before = stored(&mut group, 4);
    let adoption = Adoption { after: 0, surplus: ContentChecksum::default(), trusted: None };
    group.turn(1, Some(Input::Adopt(adoption.into())));
    while let Some(envelope) = group.in_flight.pop_front() {
        if is_up(envelope.to.node()) {
            group.receive(Envelope { reported_hash: None, ..envelope });
        }
    }
    assert_eq!((group.status(4).applied, stored(&mut group, 4)), (before + 1, before));
    group.review();
    settle(&mut group, is_up);
    assert_eq!(stored(&mut group, 4), before + 1);
}

#[test]
fn a_follower_that_catches_up_drafts_only_a_little_ahead_of_its_disk() {
    let mut group = with_a_balance_of_100();
    let before = stored(&mut group, 3);
    for _ in 0..200 {
        send(&mut group, 0, vec![Op::add("balance", 1, None)]);
        group.deliver(|it| it.to != id(3));
    }
    group.node(3).stalled = true;
    group.wait(A_WHILE);
    group.deliver_all();
    assert_eq!(group.peer_position_from(3).last.index, before + 200);
    group.receive(envelope(1, 3, 1, Body::AskStateHash));
    let drafted = group.in_flight.back().unwrap().reported_hash.unwrap().state_hash.position.index;
    assert!(drafted <= before + 64, "it has stacked {} drafts", drafted - before);

    group.node(3).stalled = false;
    group.review();
    assert_eq!(settle(&mut group, |_| true), []);
    assert_all_alike(&mut group);
}

#[test]
fn late_news_of_a_damaged_copy_does_not_condemn_the_one_that_replaces_it() {
    let mut group = with_damage(2, "101");
    group.turn(2, Some(Input::Quarantine(id(2))));
    group.deliver_all();
    let snapshot = group.take_snapshot();
    group.turn(2, [Input::Snapshot(snapshot.into()), Input::Quarantine(id(2))]);
    assert_eq!(settle(&mut group, |_| true), []);
    debit(&mut group, 7, 101);
    group.deliver(|it| it.to != id(3));
    assert_eq!(told(&mut group), [ABORTED]);
}

#[test]
fn a_copy_that_resumes_is_second_copy_again_though_no_snapshot_can_be_sent() {
    let mut group = with_a_balance_of_100();
    group.incarnations[3] = None;
    group.review();
    let fail_snapshots = |group: &mut Group| {
        for _ in 0..100 {
            group.deliver(|it| it.to != id(3));
            for order in mem::take(&mut group.orders) {
                group.turn(1, Some(Input::SnapshotEnded(order.to, Ending::Final)));
            }
            group.wait(A_WHILE / 50);
        }
    };
    group.turn(2, Some(Input::Quarantine(id(2))));
    fail_snapshots(&mut group);
    group.turn(2, Some(Input::Resume(id(2))));
    group.in_flight.clear();
    debit(&mut group, 7, 1);
    read_together(&mut group, vec![(vec![Op::get("balance")], 60_000_000)]);
    fail_snapshots(&mut group);
    assert_eq!(told(&mut group), [DONE; 2]);
}

#[test]
fn a_replica_is_loaded_from_a_head_with_a_bad_summary_but_not_from_one_in_the_wrong_place() {
    use quillmark_model::{Applied, Data, Stored};
    let good = with_a_balance_of_100().node(1).data.applied(0).unwrap();
    let is_loadable_after = |damage: &dyn Fn(&mut Applied)| {
        let mut applied = good.clone();
        damage(&mut applied);
        quillmark_replica::is_loadable(&Stored { applied: Some(applied), ..Stored::default() })
    };
    assert!(is_loadable_after(&|_| {}));
    for bit in 0..8 * good.summary.len() {
        let mut summary = good.summary.to_vec();
        summary[bit / 8] ^= 1 << (bit % 8);
        assert!(is_loadable_after(&|it| it.summary = summary.clone().into()), "bit {bit}");
    }
    for bit in 0..64 {
        assert!(!is_loadable_after(&|it| it.position.index ^= 1 << bit));
        assert!(!is_loadable_after(&|it| it.position.term ^= 1 << bit));
        assert!(!is_loadable_after(&|it| it.membership.voters[1].0 ^= 1 << bit));
    }
    assert!(!is_loadable_after(&|it| _ = it.membership.voters.pop()));
}

#[test]
fn a_replica_that_may_not_speak_yet_answers_no_notice_but_learns_who_leads() {
    let mut group = with_a_balance_of_100();
    group.restart(1);
    group.review();
    settle(&mut group, |_| true);
    assert_eq!((group.status(1).role, group.status(3).term > 1), (Role::Leader, true));

    group.restart(3);
    group.silent = Some(3);
    group.review();
    mem::take(&mut group.in_flight).into_iter().for_each(|notice| group.receive(notice));
    assert_eq!((group.sent(), group.condition(3)), (vec![], Condition::Recovering));
    group.silent = None;
    assert_eq!(group.condition(3), Condition::Following(1));
}
