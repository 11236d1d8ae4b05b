//! A node's part in `quillmark cluster recover`. The crate `forced-recovery` has the command's.

use crate::{Io, Mail};
use quillmark_control::{Event, View};
use quillmark_model::{
    Assignment, Disk, GroupId, LogSummary, METADATA_GROUP, Membership, Position, ReplicaId,
    Replicas, World,
};
use quillmark_placement::{DiskState, NodeState};
use quillmark_proto::{
    DiskName, KnownDisk, ListSurvivorsRequest, ReviveRequest, Survivor, Survivors, Voters,
};
use quillmark_replica::{ForcedRecovery, Input, Replica};
use std::collections::BTreeSet;

/// Keeps a reply well under 1 MiB.
const PAGE_GROUPS: usize = 4_000;

/// What a group's place on this node holds, as seen between its turns.
pub struct Log {
    replica: ReplicaId,
    summary: LogSummary,
}

impl Log {
    /// The log of a replica that has been loaded, if it has one.
    pub fn of<T>(replica: &Replica<T>) -> Option<Log> {
        Some(Log { replica: replica.status().id?, summary: replica.summary()? })
    }
}

/// One page of the replicas whose groups may have lost their majority. Every replica must be loaded.
pub fn survivors(
    io: &impl Io,
    ListSurvivorsRequest { start, groups: asked, .. }: ListSurvivorsRequest,
    log_of: impl Fn(GroupId) -> Option<Log>,
) -> Option<Survivors> {
    let view = &*io.view()?;
    let (map, asked) = (view.map(), BTreeSet::from_iter(asked));
    let spans = map.spans_of(view.node()).filter(|span| {
        count_destroyed(view, &span.assignment) > 0 || asked.range(span.groups.clone()).count() > 0
    });
    let groups = spans.flat_map(|span| span.groups.start.max(start)..span.groups.end);
    let mut found = groups.chain([METADATA_GROUP]).filter_map(|group| {
        let (own, log) = own_log(view, group, &log_of)?;
        let is_wanted = asked.contains(&group) || is_in_doubt(view, group, log.as_ref());
        let mut survivor = is_wanted.then(|| describe(view, group, own, log))?;
        survivor.is_pending |= group == METADATA_GROUP && needs_writing_over(view, &log_of);
        Some(survivor)
    });
    let is_gone = |it: &Assignment| count_destroyed(view, it) == it.replicas().count();
    let gone = map.spans().filter(|span| is_gone(&span.assignment)).map(|span| span.count());
    Some(Survivors {
        survivors: found.by_ref().take(PAGE_GROUPS).collect(),
        next: found.next().map(|it| it.group),
        map_version: map.version(),
        groups_destroyed: gone.sum::<u64>() + u64::from(is_gone(map.metadata())),
        metadata_destroyed: is_gone(map.metadata()),
        disk: Some(name(view.disk())),
        boot: io.incarnation().0,
        disks: known_disks(view),
        is_map_current: view.is_map_current() && !needs_writing_over(view, &log_of),
        is_editing: view.is_editing(),
        time: io.budget().clock.latest_observed().time,
    })
}

/// Carries out as much of `order` as this node's own map and logs bear out, whatever the caller believes.
pub fn revive(io: &impl Io, order: ReviveRequest, log_of: impl Fn(GroupId) -> Option<Log>) {
    let is_meant =
        |view: &View| order.boot == io.incarnation().0 && view.map().version() >= order.map_version;
    let Some(view) = io.view().filter(|view| is_meant(view)) else { return };
    let (view, version) = (&*view, view.map().version());
    if !crate::time::accept(io, order.time) {
        return;
    }
    if order.confirm {
        io.tell(Event::Newest(order.map_version));
    }
    if order.leap && order.without_metadata && keeps_metadata_alone(view, &log_of) {
        io.tell(Event::Leap { from: order.map_version, is_last: true });
    } else if order.leap && has_lost_metadata(view, &log_of) {
        // If any node has a copy of the metadata group, the order goes to the one with the best.
        let is_last = own_log(view, METADATA_GROUP, &log_of).is_none_or(|(_, log)| log.is_none());
        io.tell(Event::Leap { from: order.map_version, is_last });
    }
    // Until then, a move that was reported done could still drop the replica that is revived.
    if known_disks(view).iter().any(|disk| disk.destroyed && !disk.recorded) {
        return;
    }
    if !(1..=version).contains(&order.cursors_ended_in) || view.map().retention().recoveries == 0 {
        return;
    }
    io.post(order.survivors.into_iter().filter_map(|survivor| {
        let Survivor { group, term, last_term, last_index, .. } = survivor;
        let (own, log) = own_log(view, group, &log_of)?;
        let exists = |id: ReplicaId| id.version() > version || is_living(view, group, id);
        let is_lost =
            is_in_doubt(view, group, log.as_ref()) && is_stuck(view, group, own, &log?, exists);
        let last = Position { index: last_index, term: last_term };
        is_lost.then(|| Mail::signal(group, Input::Revive(ForcedRecovery { last, term })))
    }));
}

/// Whether nothing on this node says that the metadata group can go on as it is.
fn has_lost_metadata(view: &View, log_of: impl Fn(GroupId) -> Option<Log>) -> bool {
    let (group, metadata) = (METADATA_GROUP, view.map().metadata());
    let Some((own, Some(log))) = own_log(view, group, &log_of) else {
        return count_destroyed(view, metadata) >= 2;
    };
    is_in_doubt(view, group, Some(&log))
        && (log.committed.has_sole_voter() && !view.is_map_current()
            || needs_writing_over(view, &log_of)
            || is_stuck(view, group, own, &log, |id| is_living(view, group, id)))
}

