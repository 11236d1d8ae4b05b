//! What a node says of itself and of the map, without waking any group.

use crate::{Node, control::MIN_LEADING_HEADROOM_BYTES, space};
use quillmark_control::{Health, View};
use quillmark_model::{Backpressure, Condition, Disk, LeaderEligibility, NodeId, World};
use quillmark_placement::{Map, NodeRecord, NodeState};
use quillmark_proto::{
    self as proto, Census, ClusterMap, DiskView, GetMapRequest, Inspection, NodeStatus, NodeView,
    ReplicaStatus, replica_status,
};
use quillmark_replica::Role;
use quillmark_store::Mark;
use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

/// A voter that takes longer than this to store an entry leaves its group short of a copy.
const SLOW_SYNC: Duration = Duration::from_millis(500);

pub(crate) fn node_status(node: &Node, groups: &[u64]) -> NodeStatus {
    let view = node.view.load_full();
    let room = node.state.disk_space();
    NodeStatus {
        disk_bytes: room.total_bytes,
        disk_free_bytes: room.free_bytes,
        disk_full: room.is_full,
        spool_bytes: node.spool.disk_bytes(),
        spool_limit_bytes: node.spool.limit_bytes(),
        id: node.settings.id,
        ready: node.loaded.load(Relaxed) && view.as_ref().is_some_and(|view| view.ready()),
        replicas: node.metrics.replicas.get(),
        leaders: node.metrics.leaders.get(),
        elections: node.metrics.elections.get(),
        handovers: node.metrics.handovers.get(),
        cleanups_pending: node.state.cleanup().cleanups_pending() as u64,
        described: groups.iter().map(|&group| describe(node, group)).collect(),
        map_version: view.as_ref().map_or(0, |view| view.map().version()),
        enforced_map_version: view.as_ref().map_or(0, |view| view.enforced_map_version()),
        waiting: complaints(node),
    }
}

/// What the node waits for, in words.
fn complaints(node: &Node) -> Vec<String> {
    let of_store = node.budget.backpressure().complaint().map(String::from);
    let of_clock = node.time_of_day().trouble().map(|it| it.complaint());
    let of_clock = of_clock.into_iter().chain(node.time_of_day().write_refusal()).map(String::from);
    of_store.into_iter().chain(of_clock).chain(node.control.report().waiting).collect()
}

fn describe(node: &Node, group: u64) -> ReplicaStatus {
    let shown = |view: &View| node.replicas.inspect(group, |it| it.shown(group, view))?;
    let Some(status) = node.view.load().as_deref().and_then(shown) else {
        return ReplicaStatus {
            group,
            role: replica_status::Role::Absent.into(),
            ..ReplicaStatus::default()
        };
    };
    let role = match status.role {
        Role::Absent => replica_status::Role::Absent,
        Role::Learner => replica_status::Role::Learner,
        Role::Follower => replica_status::Role::Follower,
        Role::Candidate => replica_status::Role::Candidate,
        Role::Leader => replica_status::Role::Leader,
        Role::Removed => replica_status::Role::Removed,
    };
    let replica = status.id.map_or(0, |id| id.0);
    ReplicaStatus { group, role: role.into(), term: status.term, applied: status.applied, replica }
}

pub(crate) fn census(node: &Node, stopping: &[NodeId]) -> Census {
    let (waiting, backpressure) = (complaints(node), node.budget.backpressure());
    let Some(view) = node.view.load_full() else { return Census { waiting, ..Census::default() } };
    let now = node.clock.now();
    let condition_of = |group| match backpressure {
        Backpressure::Stalled => Some(Condition::Stalled),
        _ => {
            let condition =
                node.replicas.inspect(group, |it| it.condition(group, &*view, stopping, now))?;
            let is_bad = node.state.marks().holds_quarantined(group);
            Some(if is_bad { condition.with_bad_copy() } else { condition })
        }
    };
    // No leader of an idle group can tell. If all disks are as slow, a stop makes nothing worse.
    let is_log_slow = view.is_slow() && node.log.health().recent_sync > SLOW_SYNC;
    // A disk that is merely full still takes deletes and elections.
    let takes_nothing = node.state.headroom_bytes() < MIN_LEADING_HEADROOM_BYTES;
    let is_strained = backpressure != Backpressure::None
        || is_log_slow
        || takes_nothing
        || view.is_slow_to_read()
        || view.time_of_day().trouble().is_some();
    let groups_moving = groups_moving(view.map());
    let mut census = quillmark_runtime::census(&view, stopping, condition_of);
    census.notices.extend(view.symptom().map(|it| it.complaint().into()));
    census.notices.extend(node.budget.stalls.complaint(now));
    census.notices.extend(is_log_slow.then(|| "its syncs take over half a second".into()));
    census.notices.extend(view.is_slow_to_read().then(|| "its disk is slow to read".into()));
    census.notices.extend(space::notices(node, &view));
    census.notices.extend(crate::ledger_time::notice(node));
    census.notices.extend(crate::integrity::notices(node));
    let damaged =
        [node.state.marks().groups_marked(Mark::Damaged), node.copies.adoptions.disputed()];
    let damaged = quillmark_health::set_of(damaged.concat());
    Census { waiting, groups_moving, is_strained, damaged, ..census }
}

