//! Whether a node that was declared dead may ask for replicas again.
//!
//! Once it has been emptied, it has no neighbour left to report it missing, and any node may become
//! its next neighbour. So it first shows that it reaches every node. Otherwise a lasting network
//! partition would empty and refill it for ever.

use crate::{joining::bootstrap::name_nodes, message::Body, outbox::Actions};
use quillmark_model::{Moment, NodeId};
use quillmark_placement::Map;
use std::{collections::BTreeSet, time::Duration};

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// Dialing thousands at once makes every dial time out.
const MAX_PINGED_AT_ONCE: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Reach {
    /// The nodes that have answered since this one was declared dead.
    reached: BTreeSet<NodeId>,
    /// Those that still have to.
    pub(crate) unreached: BTreeSet<NodeId>,
    next_ping: Moment,
}

impl Reach {
    pub(crate) fn hear(&mut self, node: NodeId) {
        self.reached.extend(self.unreached.take(&node));
    }

    pub(crate) fn waiting(&self) -> Option<String> {
        (!self.unreached.is_empty()).then(|| {
            let nodes = name_nodes(&self.unreached);
            format!("this node was given up on, and gets no replicas until it can reach {nodes}")
        })
    }

    /// Pings the nodes that have yet to answer, if `map` has given up on `node`.
    pub(crate) fn pursue(&mut self, node: NodeId, map: &Map, now: Moment, outbox: &mut Actions) {
        if !map.node(node).is_some_and(|own| own.given_up) {
            *self = Reach::default();
            return;
        }
        let running = map.nodes().iter().filter(|(_, it)| it.stays() && !it.is_missing());
        self.unreached = running.clone().map(|(&other, _)| other).collect();
        // With fewer, groups have nowhere else to keep their last copy.
        let is_spare = running.filter(|(_, it)| it.stays_for_data()).count() >= map.replicas();
        self.unreached.retain(|other| is_spare && !self.reached.contains(other));
        if now >= self.next_ping {
            self.next_ping = now + PING_INTERVAL;
            for &other in self.unreached.iter().take(MAX_PINGED_AT_ONCE) {
                outbox.send(other, Body::Ping);
            }
        }
    }
}
