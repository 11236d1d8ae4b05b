//! How long the successor in a leader transfer waits for its votes.

use crate::fixture::{Group, envelope, written_once};
use quillmark_model::{Body, Envelope, NodeId};
use quillmark_replica::Role;
use std::time::Duration;

fn is_vote(envelope: &Envelope) -> bool {
    matches!(envelope.body, Body::Vote { .. })
}

/// Has `successor` ask for votes in term 2, and returns them undelivered.
fn offer_lead(group: &mut Group, successor: NodeId) -> Vec<Envelope> {
    group.receive(envelope(1, successor, 1, Body::TimeoutNow));
    group.deliver(|it| !is_vote(it))
}

/// The map prefers node 1, so a successor soon offers it the lead again.
fn deliver_without_handing_back(group: &mut Group) {
    group.deliver(|it| it.body != Body::TimeoutNow);
}

fn pass_millis(group: &mut Group, millis: u64) {
    (0..millis).for_each(|_| group.wait(Duration::from_millis(1)));
}

#[test]
fn a_handover_whose_votes_are_slow_takes_one_election() {
    let mut repeated = Vec::new();
    for millis in [100, 150, 250, 400, 499] {
        for (successor, is_client_waiting) in [(2, false), (2, true), (3, false), (3, true)] {
            let mut group = written_once();
            let votes = offer_lead(&mut group, successor);
            if is_client_waiting {
                group.write(successor);
            }
            pass_millis(&mut group, millis);
            votes.into_iter().for_each(|vote| group.receive(vote));
            deliver_without_handing_back(&mut group);
            let status = group.status(successor);
            assert_eq!(status.role, Role::Leader);
            if status.term != 2 {
                repeated.push((millis, successor, is_client_waiting));
            }
        }
    }
    assert_eq!(repeated, []);
}

#[test]
fn a_successor_whose_votes_are_lost_campaigns_again_within_750_ms() {
    for successor in [2, 3] {
        let mut group = written_once();
        offer_lead(&mut group, successor);
        pass_millis(&mut group, 750);
        deliver_without_handing_back(&mut group);
        assert_eq!(group.status(successor).role, Role::Leader);
    }
}

#[test]
fn a_candidate_in_a_failover_still_campaigns_again_within_225_ms() {
    let mut group = written_once();
    group.incarnations[1] = None;
    group.write(2);
    group.deliver(|it| it.to.node() != 1 && !matches!(it.body, Body::Vote { pre_vote: false, .. }));
    assert_eq!(group.status(2).term, 2);
    pass_millis(&mut group, 225);
    group.deliver(|it| it.to.node() != 1);
    assert_eq!((group.status(2).role, group.status(2).term), (Role::Leader, 3));
}