/// Whether this node is the metadata group's only voter, and has found its copy damaged. It then
/// needs another leap, just as after a restart, and so is reported in the same way.
fn needs_writing_over(view: &View, log_of: impl Fn(GroupId) -> Option<Log>) -> bool {
    view.has_met_damage() && keeps_metadata_alone(view, log_of)
}

fn keeps_metadata_alone(view: &View, log_of: impl Fn(GroupId) -> Option<Log>) -> bool {
    let Some((own, Some(log))) = own_log(view, METADATA_GROUP, log_of) else { return false };
    [&log.committed, &log.latest].iter().all(|it| it.has_sole_voter() && it.votes(own))
}

/// Whether the replica can neither be elected, nor be sure that another can.
fn is_stuck(
    view: &View,
    group: GroupId,
    own: ReplicaId,
    log: &LogSummary,
    exists: impl Fn(ReplicaId) -> bool,
) -> bool {
    let known = &log.committed;
    let has_forgotten =
        known.has_sole_voter() && log.last.is_behind(view.peer_position(group).last);
    has_forgotten || !(known.has_quorum(exists) && (known.votes(own) || known.sealed))
}

/// The replica that the map places on this disk, and its log if it has one yet.
pub(crate) fn own_log(
    view: &View,
    group: GroupId,
    log_of: impl Fn(GroupId) -> Option<Log>,
) -> Option<(ReplicaId, Option<LogSummary>)> {
    let own = view.own_replica(group)?;
    Some((own, log_of(group).filter(|log| log.replica == own).map(|log| log.summary)))
}

/// One destroyed disk can be enough, if the log has voters that only a lost map had.
fn is_in_doubt(view: &View, group: GroupId, log: Option<&LogSummary>) -> bool {
    let is_short =
        |it: &Membership| it.has_sole_voter() || !it.has_quorum(|id| is_living(view, group, id));
    // After a restart such a replica needs a current map, and the group may need that replica.
    let is_left_behind =
        |it: &Membership| group == METADATA_GROUP && it.predates_leap(view.map().version());
    let tolerated = if group == METADATA_GROUP { 1 } else { view.map().replicas() / 2 };
    match view.assignment(group).map_or(0, |it| count_destroyed(view, it)) {
        // The map may be done with a repair of which this replica's log has yet to learn.
        0 if group == METADATA_GROUP && !view.is_map_current() => {
            log.is_some_and(|log| log.committed.has_sole_voter() || is_left_behind(&log.committed))
        }
        0 => false,
        destroyed if destroyed <= tolerated => log.is_some_and(|log| {
            is_short(&log.committed) || is_short(&log.latest) || is_left_behind(&log.committed)
        }),
        _ => true,
    }
}

fn describe(view: &View, group: GroupId, own: ReplicaId, log: Option<LogSummary>) -> Survivor {
    let listed = view.assignment(group).into_iter().flat_map(Assignment::replicas);
    let members = listed.filter(|&id| !is_destroyed(view, id)).map(|id| id.0).collect();
    let empty = Survivor { group, replica: own.0, members, ..Survivor::default() };
    let Some(LogSummary { peer_position, committed, latest, last, is_reviving }) = log else {
        return empty;
    };
    let exists = |id: ReplicaId| id.version() > view.map().version() || is_living(view, group, id);
    Survivor {
        term: peer_position.term,
        last_term: last.term,
        last_index: last.index,
        has_majority: committed.has_quorum(exists),
        committed: Some(voters(&committed)),
        latest: Some(voters(&latest)).filter(|it| *it != voters(&committed)),
        committed_epoch: Some(committed.epoch),
        latest_epoch: Some(latest.epoch),
        is_pending: is_reviving || !view.vouched(group),
        is_below_floor: last.is_behind(view.peer_position(group).last),
        ..empty
    }
}

pub(crate) fn voters(membership: &Membership) -> Voters {
    let numbers = |replicas: &Replicas| replicas.iter().map(|id| id.0).collect();
    Voters { voters: numbers(&membership.voters), outgoing: numbers(&membership.outgoing) }
}

fn known_disks(view: &View) -> Vec<KnownDisk> {
    let (map, mut disks) = (view.map(), Vec::new());
    for (&node, record) in map.nodes() {
        for id in record.disks().collect::<BTreeSet<_>>() {
            let disk = Disk { node, id };
            let shares = map.spans_of(node).map(|span| &span.assignment).chain([map.metadata()]);
            let mut replicas = shares.flat_map(Assignment::replicas);
            disks.push(KnownDisk {
                name: Some(name(disk)),
                listed: replicas.any(|it| it.node() == node && map.disk_of(it) == Some(disk)),
                current: record.disk() == id && record.standing != NodeState::Retired,
                destroyed: view.is_destroyed(disk),
                recorded: map.state_of(disk) == Some(DiskState::Destroyed),
            });
        }
    }
    disks
}

fn name(disk: Disk) -> DiskName {
    DiskName { node: disk.node, id: disk.id.0 }
}

/// Whether the map lists `replica`, on a disk that still exists.
fn is_living(view: &View, group: GroupId, replica: ReplicaId) -> bool {
    view.assignment(group).is_some_and(|it| it.replicas().any(|id| id == replica))
        && !is_destroyed(view, replica)
}

fn count_destroyed(view: &View, assignment: &Assignment) -> usize {
    assignment.replicas().filter(|&id| is_destroyed(view, id)).count()
}

pub(crate) fn is_destroyed(view: &View, replica: ReplicaId) -> bool {
    view.map().disk_of(replica).is_some_and(|disk| view.is_destroyed(disk))
}
