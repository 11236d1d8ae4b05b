//! A node's handle on all its links.

use crate::{
    Bulk, Inbound, Options,
    bulk::Timeouts,
    connection::dial,
    dialer, incoming,
    metrics::Metrics,
    outgoing::{Link, ReturnPaths},
    shared::Shared,
    wire::{
        class::Class,
        hello::{Hello, Purpose},
        outbox::Outbox,
    },
};
use arc_swap::ArcSwap;
use bytes::Bytes;
use quillmark_model::{Envelope, NodeId, Urgency, Versions};
use quillmark_telemetry::Telemetry;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use socket2::SockRef;
use std::{
    io,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, runtime::Handle, sync::Semaphore, time::sleep};

/// The longest that a lazy message waits for a frame to ride in.
const LAZY_DELAY: Duration = Duration::from_millis(20);
/// Among more peers than may each have all side links, one gets a lane's link only for more messages
/// than this in each [`LAZY_DELAY`].
const BUSY_MESSAGES: u32 = 20;
/// The most bytes of unfinished items, over all links.
const REASSEMBLY_BUDGET: usize = 256 << 20;
/// Room for a whole cluster to dial at once. The default of 128 would cost most of them a retry.
const ACCEPT_BACKLOG: i32 = 4096;

/// The most lanes that a node may have.
pub const MAX_LANES: usize = u32::BITS as usize;

/// Some lanes, by their numbers.
#[derive(Debug, Default, Clone, Copy)]
pub struct LaneSet(u32);

impl LaneSet {
    /// Adds a lane.
    pub fn insert(&mut self, lane: usize) {
        self.0 |= 1 << lane;
    }
}

impl Iterator for LaneSet {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let lane = (self.0 != 0).then(|| self.0.trailing_zeros())?;
        self.0 ^= 1 << lane;
        Some(lane as usize)
    }
}

/// A node's links to its peers. Clones share them, and they last as long as the runtime.
#[derive(Clone)]
pub struct Transport(Arc<Shared>);

impl Transport {
    /// The links of `node`, which will run on `runtime`. Until [`start`](Self::start), whatever
    /// is sent is dropped.
    pub fn new(
        node: NodeId,
        options: Options,
        telemetry: Arc<Telemetry>,
        runtime: Handle,
    ) -> Transport {
        let lanes = 1 + options.lane_runtimes.len();
        assert!(lanes <= MAX_LANES, "{lanes} lanes");
        Transport(Arc::new(Shared {
            node,
            options,
            metrics: Metrics::new(telemetry),
            runtime,
            links: ArcSwap::default(),
            return_paths: ReturnPaths::default(),
            reassembly_budget: Arc::new(Semaphore::new(REASSEMBLY_BUDGET)),
            unflushed: (0..lanes).map(|_| <_>::default()).collect(),
            own_versions: Versions::BUILD.into(),
            versions: <_>::default(),
            inbound: OnceLock::new(),
        }))
    }

    /// Starts serving `listener`, and handing what arrives to `inbound`. Call it once.
    pub fn start(
        &self,
        listener: std::net::TcpListener,
        inbound: Arc<dyn Inbound>,
    ) -> io::Result<()> {
        let _context = self.0.runtime.enter();
        listener.set_nonblocking(true)?;
        SockRef::from(&listener).listen(ACCEPT_BACKLOG)?;
        let listener = TcpListener::from_std(listener)?;
        assert!(self.0.inbound.set(inbound).is_ok(), "the transport was started twice");
        tokio::spawn(incoming::listen(listener, self.0.clone()));
        tokio::spawn(sweep_lazy(self.0.clone()));
        Ok(())
    }

