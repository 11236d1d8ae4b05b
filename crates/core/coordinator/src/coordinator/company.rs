//! Which neighbours' clocks a node can do without, when it hears too few for a present.

use super::Coordinator;
use crate::View;
use quillmark_liveness::Excused;
use quillmark_model::{Assignment, Disk, NodeId, ReplicaId, World};

impl Coordinator {
    pub(super) fn excuse_clocks(&mut self) {
        let Some(view) = self.publisher.view() else { return };
        let is_destroyed = |node| {
            view.map().node(node).is_some_and(|it| view.is_destroyed(Disk { node, id: it.disk() }))
        };
        if self.monitor.watched().all(is_destroyed) && self.keeps_metadata() {
            self.monitor.go_by_own_clock();
        }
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
