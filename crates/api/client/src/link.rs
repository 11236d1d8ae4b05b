//! The task behind one `Pipeline` stream.

use crate::{
    NodeConnection, Options, relay,
    seeds::Seeds,
    wire::{Batch, Tagged},
};
use futures::{Stream, StreamExt, stream};
use quillmark_proto::{
    CLUSTER_HEADER, GetStatusRequest, REFUSAL_TRAILER, RELAY_HEADER, ReplyBatch,
};
use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot},
    time,
};
use tonic::{Code, Status};

/// How long a node may take to answer a probe, on a fast link. After that a new connection is made,
/// since the old one may sit out a long retransmission timer after a partition has healed.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(1);
/// The same for opening a stream, which a crowded link holds up too.
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);
/// Batches stop growing here. A node answers none of one before it has all, and meanwhile seems silent.
pub(crate) const FULL_BATCH_BYTES: usize = 32 << 10;

/// How long requests to busy groups wait for company. Each packet costs both ends a wake-up.
const GATHERING: Duration = Duration::from_millis(1);

/// What a link tells its driver. `Closed` is the last.
pub(crate) enum Event {
    /// The node opened the stream, or answered a probe.
    Alive,
    Replies(ReplyBatch),
    Closed(Closure),
}

/// How a link ended.
pub(crate) enum Closure {
    /// No request left this process, or the node refused the stream unread, for now.
    Unreachable,
    /// The node had no room for the stream, and refused it unread. It may still take requests by way of others.
    Busy { takes_relays: bool },
    /// A node of another cluster refused the stream unread.
    Stranger,
    /// The node refused the stream, and so ran nothing.
    Denied(String),
    /// Any request may have arrived.
    Broken,
    /// The same, and it ended because nothing came in this time after a probe.
    Unanswered(Duration),
}

impl From<Status> for Closure {
    fn from(_: Status) -> Closure {
        Closure::Broken
    }
}

impl From<time::error::Elapsed> for Closure {
    fn from(_: time::error::Elapsed) -> Closure {
        Closure::Broken
    }
}

/// The driver's end of a link. Dropping it ends the task.
pub(crate) struct Link {
    pub(crate) address: String,
    requests: mpsc::Sender<Tagged>,
    relays: mpsc::Sender<Tagged>,
    probes: mpsc::Sender<Duration>,
}

impl Link {
    pub(crate) fn open(
        node: u32,
        address: String,
        cluster: String,
        options: Arc<Options>,
        events: mpsc::Sender<(u32, Event)>,
    ) -> Link {
        let (requests, queued) = mpsc::channel(options.max_in_flight);
        // Short, since a copy that waits here is in doubt, and no node can tell it BUSY.
        let (relays, to_relay) = mpsc::channel(relay::AT_ONCE);
        let (probes, wanted) = mpsc::channel(1);
        let link = Link { address: address.clone(), requests, relays, probes };
        tokio::spawn(async move {
            let reporter = Reporter { node, events };
            let Err(closure) =
                run(&address, &cluster, &options, queued, to_relay, wanted, &reporter).await;
            reporter.report(Event::Closed(closure)).await;
        });
        link
    }

    /// Whether the request was queued.
    pub(crate) fn send(&self, request: Tagged, is_relayed: bool) -> bool {
        let queue = if is_relayed { &self.relays } else { &self.requests };
        queue.try_send(request).is_ok()
    }

    /// Leads to `Alive`, to `Replies` or to `Closed`.
    pub(crate) fn probe(&self, limit: Duration) {
        let _ = self.probes.try_send(limit);
    }
}

struct Reporter {
    node: u32,
    events: mpsc::Sender<(u32, Event)>,
}

impl Reporter {
    async fn report(&self, event: Event) {
        // If the driver is gone, so is its `Link`, and this task is about to end.
        let _ = self.events.send((self.node, event)).await;
    }
}

