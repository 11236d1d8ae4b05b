//! The bytes of each kind of control message. A change to them needs a new cluster version, once
//! this one is released. `scripts/record-wire-samples` records them.

use super::*;
use crate::{
    RemovalAck,
    codec::{decode, encode},
    joining::incarnation_tables::IncarnationTables,
};
use expect_test::expect_file;
use quillmark_liveness::Monitor;
use quillmark_model::{Moment, PeerLogPosition, Position};
use quillmark_placement::{
    AccountSize, Change, Conditions, HotGroup, InitialNode, Map, Retention, plan,
};
use std::mem::discriminant;

const DISK: Disk = Disk { node: 1, id: DiskId(7) };
const INCARNATION: IncarnationId = IncarnationId(1_000);
const PENDING: PendingId = PendingId { incarnation: INCARNATION, number: 5 };

fn location(node: NodeId) -> Location {
    Location {
        client: format!("n{node}:1"),
        peer: format!("n{node}:2"),
        zone: None,
        witness: false,
    }
}

fn space() -> Space {
    let accounts = vec![AccountSize { hash: 6, bytes: 7 }];
    Space {
        data_bytes: 1,
        free_bytes: 2,
        reserve_bytes: 3,
        is_full: true,
        replicas: 4,
        removed: 5,
        accounts,
    }
}

fn heat() -> LoadReport {
    LoadReport {
        is_saturated: true,
        groups: vec![HotGroup { group: 3, share: 400, is_lasting: true }],
    }
}

fn every_command() -> Vec<Command> {
    let changes = [
        Change::Drain(1),
        Change::Resume(1),
        Change::Retire(1),
        Change::PauseRebalancer(true),
        Change::Upgrade(12),
        Change::PreferLeaders(vec!["a".into()]),
    ];
    let others = [
        Command::Move { groups: vec![0], from: 1, to: 4, move_id: Some([1; 16]) },
        Command::Done(vec![(0, 2)]),
        Command::Join { node: 5, location: location(5), disk: DiskId(9), replaces: Some(1) },
        Command::Depart { node: 1, disk: DISK.id },
        Command::Suspect(1),
        Command::GiveUp(1),
        Command::Destroy(vec![DISK]),
        Command::Unfence(DISK),
        Command::Reserve(5, [2; 6]),
    ];
    others.into_iter().chain(changes.map(Command::from)).collect()
}

fn every_request() -> Vec<MetadataRequest> {
    let others = [
        MetadataRequest::Confirm(Versions::only(Versions::BASE)),
        MetadataRequest::Absent(Absent {
            version: 2,
            down: vec![1, 2],
            early: vec![2],
            overdue: vec![1],
        }),
        MetadataRequest::Filling(space()),
        MetadataRequest::Hot(heat()),
        MetadataRequest::Needs(Needs { heard: vec![DISK], awaited: vec![] }),
    ];
    others.into_iter().chain(every_command().into_iter().map(MetadataRequest::Command)).collect()
}

fn first_map() -> Map {
    let initial = |node| InitialNode {
        node,
        location: location(node),
        disk: DISK.id,
        incarnation: INCARNATION,
    };
    Map::initial(ClusterId(6), 1, &[1, 2, 3, 4].map(initial)).unwrap().founded_at(Versions::BASE)
}

fn notes_on_the_map() -> Vec<Body> {
    let mut map = first_map();
    let from = map.assignment(0).unwrap().wanted[0].node();
    let command = Command::Move { groups: vec![0], from, to: 0, move_id: Some([1; 16]) };
    let (delta, mut answers) = plan(&map, &[command], &Conditions::default());
    let (delta, outcome) = (Arc::new(delta.unwrap()), answers.remove(0).unwrap());
    map.apply(&delta).unwrap();
    vec![
        Body::Fetch(PENDING),
        Body::FetchWhole(PENDING),
        Body::Deltas(vec![delta.clone()]),
        Body::Head(PENDING, map.head(), map.sum()),
        Body::FetchPages { version: 2, first: 3 },
        Body::Pages(vec![delta], vec![map.page(0)], map.sum()),
        Body::Verdict(PENDING, Ok(Committed { outcome, version: 2 })),
    ]
}

fn clock_report() -> quillmark_time::ClockReport {
    let fields =
        ((INCARNATION, 1_u64), Some(((INCARNATION, 2_u64), 3_u64)), 4_u64, Some([5_u64, 6, 7]));
    decode(&encode(&fields)).unwrap()
}

