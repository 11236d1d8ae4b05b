//! Compares the neighbours, to find a gray failure in one of them or in this node.

use super::Monitor;
use crate::{LinkQuality, gray_failure::late_one, peer::Peer, round_trips::Timing};
use quillmark_model::NodeId;
use std::time::Duration;

/// A node that is this late for its heartbeats was not merely idle.
const OVERSLEPT: Duration = Duration::from_millis(5);
/// Where heartbeats are often this late, one that is late enough for suspicion is no surprise.
const ERRATIC: Duration = Duration::from_millis(100);
/// Zones of one region are closer than this.
const FAR: Duration = Duration::from_millis(8);
/// Heartbeats come a little early for a while, and then a little late. The kernel throttles a process in
/// periods of 100 ms, and heartbeats that kept step with those might never be held up.
const INTERVALS: [Duration; 2] = [Duration::from_millis(93), Duration::from_millis(109)];
/// Enough of each to drift through a whole period.
const BEATS_OF_EACH: u64 = 15;

impl Monitor {
    /// Says where the neighbours are, so that a distant zone is not taken for a slow node.
    pub fn set_zones(&mut self, zone_of: impl Fn(NodeId) -> Option<String>) {
        self.peers.iter_mut().for_each(|(&node, peer)| peer.zone = zone_of(node));
    }

    pub(super) fn next_interval(&mut self) -> Duration {
        self.beats += 1;
        INTERVALS[(self.beats / BEATS_OF_EACH % 2) as usize]
    }

    /// Takes in the time since the last call. Nothing tells for how much of it a node was stopped.
    pub(super) fn note_gap(&mut self, gap: Duration) {
        let has_overslept = self.now - self.next_beat > OVERSLEPT;
        self.own_stalls.add_stall(if has_overslept { gap } else { Duration::ZERO }, self.now);
    }

    pub(super) fn compare_links(&mut self) {
        let links: Vec<_> = self.peers.values().filter_map(Peer::link).collect();
        let late = self.own_stalls.timing().and_then(|own| late_one(&links, own));
        let nearest = links.iter().map(|it| it.timing.base).min().unwrap_or_default();
        let far = Vec::from_iter(
            links.iter().filter(|it| it.timing.base > nearest + FAR).map(|it| it.node),
        );
        for (node, peer) in &mut self.peers {
            peer.quality = match late {
                Some(late) if late == *node => LinkQuality::Late,
                _ if far.contains(node) => LinkQuality::Far,
                _ => LinkQuality::Near,
            };
        }
    }

    /// Neighbours are not to blame if they are lost together, or while others are nearly lost too.
    pub(super) fn excuse_shared_failures(&mut self) {
        let now = self.now;
        let is_shared = match self.peers.values().filter(|it| it.flaps.has_just_failed(now)).count()
        {
            0 => false,
            1 => self.are_others_erratic(),
            _ => true,
        };
        if is_shared {
            let lost = self.peers.values_mut().filter(|it| it.flaps.has_just_failed(now));
            lost.for_each(|it| it.flaps.excuse());
        }
    }

    fn are_others_erratic(&self) -> bool {
        let of_links = self.peers.values().filter_map(Peer::link).map(|it| it.timing);
        let is_erratic = |it: Timing| it.spike.saturating_sub(it.base) > ERRATIC;
        of_links.chain(self.own_stalls.timing()).any(is_erratic)
    }

    pub(super) fn detect_own_gray_failure(&mut self) {
        let gray_failure = &mut self.condition.gray_failure;
        gray_failure.judge(
            self.disk.node,
            self.peers.values().filter_map(Peer::peer_report),
            self.now,
        );
        // Leaders must see that it is settling, which is how they know that its replicas may be silent.
        gray_failure.verdict.take_if(|_| self.is_waiting);
    }
}
