//! The change feed, from whichever node answers.

use crate::{Client, NodeConnection, patience::Patience};
use prost::Message;
use quillmark_proto::{CLUSTER_HEADER, ChangeBatch, FollowRequest, follow_request::Start};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

/// A node sends a batch every second.
const SILENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);
const SUPPLANTED: &str = "only another cluster answers at these addresses, as after a restore; \
                          reconcile, and begin again with a new client and no cursor";

/// Every change at least once, and each account's in order. It reconnects by itself.
pub struct Feed {
    client: Client,
    /// With the last batch's cursor.
    request: FollowRequest,
    stream: Option<Streaming<ChangeBatch>>,
    is_over: bool,
    watermark: Option<u64>,
    /// That of the last stream.
    address: String,
    /// It lasts until the watermark rises, since a node that cannot get on still sends some batches.
    search: Option<Search>,
    patience: Patience,
}

/// For a node that gives the feed. It goes round all of them.
struct Search {
    until: Instant,
    untried: Vec<String>,
    /// Whether a node of this cluster has been met in this round, and whether one of another has.
    has_met_member: bool,
    has_met_stranger: bool,
}

/// Why a [`Feed`] has no next batch.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// Changes that it has yet to give may have expired.
    #[error("{0}")]
    TooOld(String),
    /// The cursor is another cluster's, or an operator has changed the ledger's past.
    /// It also comes when only another cluster answers, which takes a new client.
    #[error("{0}")]
    CursorVoid(String),
    /// The cursor or the hashes are malformed.
    #[error("{0}")]
    Invalid(String),
    /// The certificate is refused.
    #[error("{0}")]
    Denied(String),
    /// No node of the cluster has got on within the timeout. The feed goes on if it is asked again.
    #[error("no node gives the feed: {0}")]
    Unavailable(String),
}

impl Client {
    /// Follows the feed. Nothing is sent before the first batch is asked for.
    pub fn follow(&self, request: FollowRequest) -> Feed {
        Feed {
            client: self.clone(),
            request,
            stream: None,
            is_over: false,
            watermark: None,
            address: String::new(),
            search: None,
            patience: Patience::default(),
        }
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
        if self.watermark.replace(batch.watermark) < Some(batch.watermark) {
            self.search = None;
        }
        Ok(Some(batch))
    }

    async fn receive(&mut self) -> Result<ChangeBatch, Status> {
        let stream = self.stream.as_mut().ok_or_else(|| Status::unavailable(""))?;
        self.patience.end_wait();
        self.patience.note_waiting(0, Instant::now());
        let limit = self.patience.for_probe(SILENCE);
        let message = timeout(limit, stream.message()).await.unwrap_or_else(|_| {
            self.patience.back_off(limit, Instant::now());
            Ok(None)
        });
        if let Ok(Some(batch)) = &message {
            self.patience.note_replies(|| batch.encoded_len(), Instant::now());
        }
        let batch =
            message.and_then(|it| it.ok_or_else(|| Status::unavailable("the node fell silent")));
        batch.inspect_err(|_| self.stream = None)
    }

    /// Returns the first batch of a new stream.
    async fn reconnect(&mut self, mut failure: Status) -> Result<ChangeBatch, FeedError> {
        let mut search = (self.search.take())
            .unwrap_or_else(|| self.round(Instant::now() + self.client.options.timeout));
        loop {
            let message = failure.message().to_owned();
            match failure.code() {
                _ if is_from_stranger(&failure) => search.has_met_stranger = true,
                Code::OutOfRange => return Err(FeedError::TooOld(message)),
                Code::FailedPrecondition => return Err(FeedError::CursorVoid(message)),
                Code::InvalidArgument => return Err(FeedError::Invalid(message)),
                Code::PermissionDenied => return Err(FeedError::Denied(message)),
                _ => {}
            }
            if let Some(address) = search.untried.pop() {
                failure = match self.client.open(&address).await {
                    Ok(node) => match self.open(&node, &address).await {
                        Ok(batch) => {
                            self.search = Some(Search { has_met_member: true, ..search });
                            self.address = address;
                            return Ok(batch);
                        }
                        Err(status) => {
                            search.has_met_member |= !is_from_stranger(&status);
                            status
                        }
                    },
                    Err(error) => Status::unavailable(error.to_string()),
                };
            } else if search.has_met_stranger && !search.has_met_member {
                return Err(FeedError::CursorVoid(SUPPLANTED.into()));
            } else if Instant::now() < search.until {
                self.client.suspect_stale_map();
                sleep(PAUSE).await;
                search = self.round(search.until);
                failure = Status::unavailable(message);
            } else {
                self.client.suspect_stale_map();
                return Err(FeedError::Unavailable(message));
            }
        }
    }

    /// The node that was left is tried last.
    fn round(&self, until: Instant) -> Search {
        let mut untried = Vec::new();
        for address in self.client.addresses() {
            if !untried.contains(&address) {
                untried.push(address);
            }
        }
        untried.reverse();
        untried.sort_by_key(|it| *it != self.address);
        Search { until, untried, has_met_member: false, has_met_stranger: false }
    }

    async fn open(&mut self, node: &NodeConnection, address: &str) -> Result<ChangeBatch, Status> {
        let opened = timeout(SILENCE, node.changes().follow(self.request.clone())).await;
        let opened =
            opened.map_err(|_| Status::unavailable(format!("{address} did not answer")))?;
        self.stream = Some(opened?.into_inner());
        self.receive().await
    }
}

fn is_from_stranger(status: &Status) -> bool {
    status.metadata().contains_key(CLUSTER_HEADER)
}
