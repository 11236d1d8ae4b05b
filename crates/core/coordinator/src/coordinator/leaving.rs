//! What a node that is asked to stop should see to first, so that it can start again alone.

use super::Coordinator;
use crate::View;
use quillmark_liveness::{Health, Monitor};
use quillmark_model::{Disk, NodeId};
use quillmark_placement::REPLICAS;

impl Coordinator {
    /// Whether a node that is leaving has nothing to gain by staying. Until then some member of its
    /// groups may have died before it began to leave, and a restart would wait for that member.
    pub fn may_stop(&self) -> bool {
        let Some(view) = self.view().filter(|_| self.leaving) else { return self.leaving };
        let map = view.map();
        // Staying gains nothing then. If it has answered, only a new replica awaits it, and the rest need a mark.
        let is_awaited_since_start =
            |disk| view.verdict().awaited.contains(&disk) && !self.recovery.has_answered(disk);
        let is_seen_to = |disk: Disk| {
            disk == self.disk
                || self.monitor.has_heard_farewell(disk)
                || self.recovery.marks.cover(disk, map, &self.monitor)
                || view.is_destroyed(disk)
                || is_awaited_since_start(disk) && !self.monitor.is_present(disk)
        };
        let nodes = map.neighbours(self.disk.node).into_iter().chain([self.disk.node]);
        let mut disks =
            nodes.flat_map(|node| map.nodes()[&node].disks().map(move |id| Disk { node, id }));
        !can_fence(view, &self.monitor) || disks.all(is_seen_to)
    }
}

/// Whether the metadata group seems to have a majority, and enough nodes to do without those that are down.
fn can_fence(view: &View, monitor: &Monitor) -> bool {
    let is_up = |node: &NodeId| view.health(*node) != Health::Down || monitor.is_new(*node);
    let staying = view.map().nodes().iter().filter(|(node, record)| record.stays() && is_up(node));
    let metadata = &view.map().metadata().wanted;
    staying.count() >= REPLICAS
        && metadata.iter().map(|id| id.node()).filter(is_up).count() * 2 > metadata.len()
}
