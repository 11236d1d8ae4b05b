//! Spreads the map by gossip (anti-entropy), on top of the heartbeats.
//!
//! Every control message states its sender's version, and whoever is behind asks for the rest.
//! Heartbeats thus carry each edit from neighbour to neighbour, at no cost to the metadata group.

use crate::{
    joining::addresses::Addresses,
    map::batch::batch_of,
    map::store::MapStore,
    map::transfer::{self, Transfer},
    message::{Body, PendingId},
    outbox::Actions,
};
use quillmark_model::{IncarnationId, MapVersion, Moment, NodeId};
use quillmark_placement::{Assembly, Delta, Head, Map, Page, Sum};
use std::{sync::Arc, time::Duration};

/// How long an answer is awaited before another node is asked.
const TIMEOUT: Duration = Duration::from_millis(200);
/// How often a node that no neighbour keeps informed asks some other node.
const EAGER_POLL: Duration = Duration::from_millis(250);
/// How often any node does, since failures can cut a set of neighbours off from the rest.
const ROUTINE_POLL: Duration = Duration::from_secs(10);
/// In a large cluster each node asks less often, so that all together ask once in this time. Each
/// question costs a connection.
const POLL_SPACING: Duration = Duration::from_millis(8);
const DELTAS_PER_MESSAGE: usize = 32;
/// No transfer begins while others take about 10 MB a second, so a crowd of requesters turns to each other.
const WHOLE_MAP_BYTES_PER_MICROSECOND: u64 = 10;
const WHOLE_MAP_BURST: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(crate) struct Gossip {
    node: NodeId,
    /// The node last heard to be ahead, and its version.
    lead: Option<(NodeId, MapVersion)>,
    /// When the fetch in flight was sent, and from which version.
    asked: Option<(Moment, MapVersion)>,
    polled_at: Option<Moment>,
    /// Keeps the nodes of a large cluster that start together from asking together.
    first_poll: Moment,
    eager_poll: Duration,
    poll_cursor: u64,
    sending_until: Moment,
    transfer: Option<Transfer>,
    /// The version of the map here to which the next delta did not apply.
    pub(crate) stuck_at: MapVersion,
}

impl Gossip {
    pub(crate) fn new(
        node: NodeId,
        incarnation: IncarnationId,
        nodes: usize,
        now: Moment,
    ) -> Gossip {
        let eager_poll = EAGER_POLL.max(POLL_SPACING * nodes as u32);
        let stagger = (eager_poll - EAGER_POLL) * (incarnation.0 % 1024) as u32 / 1024;
        Gossip {
            node,
            lead: None,
            asked: None,
            polled_at: None,
            first_poll: now + stagger,
            eager_poll,
            poll_cursor: incarnation.0,
            sending_until: Moment(0),
            transfer: None,
            stuck_at: 0,
        }
    }

    /// Records that `node` has a `version` newer than any known here.
    pub(crate) fn hear_of(&mut self, node: NodeId, version: MapVersion) {
        self.lead = Some((node, version));
    }

    /// Asks the node that is ahead, if there is one. All that is `known` must be durable, since
    /// the answer starts from the durable version.
    pub(crate) fn fetch(
        &mut self,
        known: MapVersion,
        pending_id: PendingId,
        now: Moment,
        outbox: &mut Actions,
    ) {
        if self.asked.is_some_and(|(at, from)| from == known && now - at < TIMEOUT) {
            return;
        }
        if let Some((node, _)) = self.lead.take().filter(|&(_, version)| version > known) {
            self.asked = Some((now, known));
            let is_stuck = known > 0 && known == self.stuck_at;
            outbox.send(
                node,
                if is_stuck { Body::FetchWhole(pending_id) } else { Body::Fetch(pending_id) },
            );
        }
    }

    /// Whether it is time to ask on the off chance.
    pub(crate) fn should_poll(&mut self, eager: bool, now: Moment) -> bool {
        let interval = if eager { self.eager_poll } else { self.eager_poll.max(ROUTINE_POLL) };
        let due = self.polled_at.map_or(now >= self.first_poll, |at| now - at >= interval);
        if due {
            self.polled_at = Some(now);
        }
        due
    }

    /// Asks the next of all known nodes.
    pub(crate) fn poll(
        &mut self,
        addresses: &Addresses,
        pending_id: PendingId,
        outbox: &mut Actions,
    ) {
        let mut turns = std::iter::repeat_with(|| {
            self.poll_cursor = self.poll_cursor.wrapping_add(1);
            addresses.pick(self.poll_cursor)
        })
        .take(2);
        if let Some(node) = turns.find(|&node| node != self.node) {
            outbox.send(node, Body::Fetch(pending_id));
        }
    }

