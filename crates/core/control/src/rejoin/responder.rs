//! The side that answers. It does so even while its own replicas are silent.

use super::{Answer, Page, answer::Change};
use crate::{Action, View, message::Body, outbox::Actions};
use quillmark_model::{
    Assignment, Disk, GroupId, IncarnationId, LatestObserved, LogSummary, METADATA_GROUP,
    Membership, NodeId, ReplicaId, World,
};
use quillmark_placement::Map;
use std::{collections::BTreeMap, sync::Arc};

/// Keeps a control message to about 200 kB, and its decoding to well under a millisecond.
const PAGE_GROUPS: usize = 32_768;

#[derive(Debug, Default)]
pub(crate) struct Responder {
    measuring: BTreeMap<NodeId, Order>,
    /// The last two incarnations of each node that this process has met, the earlier first.
    met: BTreeMap<NodeId, [IncarnationId; 2]>,
}

/// A page that the replicas are being measured for.
#[derive(Debug)]
struct Order {
    page: Page,
    next: Option<GroupId>,
    requester: Disk,
    /// The way back, if the question was relayed.
    way: Vec<NodeId>,
    own: Disk,
    /// The map that chose the groups.
    map: Arc<Map>,
}

impl Responder {
    /// Must come before anything else is said to that incarnation.
    pub(crate) fn meet(&mut self, node: NodeId, incarnation: IncarnationId) {
        let met = self.met.entry(node).or_insert([incarnation; 2]);
        if met[1] != incarnation {
            *met = [met[1], incarnation];
        }
    }

    /// Whether this process has met these two incarnations of `node`, and none between or after
    /// them.
    pub(crate) fn can_confirm(&self, node: NodeId, incarnations: [IncarnationId; 2]) -> bool {
        self.met.get(&node) == Some(&incarnations)
    }

    /// Has the replicas on `page` measured. The view's map must be no older than the requester's.
    pub(crate) fn hear(
        &mut self,
        (requester, way): (Disk, &[NodeId]),
        page: Page,
        view: &View,
        outbox: &mut Actions,
    ) {
        if self.measuring.contains_key(&requester.node) {
            return;
        }
        let mut shared = shared_groups(view, requester, page.first);
        let groups = shared.by_ref().take(PAGE_GROUPS).collect();
        let (next, own, map) = (shared.next(), view.disk(), view.map().clone());
        self.measuring
            .insert(requester.node, Order { page, next, requester, way: way.to_vec(), own, map });
        outbox.push(Action::Measure { requester: requester.node, groups });
    }

    pub(crate) fn answer(
        &mut self,
        node: NodeId,
        summaries: Vec<(GroupId, LogSummary)>,
        latest_observed: LatestObserved,
        outbox: &mut Actions,
    ) {
        let Order { page, next, requester, way, own, map } =
            self.measuring.remove(&node).expect("it was asked for");
        let mut answer = Answer::empty(own, map.version());
        for (group, summary) in summaries {
            // A disk asks itself only what it knows of the members.
            answer
                .peer_positions
                .extend((requester != own).then_some((group, summary.peer_position)));
            answer.changes.extend(change(&map, group, requester, &summary).map(|it| (group, it)));
        }
        outbox
            .send_along((node, &way), Body::PeerLogPositions(page, answer, next, latest_observed));
    }
}

/// What `summary` says of the members, unless the map says it all.
fn change(map: &Map, group: GroupId, requester: Disk, summary: &LogSummary) -> Option<Change> {
    let LogSummary { committed, latest, .. } = summary;
    let assignment = map.assignment(group)?;
    let theirs = replica_on(map, assignment, requester)?;
    let lacks_it = |membership: &Membership| !membership.members().any(|member| member == theirs);
    // A seal that the map has since overtaken with another move will never be reported.
    let may_be_dropped =
        latest.epoch > map.version() || latest.sealed && Some(latest.epoch) == assignment.moving;
    let is_voted_out = lacks_it(committed) && lacks_it(latest) && may_be_dropped;
    let newest_voter = latest.newest_voter;
    let is_news = assignment.moving.is_some() || newest_voter > map.version() || is_voted_out;
    is_news.then_some(Change { newest_voter, is_voted_out })
}

fn replica_on(map: &Map, assignment: &Assignment, disk: Disk) -> Option<ReplicaId> {
    assignment.replicas().find(|&id| id.node() == disk.node && map.disk_of(id) == Some(disk))
}

/// The groups from `first` on, ascending, in which both this disk and `other` have a replica.
fn shared_groups(view: &View, other: Disk, first: GroupId) -> impl Iterator<Item = GroupId> {
    let map = view.map();
    let is_shared = move |assignment: &Assignment| {
        view.own_in(assignment).is_some() && replica_on(map, assignment, other).is_some()
    };
    let spans = map
        .spans_in(first.min(map.groups())..map.groups())
        .filter(move |span| is_shared(&span.assignment));
    let groups = spans.flat_map(move |span| span.groups.start.max(first)..span.groups.end);
    groups.chain(is_shared(map.metadata()).then_some(METADATA_GROUP))
}
