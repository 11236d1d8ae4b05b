//! How a node calls another's client port for its own work: directly, or else through other nodes.
//!
//! The caller chooses the whole route, so a relay keeps nothing and no call can go in circles. The last
//! hop is the plain call, which a node of any version answers.

mod questions;
mod relays;
mod search;

pub use questions::Question;
pub(crate) use relays::Relays;

use crate::{
    Backend,
    peers::{Peer, Peers},
};
use parking_lot::Mutex;
use prost::Message;
use questions::{Encoded, PATHS};
use quillmark_proto::{RelayReply, RelayRequest, admin_client::AdminClient};
use quillmark_tls::Identity;
use rustc_hash::FxHashMap;
use search::{MAX_RELAYS, Route, search};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};
use tonic::{Request, Status, client::Grpc, codegen::http::uri::PathAndQuery};

/// How long a relay route is used, before the direct way is tried again.
const DETOUR_TIME: Duration = Duration::from_secs(5);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a search that has found none.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
/// The largest answer, and what a relay may add to it.
const ANSWER_BYTES: usize = 4 << 20;
const ENVELOPE_BYTES: usize = 16;

/// Calls to other nodes. Each of these has its own connections, so one kind of work never waits behind another's answers.
pub struct NodeCalls<B> {
    backend: Arc<B>,
    peers: Arc<Peers>,
    without_route: WithoutRoute,
    relay_routes: Mutex<FxHashMap<u32, Arc<RelayRoute>>>,
}

/// What becomes of a call whose node answers no probe in time, on any route.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WithoutRoute {
    /// It fails.
    Fail,
    /// It is made all the same, since the node may only be slow. Its connection bears a longer silence too.
    Wait,
}

#[derive(Default)]
struct RelayRoute {
    /// What the last search found, and until when that counts.
    found: Mutex<Option<(Option<Route>, Instant)>>,
    /// How many searches have failed. It is held throughout one, so that calls share it.
    failures: tokio::sync::Mutex<usize>,
}

impl RelayRoute {
    fn recent(&self) -> Option<Option<Route>> {
        self.found.lock().clone().filter(|(_, until)| Instant::now() < *until).map(|it| it.0)
    }
}

impl<B: Backend> NodeCalls<B> {
    /// For the node that `backend` stands for. Nothing is connected until it is needed.
    pub fn new(backend: Arc<B>, tls: Option<&Identity>, without_route: WithoutRoute) -> Self {
        let named = backend.clone();
        let peers = Peers::new(tls, move || named.cluster());
        let peers = if without_route == WithoutRoute::Wait { peers.patient() } else { peers };
        NodeCalls { without_route, ..NodeCalls::sharing(backend, Arc::new(peers)) }
    }

    pub(crate) fn sharing(backend: Arc<B>, peers: Arc<Peers>) -> Self {
        NodeCalls {
            backend,
            peers,
            without_route: WithoutRoute::Fail,
            relay_routes: Mutex::default(),
        }
    }

    /// `None` unless `node` answers, within `time_limit` of when a route was found. It is asked at
    /// most once.
    pub async fn ask<Q: Question>(
        &self,
        node: u32,
        question: Q,
        time_limit: Duration,
    ) -> Option<Q::Answer> {
        let (first, route) = self.route_to(node).await?;
        let (path, message) = (Q::PATH.into(), question.encode_to_vec().into());
        let call = RelayRequest { ahead: route[1..].to_vec(), path, message };
        let reply = timeout(time_limit, send(&first, call)).await.ok().flatten();
        if reply.is_none() {
            self.forget(node, &route);
        }
        Q::Answer::decode(reply?.message?).ok()
    }

    /// Whether a call to `node` would be made.
    pub async fn reaches(&self, node: u32) -> bool {
        self.route_to(node).await.is_some()
    }

    /// The relays by which `node` was last reached. It never waits: a search that is due serves later calls.
    pub(crate) fn last_relays_to(self: &Arc<Self>, node: u32) -> Option<Relays> {
        let detour = self.relay_routes.lock().entry(node).or_default().clone();
        let last = detour.found.lock().clone();
        if detour.recent().is_none() && detour.failures.try_lock().is_ok() {
            let calls = self.clone();
            tokio::spawn(async move { calls.find_relay_route(node, &detour).await });
        }
        Some(Relays::along(&last?.0?))
    }

    /// The next node on a stream's way to `node`, and if that is a relay, those after it. A route is
    /// found unless one was `chosen`. The connection is new, so that a slow reader holds up nothing else.
    pub(crate) async fn next_hop(
        &self,
        node: u32,
        chosen: Option<Relays>,
    ) -> Option<(Arc<Peer>, Option<Relays>)> {
        let relays = match chosen {
            Some(relays) => relays,
            None => Relays::along(&self.route_to(node).await?.1),
        };
        let (relay, further) = relays.split_first().unzip();
        let next = relay.unwrap_or(node);
        Some((self.peers.connect(next, self.backend.client_address(next)?)?, further))
    }

