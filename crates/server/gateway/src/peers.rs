//! Connections to the client ports of other nodes, for forwarding and for [`NodeCalls`](crate::NodeCalls).

use crate::{Backend, node_calls::Relays};
use parking_lot::Mutex;
use quillmark_proto::{
    ClusterName, NamedChannel, RELAY_HEADER, Refusal, Reply, Request, dial,
    ledger_client::LedgerClient, refusal::Reason, reply::Outcome,
};
use quillmark_tls::Identity;
use rustc_hash::FxHashMap;
use std::{
    collections::hash_map::Entry,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};
use tonic::{metadata::MetadataValue, transport::Channel};
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

/// Marks an `Execute` call that must not be forwarded again.
pub(crate) const FORWARDED_HEADER: &str = "quillmark-forwarded";
/// The deadline of a forwarded request that names none, in Unix microseconds. Written into the
/// request, it could make that too large, or lie too far ahead by the leader's clock.
pub(crate) const DEADLINE_HEADER: &str = "quillmark-deadline";
/// How many microseconds the forwarder still waits. It bounds that deadline if its clock is wrong.
pub(crate) const TIME_LEFT_HEADER: &str = "quillmark-time-left";

/// A node that has not been heard from for this long is probed before it gets a request.
const FRESH: Duration = Duration::from_millis(50);
/// How much longer than a round trip a request waits for that.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// Allows for connecting, a handshake and two round trips, each as long as a connection bears.
const MEASURING_TIMEOUT: Duration = Duration::from_secs(8);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a ping may go unanswered, if a call on its connection may have taken hours.
const PATIENT_PING_TIMEOUT: Duration = Duration::from_secs(10);
/// Such calls are rare, and not worth a connection to each node of a large cluster.
const PATIENT_CONNECTIONS: usize = 16;
/// The pause between probes of a node that has been complained of.
const RECALL_PAUSE: Duration = Duration::from_secs(1);

/// How much further a forwarded request may go.
pub(crate) enum Onward {
    Nowhere,
    /// Through these further relays, if any, and then to the leader.
    Through(Relays),
}

pub(crate) struct Peers {
    tls: Option<Identity>,
    /// The name of this node's cluster. Every call gives it, since another may have a peer's address.
    cluster: Box<dyn Fn() -> String + Send + Sync>,
    known: Mutex<FxHashMap<u32, Arc<Peer>>>,
    /// The nodes that have been complained of, and have answered no probe since.
    missed: Mutex<FxHashMap<u32, Missed>>,
    /// Counts the calls that have gone round such a node.
    turn: AtomicUsize,
    ping_timeout: Duration,
    max_connections: usize,
}

#[derive(PartialEq)]
enum Missed {
    /// By a request, which may only have been in a hurry.
    Once,
    /// By a later probe too, which had all its time.
    Again,
}

/// Complains of a node as it is dropped, unless that has been reached.
struct Complaint<'a, B: Backend> {
    peers: &'a Arc<Peers>,
    backend: &'a Arc<B>,
    of: Option<u32>,
}

impl<B: Backend> Drop for Complaint<'_, B> {
    fn drop(&mut self) {
        // The gateway may be stopping.
        if let Some(node) = self.of.filter(|_| Handle::try_current().is_ok()) {
            self.peers.complain_of(node, self.backend);
        }
    }
}

pub(crate) struct Peer {
    address: String,
    /// Of the certificates that the channel presents.
    generation: Option<u64>,
    cluster: String,
    channel: NamedChannel,
    heard: Mutex<Option<Instant>>,
    /// The shortest since it was last measured, and zero if that failed or was never called for.
    round_trip: Mutex<Duration>,
    is_being_measured: AtomicBool,
}

impl Peers {
    pub(crate) fn new(
        identity: Option<&Identity>,
        cluster: impl Fn() -> String + Send + Sync + 'static,
    ) -> Peers {
        let (known, missed, turn) = Default::default();
        Peers {
            tls: identity.cloned(),
            cluster: Box::new(cluster),
            known,
            missed,
            turn,
            ping_timeout: CONNECTION_TIMEOUT,
            max_connections: usize::MAX,
        }
    }

