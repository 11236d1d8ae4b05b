//! Detects the addresses in the cluster file that no longer lead to their node.
//!
//! An entry that differs from the node's own word may name a proxy, or an address that the node left
//! before it had joined. Only dialing tells them apart. A proxy takes the connection, and is obeyed
//! even if it then holds everything back.

use quillmark_model::{DialFailure, IncarnationId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// A proxy hangs up while its node is down. So that counts only if one incarnation of the node was
/// heard meanwhile, in this many reviews running. Its start and its end can explain two.
const HANG_UPS: u8 = 3;

#[derive(Debug, Default)]
pub(super) struct StaleEntries {
    stale: BTreeSet<NodeId>,
    /// Since the last review: how each node's last dial failed, and whether that was at the file's address.
    failed: BTreeMap<NodeId, (DialFailure, bool)>,
    heard: BTreeMap<NodeId, IncarnationId>,
    hang_ups: BTreeMap<NodeId, (IncarnationId, u8)>,
}

impl StaleEntries {
    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.stale.contains(&node)
    }

    pub(super) fn hear(&mut self, node: NodeId, incarnation: IncarnationId) {
        self.heard.insert(node, incarnation);
    }

    pub(super) fn note_failure(&mut self, node: NodeId, failure: DialFailure, is_listed: bool) {
        self.failed.insert(node, (failure, is_listed));
    }

    /// Returns whether anything has changed. Where neither address answers, the two take turns.
    pub(super) fn review(&mut self) -> bool {
        for (node, incarnation) in std::mem::take(&mut self.heard) {
            let earlier =
                self.hang_ups.remove(&node).filter(|it| it.0 == incarnation).map_or(0, |it| it.1);
            if self.failed.get(&node) == Some(&(DialFailure::HungUp, true)) {
                self.hang_ups.insert(node, (incarnation, HANG_UPS.min(earlier + 1)));
            }
        }
        let mut has_changed = false;
        for (node, (failure, is_listed)) in std::mem::take(&mut self.failed) {
            if !is_listed {
                has_changed |= self.stale.remove(&node);
            } else if failure == DialFailure::Vacant
                || self.hang_ups.get(&node).is_some_and(|it| it.1 == HANG_UPS)
            {
                self.hang_ups.remove(&node);
                has_changed |= self.stale.insert(node);
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_that_hangs_up_is_passed_by_only_if_its_node_keeps_being_heard() {
        let is_stale_after = |reviews: &[(bool, bool)]| {
            let mut entries = StaleEntries::default();
            for &(is_heard, has_hung_up) in reviews {
                is_heard.then(|| entries.hear(4, IncarnationId(1)));
                has_hung_up.then(|| entries.note_failure(4, DialFailure::HungUp, true));
                entries.review();
            }
            entries.contains(4)
        };
        let restart = [(true, true), (false, true), (false, true), (true, true), (true, false)];
        assert!(!is_stale_after(&restart.repeat(5)));
        assert!(is_stale_after(&[(true, true); 3]));
    }

    #[test]
    fn nor_is_it_passed_by_for_a_node_that_keeps_restarting() {
        let mut entries = StaleEntries::default();
        for review in 0..10 {
            entries.hear(4, IncarnationId(review / 2));
            entries.note_failure(4, DialFailure::HungUp, true);
            assert!(!entries.review());
        }
    }
}