pub(crate) fn members(node: &Node) -> Vec<NodeId> {
    let Some(view) = node.view.load_full() else { return Vec::new() };
    let members = view.map().nodes().iter().filter(|(_, it)| it.standing != NodeState::Retired);
    members.map(|(&id, _)| id).collect()
}

pub(crate) fn has_retired(node: &Node, other: NodeId) -> bool {
    let view = node.view.load();
    let record = view.as_ref().and_then(|view| view.map().nodes().get(&other));
    record.is_some_and(|it| it.standing == NodeState::Retired)
}

pub(crate) fn cluster_map(node: &Node, request: GetMapRequest) -> Option<ClusterMap> {
    let view = node.view.load_full()?;
    let map = view.map();
    let members = map.nodes().iter().filter(|(_, record)| record.standing != NodeState::Retired);
    let unwilling = view.unwilling().iter().copied().collect();
    let nodes = members
        .filter_map(|(&id, _)| Some(proto::Node { id, client_address: node.client_address(id)? }))
        .collect();
    let mut spans: Vec<proto::Span> = Vec::new();
    for span in map.spans_in(request.start..map.groups()) {
        let is_full = request.max_spans != 0 && spans.len() >= request.max_spans as usize;
        let start = span.groups.start.max(request.start);
        let nodes: Vec<_> = span.assignment.wanted.iter().map(|replica| replica.node()).collect();
        let is_eligible = |&id: &_| {
            view.presence(id)
                .is_some_and(|it| it.leader_eligibility != LeaderEligibility::Unwilling)
        };
        let interim_leader =
            span.assignment.interim_leaders().find(is_eligible).map_or(0, |id| id.node());
        // Clients need not know what tells two spans on the same nodes apart.
        match spans.last_mut() {
            Some(last) if last.nodes == nodes && last.interim_leader == interim_leader => {
                last.end = span.groups.end
            }
            _ if is_full => break,
            _ => spans.push(proto::Span { start, end: span.groups.end, nodes, interim_leader }),
        }
    }
    Some(ClusterMap {
        version: map.version(),
        groups: map.groups(),
        nodes,
        spans,
        approximate: false,
        cluster: node.cluster_name(),
        unwilling,
    })
}

pub(crate) fn inspection(node: &Node) -> Inspection {
    let own = Inspection {
        id: node.settings.id,
        disk: node.disk.0,
        boot: node.incarnation.0,
        oldest_version: node.settings.versions.oldest.into(),
        newest_version: node.settings.versions.newest.into(),
        listed_addresses: node.settings.cluster.nodes.iter().map(|it| it.client.clone()).collect(),
        ..Inspection::default()
    };
    let Some(view) = node.view.load_full() else { return own };
    let map = view.map();
    Inspection {
        cluster: map.cluster().0,
        cluster_version: map.cluster_version().into(),
        map_version: map.version(),
        nodes: node_views(node, &view),
        replicas_per_group: map.replicas() as u32,
        groups_moving: groups_moving(map),
        rebalancer_paused: map.is_paused(),
        keep_history_seconds: map.retention().keep_for().as_secs(),
        retention: Some(super::retention::describe(map)),
        accepting: map.accepting(0..map.groups()).collect(),
        leader_zones: map.leader_zones().iter().cloned().collect(),
        groups_unranked: map.groups_unranked(),
        metadata: map.metadata().wanted.iter().map(|replica| replica.node()).collect(),
        ..own
    }
}

pub(crate) fn groups_moving(map: &Map) -> u64 {
    let data: u64 = map.moving_spans().map(|span| span.count()).sum();
    data + u64::from(map.metadata().moving.is_some())
}

fn node_views(node: &Node, view: &View) -> Vec<NodeView> {
    let mut loads = view.map().loads();
    let describe = |(&id, record): (&u32, &NodeRecord)| {
        let load = loads.remove(&id).unwrap_or_default();
        NodeView {
            id,
            client_address: node.client_address(id).unwrap_or_default(),
            zone: record.location.zone().unwrap_or_default(),
            standing: match record.standing {
                NodeState::Active | NodeState::Drained if record.given_up => "given up".into(),
                standing => format!("{standing:?}").to_lowercase(),
            },
            disks: disk_views(view, id, record),
            health: match node.budget.backpressure() {
                // Its neighbours know it as slow, since it still votes.
                Backpressure::Stalled if id == node.settings.id => Health::Stalled.name().into(),
                _ => view.health(id).name().into(),
            },
            witness: record.location.witness,
            replicas: load.replicas,
            leaders: load.leaders,
            replicas_leaving: load.leaving,
        }
    };
    view.map().nodes().iter().map(describe).collect()
}

fn disk_views(view: &View, node: NodeId, record: &NodeRecord) -> Vec<DiskView> {
    let (map, ids) = (view.map(), record.disks().collect::<BTreeSet<_>>());
    let describe = |&id| {
        let disk = Disk { node, id };
        let assignments = map.spans_of(node).map(|span| &span.assignment).chain([map.metadata()]);
        let mut replicas = assignments.flat_map(|assignment| assignment.replicas());
        DiskView {
            id: id.0,
            running: view.running_disk(node) == Some(id),
            listed: replicas.any(|replica| map.disk_of(replica) == Some(disk)),
            destroyed: view.is_destroyed(disk),
        }
    };
    ids.iter().map(describe).collect()
}
