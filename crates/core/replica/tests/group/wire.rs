//! No sequence of well-formed messages panics a replica.
//!
//! One thing is left out: entries that hold a well-formed membership. Whether one is a possible
//! next step depends on the log before it, so a peer that forges them can still stop a node.

use crate::fixture::{Group, envelope, id};
use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::select};
use quillmark_ledger::Command;
use quillmark_model::{
    Body, Data, Ending, Entry, EntryKind, Envelope, Membership, NodeId, Position, ReplicaId,
    ReportedHash, StateHash,
};
use std::time::Duration;

#[derive(Debug, Clone)]
enum Happening {
    Forged(Envelope),
    Write(NodeId),
    Read(NodeId),
    Stall(NodeId, bool),
    Restart(NodeId),
    /// What the replicas have really sent so far arrives.
    Exchange,
    Wait,
}

/// Mostly near the real terms and indexes, where a message gets furthest.
fn number() -> impl Strategy<Value = u64> {
    prop_oneof![20 => 1..4u64, 8 => 0..9u64, 1 => Just(u64::MAX), 1 => Just((1 << 62) - 1), 1 => any::<u64>()]
}

fn position() -> impl Strategy<Value = Position> {
    (number(), number()).prop_map(|(index, term)| Position { index, term })
}

fn entry() -> impl Strategy<Value = Entry> {
    let batch = any::<u64>()
        .prop_map(|unix_micros| Command::Prune(unix_micros).to_entry(0, Default::default()).data);
    let contents = prop_oneof![
        7 => (Just(EntryKind::Requests), batch),
        2 => Just((EntryKind::Requests, Bytes::new())),
        // The shortest membership takes five bytes.
        1 => (Just(EntryKind::Membership), vec(any::<u8>(), 0..5).prop_map(Bytes::from)),
    ];
    (number(), contents).prop_map(|(term, (kind, data))| Entry { term, kind, data })
}

fn body() -> impl Strategy<Value = Body> {
    prop_oneof![
        4 => (position(), vec(entry(), 0..3), number(), number()).prop_map(
            |(previous, entries, commit, settled)| Body::Append { previous, entries: entries.into(), commit, settled }
        ),
        2 => number().prop_map(|index| Body::AppendAccepted { index }),
        2 => (number(), position()).prop_map(|(index, hint)| Body::AppendRejected { index, hint }),
        1 => (position(), number(), number())
            .prop_map(|(held, commit, settled)| Body::Notice { held, commit, settled }),
        1 => number().prop_map(|last| Body::Behind { last }),
        1 => number().prop_map(|round| Body::ReadIndex { round }),
        1 => number().prop_map(|round| Body::ReadIndexAck { round }),
        2 => (any::<(bool, bool)>(), position(), position()).prop_map(
            |((pre_vote, leader_transfer), last, commit)| Body::RequestVote { pre_vote, leader_transfer, last, commit }
        ),
        2 => (any::<(bool, bool)>(), position(), number())
            .prop_map(|((pre_vote, granted), commit, time)| Body::Vote { pre_vote, granted, commit, time }),
        1 => (number(), position(), any::<bool>(), vec(any::<u8>(), 0..9)).prop_map(
            |(number, position, is_careful, bytes)| Body::Read { number, position, is_careful, requests: bytes.into() }
        ),
        1 => (number(), vec(any::<Option<u64>>(), 0..3))
            .prop_map(|(number, checksums)| Body::ReadChecksums { number, checksums }),
        1 => (1..6u32, number(), any::<bool>())
            .prop_map(|(to, least, is_urgent)| Body::SendSnapshot { to: id(to), least, is_urgent }),
        1 => (1..6u32, select(&[None, Some(Ending::Final), Some(Ending::Resumable)][..]))
            .prop_map(|(to, ending)| Body::SnapshotStatus { to: id(to), ending }),
        1 => Just(Body::AskStateHash),
        1 => Just(Body::StateHash),
        1 => Just(Body::TimeoutNow),
        1 => Just(Body::AskIfLeading),
        1 => Just(Body::NotLeading),
    ]
}

fn forgery() -> impl Strategy<Value = Envelope> {
    let stranger = proptest::option::weighted(0.05, number().prop_map(ReplicaId));
    let reported_hash =
        (position(), any::<(u64, bool)>()).prop_map(|(position, (hash, is_agreed))| ReportedHash {
            state_hash: StateHash { position, hash },
            is_agreed,
        });
    let parts = (1..5u32, 1..5u32, number(), body(), stranger, proptest::option::of(reported_hash));
    parts.prop_map(|(from, to, term, body, stranger, reported_hash)| {
        let envelope = envelope(from, to, term, body);
        Envelope { from: stranger.unwrap_or(envelope.from), reported_hash, ..envelope }
    })
}

fn happening() -> impl Strategy<Value = Happening> {
    prop_oneof![
        20 => forgery().prop_map(Happening::Forged),
        3 => (1..4u32).prop_map(Happening::Write),
        1 => (1..4u32).prop_map(Happening::Read),
        1 => (1..4u32, any::<bool>()).prop_map(|(node, stalled)| Happening::Stall(node, stalled)),
        1 => (1..4u32).prop_map(Happening::Restart),
        4 => Just(Happening::Exchange),
        1 => Just(Happening::Wait),
    ]
}

#[test]
fn a_committed_entry_that_cannot_be_decoded_is_not_passed_over() {
    let entries = vec![Entry { term: 5, kind: EntryKind::Requests, data: "\x02noise".into() }];
    let append = Body::Append {
        previous: Position::BOOTSTRAP,
        entries: entries.into(),
        commit: 2,
        settled: 0,
    };
    let mut group = Group::new();
    group.node(2).data.allow_malformed();
    group.receive(envelope(1, 2, 5, append));
    let data = &group.node(2).data;
    assert!(data.is_unreadable(0));
    assert_eq!(data.applied(0).unwrap().position, Position::BOOTSTRAP);
}

#[test]
#[should_panic(expected = "a leader proposes only valid steps")]
fn a_committed_membership_that_is_no_valid_step_stops_the_node() {
    // Joint consensus, with nobody on its new side.
    let outgoing = [1, 2, 3].map(id).into();
    let forged = Membership { outgoing, ..Membership::bootstrap(<_>::default()) };
    let entries = vec![Command::Configure(forged).to_entry(5, Default::default())];
    let append = Body::Append {
        previous: Position::BOOTSTRAP,
        entries: entries.into(),
        commit: 2,
        settled: 0,
    };
    Group::new().receive(envelope(1, 2, 5, append));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 10_000, ..ProptestConfig::default() })]

    #[test]
    fn no_messages_cause_a_panic(moving: bool, happenings in vec(happening(), 0..60)) {
        let mut group = Group::new();
        if moving {
            group.move_away(3);
        }
        for happening in happenings {
            match happening {
                Happening::Forged(envelope) => group.receive(envelope),
                Happening::Write(node) => group.write(node),
                Happening::Read(node) => group.read(node),
                Happening::Stall(node, stalled) => group.node(node).stalled = stalled,
                Happening::Restart(node) => group.restart(node),
                Happening::Wait => group.wait(Duration::from_secs(5)),
                Happening::Exchange => {
                    let sent = std::mem::take(&mut group.in_flight).into_iter();
                    let addressed = sent.filter(|it| (1..5).contains(&it.to.node()));
                    addressed.for_each(|envelope| group.receive(envelope));
                }
            }
        }
    }
}
