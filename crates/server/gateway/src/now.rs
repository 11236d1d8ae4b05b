//! A time for a cut: every node is asked for the latest that it has heard of, and is then told the greatest.

use crate::{Backend, NodeCalls, monitoring::coalesce::Coalesced};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, join_all},
    stream::FuturesUnordered,
};
use quillmark_model::LEASE;
use quillmark_proto::{GetHorizonRequest, NodeHorizon, NowReply};
use std::{future::ready, sync::Arc, time::Duration};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep, sleep_until, timeout_at},
};
use tonic::Status;

const TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a node that must sync its log first.
const STORING_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a round waits for nodes that it can do without.
const GRACE: Duration = Duration::from_millis(300);
/// A round can fail in a sound cluster, on a slow first connection or a new map. Others follow for this long.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The time of a round, once no leader can date a write before it. The next round does not wait for that.
type Past = Shared<BoxFuture<'static, Option<NowReply>>>;

pub(crate) struct Timekeeper<B> {
    backend: Arc<B>,
    calls: Arc<NodeCalls<B>>,
    /// However many callers there are, one round is under way at a time.
    round: Coalesced<Result<Past, Status>>,
}

impl<B: Backend> Timekeeper<B> {
    pub(crate) fn new(backend: Arc<B>, calls: Arc<NodeCalls<B>>) -> Arc<Timekeeper<B>> {
        Arc::new(Timekeeper { backend, calls, round: Coalesced::new(|_| Duration::ZERO) })
    }

    /// `Changes.Now`.
    pub(crate) async fn now(self: &Arc<Self>) -> Result<NowReply, Status> {
        let this = self.clone();
        let round = self.round.get(Duration::ZERO, async move { this.find_time().await });
        round.await.ok_or_else(stopping)??.await.ok_or_else(stopping)
    }

    /// Has the cluster keep the changes with times beyond `after`, for a while.
    pub(crate) async fn hold(self: &Arc<Self>, after: u64) -> Result<(), Status> {
        let request = GetHorizonRequest { hold_after: Some(after), ..<_>::default() };
        let began = Instant::now();
        let is_taken = |answers: Vec<_>| ready(self.backend.confirms_hold(&answers));
        while !is_taken(self.ask(&self.backend.members(), request.clone(), is_taken).await).await {
            if began.elapsed() >= PATIENCE {
                return Err(Status::unavailable(
                    "most nodes of the metadata group have not taken the hold",
                ));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Has this node's ledger time stay at or above `time` for good.
    pub(crate) async fn pass(&self, time: u64) -> Result<(), Status> {
        self.backend.reach_time(time).await?;
        let is_stored = time == 0 || self.backend.store_time(time, STORING_TIMEOUT).await;
        is_stored.then_some(()).ok_or_else(|| Status::unavailable("this node cannot store a time"))
    }

    async fn find_time(self: &Arc<Self>) -> Result<Past, Status> {
        let (began, mut voters_of) = (Instant::now(), Vec::new());
        loop {
            let has_asked_for_voters = !voters_of.is_empty();
            match self.go_round(voters_of.clone()).await {
                Ok(now) => return Ok(now),
                Err(moving) => voters_of.extend(moving),
            }
            voters_of.sort_unstable();
            voters_of.dedup();
            if has_asked_for_voters || voters_of.is_empty() {
                if began.elapsed() >= PATIENCE {
                    return Err(Status::unavailable("a majority of some group has not answered"));
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// The error is that of [`Backend::now`].
    async fn go_round(self: &Arc<Self>, voters_of: Vec<u64>) -> Result<Past, Vec<u64>> {
        let (members, asking) =
            (self.backend.members(), GetHorizonRequest { voters_of, ..<_>::default() });
        let is_enough = |answers| async { self.judge(answers).await.is_ok() };
        let answers = self.ask(&members, asking, is_enough).await;
        let now = self.judge(answers.clone()).await?;

        // Every node is told, so that no leader takes the time to be ahead. It outlasts restarts once
        // as many have stored it as had to answer.
        let telling = GetHorizonRequest { heard: now.time, ..<_>::default() };
        let has_answered =
            |node: &u32| answers.iter().any(|it| it.disk.is_some_and(|it| it.node == *node));
        let (heard, silent): (Vec<_>, Vec<_>) = members.iter().copied().partition(has_answered);
        silent.into_iter().for_each(|node| drop(self.call(node, telling.clone())));
        let judge = |stored: Vec<NodeHorizon>| {
            let has_stored = |it: &&NodeHorizon| stored.iter().any(|other| other.disk == it.disk);
            self.judge(answers.iter().filter(has_stored).cloned().collect())
        };
        let stored = self.ask(&heard, telling, |stored| judge(stored).map(|it| it.is_ok())).await;
        let is_told = |node| stored.iter().any(|it| it.disk.is_some_and(|it| it.node == node));
        let untold = members.into_iter().filter(|&node| !is_told(node));
        let holders = untold.filter(|node| stored.iter().any(|it| it.leaseholders.contains(node)));
        let leased_until = Instant::now() + LEASE;
        let waits =
            join_all(holders.map(|node| self.clone().outwait(node, now.time, leased_until)));
        if stored.len() < answers.len() {
            judge(stored).await?;
        }
        Ok(tokio::spawn(waits).map(move |it| it.ok().and(Some(now))).boxed().shared())
    }

    /// Returns once `node` has heard of `time`, or its lease has ended.
    async fn outwait(self: Arc<Self>, node: u32, time: u64, leased_until: Instant) {
        let told = async {
            let telling = GetHorizonRequest { heard: time, only_time: true, ..<_>::default() };
            while !matches!(self.call(node, telling.clone()).await, Ok(Some(_))) {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = sleep_until(leased_until) => {}
            () = told => {}
        }
    }

    async fn judge(&self, answers: Vec<NodeHorizon>) -> Result<NowReply, Vec<u64>> {
        let backend = self.backend.clone();
        spawn_blocking(move || backend.now(&answers)).await.unwrap_or(Err(Vec::new()))
    }

    /// The answers of all `nodes`, or after [`GRACE`] of as many as are enough.
    async fn ask<F: Future<Output = bool>>(
        self: &Arc<Self>,
        nodes: &[u32],
        request: GetHorizonRequest,
        is_enough: impl Fn(Vec<NodeHorizon>) -> F,
    ) -> Vec<NodeHorizon> {
        let mut calls = FuturesUnordered::new();
        for &node in nodes {
            calls.push(self.call(node, request.clone()));
        }
        let (mut answers, end_of_grace) = (Vec::new(), Instant::now() + GRACE);
        while let Ok(Some(answer)) = timeout_at(end_of_grace, calls.next()).await {
            answers.extend(answer.ok().flatten());
        }
        while !calls.is_empty() && !is_enough(answers.clone()).await {
            answers.extend(calls.next().await.and_then(Result::ok).flatten());
        }
        answers
    }

    /// It goes on though nobody waits for it.
    fn call(
        self: &Arc<Self>,
        node: u32,
        request: GetHorizonRequest,
    ) -> JoinHandle<Option<NodeHorizon>> {
        let this = self.clone();
        tokio::spawn(async move {
            if Some(node) == this.backend.id() {
                this.pass(request.heard).await.ok()?;
                return spawn_blocking(move || this.backend.horizon(request)).await.ok()?;
            }
            let patience = if request.heard == 0 { TIMEOUT } else { STORING_TIMEOUT };
            this.calls.ask(node, request, patience).await
        })
    }
}

fn stopping() -> Status {
    Status::unavailable("the node is stopping")
}
