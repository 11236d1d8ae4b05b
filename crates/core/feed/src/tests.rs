//! Reports that a cluster makes only for moments, so that the simulator seldom meets them.

use crate::{
    Answer, LeaderState, Question, Refused, ReplicaRole, ReplicaTerm, Report, Stream, Surroundings,
    catch_up_windows::CatchUpWindows, is_closed,
};
use quillmark_model::{
    Applied, CopyId, IncarnationId, Membership, Moment, NodeId, Position, ReplicaId,
};
use quillmark_proto::Change;
use std::{collections::BTreeMap, time::Duration};

const CLOSED: u64 = 100;

fn replica_term(node: NodeId, term: u64) -> ReplicaTerm {
    ReplicaTerm::of(ReplicaId::new(node, 1), term)
}

/// Node 1 leads group 0 in term 5, and node 2 follows it. Node 3 is silent.
fn reports() -> BTreeMap<NodeId, Report> {
    let report = |replica_role| Report {
        incarnation: IncarnationId(7),
        closed_timestamp: CLOSED,
        peers: vec![(1, IncarnationId(7)), (2, IncarnationId(7))],
        generation: 1,
        roles: vec![(0, replica_role)],
        rest: None,
        recent: Vec::new(),
        recent_through: 0,
        has_more_recent: false,
    };
    let lead = LeaderState {
        term: 5,
        followers: [replica_term(2, 5), replica_term(3, 5)].into(),
        index: 9,
        ..LeaderState::default()
    };
    [
        (1, report(ReplicaRole::Leading(lead))),
        (2, report(ReplicaRole::Following(replica_term(2, 5)))),
    ]
    .into()
}

fn copy(replica: ReplicaId, index: u64) -> Applied {
    let (position, membership) =
        (Position { term: 5, index }, Membership::bootstrap(Default::default()));
    Applied { replica, copy: CopyId::BOOTSTRAP, position, membership, summary: Default::default() }
}

/// Whether they close the group for a stream, and for a cut.
fn close(reports: &BTreeMap<NodeId, Report>) -> [bool; 2] {
    let (mut stream, now) = (Stream::new(0..1, 0..=u64::MAX, (0, u64::MAX)), Moment(0));
    let outside =
        Surroundings { now, ledger_time: CLOSED, map_version: 1, holders: &|_| [1, 2].into() };
    for call in stream.calls(&outside).0 {
        stream.hear(call.token, Answer::Report(reports[&call.token.node].clone()), now).unwrap();
    }
    let has_passed = stream.next_batch(now).is_some_and(|it| it.watermark == CLOSED);
    [has_passed, is_closed(reports, 0, &copy(ReplicaId::new(3, 1), 9), CLOSED)]
}

#[test]
fn a_closing_needs_a_follower_in_the_leaders_term_and_each_others_boots() {
    assert_eq!(close(&reports()), [true; 2]);
    type Flaw = fn(&mut Report);
    let flaws: [(NodeId, Flaw); 6] = [
        (2, |it| it.roles[0].1 = ReplicaRole::Following(replica_term(2, 6))),
        (2, |it| it.roles[0].1 = ReplicaRole::Absent),
        (1, |it| it.closed_timestamp -= 1),
        (2, |it| it.closed_timestamp -= 1),
        (1, |it| it.incarnation = IncarnationId(6)),
        (2, |it| it.incarnation = IncarnationId(6)),
    ];
    for (place, (node, flaw)) in flaws.into_iter().enumerate() {
        let mut reports = reports();
        flaw(reports.get_mut(&node).unwrap());
        assert_eq!(close(&reports), [false; 2], "flaw {place}");
    }
}

#[test]
fn no_closing_covers_a_copy_that_lags_or_has_been_voted_out() {
    for (node, version, index) in [(3, 1, 8), (3, 2, 9), (4, 1, 9)] {
        assert!(!is_closed(&reports(), 0, &copy(ReplicaId::new(node, version), index), CLOSED));
    }
}

/// Runs a stream for a minute, on a node that has map 1 while those that answer have `their_map`.
fn follow(has_leader: bool, their_map: u64) -> Result<(), Refused> {
    let (mut stream, mut reports) = (Stream::new(0..1, 0..=u64::MAX, (0, u64::MAX)), reports());
    if !has_leader {
        reports.get_mut(&1).unwrap().roles.clear();
    }
    for closed_timestamp in 1..60 {
        let now = Moment(0) + Duration::from_secs(closed_timestamp);
        let outside = Surroundings {
            now,
            ledger_time: closed_timestamp,
            map_version: 1,
            holders: &|_| [1, 2].into(),
        };
        for call in stream.calls(&outside).0 {
            let answer = match call.question {
                Question::Poll(_) => {
                    Answer::Report(Report { closed_timestamp, ..reports[&call.token.node].clone() })
                }
                _ => Answer::Again(0),
            };
            stream.hear_of_map(their_map);
            stream.hear(call.token, answer, now)?;
        }
    }
    Ok(())
}

#[test]
fn a_stale_map_ends_a_stream_only_if_that_is_held_up() {
    assert_eq!(follow(false, 2), Err(Refused::CutOff));
    assert_eq!([follow(true, 2), follow(false, 1)], [Ok(()), Ok(())]);
}

#[test]
fn a_node_that_answers_polls_and_no_read_is_passed_over_for_a_while() {
    let (mut stream, mut reports) = (Stream::new(0..3, 0..=u64::MAX, (0, u64::MAX)), reports());
    let report = reports.remove(&1).unwrap();
    let at = |seconds| Moment(0) + Duration::from_secs(seconds);
    // Node 2 tells of a change, and node 1 lets any read time out.
    let mut readers_of = |group, second| {
        let (lead, mut readers) =
            (LeaderState { last_change: 1, ..LeaderState::default() }, Vec::new());
        for now in [at(second), at(second + 1)] {
            let outside = Surroundings {
                now,
                ledger_time: 0,
                map_version: 1,
                holders: &|_| [1, 2, 3].into(),
            };
            for call in stream.calls(&outside).0 {
                let roles = Vec::from_iter(
                    (call.token.node == 2).then(|| (group, ReplicaRole::Leading(lead.clone()))),
                );
                match call.question {
                    Question::Poll(_) => {
                        let report =
                            Answer::Report(Report { closed_timestamp: 0, roles, ..report.clone() });
                        stream.hear(call.token, report, now).unwrap();
                    }
                    Question::Read { .. } => readers.push(call.token),
                    _ => {}
                }
            }
        }
        for &token in readers.iter().filter(|it| it.node == 1) {
            stream.hear(token, Answer::Again(0), at(second + 6)).unwrap();
        }
        Vec::from_iter(readers.iter().map(|it| it.node))
    };
    assert_eq!([readers_of(0, 0), readers_of(1, 60), readers_of(2, 600)], [[1, 2], [2, 3], [1, 2]]);
}

#[test]
fn a_minute_of_sparse_changes_takes_few_strides() {
    let (mut windows, mut count) = (CatchUpWindows::default(), 0);
    while windows.goal < 60_000_000_000 {
        let start = windows.goal;
        windows.go_on_from(start, 90_000);
        for time in (start / 125_000 + 1..=windows.goal / 125_000).map(|it| it * 125_000) {
            windows.groups_read += 1;
            windows.admit(&[Change { time, ..Change::default() }]);
        }
        count += 1;
    }
    assert_eq!(count, 7);
}
