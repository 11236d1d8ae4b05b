//! What a node does before a clean stop, so that it can start again while its neighbours are away.

use super::ControlPlane;
use crate::{View, message::Body};
use quillmark_liveness::{Health, Monitor};
use quillmark_model::{Disk, NodeId};
use quillmark_placement::{DiskState, MIN_VOTERS, Map, NodeRecord, NodeState};
use std::{collections::BTreeSet, time::Duration};

const FENCE_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// In a larger cluster only the missing nodes' neighbours are sure to be asked for an early fence.
const MAX_EARLY_FENCING: usize = 128;
/// Long enough for a fence on sound disks, and short enough to leave slow ones time for a few syncs.
const PART_AFTER: Duration = Duration::from_secs(4);

impl ControlPlane {
    /// Whether a node that is leaving has nothing to gain by staying. Until then some member of its
    /// groups may have died before it began to leave, and a restart would wait for that member.
    pub fn may_stop(&self) -> bool {
        self.leaving_since.is_some()
            && self.view().is_none_or(|view| self.unsettled_disks(view).is_empty())
    }

    /// The stop has only a few seconds, and most would go by before anyone reported a missing node. All
    /// nodes are asked, or else the metadata group might move to one that has failed along with it.
    pub(super) fn request_early_fence(&mut self) {
        let is_due = self.leaving_since.is_some() && self.now >= self.next_fence_request;
        let Some(view) = self.view().filter(|_| is_due) else { return };
        let (map, unsettled) = (view.map(), self.unsettled_disks(view));
        let missed = self.monitor.lost_for(Duration::ZERO).filter(|&node| {
            !map.nodes()[&node].is_missing() && unsettled.iter().any(|disk| disk.node == node)
        });
        let mut asked: BTreeSet<_> = missed.flat_map(|node| map.neighbours(node)).collect();
        if !asked.is_empty() {
            asked.extend(
                map.nodes().keys().filter(|&&it| map.is_in_cluster(it)).take(MAX_EARLY_FENCING),
            );
            self.next_fence_request = self.now + FENCE_REQUEST_INTERVAL;
            for node in asked {
                self.outbox.send(node, Body::RequestEarlyFence);
            }
        }
    }

    /// Parts from the absent disks, if the stop may end before their fences. It goes on waiting for its
    /// fence records, which need no confirming peer.
    pub(super) fn part_if_late(&mut self) {
        let is_late = self.leaving_since.is_some_and(|since| self.now - since >= PART_AFTER);
        let Some(view) = self.view().filter(|_| is_late && !self.rejoin.has_parted()) else {
            return;
        };
        // The map that is about to be published may be newer than the view's.
        let Some(map) = self.map_store.durable().filter(|_| !self.may_stop()) else { return };
        let is_absent = |&disk: &Disk| {
            disk != self.disk
                && (self.monitor.linked_disk(disk.node) != Some(disk)
                    || map.state_of(disk).is_some_and(DiskState::is_shut_out))
        };
        if view.verdict().silent == 0 {
            self.rejoin.part_from(self.nearby_disks(map).filter(is_absent).collect());
        }
    }

    /// Those of this node and its neighbours.
    fn nearby_disks<'a>(&self, map: &'a Map) -> impl Iterator<Item = Disk> + use<'a> {
        let nodes = map.neighbours(self.disk.node).into_iter().chain([self.disk.node]);
        nodes.flat_map(|node| map.nodes()[&node].disks().map(move |id| Disk { node, id }))
    }

    /// The disks that a restart might wait for, if staying can change that.
    fn unsettled_disks(&self, view: &View) -> Vec<Disk> {
        let map = view.map();
        // Staying gains nothing then. If it has answered, only a new replica awaits it, and the
        // rest need a fence record.
        let is_awaited_since_start =
            |disk| view.verdict().awaited.contains(&disk) && !self.rejoin.has_answered(disk);
        let is_seen_to = |disk: Disk| {
            disk == self.disk
                || self.monitor.has_heard_farewell(disk)
                || self.rejoin.fence_records.cover(disk, map, &self.monitor)
                || view.is_destroyed(disk)
                || is_awaited_since_start(disk) && !self.monitor.is_present(disk)
        };
        let can_fence = can_fence(view, &self.monitor);
        self.nearby_disks(map).filter(|&disk| can_fence && !is_seen_to(disk)).collect()
    }
}

/// Whether the metadata group seems to have a majority, and enough nodes to do without those that are down.
fn can_fence(view: &View, monitor: &Monitor) -> bool {
    let is_up = |node: &NodeId| view.health(*node) != Health::Down || monitor.is_new(*node);
    // One that was declared dead and is back is taken back as soon as too few others are left.
    let may_stay = |it: &NodeRecord| {
        matches!(it.standing, NodeState::Active | NodeState::Drained)
            && !(it.given_up && it.is_missing())
    };
    let staying = view.map().nodes().iter().filter(|(node, it)| may_stay(it) && is_up(node));
    let metadata = &view.map().metadata().wanted;
    staying.count() >= MIN_VOTERS
        && metadata.iter().map(|id| id.node()).filter(is_up).count() * 2 > metadata.len()
}