    /// Replaces the `host:port` of every peer. A link whose address is unchanged is undisturbed.
    /// Whatever is sent to a node without an address is dropped.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (NodeId, String)>) {
        let addresses: Vec<_> = addresses.into_iter().collect();
        self.0.links.rcu(|old| {
            let link = |(peer, address): &(NodeId, String)| match old.get(peer) {
                Some(link) if link.address == *address => (*peer, link.clone()),
                _ => (*peer, Arc::new(Link::new(*peer, address.clone(), self.0.unflushed.len()))),
            };
            addresses.iter().map(link).collect::<FxHashMap<_, _>>()
        });
    }

    /// Whether that is where `peer` is dialed.
    pub fn dials_at(&self, peer: NodeId, address: &str) -> bool {
        self.0.links.load().get(&peer).is_some_and(|link| link.address == address)
    }

    /// Drops the hot link and the lanes' links to `peer`, with all that they hold. Messages take the main
    /// link until those have been dialed afresh.
    pub fn drop_side_links(&self, peer: NodeId) {
        self.0.links.load().get(&peer).into_iter().for_each(|link| link.hang_up_sides());
    }

    /// Drops every link to `peer`, and fails the bulk streams that were opened to it. A proxy that has
    /// stalled, or a machine that has lost its power, would otherwise hold them for long.
    pub fn hang_up(&self, peer: NodeId) {
        self.0.links.load().get(&peer).into_iter().for_each(|link| link.hang_up_all());
    }

    /// A [`queue`](Self::queue) and a [`flush`](Self::flush), for the first lane.
    pub fn send(&self, messages: impl IntoIterator<Item = (Envelope, Urgency)>) {
        _ = self.queue(messages.into_iter().map(|(envelope, urgency)| (envelope, urgency, 0)));
        self.flush(0);
    }

    /// Queues messages, each with its lane, for the nodes that host their receivers. Never blocks.
    /// Returns the lanes that the caller must have flushed. Hot links need no flush.
    ///
    /// Quiet messages keep their order on each link, so a very large one is better sent as hot.
    #[must_use]
    pub fn queue(&self, messages: impl IntoIterator<Item = (Envelope, Urgency, usize)>) -> LaneSet {
        let (shared, links, now) = (&self.0, self.0.links.load(), Instant::now());
        let (mut hot_links, mut to_flush) = (SmallVec::<[_; 4]>::new(), LaneSet::default());
        for (envelope, urgency, lane) in messages {
            let Some(main) = self.started(links.get(&envelope.to.node())) else { continue };
            let side = match urgency {
                Urgency::Hot if shared.options.hot_runtime.is_some() => Some(main.hot_link()),
                _ => lane.checked_sub(1).map(|it| &main.lane_links()[it]),
            };
            let link = side.filter(|side| dialer::is_usable(side, shared)).unwrap_or(main);
            let push =
                |outbox: &mut Outbox| outbox.push(Class::of_message(urgency), &envelope, now);
            match link.post(push, &shared.metrics) {
                true if link.purpose == Purpose::HotLink => hot_links.push(link),
                true => {
                    shared.unflushed[lane].0.lock().push(link.clone());
                    to_flush.insert(lane);
                }
                false => {}
            }
        }
        hot_links.into_iter().for_each(|link| dialer::flush(link, shared));
        to_flush
    }

    /// From now on, links only to peers that can run one of `versions`. At first they are this build's.
    pub fn set_versions(&self, versions: Versions) {
        *self.0.own_versions.write() = versions;
    }

    /// Writes what is queued for `lane`, in one frame for each link if that holds it all. Never blocks: what a
    /// socket does not take at once is left to its link's task.
    pub fn flush(&self, lane: usize) {
        let links = SmallVec::<[_; 16]>::from_iter(self.0.unflushed[lane].0.lock().drain(..));
        let Some(now) = links.first().map(|_| Instant::now()) else { return };
        for link in links {
            if !link.try_write(now, &self.0) {
                dialer::flush(&link, &self.0);
            }
        }
    }

    /// Sends an opaque control message. Never blocks. Control messages of up to 16 KiB go before
    /// everything else, larger control messages included.
    pub fn control_message(&self, to: NodeId, control_message: Bytes) {
        self.post_control(to, |outbox| outbox.push_control(&control_message, Instant::now()));
    }

    /// The same, but it goes with the large control messages whatever its size, so that no number
    /// of them delays a heartbeat.
    pub fn send_bulk_control(&self, to: NodeId, control_message: Bytes) {
        self.post_control(to, |outbox| {
            outbox.push_control_into(Class::LargeControl, &control_message, Instant::now())
        });
    }

    fn post_control(&self, to: NodeId, push: impl FnOnce(&mut Outbox) -> bool) {
        if let Some(link) = self.started(self.0.links.load().get(&to)) {
            _ = link.post(push, &self.0.metrics);
            // The task writes it, so a node whose runtime is stuck sends no heartbeats.
            dialer::flush(link, &self.0);
        }
    }

    /// Opens a separate connection to `to`, on the caller's runtime.
    pub async fn open_bulk(&self, to: NodeId) -> io::Result<Bulk> {
        self.open(to, Purpose::Bulk).await
    }

    /// The same, for the steps of transactions and their replies.
    pub async fn open_steps(&self, to: NodeId) -> io::Result<Bulk> {
        self.open(to, Purpose::Steps).await
    }

    /// The same, for the questions of the feed and of listings, and their answers.
    pub async fn open_feed(&self, to: NodeId) -> io::Result<Bulk> {
        self.open(to, Purpose::Feed).await
    }

    async fn open(&self, to: NodeId, purpose: Purpose) -> io::Result<Bulk> {
        let link = self.0.links.load().get(&to).cloned().ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("node {to} has no address"))
        })?;
        let hello = Hello { purpose, from: self.0.node, to };
        let hung_up = (purpose == Purpose::Bulk).then(|| link.next_hang_up());
        let patience = Timeouts { timeout: self.0.options.bulk_timeout, hung_up };
        let stream = patience.unless_hung_up(dial(&link.address, hello, &self.0)).await?;
        Ok(Bulk::new(stream, patience, self.0.metrics.bytes_received.clone(), None))
    }

    /// The link, if there is one and it can be used. If not, counts a message as dropped.
    fn started<'a>(&self, link: Option<&'a Arc<Link>>) -> Option<&'a Arc<Link>> {
        let link = link.filter(|_| self.0.inbound.get().is_some());
        if link.is_none() {
            self.0.metrics.dropped.add(1);
        }
        link
    }
}

/// One timer serves all links, so that queueing a lazy message needs no system call.
async fn sweep_lazy(shared: Arc<Shared>) {
    loop {
        sleep(LAZY_DELAY).await;
        let links = shared.links.load();
        let is_crowded = links.len() * shared.unflushed.len() > incoming::SIDE_LINK_LIMIT;
        for main in links.values() {
            if is_crowded {
                main.lane_links().iter().for_each(|link| link.forget_misses(BUSY_MESSAGES));
            }
            for link in main.lane_links().iter().chain([main]).filter(|link| link.hurry()) {
                dialer::flush(link, &shared);
            }
        }
    }
}