    /// Answers a node that has `version`.
    pub(crate) fn serve(
        &mut self,
        (node, version, pending_id): (NodeId, MapVersion, PendingId),
        map_store: &MapStore,
        now: Moment,
        outbox: &mut Actions,
    ) {
        let Some(map) = map_store.durable().filter(|map| map.version() > version) else { return };
        if let Some(deltas) = deltas_after(version, map_store, map) {
            outbox.send(node, Body::Deltas(deltas));
        } else {
            self.serve_head((node, version, pending_id), map_store, now, outbox);
        }
    }

    /// Offers the whole map, if it is no older than `version`.
    pub(crate) fn serve_head(
        &mut self,
        (node, version, pending_id): (NodeId, MapVersion, PendingId),
        map_store: &MapStore,
        now: Moment,
        outbox: &mut Actions,
    ) {
        let Some(map) = map_store.durable().filter(|map| map.version() >= version) else { return };
        if self.sending_until - now < WHOLE_MAP_BURST && map_store.is_sound() {
            self.charge(outbox.send(node, Body::Head(pending_id, map.head(), map.sum())), now);
        }
    }

    /// Answers a node that has the pages before the `first`, at `version`.
    pub(crate) fn serve_pages(
        &mut self,
        (node, version, first): (NodeId, MapVersion, u64),
        map_store: &MapStore,
        now: Moment,
        outbox: &mut Actions,
    ) {
        let Some(map) = map_store.durable().filter(|map| map.version() >= version) else { return };
        let deltas = deltas_after(version, map_store, map).filter(|_| map_store.is_sound());
        let Some(deltas) = deltas else { return };
        let is_current = version + deltas.len() as u64 == map.version();
        let pages = if is_current { transfer::pages_from(map, first) } else { Vec::new() };
        self.charge(outbox.send(node, Body::Pages(deltas, pages, map.sum())), now);
    }

    fn charge(&mut self, bytes: usize, now: Moment) {
        let cost = Duration::from_micros(bytes as u64 / WHOLE_MAP_BYTES_PER_MICROSECOND);
        self.sending_until = self.sending_until.clamp(now, now + WHOLE_MAP_BURST) + cost;
    }

    /// Begins to fetch the pages that go with `head`, unless a transfer is under way.
    pub(crate) fn begin_transfer(
        &mut self,
        source: (NodeId, PendingId),
        (head, sum): (Head, Sum),
        map_store: &MapStore,
        now: Moment,
    ) {
        if self.transfer.is_none() && head.version() >= map_store.oldest_successor() {
            let older = map_store.latest().filter(|_| !map_store.is_quarantined());
            let assembly = Assembly::new(head, older.map(Arc::as_ref));
            self.transfer = Some(Transfer::new(source, (assembly, sum), now));
        }
    }

    /// Carries the transfer on, and returns whether there is one.
    pub(crate) fn pursue_transfer(
        &mut self,
        oldest: MapVersion,
        now: Moment,
        outbox: &mut Actions,
    ) -> bool {
        self.transfer.take_if(|transfer| !transfer.is_alive(oldest, now));
        self.transfer.as_mut().map(|transfer| transfer.pursue(self.lead, now, outbox)).is_some()
    }

    pub(crate) fn receive_pages(
        &mut self,
        deltas: &[Arc<Delta>],
        pages: (Vec<Page>, Sum),
        now: Moment,
    ) {
        if let Some(transfer) = &mut self.transfer {
            transfer.receive(deltas, pages, now);
        }
    }

    /// The fetched map, once it is complete and proved, and the pending request that asked for it.
    pub(crate) fn finish_transfer(&mut self) -> Option<(PendingId, Map)> {
        let map = self.transfer.as_ref()?.assembly.finished()?;
        let transfer = self.transfer.take()?;
        if map.sum() != transfer.sum {
            tracing::warn!(version = map.version(), "dropping a fetched map that does not add up");
            return None;
        }
        Some((transfer.pending_id, map))
    }
}

/// The next of the deltas that lead a retired `node` from its `version` to its retirement, and no further.
pub(crate) fn deltas_to_retirement(
    node: NodeId,
    version: MapVersion,
    map_store: &MapStore,
) -> Option<Vec<Arc<Delta>>> {
    let last = map_store.retired_at(node).filter(|&last| version < last)?;
    let mut deltas = deltas_after(version, map_store, map_store.durable()?)?;
    deltas.retain(|delta| delta.version() <= last);
    Some(deltas)
}

/// One batch of the deltas that lead from `version` to the durable `map`, if they are at hand.
fn deltas_after(version: MapVersion, map_store: &MapStore, map: &Map) -> Option<Vec<Arc<Delta>>> {
    if version == map.version() {
        return Some(Vec::new());
    }
    let durable = map_store.since(version)?.take_while(|delta| delta.version() <= map.version());
    Some(batch_of(durable.take(DELTAS_PER_MESSAGE).cloned()).collect())
}
