//! A lane's links, and which nodes are worth sending to.

use crate::{
    Map, Options,
    link::{Event, Link},
    wire::Tagged,
};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{mem, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::Instant};

/// A node is silent after this many sweeps that found requests waiting on it, with no reply in
/// between. Counting sweeps, not time, keeps a client that was itself paused from blaming anyone.
const SILENT_SWEEPS: u32 = 10;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// A failover takes no longer. A leader that is missed for so long may be one that others can reach.
const RELAY_AFTER: Duration = Duration::from_millis(500);

enum State {
    Trusted {
        link: Link,
        unanswered_sweeps: u32,
    },
    /// Silent, or reconnecting. It gets no requests until it is heard from.
    Doubted(Link),
    /// Dropped. No other is opened until its `Closed` has come, which could be taken for that one's.
    Closing,
    Closed {
        retry_at: Instant,
    },
}

pub(crate) struct Links {
    nodes: FxHashMap<u32, State>,
    /// The nodes that had no room for the latest link.
    busy: FxHashSet<u32>,
    missed_since: FxHashMap<u32, Instant>,
    options: Arc<Options>,
    events: mpsc::Sender<(u32, Event)>,
}

impl Links {
    pub(crate) fn new(options: Arc<Options>, events: mpsc::Sender<(u32, Event)>) -> Links {
        Links {
            nodes: FxHashMap::default(),
            busy: FxHashSet::default(),
            missed_since: FxHashMap::default(),
            options,
            events,
        }
    }

    /// Whether `node` should get requests now. Asking is what connects to it, and reconnects.
    pub(crate) fn usable(&mut self, node: u32, map: &Map, now: Instant) -> bool {
        let first_use = match self.nodes.get(&node) {
            // Whoever has the node's old address may keep the link open for ever.
            Some(State::Trusted { link, .. } | State::Doubted(link))
                if map.address_of(node) != Some(&link.address) =>
            {
                self.nodes.insert(node, State::Closing);
                return false;
            }
            Some(State::Trusted { .. }) => return true,
            Some(State::Closed { retry_at }) if *retry_at <= now => false,
            Some(_) => return false,
            None => true,
        };
        let Some(address) = map.address_of(node) else { return false };
        let (address, cluster) = (address.to_owned(), map.cluster().to_owned());
        let link = Link::open(node, address, cluster, self.options.clone(), self.events.clone());
        let state = match first_use {
            true => State::Trusted { link, unanswered_sweeps: 0 },
            false => State::Doubted(link),
        };
        self.nodes.insert(node, state);
        first_use
    }

    /// Notes that `node` was wanted and not usable, and says whether that has gone on for long.
    /// One that says that it is busy has been reached.
    pub(crate) fn is_out_of_reach(&mut self, node: u32, now: Instant) -> bool {
        now >= *self.missed_since.entry(node).or_insert(now) + RELAY_AFTER && !self.is_busy(node)
    }

    /// Whether the request was queued.
    pub(crate) fn send(&self, node: u32, request: Tagged, is_relayed: bool) -> bool {
        matches!(self.nodes.get(&node), Some(State::Trusted { link, .. }) if link.send(request, is_relayed))
    }

    pub(crate) fn heard_from(&mut self, node: u32) {
        self.busy.remove(&node);
        self.missed_since.remove(&node);
        let Some(state) = self.nodes.get_mut(&node) else { return };
        *state = match mem::replace(state, State::Closing) {
            State::Trusted { link, .. } | State::Doubted(link) => {
                State::Trusted { link, unanswered_sweeps: 0 }
            }
            ended => ended,
        };
    }

    pub(crate) fn is_busy(&self, node: u32) -> bool {
        self.busy.contains(&node)
    }

    pub(crate) fn closed(&mut self, node: u32, as_busy: bool, now: Instant) {
        _ = if as_busy { self.busy.insert(node) } else { self.busy.remove(&node) };
        self.nodes.insert(node, State::Closed { retry_at: now + RECONNECT_PAUSE });
    }

    /// Notes that a sweep found requests waiting on `node`, and says whether that makes it silent.
    pub(crate) fn falls_silent(&mut self, node: u32) -> bool {
        let Some(State::Trusted { unanswered_sweeps, .. }) = self.nodes.get_mut(&node) else {
            return false;
        };
        *unanswered_sweeps += 1;
        let silent = *unanswered_sweeps >= SILENT_SWEEPS;
        if silent && let Some(State::Trusted { link, .. }) = self.nodes.remove(&node) {
            // The stream stays open: if the node was only slow, its replies still count.
            link.probe();
            self.nodes.insert(node, State::Doubted(link));
        }
        silent
    }
}
