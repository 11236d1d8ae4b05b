//! The change feed, from whichever node answers.

use crate::Client;
use quillmark_proto::{CLUSTER_HEADER, ChangeBatch, FollowRequest, follow_request::Start};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

/// A node sends a batch every second.
const SILENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);

/// Every change at least once, and each account's in order. It reconnects by itself.
pub struct Feed {
    client: Client,
    /// With the last batch's cursor.
    request: FollowRequest,
    stream: Option<Streaming<ChangeBatch>>,
    is_over: bool,
}

/// Why a [`Feed`] has no next batch.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// Changes that it has yet to give may have expired.
    #[error("{0}")]
    TooOld(String),
    /// The cursor is another cluster's, or an operator has changed the ledger's past.
    #[error("{0}")]
    CursorVoid(String),
    /// The cursor or the hashes are malformed.
    #[error("{0}")]
    Invalid(String),
    /// No node of the cluster has answered within the timeout. The feed goes on if it is asked again.
    #[error("no node gives the feed: {0}")]
    Unavailable(String),
}

impl Client {
    /// Follows the feed. Nothing is sent before the first batch is asked for.
    pub fn follow(&self, request: FollowRequest) -> Feed {
        Feed { client: self.clone(), request, stream: None, is_over: false }
    }
}

impl Feed {
    /// The next batch, which may be empty, or `None` once the request's `through` has been reached.
    pub async fn next(&mut self) -> Result<Option<ChangeBatch>, FeedError> {
        if self.is_over {
            return Ok(None);
        }
        let batch = match self.receive().await {
            Ok(batch) => batch,
            Err(status) => self.reconnect(status).await?,
        };
        self.request.start = Some(Start::Cursor(batch.cursor.clone()));
        self.is_over = (1..=batch.watermark).contains(&self.request.through);
        Ok(Some(batch))
    }

    async fn receive(&mut self) -> Result<ChangeBatch, Status> {
        let stream = self.stream.as_mut().ok_or_else(|| Status::unavailable(""))?;
        let message = timeout(SILENCE, stream.message()).await.unwrap_or(Ok(None));
        let batch =
            message.and_then(|it| it.ok_or_else(|| Status::unavailable("the node fell silent")));
        batch.inspect_err(|_| self.stream = None)
    }

    /// Returns the first batch of a new stream.
    async fn reconnect(&mut self, mut failure: Status) -> Result<ChangeBatch, FeedError> {
        let (until, mut nodes) =
            (Instant::now() + self.client.options.timeout, self.client.addresses().into_iter());
        loop {
            let message = failure.message().to_owned();
            match failure.code() {
                _ if failure.metadata().contains_key(CLUSTER_HEADER) => {}
                Code::OutOfRange => return Err(FeedError::TooOld(message)),
                Code::FailedPrecondition => return Err(FeedError::CursorVoid(message)),
                Code::InvalidArgument => return Err(FeedError::Invalid(message)),
                _ => {}
            }
            if let Some(address) = nodes.next() {
                match self.open(&address).await {
                    Ok(batch) => return Ok(batch),
                    Err(status) => failure = status,
                }
            } else if Instant::now() < until {
                self.client.suspect_stale_map();
                sleep(PAUSE).await;
                nodes = self.client.addresses().into_iter();
            } else {
                return Err(FeedError::Unavailable(message));
            }
        }
    }

    async fn open(&mut self, address: &str) -> Result<ChangeBatch, Status> {
        let node =
            self.client.open(address).await.map_err(|it| Status::unavailable(it.to_string()))?;
        let opened = timeout(SILENCE, node.changes().follow(self.request.clone())).await;
        let opened =
            opened.map_err(|_| Status::unavailable(format!("{address} did not answer")))?;
        self.stream = Some(opened?.into_inner());
        self.receive().await
    }
}