    /// For calls that are rare, and may be long.
    pub(crate) fn patient(self) -> Peers {
        Peers { ping_timeout: PATIENT_PING_TIMEOUT, max_connections: PATIENT_CONNECTIONS, ..self }
    }

    /// The node, if it is answering. A write sent to a dead or paused node would have an unknown
    /// outcome, whereas after a failed probe it is still free to go to the next leader.
    pub(crate) async fn reach(
        &self,
        node: u32,
        address: String,
        time: Duration,
    ) -> Option<Arc<Peer>> {
        let peer = self.find(node, address)?;
        if peer.heard.lock().is_none_or(|heard| heard.elapsed() > FRESH) {
            let (mut probe, time_limit) =
                (Box::pin(peer.probe()), *peer.round_trip.lock() + PROBE_TIMEOUT);
            let Ok(answer) = timeout(time.min(time_limit), &mut probe).await else {
                if !peer.is_being_measured.swap(true, Relaxed) {
                    tokio::spawn(peer.measure_after(probe));
                }
                return None;
            };
            let (took, mut round_trip) = (answer?, peer.round_trip.lock());
            *round_trip = took.min(*round_trip);
            *peer.heard.lock() = Some(Instant::now());
        }
        Some(peer)
    }

    /// The same for a request, which complains if it is not. So it does if its deadline or its caller
    /// cuts the wait short: another probe follows, whose arrival undoes that.
    pub(crate) async fn reach_or_complain(
        self: &Arc<Self>,
        (node, address): (u32, String),
        time: Duration,
        backend: &Arc<impl Backend>,
    ) -> Option<Arc<Peer>> {
        let mut complaint = Complaint { peers: self, backend, of: Some(node) };
        let peer = self.reach(node, address, time).await?;
        complaint.of = None;
        Some(peer)
    }

    pub(crate) fn is_out_of_reach(&self, node: u32) -> bool {
        self.missed.lock().get(&node) == Some(&Missed::Again)
    }

    /// Who is to relay a request: one of its group's `holders`, or any other node if none of those is in reach.
    pub(crate) fn next_relay(&self, holders: Vec<u32>, backend: &impl Backend) -> Option<u32> {
        let others = || backend.members().into_iter().filter(|&it| Some(it) != backend.id());
        self.next_in_reach(holders).or_else(|| self.next_in_reach(others().collect()))
    }

    /// Those of `nodes` that are not out of reach take turns, since a call may have time for only one.
    fn next_in_reach(&self, mut nodes: Vec<u32>) -> Option<u32> {
        nodes.retain(|&node| !self.is_out_of_reach(node));
        let place = self.turn.fetch_add(1, Relaxed).checked_rem(nodes.len())?;
        Some(nodes[place])
    }

    /// Tells `node` that a request could not be forwarded to it. It may then lead nothing until it is
    /// called again, and no client need have a reason to call it. So it is probed until it answers.
    pub(crate) fn complain_of(self: &Arc<Self>, node: u32, backend: &Arc<impl Backend>) {
        backend.note_unreached(node);
        match self.missed.lock().entry(node) {
            Entry::Occupied(_) => return,
            Entry::Vacant(entry) => entry.insert(Missed::Once),
        };
        let (peers, backend) = (self.clone(), backend.clone());
        tokio::spawn(async move {
            while let Some(address) = backend.client_address(node)
                && !backend.has_retired(node)
            {
                sleep(RECALL_PAUSE).await;
                if peers.reach(node, address, MEASURING_TIMEOUT).await.is_some() {
                    break;
                }
                peers.missed.lock().insert(node, Missed::Again);
            }
            peers.missed.lock().remove(&node);
        });
    }