    /// `Admin.Relay`.
    pub(crate) async fn relay(&self, call: RelayRequest) -> Result<RelayReply, Status> {
        if !(1..=MAX_RELAYS).contains(&call.ahead.len()) {
            return Err(Status::invalid_argument(format!("a route has 1 to {MAX_RELAYS} nodes")));
        }
        if !call.path.is_empty() && !PATHS.contains(&&*call.path) {
            return Err(Status::invalid_argument("that method is not relayed"));
        }
        self.pass_on(call).await.ok_or_else(|| Status::unavailable("the route is broken"))
    }

    async fn pass_on(&self, mut call: RelayRequest) -> Option<RelayReply> {
        let next = self.reach(call.ahead.remove(0)).await?;
        send(&next, call).await
    }

    async fn reach(&self, node: u32) -> Option<Arc<Peer>> {
        self.peers.reach(node, self.backend.client_address(node)?, Duration::MAX).await
    }

    /// With the connection to its first node.
    async fn route_to(&self, node: u32) -> Option<(Arc<Peer>, Route)> {
        let address = self.backend.client_address(node)?;
        // A probe would pass for a sign that others reach this node.
        if Some(node) == self.backend.id() {
            return Some((self.peers.find(node, address)?, vec![node]));
        }
        let detour = self.relay_routes.lock().entry(node).or_default().clone();
        if let Some(found) = self.enter(node, detour.recent().flatten()).await {
            return Some(found);
        }
        if let Some(peer) = self.reach(node).await {
            return Some((peer, vec![node]));
        }
        if let Some(found) = self.enter(node, self.find_relay_route(node, &detour).await).await {
            return Some(found);
        }
        match self.without_route {
            WithoutRoute::Fail => {}
            // A firewall may have forgotten the old connection.
            WithoutRoute::Wait => return Some((self.peers.connect(node, address)?, vec![node])),
        }
        None
    }

    async fn enter(&self, node: u32, route: Option<Route>) -> Option<(Arc<Peer>, Route)> {
        let route = route?;
        let first = self.reach(route[0]).await;
        if first.is_none() {
            self.forget(node, &route);
        }
        Some((first?, route))
    }

    fn forget(&self, node: u32, route: &Route) {
        if let Some(detour) = self.relay_routes.lock().get(&node) {
            detour.found.lock().take_if(|(known, _)| known.as_ref() == Some(route));
        }
    }

    async fn find_relay_route(&self, node: u32, detour: &RelayRoute) -> Option<Route> {
        let mut failures = detour.failures.lock().await;
        if let Some(found) = detour.recent() {
            return found;
        }
        // Each node begins with those after itself, and in a large cluster each failure brings on others.
        let (mut relays, own) = (self.backend.members(), self.backend.id());
        relays.retain(|&it| it != node && Some(it) != own);
        relays.sort_by_key(|&it| Some(it) < own);
        let tried = (*failures * MAX_RELAYS).checked_rem(relays.len())?;
        relays.rotate_left(tried);
        relays.truncate(MAX_RELAYS);
        let is_open = |ahead| async {
            self.pass_on(RelayRequest { ahead, ..<_>::default() }).await.is_some()
        };
        let route = timeout(SEARCH_TIMEOUT, search(node, relays, is_open)).await.ok().flatten();
        *failures += usize::from(route.is_none());
        let time = if route.is_some() { DETOUR_TIME } else { SEARCH_PAUSE };
        *detour.found.lock() = Some((route.clone(), Instant::now() + time));
        route
    }
}

/// Has `peer` relay a call, or answer it if no node lies ahead. `None` if a relay did not get it through.
async fn send(peer: &Peer, call: RelayRequest) -> Option<RelayReply> {
    if !call.ahead.is_empty() {
        let mut relay = AdminClient::new(peer.channel())
            .max_decoding_message_size(ANSWER_BYTES + ENVELOPE_BYTES);
        return Some(relay.relay(call).await.ok()?.into_inner());
    }
    if call.path.is_empty() {
        return Some(RelayReply::default());
    }
    let path = PathAndQuery::try_from(call.path).ok()?;
    let mut grpc = Grpc::new(peer.channel()).max_decoding_message_size(ANSWER_BYTES);
    grpc.ready().await.ok()?;
    let answer = grpc.unary(Request::new(call.message), path, Encoded).await;
    Some(RelayReply { message: answer.ok().map(tonic::Response::into_inner) })
}
