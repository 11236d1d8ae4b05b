//! The bytes of a link. A change to them needs a new cluster version, once this one is released.
//! `scripts/record-wire-samples` records them.

use super::*;
use crate::wire::hello::Purpose;
use expect_test::expect_file;
use quillmark_model::{
    Announcement, Checkpoint, Ending, IncarnationId, ReplicaId, ReportedHash, StateHash, Versions,
};

fn every_message() -> Vec<Envelope> {
    let (early, late) = (Position { index: 300, term: 2 }, Position { index: 70_000, term: 3 });
    let entries = [EntryKind::Requests, EntryKind::Membership]
        .map(|kind| Entry { term: 3, kind, data: "data".into() })
        .into_iter()
        .collect();
    let bodies = [
        Body::Append { previous: late, entries, commit: 5, settled: 4 },
        Body::AppendAccepted { index: 6 },
        Body::AppendRejected { index: 7, hint: early },
        Body::Notice { held: late, commit: 9, settled: 8 },
        Body::Behind { last: 10 },
        Body::ReadIndex { round: 11 },
        Body::ReadIndexAck { round: 12 },
        Body::RequestVote { pre_vote: true, leader_transfer: false, last: late, commit: early },
        Body::Vote { pre_vote: false, granted: true, commit: early, time: 9 },
        Body::TimeoutNow,
        Body::AskIfLeading,
        Body::NotLeading,
        Body::AskStateHash,
        Body::StateHash,
        Body::Read { number: 13, position: late, is_careful: true, requests: "data".into() },
        Body::ReadChecksums { number: 14, checksums: vec![Some(15), None] },
        Body::SendSnapshot { to: ReplicaId::new(4, 2), least: 17, is_urgent: true },
        Body::SnapshotStatus { to: ReplicaId::new(4, 2), ending: Some(Ending::Resumable) },
        Body::Announce(Box::new(Announcement {
            neighbour: IncarnationId(18),
            serial: 19,
            groups: vec![20],
            checkpoint: Checkpoint { born_before: 21, through: 22 },
        })),
        Body::Announced { holder: IncarnationId(23), serial: 24, time: 25 },
    ];
    let reported_hash =
        Some(ReportedHash { state_hash: StateHash { position: late, hash: 16 }, is_agreed: true });
    bodies.map(|body| Envelope { body, reported_hash, ..append(Class::Quiet, 3, 0) }).into()
}

#[test]
fn the_wire_sample_of_a_link_is_current() {
    let hello = Hello { purpose: Purpose::Link, from: 1, to: 2 };
    let mut outbox = Outbox::default();
    queue_control(&mut outbox, 4);
    let mut payloads = drain(&mut outbox);
    for message in every_message() {
        queue(&mut outbox, &[message]);
        payloads.extend(drain(&mut outbox));
    }
    let frames = frames(&payloads);
    let received = receive(&frames.concat(), 7).unwrap().into_iter().flat_map(|it| it.messages);
    assert_eq!(received.collect::<Vec<_>>(), every_message());

    let pieces = [hello.encode(Versions::only(Versions::BASE)).to_vec()].into_iter().chain(frames);
    let lines: String = pieces.map(|piece| format!("{:x}\n", Bytes::from(piece))).collect();
    expect_file!["../../../tests/samples/link-11.hex"].assert_eq(&lines);
}