fn every_body() -> Vec<Body> {
    let mut monitor = Monitor::new(DISK, INCARNATION, false, Moment(0));
    monitor.follow_map(2, &[2].into());
    let page = Page { incarnation: INCARNATION, question: 2, first: 3 };
    let peer_position = PeerLogPosition { term: 4, last: Position { index: 300, term: 2 } };
    let answer = Answer { peer_positions: vec![(3, peer_position)], ..Answer::empty(DISK, 2) };
    let others = [
        Body::Heartbeat(monitor.heartbeats().remove(0).1, Sum::default(), clock_report()),
        Body::Announce,
        Body::Survey(INCARNATION, Terms { groups: 1, replicas: 3, roster: 2 }),
        Body::Blank(Blank {
            asked_by: INCARNATION,
            location: location(1),
            disk: DISK.id,
            incarnation: INCARNATION,
            versions: Versions::only(Versions::BASE),
        }),
        Body::Moved(vec![(2, "n2:3".into())]),
        Body::AskRemovalAck,
        Body::RemovalAck(RemovalAck { disk: DISK.id, enforced: 2 }),
        Body::Verdict(PENDING, Err(Refused::IdTaken(5))),
        Body::Redirect(PENDING, 2),
        Body::AskPeerLogPositions(page),
        Body::PeerLogPositions(
            page,
            answer,
            Some(4),
            quillmark_model::LatestObserved { time: 5, map_version: 6, kept_after: 4 },
        ),
        Body::Destroyed(vec![DISK]),
        Body::Retired(super::Retirement { disk: DISK.id, peer: "n1:2".into(), is_over: true }),
        Body::LastWord,
        Body::Superseded(INCARNATION),
        Body::RequestEarlyFence,
        Body::Ping,
        Body::Pong,
        Body::AskConfirmation([INCARNATION; 2]),
        Body::Confirmation(DISK, [INCARNATION; 2]),
        Body::RelayedReport(2, PENDING, MetadataRequest::Confirm(Versions::only(Versions::BASE))),
        Body::Unreached,
        Body::AskSpace,
        Body::Space(space()),
        Body::AskHeat,
        Body::Heat(heat()),
        Body::Relayed(Relayed { passed: vec![2], ahead: vec![3], message: "note".into() }),
    ];
    let requests = every_request().into_iter().map(|it| Body::MetadataRequest(PENDING, it));
    others.into_iter().chain(notes_on_the_map()).chain(requests).collect()
}

#[test]
fn the_first_bytes_of_a_message_show_its_kind() {
    let kind = |body: &Body| Kind::of(&encode(&(Header::default(), body)));
    let variants = |body: &Body| match body {
        Body::MetadataRequest(_, request) => (discriminant(body), Some(discriminant(request))),
        _ => (discriminant(body), None),
    };
    let bodies = every_body();
    for one in &bodies {
        let is_passed_on = matches!(one, Body::Relayed(_) | Body::RelayedReport(..));
        assert_eq!(kind(one).is_passed_on(), is_passed_on, "{one:?}");
        for other in &bodies {
            assert_eq!(kind(one) == kind(other), variants(one) == variants(other), "{one:?}");
        }
    }
}

#[test]
fn the_wire_sample_of_every_note_is_current() {
    let header = Header { version: 2, address: Some("n1:2".into()), ..Header::default() };
    let line = |body| {
        let bytes =
            encode(&(&header, body, IncarnationTables::new(INCARNATION).whole(), Some(DISK.id)));
        assert_eq!(encode(&decode::<ControlMessage>(&bytes).unwrap()), bytes);
        format!("{bytes:x}\n")
    };
    let lines: String = every_body().into_iter().map(line).collect();
    expect_file!["../../tests/samples/notes-11.hex"].assert_eq(&lines);
}

#[test]
fn the_wire_sample_of_clocks_and_ledger_time_is_current() {
    let aging = quillmark_time::Aging {
        after: 2,
        elapsed: std::time::Duration::from_secs(3),
        mark: Some(4.into()),
    };
    let aging = Body::MetadataRequest(PENDING, MetadataRequest::Command(Command::Age(aging)));
    let line = |body| {
        let bytes = crate::with_time(encode(&body), 5);
        let (read, time) = crate::codec::decode_with_time::<Body>(&bytes).unwrap();
        assert_eq!((encode(&read), time), (encode(&body), Some(5)));
        format!("{bytes:x}\n")
    };
    let lines =
        [Body::AskClock(clock_report()), Body::Clock(clock_report()), aging].map(line).concat();
    expect_file!["../../tests/samples/clocks-11.hex"].assert_eq(&lines);
}

#[test]
fn the_wire_sample_of_an_eviction_is_current() {
    let command = Command::Evict(3, quillmark_model::ReplicaId::new(1, 2));
    let bytes = encode(&Body::MetadataRequest(PENDING, MetadataRequest::Command(command)));
    assert_eq!(encode(&decode::<Body>(&bytes).unwrap()), bytes);
    expect_file!["../../tests/samples/eviction-11.hex"].assert_eq(&format!("{bytes:x}\n"));
}

#[test]
fn the_wire_sample_of_restores_and_acceptances_is_current() {
    let saved = Retention::saved(5, std::time::Duration::from_secs(6), true);
    let changes = [
        Change::BeginRestore(0, 0),
        Change::EndRestore(1, saved, 7),
        Change::BeginAcceptance(0),
        Change::EndAcceptance(0),
    ];
    let mut map = first_map();
    let mut bodies = vec![Body::Verdict(PENDING, Err(Refused::RestoreOvertaken))];
    for command in changes.map(Command::from) {
        let delta = plan(&map, std::slice::from_ref(&command), &Conditions::default()).0.unwrap();
        map.apply(&delta).unwrap();
        bodies.extend([
            Body::MetadataRequest(PENDING, MetadataRequest::Command(command)),
            Body::Deltas(vec![Arc::new(delta)]),
            Body::Head(PENDING, map.head(), map.sum()),
        ]);
    }
    let line = |body| {
        let bytes = encode(body);
        assert_eq!(encode(&decode::<Body>(&bytes).unwrap()), bytes);
        format!("{bytes:x}\n")
    };
    let lines: String = bodies.iter().map(line).collect();
    expect_file!["../../tests/samples/rewrites-11.hex"].assert_eq(&lines);
}
