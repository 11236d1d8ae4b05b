//! What the cluster's map says of history and of restores, as its metadata group confirms it.

use crate::Reader;
use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_client::NodeConnection;
use quillmark_proto::{ChangeRequest, GetRetentionRequest, Retention, change_request::Change};
use std::time::{Duration, Instant};
use tonic::{Code, Response, Status};

/// The next node is asked after this long, so that one which is cut off holds nothing up.
const HEAD_START: Duration = Duration::from_secs(2);

impl Reader {
    /// It has every edit that was acknowledged before this call.
    pub async fn retention(&self) -> Result<Retention> {
        self.ask_any(async |it| it.admin().get_retention(GetRetentionRequest {}).await).await
    }

    /// Has the map say that a restore is unfinished, unless that has changed since `edits` were counted.
    /// Returns the count that this makes.
    pub(crate) async fn begin_restore(&self, edits: u32, resendable_until: u64) -> Result<u32> {
        self.record(Change::BeginRestore(edits), resendable_until).await?;
        self.expect_restore_edits(edits | 1);
        Ok(edits | 1)
    }

    pub(crate) async fn end_restore(&self, restore_edits: u32, saved: Retention) -> Result<()> {
        self.record(Change::EndRestore(Retention { restore_edits, ..saved }), 0).await
    }

    /// From now on, a cut fails unless the nodes count so many. With an odd count it may be of an unfinished restore.
    pub(crate) fn expect_restore_edits(&self, edits: u32) {
        *self.restore_edits.lock() = Some(edits);
    }

    pub(crate) fn is_restoring(&self) -> bool {
        self.restore_edits.lock().is_some_and(|edits| edits % 2 == 1)
    }

    /// Takes the count that came with one group of a cut.
    pub(crate) fn check_restore_edits(&self, edits: u32) -> Result<()> {
        ensure!(
            *self.restore_edits.lock().get_or_insert(edits) == edits,
            "the cluster is not as it was when this began: a restore may be filling it, or has done so. Begin anew"
        );
        Ok(())
    }

    /// The change must do no harm if it is made twice.
    async fn record(&self, change: Change, resendable_until_unix_micros: u64) -> Result<()> {
        let id = rand::random::<[u8; 16]>().to_vec().into();
        let request = ChangeRequest {
            change: Some(change),
            id,
            resendable_until_unix_micros,
            ..<_>::default()
        };
        self.ask_any(async |it| it.admin().change(request.clone()).await).await.map(drop)
    }

    /// The first answer.
    pub(crate) async fn ask_any<T>(
        &self,
        call: impl AsyncFn(NodeConnection) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        let ask = async |node| {
            let connection = self.client.node(node).await.ok()?;
            let answer = tokio::time::timeout(self.timeout, call(connection)).await;
            Some(answer.unwrap_or_else(|_| Err(Status::unavailable("no answer came in time"))))
        };
        let began = Instant::now();
        loop {
            let map = self.client.map();
            let (mut nodes, mut asked) = (map.nodes().iter(), FuturesUnordered::new());
            let mut failure = None;
            loop {
                let next = nodes.next();
                asked.extend(next.map(|it| ask(it.id)));
                let limit = if next.is_some() { HEAD_START } else { Duration::MAX };
                let answer = match tokio::time::timeout(limit, asked.next()).await {
                    Ok(Some(answer)) => answer,
                    _ if next.is_some() => continue,
                    _ => break,
                };
                match answer.map(|it| it.map_err(|status| (status.code(), status))) {
                    Some(Ok(answer)) => return Ok(answer.into_inner()),
                    Some(Err((Code::Unimplemented, _))) => {
                        bail!(
                            "a node runs an earlier release than this command; upgrade every node first"
                        )
                    }
                    Some(Err((
                        Code::PermissionDenied | Code::FailedPrecondition | Code::InvalidArgument,
                        status,
                    ))) => bail!("{}", status.message()),
                    Some(Err((_, status))) => failure = Some(status),
                    None => {}
                }
            }
            ensure!(
                self.pause_to_retry(began).await,
                "the metadata group cannot be reached: {}. `quillmark status` says which nodes are missing",
                failure.as_ref().map_or("no node answered", Status::message)
            );
        }
    }
}
