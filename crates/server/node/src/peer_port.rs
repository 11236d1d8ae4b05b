//! Questions for a node whose client port no other node reaches. If clients still reach it, it goes on leading.
//!
//! A stream begins with the cluster's name. Then it carries a question and its answer at a time,
//! as `Admin.Relay` would.

use crate::{Node, feed::answer_peer, ledger_time, membership};
use parking_lot::Mutex;
use prost::Message;
use quillmark_gateway::Question;
use quillmark_model::NodeId;
use quillmark_proto::{FeedMessage, ReadMembershipRequest, RelayReply, RelayRequest};
use quillmark_transport::Bulk;
use rustc_hash::FxHashMap;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

/// How long the peer port is used, before the client port is tried again.
const DETOUR_TIME: Duration = Duration::from_secs(5);
/// For each kind of question, so that none waits behind another.
const STREAMS_PER_NODE: usize = 4;

#[derive(Default)]
pub(crate) struct PeerPortCalls(Mutex<FxHashMap<(NodeId, &'static str), Arc<PeerPortStream>>>);

struct PeerPortStream {
    until: Instant,
    places: Semaphore,
    idle: Mutex<Vec<Bulk>>,
}

/// Asks `other` on its client port, by any route, or else on its peer port.
pub(crate) async fn ask<Q: Question>(
    node: &Node,
    other: NodeId,
    question: Q,
    time_limit: Duration,
) -> Option<Q::Answer> {
    let (detours, key) = (&node.calls.detours.0, (other, Q::PATH));
    detours.lock().retain(|_, it| Instant::now() < it.until);
    let is_linked = node.view.load().is_some() && !node.has_lost(other);
    let known = detours.lock().get(&key).filter(|_| is_linked).cloned();
    let detour = match known {
        Some(detour) => detour,
        None if !is_linked || node.polls().reaches(other).await => {
            return node.polls().ask(other, question, time_limit).await;
        }
        None => {
            let (until, places) = (Instant::now() + DETOUR_TIME, Semaphore::new(STREAMS_PER_NODE));
            let new = Arc::new(PeerPortStream { until, places, idle: Mutex::default() });
            detours.lock().entry(key).or_insert(new).clone()
        }
    };
    timeout(time_limit, detour.ask(node, other, question)).await.ok()?
}

impl PeerPortStream {
    async fn ask<Q: Question>(&self, node: &Node, other: NodeId, question: Q) -> Option<Q::Answer> {
        let _place = self.places.acquire().await;
        let idle = self.idle.lock().pop();
        let mut stream = match idle {
            Some(stream) => stream,
            None => {
                let mut stream = node.transport.open_feed(other).await.ok()?;
                stream.feed(node.cluster_name().into()).await.ok()?;
                stream
            }
        };
        let (path, message) = (Q::PATH.into(), question.encode_to_vec().into());
        let call = RelayRequest { ahead: Vec::new(), path, message };
        stream.send(call.encode_to_vec().into()).await.ok()?;
        let answer = stream.receive().await.ok()?;
        self.idle.lock().push(stream);
        Q::Answer::decode(RelayReply::decode(answer).ok()?.message?).ok()
    }
}

/// Answers until the stream ends.
pub(crate) async fn serve(node: Arc<Node>, mut stream: Bulk) -> Option<Infallible> {
    stream.receive().await.ok().filter(|name| *name == node.cluster_name())?;
    loop {
        let call = RelayRequest::decode(stream.receive().await.ok()?).ok()?;
        let reply = RelayReply { message: answer(&node, call).await.map(Into::into) };
        stream.send(reply.encode_to_vec().into()).await.ok()?;
    }
}

async fn answer(node: &Arc<Node>, call: RelayRequest) -> Option<Vec<u8>> {
    match &*call.path {
        FeedMessage::PATH => {
            let question = FeedMessage::decode(call.message).ok()?;
            Some(answer_peer(node, question).await.ok()?.encode_to_vec())
        }
        ReadMembershipRequest::PATH => {
            let question = ReadMembershipRequest::decode(call.message).ok()?;
            ledger_time::reach(node, question.through).await.ok()?;
            Some(membership::read_here(node, question).await?.encode_to_vec())
        }
        _ => None,
    }
}
