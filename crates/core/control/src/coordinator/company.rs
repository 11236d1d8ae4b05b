//! Whose clocks count for a node's present: which beyond its neighbours', and which it can do without.

use super::ControlPlane;
use crate::{View, message::Body};
use quillmark_liveness::Excused;
use quillmark_model::{Assignment, Disk, NodeId, ReplicaId, World};
use quillmark_placement::{DiskState, Map};

/// In a cluster with more than this many beyond a node's neighbours, that node counts a sample, to which each zone gives its share.
const FURTHER_CLOCKS: usize = 64;

impl ControlPlane {
    pub(super) fn follow_neighbours(&mut self, map: &Map) {
        let neighbours =
            if self.is_retired() { Default::default() } else { map.watched(self.disk.node) };
        // The monitor judges the clocks as it takes the new neighbours. One that it loses must count as a further one by then.
        let further = self.admitted_others(map).filter(|it| !neighbours.contains(it));
        let count = further.take(FURTHER_CLOCKS).count();
        self.monitor.count_further_clocks(count);
        self.monitor.follow_map(map.version(), &neighbours);
    }

    pub(super) fn ask_further_clocks(&mut self) {
        let question = self.monitor.take_clock_question();
        let Some((question, map)) = question.zip(self.map_store.durable()) else { return };
        let mut nodes =
            Vec::from_iter(self.admitted_others(map).filter(|&it| !self.monitor.watches(it)));
        // Each node begins after itself, so that no few are asked by all.
        let place = |&node: &NodeId| (map.nodes()[&node].location.zone(), node < self.disk.node);
        nodes.sort_by_cached_key(place);
        let count = nodes.len().min(FURTHER_CLOCKS);
        for node in (0..count).map(|it| nodes[it * nodes.len() / count]) {
            self.outbox.send(node, Body::AskClock(self.settings.boot, question));
        }
    }

    fn admitted_others(&self, map: &Map) -> impl Iterator<Item = NodeId> {
        let admitted = map
            .nodes()
            .iter()
            .filter(|(_, it)| !it.state(it.disk()).is_none_or(DiskState::is_shut_out));
        admitted
            .map(|(&node, _)| node)
            .filter(|&node| node != self.disk.node && map.is_in_cluster(node))
    }

    pub(super) fn excuse_clocks(&mut self) {
        let Some(view) = self.publisher.view() else { return };
        let is_destroyed = |node| {
            view.map().node(node).is_some_and(|it| view.is_destroyed(Disk { node, id: it.disk() }))
        };
        let is_bereft = self.monitor.watched().all(is_destroyed) && self.keeps_metadata();
        self.monitor.set_bereft(is_bereft);
        self.monitor.excuse_clocks(|| Excused {
            shut_out: view.unheard().filter(|&node| is_shut_out(view, node)).count(),
            all_at_first: view.map().spans_of(view.node()).any(|it| serves(view, &it.assignment)),
        });
    }
}

fn is_shut_out(view: &View, node: NodeId) -> bool {
    view.map().node(node).is_some_and(|it| view.is_out_of_bounds(ReplicaId::new(node, it.since())))
}

/// Whether this node's replica may speak, and has another to speak to.
fn serves(view: &View, assignment: &Assignment) -> bool {
    assignment.replicas().any(|it| it.node() != view.node() && view.presence(it).is_some())
        && view.verdict().vouches_for_span(assignment)
}
