//! Questions for a node whose client port no other node reaches. If clients still reach it, it goes on leading.
//!
//! A stream begins with the cluster's name. Then it carries a question and its answer at a time.

use super::{CALL_TIMEOUT, answer_peer};
use crate::Node;
use parking_lot::Mutex;
use prost::Message;
use quillmark_model::{NodeId, Versions};
use quillmark_proto::FeedMessage;
use quillmark_transport::Bulk;
use rustc_hash::FxHashMap;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

/// How long the peer port is used, before the client port is tried again.
const DETOUR_TIME: Duration = Duration::from_secs(5);
const STREAMS_PER_NODE: usize = 4;

#[derive(Default)]
pub(super) struct Detours(Mutex<FxHashMap<NodeId, Arc<Detour>>>);

struct Detour {
    until: Instant,
    places: Semaphore,
    idle: Mutex<Vec<Bulk>>,
}

/// Asks `other` on its client port, by any route, or else on its peer port.
pub(super) async fn ask(node: &Node, other: NodeId, question: FeedMessage) -> Option<FeedMessage> {
    let detours = &node.feed.detours.0;
    detours.lock().retain(|_, it| Instant::now() < it.until);
    let is_linked = node.view.load().as_ref().is_some_and(|view| {
        view.map().cluster_version() >= Versions::SECOND && !node.has_lost(other)
    });
    let known = detours.lock().get(&other).filter(|_| is_linked).cloned();
    let detour = match known {
        Some(detour) => detour,
        None if !is_linked || node.polls().reaches(other).await => {
            return node.polls().ask(other, question, CALL_TIMEOUT).await;
        }
        None => {
            let (until, places) = (Instant::now() + DETOUR_TIME, Semaphore::new(STREAMS_PER_NODE));
            let new = Arc::new(Detour { until, places, idle: Mutex::default() });
            detours.lock().entry(other).or_insert(new).clone()
        }
    };
    timeout(CALL_TIMEOUT, detour.ask(node, other, question)).await.ok()?
}

impl Detour {
    async fn ask(&self, node: &Node, other: NodeId, question: FeedMessage) -> Option<FeedMessage> {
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
        stream.send(question.encode_to_vec().into()).await.ok()?;
        let answer = stream.receive().await.ok()?;
        self.idle.lock().push(stream);
        FeedMessage::decode(answer).ok()
    }
}

/// Answers until the stream ends. A question that is refused ends it too.
pub(crate) async fn serve(node: Arc<Node>, mut stream: Bulk) -> Option<Infallible> {
    stream.receive().await.ok().filter(|name| *name == node.cluster_name())?;
    loop {
        let question = FeedMessage::decode(stream.receive().await.ok()?).ok()?;
        let answer = answer_peer(&node, question).await.ok()?;
        stream.send(answer.encode_to_vec().into()).await.ok()?;
    }
}