    pub(crate) fn find(&self, node: u32, address: String) -> Option<Arc<Peer>> {
        let cluster = (self.cluster)();
        let mut known = self.known.lock();
        let wanted = (&address, self.tls.as_ref().map(Identity::generation), &cluster);
        if known.get(&node).is_none_or(|it| (&it.address, it.generation, &it.cluster) != wanted) {
            if known.len() >= self.max_connections {
                known.clear();
            }
            known.insert(node, self.connect(node, address)?);
        }
        known.get(&node).cloned()
    }

    /// A new connection, which is not kept.
    pub(crate) fn connect(&self, node: u32, address: String) -> Option<Arc<Peer>> {
        let (cluster, generation) = ((self.cluster)(), self.tls.as_ref().map(Identity::generation));
        let channel = self
            .channel(&address)
            .inspect_err(|error| tracing::debug!(node, address, %error, "cannot forward"))
            .ok()?;
        let channel = ClusterName::new(&cluster).with_node(node).on(channel);
        let (heard, round_trip, is_being_measured) = Default::default();
        let peer =
            Peer { address, generation, cluster, channel, heard, round_trip, is_being_measured };
        Some(Arc::new(peer))
    }

    fn channel(&self, address: &str) -> Result<Channel, tonic::transport::Error> {
        let credentials = self.tls.as_ref().map(Identity::credentials);
        let (endpoint, connector) =
            dial::route(address, credentials.as_ref(), CONNECTION_TIMEOUT, None)?;
        Ok(endpoint
            .http2_keep_alive_interval(CONNECTION_TIMEOUT)
            .keep_alive_timeout(self.ping_timeout)
            .connect_with_connector_lazy(connector))
    }
}

impl Peer {
    /// How long the node takes to answer.
    fn probe(&self) -> impl Future<Output = Option<Duration>> + use<> {
        let mut health = HealthClient::new(self.channel.clone());
        async move {
            let began = Instant::now();
            health.check(HealthCheckRequest::default()).await.ok().map(|_| began.elapsed())
        }
    }

    /// Finds out whether a probe is `late` because the node is far. It may instead have waited for a
    /// connection, or for a pause to end, so the next is the one that is timed.
    async fn measure_after(self: Arc<Self>, late: impl Future<Output = Option<Duration>>) {
        let next = async {
            late.await?;
            self.probe().await
        };
        let measured = timeout(MEASURING_TIMEOUT, next).await.ok().flatten();
        *self.round_trip.lock() = measured.unwrap_or_default();
        self.is_being_measured.store(false, Relaxed);
    }

    pub(crate) fn channel(&self) -> NamedChannel {
        self.channel.clone()
    }

    pub(crate) async fn forward(
        &self,
        request: Request,
        (deadline, time_left): (u64, Duration),
        onward: Onward,
    ) -> Reply {
        let (writes, mut call) = (request.writes(), tonic::Request::new(request));
        let header = match onward {
            Onward::Nowhere => FORWARDED_HEADER,
            Onward::Through(relays) => {
                if !relays.is_empty() {
                    relays.write(call.metadata_mut());
                }
                RELAY_HEADER
            }
        };
        call.metadata_mut().insert(header, MetadataValue::from_static("1"));
        call.metadata_mut().insert(DEADLINE_HEADER, deadline.into());
        call.metadata_mut().insert(TIME_LEFT_HEADER, (time_left.as_micros() as u64).into());
        let result = LedgerClient::new(self.channel.clone()).execute(call).await;
        *self.heard.lock() = result.is_ok().then(Instant::now);
        let mut reply: Reply =
            result.map_or_else(|status| Refusal::from(status).into(), tonic::Response::into_inner);
        // This node's own caller may not know the field, nor of a proxy between nodes.
        if let Some(Outcome::Refusal(refusal)) = &mut reply.outcome
            && std::mem::take(&mut refusal.indirect)
            && writes
        {
            refusal.set_reason(Reason::OutcomeUnknown);
        }
        reply
    }
}
