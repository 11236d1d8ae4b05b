//! Detects a gray failure (a node that is alive but slow) from its neighbours' reports.
//!
//! A slow link does not say which end is at fault, and a cluster that is slow everywhere gains
//! nothing by leadership transfers. So a node reports a neighbour only if that neighbour is far
//! worse than all its others. A node gives up leadership only if most of its neighbours report it,
//! and none of them is in that state already. The status page and the metrics call such a node
//! *limping*.

use crate::{backoff::Backoff, round_trips::Timing};
use quillmark_model::{Moment, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Round trips that take no more than this beyond their distance are never late.
const LATE: Duration = Duration::from_millis(10);
/// How many times as late as any other neighbour's they must be.
const LATE_FACTOR: u32 = 4;
/// And as any other's spikes. Where all have those now and then, one is bound to have a run of them.
const SPIKE_FACTOR: u32 = 2;

/// What a node finds wrong with a neighbour.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum GrayFailureReason {
    /// Its heartbeats are often late.
    Late,
    /// It keeps going away.
    Flapping,
}

impl GrayFailureReason {
    /// In words, of a node that limps for it.
    pub fn complaint(self) -> &'static str {
        match self {
            GrayFailureReason::Late => {
                "it is limping, and gives up its leaderships: its peers have lately found it much \
                 slower than the others (check its network and its CPU)"
            }
            GrayFailureReason::Flapping => {
                "it is limping, and gives up its leaderships: its peers have lately lost it again \
                 and again (check it for crashes, pauses and a bad link)"
            }
        }
    }
}

/// The link to one neighbour.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Link<'a> {
    pub(crate) node: NodeId,
    pub(crate) zone: Option<&'a str>,
    pub(crate) timing: Timing,
}

/// The one neighbour that is late, if any. A zone is as far away as the nearest of its nodes.
///
/// This node's `own_stalls` count as a link does. Nodes that stall together seem prompt to each other.
pub(crate) fn late_one(links: &[Link<'_>], own_stalls: Timing) -> Option<NodeId> {
    let distance = |link: &Link<'_>| {
        let in_zone = links.iter().filter(|it| it.zone == link.zone);
        in_zone.map(|it| it.timing.base).fold(link.timing.base, Duration::min)
    };
    let lateness = |link: &Link<'_>| {
        let Timing { tail, often, .. } = link.timing;
        // Under light loss on all links, a single other one is spared for seconds often enough.
        let tail = if links.len() <= 2 { tail.min(often) } else { tail };
        tail.saturating_sub(distance(link))
    };
    let worst = links.iter().max_by_key(|it| lateness(it))?;
    let bar = |Timing { tail, spike, peak, .. }, distance| {
        // One or two other links are little to go by, so no bad second of theirs is overlooked.
        let spike = if links.len() <= 3 { spike.max(peak) } else { spike };
        let [tail, spike] = [tail, spike].map(|it| it.saturating_sub(distance));
        (tail * LATE_FACTOR).max(spike * SPIKE_FACTOR)
    };
    let others = links.iter().filter(|it| it.node != worst.node);
    let of_others = others.map(|it| bar(it.timing, distance(it))).max()?;
    // A long way varies more.
    let bars = [of_others, bar(own_stalls, Duration::ZERO), LATE, distance(worst) / 2];
    bars.iter().all(|&bar| lateness(worst) > bar).then_some(worst.node)
}

/// What a neighbour that is present says.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PeerReport {
    pub(crate) node: NodeId,
    /// Of this node.
    pub(crate) symptom: Option<GrayFailureReason>,
    /// Of itself.
    pub(crate) is_limping: bool,
}

/// Whether this node limps.
#[derive(Debug, Default)]
pub(crate) struct GrayFailureDetector {
    /// Leading nothing makes a node look better, so it stays out after the last word of lateness.
    lateness: Backoff,
    pub(crate) verdict: Option<GrayFailureReason>,
}

impl GrayFailureDetector {
    pub(crate) fn judge(
        &mut self,
        own: NodeId,
        mut peers: impl Iterator<Item = PeerReport> + Clone,
        now: Moment,
    ) {
        let [is_late, flaps] =
            [GrayFailureReason::Late, GrayFailureReason::Flapping].map(|symptom| {
                let count = peers.clone().filter(|it| it.symptom == Some(symptom)).count();
                count >= 2 && 2 * count > peers.clone().count()
            });
        // Of two that began unaware of each other, the lower goes on.
        if peers.any(|it| it.is_limping && (self.verdict.is_none() || it.node < own)) {
            self.verdict = None;
            return;
        }
        if is_late {
            self.lateness.restart(now);
        }
        let late = self.lateness.is_running(now).then_some(GrayFailureReason::Late);
        self.verdict = late.or(flaps.then_some(GrayFailureReason::Flapping));
    }
}
