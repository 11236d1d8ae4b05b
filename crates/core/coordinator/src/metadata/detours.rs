//! Finds a way through other nodes to the metadata group's leader, for a node with no link to it.
//!
//! A request that meets silence is also sent on a few walks, each of which ends at the leader or dies
//! out. The verdict returns by the same nodes, and later requests take that way at once. Flooding would
//! cost a note on every link whenever there is no leader.
//!
//! A walk backs out of dead ends, and has no fixed bound. Its chance to take `n` links falls only as `1 / n`,
//! so any way is found in time, while the mean length grows only with the logarithm of the cluster's size.

use crate::{message::Body, metadata::pending_requests::members_to_ask, outbox::Actions};
use quillmark_liveness::Monitor;
use quillmark_model::{BootId, Moment, NodeId};
use quillmark_placement::Map;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// No walk is given up before it has taken this many links.
const SURE_LINKS: usize = 8;
/// The least time between searches, however many requests wait. One verdict shows the way for all.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// A search begins walks at this many members of the metadata group, and as many other neighbours.
const WALKS: usize = 2;
/// One step in so many leads away from the members, which may all be dead ends.
const STRAY: usize = 4;

#[derive(Debug)]
pub(crate) struct Detours {
    node: NodeId,
    /// The nodes by which the last verdict came, the leader last. Empty if it came directly.
    way: Vec<NodeId>,
    next_search: Moment,
    draws: u64,
}

impl Detours {
    pub(crate) fn new(node: NodeId, boot: BootId) -> Detours {
        Detours { node, way: Vec::new(), next_search: Moment(0), draws: boot.0 }
    }

    pub(crate) fn remember(&mut self, way: &[NodeId]) {
        self.way = way.to_vec();
    }

    /// Sends a `request` the way that last worked, if that was a detour.
    pub(super) fn follow(&self, request: impl Fn() -> Body, outbox: &mut Actions) {
        if !self.way.is_empty() {
            outbox.send_by(&self.way, request());
        }
    }

    /// Sends a `request` on new walks, since `silent` has not answered it.
    pub(super) fn search(
        &mut self,
        (request, silent): (impl Fn() -> Body, NodeId),
        (map, monitor): (&Map, &Monitor),
        now: Moment,
        outbox: &mut Actions,
    ) {
        if now < self.next_search {
            return;
        }
        self.next_search = now + SEARCH_INTERVAL;
        for mut nodes in self.steps(&[silent], map, monitor) {
            for _ in 0..WALKS.min(nodes.len()) {
                outbox.send_by(&[nodes.swap_remove(self.draw(nodes.len()))], request());
            }
        }
    }

    /// Where a walk goes from here, having `passed` those nodes. This node takes `leader` to lead.
    pub(crate) fn next_step(
        &mut self,
        passed: &[NodeId],
        leader: NodeId,
        (map, monitor): (&Map, &Monitor),
    ) -> Option<NodeId> {
        let [members, others] = self.steps(passed, map, monitor);
        if members.contains(&leader) {
            return Some(leader);
        }
        // Nothing is known of the link to an unwatched member, so the walk may be lost on it.
        let (linked, unwatched): (Vec<_>, _) =
            members.into_iter().partition(|&it| monitor.watches(it));
        let may_end = self.draw(passed.len() + 1) == 0;
        let nodes = if may_end && !unwatched.is_empty() {
            unwatched
        } else if may_end && passed.len() >= SURE_LINKS {
            return None;
        } else if linked.is_empty() && others.is_empty() {
            self.step_back(passed).map_or(unwatched, |node| vec![node])
        } else if linked.is_empty() || !others.is_empty() && self.draw(STRAY) == 0 {
            others
        } else {
            linked
        };
        (!nodes.is_empty()).then(|| nodes[self.draw(nodes.len())])
    }

    /// The node from which the walk first came here, unless that is its author.
    fn step_back(&self, passed: &[NodeId]) -> Option<NodeId> {
        passed.iter().skip(1).take_while(|&&node| node != self.node).last().copied()
    }

    /// The members that may be within reach, and the other neighbours that are.
    fn steps(&self, avoided: &[NodeId], map: &Map, monitor: &Monitor) -> [Vec<NodeId>; 2] {
        let is_open = |node: &NodeId| {
            let is_linked = monitor.linked_disk(*node).is_some_and(|it| monitor.is_present(it));
            *node != self.node && !avoided.contains(node) && (is_linked || !monitor.watches(*node))
        };
        let members = members_to_ask(map);
        let others = monitor.watched().filter(|it| !members.contains(it)).filter(is_open).collect();
        [members.into_iter().filter(is_open).collect(), others]
    }

    /// A number below `bound`. Taking turns could fall in step with another node, and miss a way for ever.
    fn draw(&mut self, bound: usize) -> usize {
        self.draws = self.draws.wrapping_add(1);
        (xxh3_64(&self.draws.to_le_bytes()) % bound as u64) as usize
    }
}

/// The way back over the nodes that a note has `passed`, without the dead ends.
pub(crate) fn way_back(passed: &[NodeId]) -> Vec<NodeId> {
    let mut way = Vec::new();
    for &node in passed.iter().rev() {
        way.truncate(way.iter().position(|&it| it == node).unwrap_or(way.len()));
        way.push(node);
    }
    way
}
