//! A driver's links, and which nodes are worth sending to.

use crate::{
    Map, Options,
    call::Flight,
    link::{self, Closure, Event, Link},
    patience::Patience,
    seeds::Seeds,
    wire::Tagged,
};
use prost::Message;
use quillmark_proto::ReplyBatch;
use rustc_hash::FxHashMap;
use std::{mem, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::Instant};

/// One pass over the open calls stands in for a timer on each.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A node is silent after so long a run of ticks that found requests waiting on it, with no reply in
/// between. Counting ticks, not time, keeps a client that was itself paused from blaming anyone.
const SILENCE: Duration = Duration::from_millis(250);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// The pause grows fourfold up to this while a node has no room, as each try costs a handshake.
const LONGEST_BUSY_PAUSE: Duration = Duration::from_secs(6);
/// A failover takes no longer. A leader that is missed for so long may be one that others can reach.
const RELAY_AFTER: Duration = Duration::from_millis(500);

enum State {
    Trusted {
        link: Link,
        unanswered_ticks: u32,
    },
    /// Silent, or reconnecting. It gets no requests until it is heard from.
    Doubted(Link),
    /// Dropped. No other is opened until its `Closed` has come, which could be taken for that one's.
    Closing,
    Closed {
        retry_at: Instant,
    },
}

struct NoRoom {
    /// For at least so long the node is left alone.
    pause: Duration,
    takes_relays: bool,
}

/// How a node's replies have been coming. It outlives a link.
#[derive(Default)]
pub(crate) struct Progress {
    pub(crate) patience: Patience,
    pub(crate) replied_at: Option<Instant>,
    /// The greatest [`Flight::number`] that it has answered.
    pub(crate) latest_answered: u64,
    /// When it last fell silent, unless it has replied since.
    pub(crate) silent_at: Option<Instant>,
}

pub(crate) struct Links {
    pub(crate) seeds: Seeds,
    nodes: FxHashMap<u32, State>,
    progress: FxHashMap<u32, Progress>,
    /// The nodes that had no room for the latest link.
    busy: FxHashMap<u32, NoRoom>,
    relay_from: FxHashMap<u32, Instant>,
    options: Arc<Options>,
    events: mpsc::Sender<(u32, Event)>,
}

impl Links {
    pub(crate) fn new(
        seeds: Seeds,
        options: Arc<Options>,
        events: mpsc::Sender<(u32, Event)>,
    ) -> Links {
        Links {
            seeds,
            nodes: FxHashMap::default(),
            progress: FxHashMap::default(),
            busy: FxHashMap::default(),
            relay_from: FxHashMap::default(),
            options,
            events,
        }
    }

    /// Whether `node` should get requests now. Asking is what connects to it, and reconnects.
    pub(crate) fn usable(&mut self, node: u32, map: &Map, now: Instant) -> bool {
        let first_use = match self.nodes.get(&node) {
            // Whoever has the node's old address may keep the link open for ever.
            Some(State::Trusted { link, .. } | State::Doubted(link))
                if self.seeds.address_of(node, map) != Some(&link.address) =>
            {
                self.nodes.insert(node, State::Closing);
                return false;
            }
            Some(State::Trusted { .. }) => return true,
            Some(State::Closed { retry_at }) if *retry_at <= now => false,
            Some(_) => return false,
            None => true,
        };
        let Some(address) = self.seeds.address_of(node, map) else { return false };
        let (address, cluster) = (address.to_owned(), map.cluster().to_owned());
        let link = Link::open(node, address, cluster, self.options.clone(), self.events.clone());
        let state = match first_use {
            true => State::Trusted { link, unanswered_ticks: 0 },
            false => State::Doubted(link),
        };
        self.nodes.insert(node, state);
        first_use
    }

    /// Notes that `node` was wanted and not usable, and says whether that has gone on for long.
    /// One that says that it is busy says itself whether to go through others.
    pub(crate) fn is_out_of_reach(&mut self, node: u32, now: Instant) -> bool {
        let wait = self.progress(node).patience.stretch(RELAY_AFTER);
        let is_long = now >= *self.relay_from.entry(node).or_insert(now + wait);
        self.busy.get(&node).map_or(is_long, |it| it.takes_relays)
    }

    /// Whether the request was queued.
    pub(crate) fn send(&self, node: u32, request: Tagged, is_relayed: bool) -> bool {
        matches!(self.nodes.get(&node), Some(State::Trusted { link, .. }) if link.send(request, is_relayed))
    }

    pub(crate) fn heard_from(&mut self, node: u32) {
        self.busy.remove(&node);
        self.relay_from.remove(&node);
        let Some(state) = self.nodes.get_mut(&node) else { return };
        *state = match mem::replace(state, State::Closing) {
            State::Trusted { link, .. } | State::Doubted(link) => {
                State::Trusted { link, unanswered_ticks: 0 }
            }
            ended => ended,
        };
    }

    pub(crate) fn replied(&mut self, node: u32, batch: &ReplyBatch, now: Instant) {
        self.heard_from(node);
        let progress = self.progress(node);
        (progress.replied_at, progress.silent_at) = (Some(now), None);
        progress.patience.note_replies(|| batch.encoded_len(), now);
    }

    pub(crate) fn answered(&mut self, flight: Flight) {
        let latest = &mut self.progress(flight.node).latest_answered;
        *latest = flight.number.max(*latest);
    }

    pub(crate) fn progress(&mut self, node: u32) -> &mut Progress {
        self.progress.entry(node).or_default()
    }

    pub(crate) fn is_busy(&self, node: u32) -> bool {
        self.busy.contains_key(&node)
    }

    pub(crate) fn closed(&mut self, node: u32, how: &Closure, now: Instant) {
        let (last, mut pause) = (self.busy.remove(&node), RECONNECT_PAUSE);
        if let Closure::Busy { takes_relays } = *how {
            let least = last.map_or(pause, |last| LONGEST_BUSY_PAUSE.min(last.pause * 4));
            self.busy.insert(node, NoRoom { pause: least, takes_relays });
            pause = least.mul_f64(rand::random_range(1.0..2.0));
        }
        self.nodes.insert(node, State::Closed { retry_at: now + pause });
        let patience = &mut self.progress(node).patience;
        patience.end_wait();
        if let Closure::Unanswered(limit) = *how {
            patience.back_off(limit, now);
        }
    }

    /// Finds the nodes that have fallen silent. For one that requests wait on, `awaited` says how
    /// many bytes may have to reach it before it can reply.
    pub(crate) fn tick(&mut self, awaited: impl Fn(u32) -> Option<usize>, now: Instant) {
        for (&node, state) in &mut self.nodes {
            let State::Trusted { unanswered_ticks, .. } = state else { continue };
            let progress = self.progress.entry(node).or_default();
            let Some(bytes) = awaited(node) else {
                progress.patience.end_wait();
                continue;
            };
            progress.patience.note_waiting(bytes, now);
            *unanswered_ticks += 1;
            if TICK_INTERVAL * *unanswered_ticks >= progress.patience.stretch(SILENCE)
                && let State::Trusted { link, .. } = mem::replace(state, State::Closing)
            {
                // The stream stays open: if the node was only slow, its replies still count.
                link.probe(progress.patience.for_probe(link::TIMEOUT));
                (*state, progress.silent_at) = (State::Doubted(link), Some(now));
            }
        }
    }
}
