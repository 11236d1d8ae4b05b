//! A time for a cut: every node is asked for the latest that it has heard of, and is then told the greatest.
//!
//! A node that does not answer may still lead. So `Now` also waits for the others to vouch that it can commit no earlier write.

use crate::{Backend, NodeCalls, monitoring::coalesce::Coalesced};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use quillmark_proto::{GetHorizonRequest, NodeHorizon, NowReply};
use quillmark_time::Purpose;
use std::{future::ready, sync::Arc, time::Duration};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep, timeout_at},
};
use tonic::Status;

const TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a node that must sync its log first.
const STORING_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a round waits for nodes that it can do without.
const GRACE: Duration = Duration::from_millis(300);
/// A round can fail in a sound cluster, on a slow first connection or a new map. Others follow for this long.
const RETRY_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long `Now` waits for the groups of a silent node to fail over.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// A time that a majority of every group has stored.
#[derive(Clone)]
struct Stored {
    now: NowReply,
    /// What the nodes that have stored it answered at first.
    answers: Arc<[NodeHorizon]>,
    /// All other nodes.
    silent: Vec<u32>,
}

/// Finds times for cuts.
pub struct TimestampService<B> {
    backend: Arc<B>,
    calls: Arc<NodeCalls<B>>,
    purpose: Purpose,
    /// However many callers there are, one round is under way at a time.
    round: Coalesced<Result<Stored, Status>>,
    /// The same for `Now`, whose wait holds up no such round.
    past: Coalesced<Result<NowReply, Status>>,
}

impl<B: Backend> TimestampService<B> {
    /// One that reaches the other nodes by these `calls`.
    pub fn new(
        backend: Arc<B>,
        calls: Arc<NodeCalls<B>>,
        purpose: Purpose,
    ) -> Arc<TimestampService<B>> {
        let (round, past) =
            (Coalesced::new(|_| Duration::ZERO), Coalesced::new(|_| Duration::ZERO));
        Arc::new(TimestampService { backend, calls, purpose, round, past })
    }

    /// `Changes.Now`. No write that is sent after it has returned gets that time, or an earlier one.
    pub async fn now(self: &Arc<Self>) -> Result<NowReply, Status> {
        let this = self.clone();
        let past = async move { this.await_vouchers(this.store_time().await?).await };
        self.past.get(Duration::ZERO, past).await.ok_or_else(stopping)?
    }

    /// The same without that promise, for a cut whose barriers will make the time final in each group.
    pub(crate) async fn time_for_cut(self: &Arc<Self>) -> Result<NowReply, Status> {
        Ok(self.store_time().await?.now)
    }

    /// Has the cluster keep the changes with times beyond `after`, for a while.
    pub(crate) async fn hold(self: &Arc<Self>, after: u64) -> Result<(), Status> {
        let request = GetHorizonRequest { hold_after: Some(after), ..<_>::default() };
        let began = Instant::now();
        let is_taken = |answers: Vec<_>| ready(self.backend.confirms_hold(&answers));
        while !is_taken(self.ask(&self.backend.members(), request.clone(), is_taken).await).await {
            if began.elapsed() >= RETRY_PERIOD {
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

    async fn store_time(self: &Arc<Self>) -> Result<Stored, Status> {
        let this = self.clone();
        let round = self.round.get(Duration::ZERO, async move { this.find_time().await });
        round.await.ok_or_else(stopping)?
    }

    async fn find_time(self: &Arc<Self>) -> Result<Stored, Status> {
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
                if began.elapsed() >= RETRY_PERIOD {
                    return Err(Status::unavailable("a majority of some group has not answered"));
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// The error is that of [`Backend::now`].
    async fn go_round(self: &Arc<Self>, voters_of: Vec<u64>) -> Result<Stored, Vec<u64>> {
        let (members, asking) =
            (self.backend.members(), GetHorizonRequest { voters_of, ..<_>::default() });
        let is_enough = |answers| async { self.judge(answers).await.is_ok() };
        let answers = self.ask(&members, asking, is_enough).await;
        let now = self.judge(answers.clone()).await?;

        // Every node is told, so that no leader takes the time to be ahead. It outlasts restarts once
        // as many have stored it as had to answer.
        let telling = GetHorizonRequest { heard: now.time, ..<_>::default() };
        let (heard, silent): (Vec<_>, Vec<_>) =
            members.iter().partition(|&&it| has_node(&answers, it));
        silent.into_iter().for_each(|node| drop(self.call(node, telling.clone())));
        let answers = self.narrow(&heard, &answers, telling).await?;
        let silent = members.into_iter().filter(|&it| !has_node(&answers, it)).collect();
        Ok(Stored { now, answers: answers.into(), silent })
    }

    /// Returns once the nodes that vouch for the time are a majority of every group.
    async fn await_vouchers(self: &Arc<Self>, stored: Stored) -> Result<NowReply, Status> {
        let (Stored { now, answers, silent }, began) = (stored, Instant::now());
        let nodes = Vec::from_iter(answers.iter().filter_map(|it| Some(it.disk?.node)));
        let asking = GetHorizonRequest { heard: now.time, silent, ..<_>::default() };
        while !asking.silent.is_empty()
            && self.narrow(&nodes, &answers, asking.clone()).await.is_err()
        {
            if began.elapsed() >= FAILOVER_TIMEOUT {
                return Err(Status::unavailable(
                    "a node is silent, and some of its groups have no other leader yet",
                ));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(now)
    }

    /// Those of the earlier `answers` whose `nodes` answer this `request` too, if they are still enough.
    async fn narrow(
        self: &Arc<Self>,
        nodes: &[u32],
        answers: &[NodeHorizon],
        request: GetHorizonRequest,
    ) -> Result<Vec<NodeHorizon>, Vec<u64>> {
        let narrowed = |again: Vec<NodeHorizon>| {
            let is_repeated = |it: &&NodeHorizon| again.iter().any(|other| other.disk == it.disk);
            Vec::from_iter(answers.iter().filter(is_repeated).cloned())
        };
        let is_enough = |again| self.judge(narrowed(again)).map(|it| it.is_ok());
        let left = narrowed(self.ask(nodes, request, is_enough).await);
        if left.len() < answers.len() {
            self.judge(left.clone()).await?;
        }
        Ok(left)
    }

    async fn judge(&self, answers: Vec<NodeHorizon>) -> Result<NowReply, Vec<u64>> {
        let (backend, purpose) = (self.backend.clone(), self.purpose);
        spawn_blocking(move || backend.now(&answers, purpose)).await.unwrap_or(Err(Vec::new()))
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
                return spawn_blocking(move || this.backend.latest_observed(request)).await.ok()?;
            }
            let time_limit = if request.heard == 0 { TIMEOUT } else { STORING_TIMEOUT };
            this.calls.ask(node, request, time_limit).await
        })
    }
}

fn has_node(answers: &[NodeHorizon], node: u32) -> bool {
    answers.iter().any(|it| it.disk.is_some_and(|it| it.node == node))
}

fn stopping() -> Status {
    Status::unavailable("the node is stopping")
}
