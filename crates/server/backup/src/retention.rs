//! What the cluster's map says of history and of restores, as its metadata group confirms it.

use crate::Reader;
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use quillmark_client::NodeConnection;
use quillmark_proto::{
    ChangeRequest, FollowRequest, GetRetentionRequest, InspectRequest, Node, Retention,
    change_request::Change, follow_request::Start,
};
use std::time::{Duration, Instant};
use tonic::{Code, Response, Status};

/// The next node is asked after this long, so that one which is cut off holds nothing up.
const HEAD_START: Duration = Duration::from_secs(2);
/// How long the others are awaited once a node has said that it does not know a call.
const FOR_NEWER_NODES: Duration = Duration::from_secs(5);

impl Reader {
    /// It has every edit that was acknowledged before this call. Nodes of 0.3.0 cannot confirm their maps,
    /// so if no other does, it goes by the newest map that most nodes show.
    pub async fn retention(&self) -> Result<Retention> {
        let confirmed =
            self.ask_any(async |it| it.admin().get_retention(GetRetentionRequest {}).await);
        if let Some(retention) = confirmed.await? {
            return Ok(retention);
        }
        let inspect = async |node: &Node| {
            let mut admin = self.client.node(node.id).await.ok()?.admin();
            let it = admin.inspect(InspectRequest {}).await.ok()?.into_inner();
            (it.map_version > 0).then_some((it.map_version, it.keep_history_seconds, node.id))
        };
        let map = self.client.map();
        let asked: FuturesUnordered<_> = map.nodes().iter().map(inspect).collect();
        let most = asked.filter_map(ready).take(map.nodes().len() / 2 + 1);
        let answers: Vec<_> = most.take_until(tokio::time::sleep(self.timeout)).collect().await;
        let (_, keep_history_seconds, node) =
            answers.into_iter().max().context("no node answered")?;
        let expired_through = self.expired_through(node).await;
        let expired_through = expired_through
            .with_context(|| format!("node {node} does not tell what has expired"))?;
        Ok(Retention { keep_history_seconds, expired_through, ..<_>::default() })
    }

    /// A node of 0.3.0 shows that time in only one way: it lets no feed begin before it. What a single
    /// account has lost to age ends a stream only after it has begun.
    async fn expired_through(&self, node: u32) -> Result<u64> {
        let mut changes = self.client.node(node).await?.changes();
        let (mut earliest, mut latest, mut time) = (0, i64::MAX as u64, 0);
        while earliest < latest {
            let (start, last_hash) = (Some(Start::After(time)), Some(0));
            let call = changes.follow(FollowRequest { start, last_hash, ..<_>::default() });
            match tokio::time::timeout(self.timeout, call).await? {
                Err(status) if status.code() == Code::OutOfRange => earliest = time + 1,
                Err(status) if status.code() != Code::ResourceExhausted => bail!(status),
                _ => latest = time,
            }
            time = earliest.midpoint(latest);
        }
        Ok(earliest)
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
        let recorded = self.ask_any(async |it| it.admin().change(request.clone()).await).await?;
        ensure!(recorded.is_some(), "no node takes changes");
        Ok(())
    }

    /// The first answer, or `None` if there is none and some node does not know the call.
    pub(crate) async fn ask_any<T>(
        &self,
        call: impl AsyncFn(NodeConnection) -> Result<Response<T>, Status>,
    ) -> Result<Option<T>> {
        let ask = async |node| {
            let connection = self.client.node(node).await.ok()?;
            let answer = tokio::time::timeout(self.timeout, call(connection)).await;
            Some(answer.unwrap_or_else(|_| Err(Status::unavailable("no answer came in time"))))
        };
        let began = Instant::now();
        loop {
            let map = self.client.map();
            let (mut nodes, mut asked) = (map.nodes().iter(), FuturesUnordered::new());
            let (mut failure, mut is_unknown) = (None, false);
            loop {
                let next = nodes.next();
                asked.extend(next.map(|it| ask(it.id)));
                let limit = match next {
                    Some(_) => HEAD_START,
                    None if is_unknown => FOR_NEWER_NODES,
                    None => Duration::MAX,
                };
                let answer = match tokio::time::timeout(limit, asked.next()).await {
                    Ok(Some(answer)) => answer,
                    _ if next.is_some() => continue,
                    _ => break,
                };
                match answer.map(|it| it.map_err(|status| (status.code(), status))) {
                    Some(Ok(answer)) => return Ok(Some(answer.into_inner())),
                    Some(Err((Code::Unimplemented, _))) => is_unknown = true,
                    Some(Err((
                        Code::PermissionDenied | Code::FailedPrecondition | Code::InvalidArgument,
                        status,
                    ))) => bail!("{}", status.message()),
                    Some(Err((_, status))) => failure = Some(status),
                    None => {}
                }
            }
            if is_unknown {
                return Ok(None);
            }
            ensure!(
                self.pause_to_retry(began).await,
                "the metadata group cannot be reached: {}. `quillmark status` says which nodes are missing",
                failure.as_ref().map_or("no node answered", Status::message)
            );
        }
    }
}