async fn run(
    address: &str,
    cluster: &str,
    options: &Options,
    queued: mpsc::Receiver<Tagged>,
    to_relay: mpsc::Receiver<Tagged>,
    mut probes: mpsc::Receiver<Duration>,
    reporter: &Reporter,
) -> Result<std::convert::Infallible, Closure> {
    let node = NodeConnection::open(address, options.tls.as_ref()).await;
    let node = node.map_err(|_| Closure::Unreachable)?.only_in(cluster);
    let node = if Seeds::is_seed(reporter.node) { node } else { node.only_to(reporter.node) };
    // Until the node has sent its headers, a proxy may repeat the stream with all that is on it.
    let (release, released) = oneshot::channel();
    let requests = stream::once(released).flat_map(stream::iter).flat_map(batches);
    let opened = time::timeout(OPENING_TIMEOUT, node.pipeline(requests)).await?;
    let mut replies = opened.map_err(refused)?;
    _ = release.send(queued);
    reporter.report(Event::Alive).await;

    let has_replied = AtomicBool::new(false);
    let pass_on = |batch| {
        has_replied.store(true, Relaxed);
        reporter.report(Event::Replies(batch))
    };
    let read = async {
        while let Some(batch) = replies.message().await? {
            pass_on(batch).await;
        }
        Err(Closure::Broken)
    };
    let probe = async {
        while let Some(limit) = probes.recv().await {
            has_replied.store(false, Relaxed);
            let mut cluster = node.cluster();
            let answer = time::timeout(limit, cluster.get_status(GetStatusRequest::default()));
            match answer.await {
                // It is behind other bytes, and those are moving.
                Err(_) if has_replied.load(Relaxed) => {}
                Err(_) => return Err(Closure::Unanswered(limit)),
                // Ending the stream would leave the writes that a busy node has started in doubt.
                Ok(Err(status)) if !is_busy(&status) => return Err(status.into()),
                _ => reporter.report(Event::Alive).await,
            }
        }
        Err(Closure::Broken)
    };
    let report = |reply| pass_on(ReplyBatch { replies: vec![reply], windows: Vec::new() });
    tokio::select! {
        () = relay::replies(&node, to_relay).for_each(report) => Err(Closure::Broken),
        ended = read => ended,
        ended = probe => ended,
    }
}

fn refused(status: Status) -> Closure {
    match status.code() {
        Code::PermissionDenied | Code::Unauthenticated => Closure::Denied(status.message().into()),
        _ if status.metadata().contains_key(CLUSTER_HEADER) => Closure::Stranger,
        _ if is_busy(&status) => {
            Closure::Busy { takes_relays: status.metadata().contains_key(RELAY_HEADER) }
        }
        _ if status.metadata().contains_key(REFUSAL_TRAILER) => Closure::Unreachable,
        _ => Closure::Broken,
    }
}

fn is_busy(status: &Status) -> bool {
    status.metadata().get(REFUSAL_TRAILER).is_some_and(|it| it == "BUSY")
}

/// Each batch is whatever is queued when the connection is ready for more. Only if none of its
/// requests is in a hurry does it wait to grow.
fn batches(queued: mpsc::Receiver<Tagged>) -> impl Stream<Item = Batch> {
    stream::unfold(queued, move |mut queued| async move {
        let mut next = Some(queued.recv().await?);
        let (mut requests, mut bytes, mut may_wait) = (Vec::new(), 0, true);
        let mut gathered = pin!(async { time::sleep(GATHERING).await });
        while let Some(request) = next {
            bytes += request.length_in_batch();
            may_wait &= request.is_unhurried;
            requests.push(request);
            if bytes >= FULL_BATCH_BYTES {
                break;
            }
            next = queued.try_recv().ok();
            if next.is_none() && may_wait {
                next = tokio::select! {
                    request = queued.recv() => request,
                    () = &mut gathered => None,
                };
            }
        }
        Some((Batch(requests), queued))
    })
}
