//! A node's two parts in the feed: it runs streams, and it answers them.

use crate::{
    AfterSync, Io, Job, Waiter, Write,
    clients::{reply, submit_to_replicas},
    time,
};
use quillmark_control::{View, timestamp_bound_value};
use quillmark_feed::{
    Call, Cursor, LeaderState, Poll, Question, Refused, ReplicaRole, ReplicaTerm, Report, Stream,
    Surroundings,
};
use quillmark_ledger::{Excerpt, Head, HistoryRpc, TimeRange};
use quillmark_model::{
    Applied, Data, GroupId, LogSummary, Moment, Position, ReplicaId, Urgency, World,
};
use quillmark_proto::{FollowRequest, Refusal, group_of_hash};
use quillmark_replica::{Replica, Role};
use std::{ops::Range, time::Duration};

/// How long a group has for a history RPC.
pub const HISTORY_RPC_TIMEOUT: Duration = Duration::from_secs(3);

/// A replica, as seen between its turns.
pub struct ReplicaStatus {
    id: ReplicaId,
    term: u64,
    /// Only a leader's is taken.
    log: Option<LogSummary>,
}

impl ReplicaStatus {
    /// `None` if the group's place is vacant.
    pub fn of<T>(replica: &Replica<T>) -> Option<ReplicaStatus> {
        let status = replica.status();
        let log = (status.role == Role::Leader).then(|| replica.summary()).flatten();
        Some(ReplicaStatus { id: status.id?, term: status.term, log })
    }
}

/// Where a stream begins, and the groups that it follows. Only they know whether anything that it needs has expired.
pub fn admit(io: &impl Io, request: &FollowRequest) -> Result<(Cursor, Range<GroupId>), Refused> {
    let view = io.view().ok_or(Refused::NotReady)?;
    let (map, retention) = (view.map(), view.map().retention());
    if map.is_restoring() {
        return Err(Refused::Restoring);
    }
    let cursor = Cursor::at_start(request, map.cluster(), retention.recoveries)?;
    let [first, last] =
        [cursor.hashes.start(), cursor.hashes.end()].map(|&it| group_of_hash(it, map.groups()));
    let accepting = map.accepting(first..last + 1).next();
    accepting.map_or(Ok((cursor, first..last + 1)), |group| Err(Refused::Accepting(group)))
}

/// See [`Stream::calls`]. The stream must end if its `cursor` is no longer good.
pub fn calls(
    io: &impl Io,
    stream: &mut Stream,
    cursor: &Cursor,
) -> Result<(Vec<Call>, Option<Moment>), Refused> {
    let view = io.view().ok_or(Refused::NotReady)?;
    let map = view.map();
    cursor.check(map.cluster(), map.retention().recoveries)?;
    let holders = &|groups| {
        let mut nodes = std::collections::BTreeSet::new();
        map.spans_in(groups)
            .for_each(|span| nodes.extend(span.assignment.replicas().map(ReplicaId::node)));
        nodes
    };
    let (calls, timer) = stream.calls(&Surroundings {
        now: io.now(),
        ledger_time: time::next(io),
        map_version: map.version(),
        holders,
    });
    // The stream passes on what nodes have reported, and this node must be able to bear that out.
    calls.iter().for_each(|it| io.budget().clock.observe(it.question.heard()));
    Ok((calls, timer))
}

/// The latest time that this node may close, if it [accepts](time::accept) the one that it has `heard`.
/// Less than that means a sync is under way.
fn closed_timestamp(io: &impl Io, heard: u64) -> Option<u64> {
    (io.view().is_some() && time::accept(io, heard)).then(|| close(io, time::next(io)))
}

/// Whether no later incarnation can begin below `time`, if this node accepts that. If not, a sync
/// is under way.
///
/// Unlike a closed timestamp for the feed, it does not raise ledger time to the write time.
pub fn has_stored(io: &impl Io, time: u64) -> Option<bool> {
    (io.view().is_some() && time::accept(io, time)).then(|| close(io, time::latest(io)) >= time)
}

fn close(io: &impl Io, time: u64) -> u64 {
    io.budget().poll_state.close(time, |timestamp_bound| {
        let write = Write::Values(vec![timestamp_bound_value(timestamp_bound)]);
        io.write([Job {
            write,
            urgency: Urgency::Hot,
            then: AfterSync::TimestampBound(timestamp_bound),
        }]);
    })
}

