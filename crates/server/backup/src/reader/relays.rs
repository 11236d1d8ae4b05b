//! Reading from a node that this process cannot reach, by way of one that it can.
//!
//! A cut link is silent, like a slow node. So the direct call goes on while the relayed call is
//! tried.

use futures::future::{Either, select};
use parking_lot::Mutex;
use quillmark_client::{Client, Committed, Error, NodeConnection};
use quillmark_proto::{HOLDER_HEADER, Piece, ReadGroupsRequest, Request};
use std::{collections::BTreeMap, error::Error as _, pin::pin, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};
use tonic::{Code, Response, Status, Streaming};

/// How long the direct call has to itself, and how long if a relayed call to its node has lately
/// been quicker.
const HEAD_START: Duration = Duration::from_millis(500);
const SHORT_HEAD_START: Duration = Duration::from_millis(20);
const LATELY: Duration = Duration::from_secs(10);
/// How long a relay is given new calls after it was last of use. Then one that answers is sought again.
const RELAY_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Relays {
    /// By node, when a relayed call was last quicker.
    taken: Mutex<BTreeMap<u32, Instant>>,
    relay: tokio::sync::Mutex<Option<(NodeConnection, Instant)>>,
}

impl Relays {
    /// Runs a request that only reads. Its relayed call is given `patience`, even beyond the direct
    /// call's end.
    pub(crate) async fn read(
        &self,
        client: &Client,
        request: Request,
        patience: Duration,
    ) -> Result<Committed, Error> {
        let map = client.map();
        let leader = map.nodes_of(map.group_of(&request.account)).first().copied().unwrap_or(0);
        let direct = async { Committed::try_from(client.request(request.clone()).await) };
        let relayed = async {
            let reply = self.relay(client).await?.ledger().execute(request.clone()).await.ok()?;
            Committed::try_from(reply.into_inner()).ok().map(Ok)
        };
        let relayed = async { timeout(patience, relayed).await.ok()? };
        self.race(leader, direct, |it| matches!(it, Error::Unavailable | Error::Expired), relayed)
            .await
    }

    /// Starts `ReadGroups` at `node`.
    pub(crate) async fn read_groups(
        &self,
        client: &Client,
        node: u32,
        request: ReadGroupsRequest,
    ) -> Result<Response<Streaming<Piece>>, Status> {
        let direct = async {
            let connection = client.node(node).await.map_err(|error| {
                let mut status = Status::unavailable(error.to_string());
                status.set_source(Arc::new(error));
                status
            })?;
            connection.archive().read_groups(request.clone()).await
        };
        let relayed = async {
            let mut call = tonic::Request::new(request.clone());
            call.metadata_mut().insert(HOLDER_HEADER, node.into());
            match self.relay(client).await?.archive().relay_groups(call).await {
                // Any other refusal may be the relay's own, and says nothing of `node`.
                Err(status) if status.code() != Code::OutOfRange => None,
                answer => Some(answer),
            }
        };
        // A status that a node has sent has no source.
        self.race(node, direct, |status: &Status| status.source().is_some(), relayed).await
    }

    /// The outcome of `direct`, unless `relayed` has one sooner, or has one when `direct` never got
    /// there.
    pub(crate) async fn race<T, E>(
        &self,
        node: u32,
        direct: impl Future<Output = Result<T, E>>,
        is_unreached: fn(&E) -> bool,
        relayed: impl Future<Output = Option<Result<T, E>>>,
    ) -> Result<T, E> {
        let (mut direct, mut relayed) = (pin!(direct), Box::pin(relayed));
        let was_quicker = self.taken.lock().get(&node).is_some_and(|at| at.elapsed() < LATELY);
        let head_start = if was_quicker { SHORT_HEAD_START } else { HEAD_START };
        let outcome = match timeout(head_start, &mut direct).await {
            Ok(outcome) => outcome,
            Err(_) => match select(&mut direct, &mut relayed).await {
                Either::Left((outcome, _)) => outcome,
                Either::Right((None, direct)) => return direct.await,
                Either::Right((Some(outcome), _)) => {
                    self.taken.lock().insert(node, Instant::now());
                    if let Ok(Some((_, used))) = self.relay.try_lock().as_deref_mut() {
                        *used = Instant::now();
                    }
                    return outcome;
                }
            },
        };
        if outcome.as_ref().is_err_and(is_unreached) {
            relayed.await.unwrap_or(outcome)
        } else {
            outcome
        }
    }

    async fn relay(&self, client: &Client) -> Option<NodeConnection> {
        let mut relay = self.relay.lock().await;
        if relay.as_ref().is_none_or(|(_, used)| used.elapsed() > RELAY_TIME) {
            *relay = Some((client.any_node().await.ok()?, Instant::now()));
        }
        relay.as_ref().map(|(node, _)| node.clone())
    }
}
