//! Finds a route through other nodes to the metadata group's leader, by random walks.
//!
//! A node needs one if it has no link to the leader. A request that gets no answer is also sent on
//! a few random walks, each of which ends at the leader or dies out. The answer returns by the same
//! nodes, and later requests take that route at once. Flooding would cost a message on every link
//! whenever there is no leader.
//!
//! A walk backs out of dead ends, and has no fixed bound. Its chance to take `n` links falls only
//! as `1 / n`, so any route is found in time, while the mean length grows only with the logarithm
//! of the cluster's size.
//!
//! A walk that meets a node which has just had an answer mostly goes on by that node's route. Each
//! node beside a broken link reports it every second, so routes spread from the leader outwards,
//! and no walk need be long.

use crate::{message::Body, metadata::pending_requests::members_to_ask, outbox::Actions};
use quillmark_liveness::Monitor;
use quillmark_model::{IncarnationId, Moment, NodeId};
use quillmark_placement::Map;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// No walk is given up before it has taken this many links.
const SURE_LINKS: usize = 8;
/// The least time between searches, however many requests wait. One verdict shows the way for all.
const SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// A leader that is only slow is silent to all nodes at once, and each walk brings it a whole
/// incarnation table. So in a large cluster a node searches only now and then, by lot: all nodes
/// together, once in this time.
const SEARCH_SPACING: Duration = Duration::from_millis(16);
/// A search begins walks at this many members of the metadata group, and as many other neighbours.
const WALKS: usize = 2;
/// One step in so many leads away from the members, which may all be dead ends, or from a way that may have broken.
const STRAY: usize = 4;
/// For how long after a verdict other nodes' walks are sent the same way.
const WAY_LIFE: Duration = Duration::from_secs(2);
/// The only link left may lead to neither a member nor a neighbour, so a search also tries the rest in turn.
/// Each may cost a connection. In a large cluster it does so less often: all nodes together, once in this time.
const SWEEP_SPACING: Duration = Duration::from_millis(16);

#[derive(Debug)]
pub(crate) struct RelayRoutes {
    node: NodeId,
    /// The nodes by which the last verdict came, the leader last. Empty if it came directly.
    way: Vec<NodeId>,
    /// The nodes by which a request has reached the leader, that one last, and when its verdict came.
    proven: Option<(Vec<NodeId>, Moment)>,
    next_search: Moment,
    /// The last pause of this node's backoff, until the next lot makes up for the ones that it missed.
    pub(super) paused: Duration,
    next_sweep: Moment,
    sweep_cursor: u64,
    draws: u64,
}

impl RelayRoutes {
    pub(crate) fn new(node: NodeId, incarnation: IncarnationId) -> RelayRoutes {
        RelayRoutes {
            node,
            way: Vec::new(),
            proven: None,
            next_search: Moment(0),
            paused: Duration::ZERO,
            next_sweep: Moment(0),
            sweep_cursor: incarnation.0,
            draws: incarnation.0,
        }
    }

    pub(crate) fn remember(&mut self, way: &[NodeId]) {
        self.way = way.to_vec();
    }

    /// Notes that a request has just reached the leader by this `way`, which ends there.
    pub(super) fn prove(&mut self, way: &[NodeId], now: Moment) {
        self.proven = Some((way.to_vec(), now));
    }

    /// Sends a `request` the way that last worked, if that was a detour. Returns whether it was.
    pub(super) fn follow(&self, request: impl Fn() -> Body, outbox: &mut Actions) -> bool {
        if !self.way.is_empty() {
            outbox.send_by(&self.way, request());
        }
        !self.way.is_empty()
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
        let interval = SEARCH_INTERVAL + std::mem::take(&mut self.paused);
        let lots = (SEARCH_SPACING * map.nodes().len() as u32).div_duration_f32(interval);
        if lots >= 2.0 && !monitor.watches(silent) && self.draw(lots as usize) != 0 {
            return;
        }
        for mut nodes in self.steps(&[silent], map, monitor) {
            for _ in 0..WALKS.min(nodes.len()) {
                outbox.send_by(&[nodes.swap_remove(self.draw(nodes.len()))], request());
            }
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_SPACING * map.nodes().len() as u32;
            self.sweep(map, monitor).into_iter().for_each(|it| outbox.send_by(&[it], request()));
        }
    }

    /// The next of the nodes that no step leads to.
    fn sweep(&mut self, map: &Map, monitor: &Monitor) -> Vec<NodeId> {
        let members = members_to_ask(map);
        let is_far = |&it: &NodeId| {
            it != self.node
                && map.is_in_cluster(it)
                && !monitor.watches(it)
                && !members.contains(&it)
        };
        let far: Vec<_> = map.nodes().keys().copied().filter(is_far).collect();
        let next = |_| {
            self.sweep_cursor = self.sweep_cursor.wrapping_add(1);
            far[(self.sweep_cursor % far.len() as u64) as usize]
        };
        (0..WALKS.min(far.len())).map(next).collect()
    }

    /// The nodes that a walk goes to from here, having `passed` those. This node takes `leader` to lead.
    pub(crate) fn way_on(
        &mut self,
        passed: &[NodeId],
        leader: NodeId,
        (map, monitor): (&Map, &Monitor),
        now: Moment,
    ) -> Vec<NodeId> {
        let steps = self.steps(passed, map, monitor);
        if steps[0].contains(&leader) {
            return vec![leader];
        }
        let proven = self.proven.clone().filter(|(way, at)| {
            now - *at < WAY_LIFE
                && may_reach(way[0], monitor)
                && !way.iter().any(|node| passed.contains(node))
        });
        match proven {
            Some((way, _)) if self.draw(STRAY) != 0 => way,
            _ => self.random_step(passed, steps, monitor).into_iter().collect(),
        }
    }

    fn random_step(
        &mut self,
        passed: &[NodeId],
        [members, others]: [Vec<NodeId>; 2],
        monitor: &Monitor,
    ) -> Option<NodeId> {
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
            *node != self.node && !avoided.contains(node) && may_reach(*node, monitor)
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

/// Whether heartbeats show a link to `node`, or cannot tell.
fn may_reach(node: NodeId, monitor: &Monitor) -> bool {
    monitor.linked_disk(node).is_some_and(|it| monitor.is_present(it)) || !monitor.watches(node)
}

/// The way back over the nodes that a control message has `passed`, without the dead ends.
pub(crate) fn way_back(passed: &[NodeId]) -> Vec<NodeId> {
    let mut way = Vec::new();
    for &node in passed.iter().rev() {
        way.truncate(way.iter().position(|&it| it == node).unwrap_or(way.len()));
        way.push(node);
    }
    way
}