/// Answers a question that asks for a report, unless this node may have forgotten a time. The
/// [`loading`](crate::loading) must be over.
///
/// `replica_status` must wait for a turn that is under way. `head_of` reads the state store.
pub fn report(
    io: &impl Io,
    question: &Question,
    replica_status: impl Fn(GroupId) -> Option<ReplicaStatus>,
    head_of: impl Fn(GroupId) -> Option<Applied>,
) -> Option<Report> {
    let (&Question::Poll(Poll { heard, .. }) | &Question::Close { heard, .. }) = question else {
        return None;
    };
    let (closed_timestamp, poll_state) = (closed_timestamp(io, heard)?, &io.budget().poll_state);
    // All that follows is at least as recent as the closed timestamp.
    let view = &*io.view().filter(|view| view.vouches_for_all())?;
    let peers = view
        .present_nodes()
        .filter(|&(node, incarnation)| io.frame_filter().admits(node, incarnation))
        .collect();
    let (incarnation, (generation, roles, rest, recent, recent_through, has_more_recent)) =
        (io.incarnation(), Default::default());
    let mut report = Report {
        incarnation,
        closed_timestamp,
        peers,
        generation,
        roles,
        rest,
        recent,
        recent_through,
        has_more_recent,
    };
    let look = |group| {
        let (replica_role, is_lasting) = replica_status(group)
            .map_or((ReplicaRole::Absent, true), |it| {
                replica_role(it, view.peer_position(group).term, || head_of(group))
            });
        if !is_lasting {
            poll_state.touch(group);
        }
        (group, replica_role)
    };
    let count = view.map().groups();
    if let Question::Poll(poll) = question {
        poll_state.gather(count, io.now());
        let due = poll_state.list(poll, |group| view.own_replica(group).is_some(), &mut report);
        report.roles.extend(due.into_iter().map(look));
        poll_state.add_recent_changes(poll, io.budget().limits.recent_bytes, &mut report);
    } else if let Question::Close { groups, .. } = question {
        report.roles.extend(groups.iter().copied().filter(|&it| it < count).map(look));
    }
    Some(report)
}

/// Also whether that can change only in a turn. A head may be stored after the last.
fn replica_role(
    ReplicaStatus { id, term, log }: ReplicaStatus,
    peer_position: u64,
    head: impl FnOnce() -> Option<Applied>,
) -> (ReplicaRole, bool) {
    // One that has restarted takes up the term of its peer log position only as it wakes.
    let Some(LogSummary { last, latest, .. }) = log.filter(|_| peer_position <= term) else {
        return (ReplicaRole::Following(ReplicaTerm::of(id, term.max(peer_position))), true);
    };
    let (mut lead, mut is_stored, mut is_finalized) =
        (LeaderState { term, index: last.index, ..LeaderState::default() }, true, true);
    if last != Position::BOOTSTRAP {
        let stored = head().filter(|it| it.replica == id);
        let Some((position, head)) = stored.and_then(|it| Some((it.position, Head::of(&it)?)))
        else {
            return (ReplicaRole::Leading(lead), false);
        };
        (lead.final_through, lead.last_change) = (head.final_through, head.bounds.last_change);
        (is_stored, is_finalized) = (position == last, head.final_through == head.time);
    }
    let others = latest.voters.iter().filter(|&&it| it != id).map(|&it| ReplicaTerm::of(it, term));
    let is_plain =
        [3, 5].contains(&latest.voters.len()) && latest.outgoing.is_empty() && latest.votes(id);
    // An entry of its own term shows that no earlier leader's can still commit.
    if is_stored && is_finalized && is_plain && last.term == term {
        lead.followers = others.collect();
    }
    (ReplicaRole::Leading(lead), is_stored)
}

/// Reads what this node has stored of a group's history, without a turn. May block.
pub fn read(
    view: &View,
    data: &dyn Data,
    group: GroupId,
    time_range: &TimeRange,
) -> Option<Excerpt> {
    let replica = (group < view.map().groups()).then(|| view.own_replica(group))??;
    time_range.read_stored(data, group, replica)
}

/// Submits a history RPC here, once the node's ledger time has risen to `heard`.
pub fn run_history_rpc<I: Io>(
    io: &I,
    group: GroupId,
    history_rpc: HistoryRpc,
    heard: u64,
    waiter: Waiter<I::Ticket>,
) {
    if !time::accept(io, heard) {
        return reply(io, [(waiter, Refusal::busy(0).into())]);
    }
    let mut request = history_rpc.into_request();
    request.deadline_unix_micros =
        time::for_deadlines(io).0 + HISTORY_RPC_TIMEOUT.as_micros() as u64;
    submit_to_replicas(io, [(group, request, waiter)]);
}
