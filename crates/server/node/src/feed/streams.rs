//! `Changes.Follow`: carries a stream's calls, and passes its batches on.

use super::{CALL_TIMEOUT, answers::answer, decode, encode};
use crate::{Node, beginning};
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_feed::{Answer, Batch, Call, Cursor, Refused, Stream, Token};
use quillmark_gateway::{ChangeBatches, Room};
use quillmark_proto::{ChangeBatch, FeedMessage, FollowRequest};
use quillmark_runtime::feed as runtime;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};
use tonic::Status;

/// A consumer is promised a batch every second.
const HEARTBEAT: Duration = Duration::from_millis(700);

struct Follower {
    node: Arc<Node>,
    /// That of the last batch.
    cursor: Cursor,
    through: u64,
    batches: mpsc::Sender<ChangeBatch>,
}

/// What a stale map shows as unfinished may be over, so that refuses a consumer only once the map is confirmed.
pub(crate) fn follow(
    node: &Arc<Node>,
    request: &FollowRequest,
    room: Room,
) -> Result<ChangeBatches, Status> {
    let Err(Refused::Restoring | Refused::Accepting(_)) = runtime::admit(&**node, request) else {
        return begin(node, request, room);
    };
    let (node, request) = (node.clone(), request.clone());
    let begun = async move { node.current_view().await.and_then(|_| begin(&node, &request, room)) };
    Ok(stream::once(begun).try_flatten().boxed())
}

fn begin(node: &Arc<Node>, request: &FollowRequest, room: Room) -> Result<ChangeBatches, Status> {
    let ((cursor, groups), feed) = (runtime::admit(&**node, request).map_err(status)?, &node.feed);
    let memory = room(Stream::memory_for(&groups)).ok_or_else(|| {
        Status::resource_exhausted("this node runs as many streams as it may: ask another")
    })?;
    let through = if request.through == 0 { u64::MAX } else { request.through };
    let (batches, mut taken) = mpsc::channel(1);
    let mut follower = Follower { node: node.clone(), cursor, through, batches };
    let task = feed.runtime.spawn(async move {
        let Cursor { hashes, watermark, .. } = follower.cursor.clone();
        follower.node.feed.streams.add(1);
        let outcome = follower.run(Stream::new(groups, hashes, (watermark, through))).await;
        follower.node.feed.streams.add(-1);
        drop(memory);
        outcome
    });
    let failure = stream::once(task).filter_map(async |outcome| match outcome {
        Ok(outcome) => outcome.err().map(Err),
        Err(_) => Some(Err(Status::unavailable("the node is stopping"))),
    });
    Ok(stream::poll_fn(move |cx| taken.poll_recv(cx)).map(Ok).chain(failure).boxed())
}

impl Follower {
    async fn run(&mut self, mut stream: Stream) -> Result<(), Status> {
        let (node, batches) = (self.node.clone(), self.batches.clone());
        let start = self.cursor.watermark;
        beginning::check(start, beginning::agreed_time(&node).await?)?;
        let (mut calls, mut next, mut sent_at) = (JoinSet::new(), None, Instant::now());
        loop {
            // A node that was away may know of a later beginning.
            beginning::check(start, beginning::time(&node))?;
            let is_owed = sent_at.elapsed() >= HEARTBEAT || self.cursor.watermark >= self.through;
            next = next
                .or_else(|| stream.next_batch(node.clock.now()))
                .or_else(|| is_owed.then(Batch::default));
            let (due, timer) = runtime::calls(&*node, &mut stream, &self.cursor).map_err(status)?;
            for call in due {
                calls.spawn(carry(node.clone(), call));
            }
            let heartbeat = next.is_none().then_some(sent_at + HEARTBEAT);
            let wake =
                timer.map(|at| node.clock.instant(at).into()).into_iter().chain(heartbeat).min();
            tokio::select! {
                biased;
                () = batches.closed() => return Ok(()),
                Ok(place) = batches.reserve(), if next.is_some() => {
                    place.send(self.finish(next.take().unwrap_or_default()));
                    sent_at = Instant::now();
                    if self.cursor.watermark >= self.through {
                        return Ok(());
                    }
                }
                Some(Ok((token, answer, envelope))) = calls.join_next() => {
                    if envelope.recoveries > self.cursor.recoveries {
                        return Err(status(Refused::Recovered));
                    }
                    stream.hear_of_map(envelope.map_version);
                    stream.hear(token, answer, node.clock.now()).map_err(status)?;
                }
                () = sleep_until(wake.unwrap_or(sent_at)), if wake.is_some() => {}
            }
        }
    }

    fn finish(&mut self, Batch { changes, watermark, .. }: Batch) -> ChangeBatch {
        self.node.feed.changes_sent.add(changes.len() as u64);
        self.cursor.watermark = self.cursor.watermark.max(watermark);
        ChangeBatch { changes, watermark: self.cursor.watermark, cursor: self.cursor.encode() }
    }
}

/// Also returns the message in which another node's answer came. This node's own disk may hang like any other.
async fn carry(node: Arc<Node>, Call { token, question }: Call) -> (Token, Answer, FeedMessage) {
    let asked = async {
        if token.node == node.settings.id {
            let answer = timeout(CALL_TIMEOUT, answer(&node, question)).await.ok()?;
            return Some((token, answer, FeedMessage::default()));
        }
        let message =
            crate::peer_port::ask(&node, token.node, encode(&question), CALL_TIMEOUT).await?;
        Some((token, decode(&message)?, message))
    };
    asked.await.unwrap_or((token, Answer::Again(0), FeedMessage::default()))
}

fn status(refused: Refused) -> Status {
    let status = match refused {
        Refused::Malformed | Refused::NoHashes | Refused::OtherHashes => Status::invalid_argument,
        Refused::OtherCluster | Refused::Recovered | Refused::Restoring | Refused::Accepting(_) => {
            Status::failed_precondition
        }
        Refused::Expired(_) => Status::out_of_range,
        Refused::NotReady | Refused::CutOff => Status::unavailable,
    };
    status(refused.to_string())
}
