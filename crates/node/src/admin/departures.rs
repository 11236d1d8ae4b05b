//! When each node that is retired or given up on was first seen to be so.
//!
//! Such a node may never answer again, so a removal cannot always wait for its word. But it leaves
//! in the very edit that removes its last replica, and runs on until it hears of that. The time is
//! kept here and not with a call, or a caller that kept retrying would never see it run out.

use parking_lot::Mutex;
use quillmark_model::{Moment, NodeId};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Ample time for a node that is running to hear that it has left.
const GRACE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Departures(Mutex<FxHashMap<NodeId, Moment>>);

impl Departures {
    /// Takes in every node that the newest map has as gone.
    pub(crate) fn observe(&self, gone: impl Iterator<Item = NodeId>, now: Moment) {
        let mut since = self.0.lock();
        *since = gone.map(|node| (node, since.get(&node).copied().unwrap_or(now))).collect();
    }

    /// Whether `node` left so long ago that its silence may stand for its word.
    pub(super) fn is_long_gone(&self, node: NodeId, now: Moment) -> bool {
        self.0.lock().get(&node).is_some_and(|&since| now - since >= GRACE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grace_runs_from_the_first_map_without_a_node_and_anew_if_it_returns() {
        let (departures, start) = (Departures::default(), Moment(0));
        departures.observe([1].into_iter(), start);
        departures.observe([1, 2].into_iter(), start + GRACE / 2);
        assert!(departures.is_long_gone(1, start + GRACE));
        assert!(!departures.is_long_gone(2, start + GRACE));
        departures.observe([2].into_iter(), start + GRACE);
        departures.observe([1, 2].into_iter(), start + GRACE * 2);
        assert!(!departures.is_long_gone(1, start + GRACE * 2));
    }
}
