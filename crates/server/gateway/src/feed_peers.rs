//! How a stream of the feed reaches other nodes, if need be through third ones.

use crate::{Backend, Options, peers::Peers};
use parking_lot::Mutex;
use quillmark_proto::{FeedMessage, feed_message::Relayed};
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

/// A node's first report may have to read thousands of heads.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The most nodes that a question passes through.
const MAX_RELAYS: u32 = 2;
/// How long a relay that has worked is used, before the direct way is tried again.
const DETOUR_TIME: Duration = Duration::from_secs(5);

/// How a stream reaches other nodes. No forwarded request shares these connections, or waits behind their answers.
pub struct FeedPeers {
    peers: Peers,
    /// The members but this node, beginning after it.
    others: Box<dyn Fn() -> Vec<u32> + Send + Sync>,
    address_of: Box<dyn Fn(u32) -> Option<String> + Send + Sync>,
    detours: Mutex<FxHashMap<u32, Detour>>,
}

#[derive(Default, Clone, Copy)]
struct Detour {
    /// Chooses the relay. Each has its turn until it fails.
    turn: usize,
    until: Option<Instant>,
}

impl FeedPeers {
    pub(crate) fn new(backend: &Arc<impl Backend>, options: &Options) -> FeedPeers {
        let [named, listed, addressed] = [(); 3].map(|()| backend.clone());
        let others = move || {
            let (mut nodes, own) = (listed.members(), listed.id());
            nodes.retain(|&node| Some(node) != own);
            nodes.sort_by_key(|&node| Some(node) < own);
            nodes
        };
        FeedPeers {
            peers: Peers::new(options.tls.as_ref(), move || named.cluster()),
            others: Box::new(others),
            address_of: Box::new(move |node| addressed.client_address(node)),
            detours: Mutex::default(),
        }
    }

    /// `None` unless `node` answers in time.
    pub async fn ask(&self, node: u32, question: FeedMessage) -> Option<FeedMessage> {
        self.pass_on(Relayed { node, question: question.encoded, relays: MAX_RELAYS }).await
    }

    pub(crate) async fn pass_on(&self, relayed: Relayed) -> Option<FeedMessage> {
        let (node, relays) = (relayed.node, relayed.relays.min(MAX_RELAYS));
        (self.address_of)(node)?;
        let Detour { turn, until } = self.detours.lock().get(&node).copied().unwrap_or_default();
        let until = until.filter(|&it| relays > 0 && Instant::now() < it);
        if until.is_none() {
            let message = FeedMessage { encoded: relayed.question.clone(), ..<_>::default() };
            if let Some(answer) = self.call(node, message).await {
                return answer;
            }
        }
        let relayed = Some(Relayed { relays: relays.checked_sub(1)?, ..relayed });
        let mut others = (self.others)();
        others.retain(|&it| it != node);
        let relay = others[turn.checked_rem(others.len())?];
        let answer = self.call(relay, FeedMessage { relayed, ..<_>::default() }).await.flatten();
        let detour = match answer {
            Some(_) => Detour { turn, until: until.or(Some(Instant::now() + DETOUR_TIME)) },
            None => Detour { turn: turn + 1, until: None },
        };
        let mut detours = self.detours.lock();
        let known = detours.entry(node).or_default();
        if known.turn == turn {
            *known = detour;
        }
        answer
    }

    /// `None` if the node is out of reach. Otherwise its answer, if it gives one.
    async fn call(&self, node: u32, message: FeedMessage) -> Option<Option<FeedMessage>> {
        let peer = self.peers.reach(node, (self.address_of)(node)?, CALL_TIMEOUT).await?;
        let answer = timeout(CALL_TIMEOUT, peer.admin().ask_feed(message)).await;
        Some(answer.ok().and_then(Result::ok).map(tonic::Response::into_inner))
    }
}
