//! A time for a cut: every node is asked for the latest that it has heard of, and is then told the greatest.

use crate::{Backend, monitoring::coalesce::Coalesced, peers::Peers};
use futures::future::join_all;
use quillmark_proto::{GetHorizonRequest, NodeHorizon, NowReply};
use std::{sync::Arc, time::Duration};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use tonic::Status;

const TIMEOUT: Duration = Duration::from_secs(2);
/// A round can fail in a sound cluster, on a slow first connection or a new map. Others follow for this long.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Timekeeper<B> {
    backend: Arc<B>,
    peers: Arc<Peers>,
    /// However many callers there are, one round is under way at a time.
    round: Coalesced<Result<NowReply, Status>>,
}

impl<B: Backend> Timekeeper<B> {
    pub(crate) fn new(backend: Arc<B>, peers: Arc<Peers>) -> Arc<Timekeeper<B>> {
        Arc::new(Timekeeper { backend, peers, round: Coalesced::new(|_| Duration::ZERO) })
    }

    /// `Changes.Now`.
    pub(crate) async fn now(self: &Arc<Self>) -> Result<NowReply, Status> {
        let this = self.clone();
        let round = self.round.get(Duration::ZERO, async move { this.find_time().await });
        round.await.ok_or_else(stopping)?
    }

    /// Has the cluster keep the changes with times beyond `after`, for a while.
    pub(crate) async fn hold(&self, after: u64) -> Result<(), Status> {
        let request = GetHorizonRequest { heard: 0, hold_after: Some(after) };
        let began = Instant::now();
        while !self.backend.confirms_hold(&self.ask(self.backend.members(), request).await) {
            if began.elapsed() >= PATIENCE {
                return Err(Status::unavailable(
                    "most nodes of the metadata group have not taken the hold",
                ));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn find_time(&self) -> Result<NowReply, Status> {
        let began = Instant::now();
        loop {
            match self.go_round().await {
                Err(_) if began.elapsed() < PATIENCE => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    async fn go_round(&self) -> Result<NowReply, Status> {
        let answers = self.ask(self.backend.members(), GetHorizonRequest::default()).await;
        let nodes = answers.iter().filter_map(|it| Some(it.disk?.node)).collect();
        let backend = self.backend.clone();
        let now = spawn_blocking(move || backend.now(&answers)).await.map_err(|_| stopping())??;
        // So that no leader takes the time to be ahead of its own.
        self.ask(nodes, GetHorizonRequest { heard: now.time, hold_after: None }).await;
        Ok(now)
    }

    async fn ask(&self, nodes: Vec<u32>, request: GetHorizonRequest) -> Vec<NodeHorizon> {
        let ask = |node| async move {
            if Some(node) == self.backend.id() {
                let backend = self.backend.clone();
                return spawn_blocking(move || backend.horizon(request)).await.ok()?;
            }
            let peer = self.peers.reach(node, self.backend.client_address(node)?, TIMEOUT).await?;
            Some(timeout(TIMEOUT, peer.admin().get_horizon(request)).await.ok()?.ok()?.into_inner())
        };
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}

fn stopping() -> Status {
    Status::unavailable("the node is stopping")
}
