//! Finds out how the whole cluster is doing, for the probes, the metrics and the status page.
//!
//! Nothing happens unless somebody asks. A node passes the question to the lowest-numbered node that
//! answers, so that watching every node costs one survey, and not one for each. That node may be the one
//! with the fault, so bad news is checked with two more. A survey counts a group as sound only on its
//! members' word, so the best of several is the truest.

use crate::{Backend, NodeCalls, monitoring::coalesce::Coalesced};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use quillmark_health::{Survey, Verdict};
use quillmark_model::Condition;
use quillmark_proto::{Census, ClusterHealth, GetCensusRequest, GetHealthRequest};
use quillmark_telemetry::{Series, Telemetry};
use std::{sync::Arc, time::Duration};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

/// A census takes at most a tenth of one core, however often it is asked for.
const CENSUS_REST_FACTOR: u32 = 9;
const MAX_CENSUS_REST: Duration = Duration::from_secs(1);
const SURVEY_REST: Duration = Duration::from_millis(100);
const CENSUS_TIMEOUT: Duration = Duration::from_secs(3);
/// Allows for a survey that is under way, and then a fresh one, each of four slow looks. A node
/// that hangs is given up on sooner, when it fails to answer a ping.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(25);
/// How many nodes are tried before this one surveys for itself.
const MAX_DELEGATES: usize = 3;
const MAX_AGE_FOR_METRICS: Duration = Duration::from_secs(10);
/// After this a scrape makes do with the last survey, if that is recent.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long surveys then go on unasked. It is longer than any usual time between two scrapes.
const NEXT_SCRAPE_WITHIN: Duration = Duration::from_secs(150);

pub(crate) struct Surveyor<B> {
    backend: Arc<B>,
    pub(super) calls: Arc<NodeCalls<B>>,
    telemetry: Arc<Telemetry>,
    /// With the nodes that it took to be stopping. Those with none are the probes', and wait for no other.
    census: Coalesced<Option<(Vec<u32>, Census)>>,
    census_for_stopping: Coalesced<Option<(Vec<u32>, Census)>>,
    survey: Coalesced<Option<ClusterHealth>>,
    delegated: Coalesced<Option<ClusterHealth>>,
    exported_at: Mutex<Instant>,
    /// When a scrape last gave up waiting, for as long as surveys go on for the next one.
    late_scrape: Mutex<Option<Instant>>,
}

impl<B: Backend> Surveyor<B> {
    pub(crate) fn new(
        backend: Arc<B>,
        calls: Arc<NodeCalls<B>>,
        telemetry: Arc<Telemetry>,
    ) -> Arc<Surveyor<B>> {
        let rest = |took: Duration| (took * CENSUS_REST_FACTOR).min(MAX_CENSUS_REST);
        Arc::new(Surveyor {
            backend,
            calls,
            telemetry,
            census: Coalesced::new(rest),
            census_for_stopping: Coalesced::new(rest),
            survey: Coalesced::new(|_| SURVEY_REST),
            delegated: Coalesced::new(|_| Duration::ZERO),
            exported_at: Mutex::new(Instant::now()),
            late_scrape: Mutex::default(),
        })
    }

    /// This node's replicas. Callers that ask about different nodes `stopping` take turns.
    pub(crate) async fn census(&self, stopping: &[u32], mut max_age: Duration) -> Option<Census> {
        let shared = if stopping.is_empty() { &self.census } else { &self.census_for_stopping };
        loop {
            let (backend, telemetry) = (self.backend.clone(), self.telemetry.clone());
            let asked = stopping.to_vec();
            let take = move || {
                let census = backend.census(&asked);
                if asked.is_empty() {
                    export_census(&telemetry, &census);
                }
                (asked, census)
            };
            let (asked, census) =
                shared.get(max_age, async { spawn_blocking(take).await.ok() }).await??;
            if asked == stopping {
                return Some(census);
            }
            max_age = Duration::ZERO;
        }
    }

    /// The cluster's health, by whichever node surveys for all. `None` until this one has a map.
    pub(crate) async fn health(self: &Arc<Self>, max_age: Duration) -> Option<ClusterHealth> {
        let this = self.clone();
        // The two ages add up.
        let ask = async move {
            if this.exported_at.lock().elapsed() > MAX_AGE_FOR_METRICS / 2 {
                for (name, ..) in gauges(&ClusterHealth::default()) {
                    this.telemetry.remove(name);
                }
            }
            let health = this.delegate(max_age / 2).await?;
            let info = Series::labelled("cluster_info", "cluster_id", &this.backend.cluster());
            this.telemetry.gauge_with(
                info,
                "Always 1. Its label tells one cluster's nodes from another's",
                || 1,
            );
            for (name, help, value) in gauges(&health) {
                this.telemetry.gauge_with(name, help, move || value);
            }
            *this.exported_at.lock() = Instant::now();
            Some(health)
        };
        self.delegated.get(max_age / 2, ask).await?
    }

    /// Brings the metrics up to date. If a scrape cannot wait for that, they are kept so for the next.
    pub(crate) async fn refresh_metrics(self: &Arc<Self>) {
        let refresh = join(self.health(MAX_AGE_FOR_METRICS), self.census(&[], MAX_AGE_FOR_METRICS));
        if timeout(SCRAPE_TIMEOUT, refresh).await.is_err()
            && self.late_scrape.lock().replace(Instant::now()).is_none()
        {
            tokio::spawn(self.clone().keep_surveying());
        }
    }

    async fn keep_surveying(self: Arc<Self>) {
        while self.late_scrape.lock().take_if(|at| at.elapsed() > NEXT_SCRAPE_WITHIN).is_none() {
            self.health(SCRAPE_TIMEOUT).await;
            sleep(SCRAPE_TIMEOUT).await;
        }
    }

    /// The cluster's health, by this node's own survey.
    pub(crate) async fn survey(self: &Arc<Self>, max_age: Duration) -> Option<ClusterHealth> {
        let this = self.clone();
        self.survey.get(max_age, async move { this.ask_everyone().await }).await?
    }

    async fn delegate(self: &Arc<Self>, max_age: Duration) -> Option<ClusterHealth> {
        let (own, members) = (self.backend.status(&[]).id, self.backend.members());
        let request = GetHealthRequest { max_age_micros: max_age.as_micros() as u64 };
        let opinion_of = |node| async move {
            match node == own {
                true => self.survey(max_age).await,
                false => self.calls.ask(node, request, SURVEY_TIMEOUT).await,
            }
        };
        let is_delegate = members.iter().take(MAX_DELEGATES).any(|&node| node == own);
        let (mut delegates, mut opinions) = (members.into_iter().take(MAX_DELEGATES), Vec::new());
        while opinions.is_empty()
            && let Some(node) = delegates.next()
        {
            opinions.extend(opinion_of(node).await);
        }
        if opinions.iter().all(|it| Verdict::of(it) != Verdict::Healthy) {
            opinions.extend(join_all(delegates.map(opinion_of)).await.into_iter().flatten());
            if !is_delegate && opinions.iter().all(|it| it.unreachable.contains(&own)) {
                opinions.extend(self.survey(max_age).await);
            }
        }
        opinions.into_iter().min_by_key(|it| (unavailable(it), under_replicated(it)))
    }

    async fn ask_everyone(&self) -> Option<ClusterHealth> {
        let mut began = Instant::now();
        let mut survey = self.look().await?;
        loop {
            // Slow looks miss the most groups, so only a node that hangs is a reason to stop.
            let has_hung = began.elapsed() >= CENSUS_TIMEOUT && !survey.unreachable().is_empty();
            let add_up = move || (survey.needs_another_look(), survey.health(), survey);
            let (is_in_doubt, health, earlier) = spawn_blocking(add_up).await.ok()?;
            if !is_in_doubt || has_hung {
                return Some(health);
            }
            sleep(SURVEY_REST).await;
            began = Instant::now();
            survey = self.look().await?.or(&earlier);
        }
    }

    async fn look(&self) -> Option<Survey> {
        let (own, members) = (self.backend.status(&[]).id, self.backend.members());
        if members.is_empty() {
            return None;
        }
        let census_of = |node| async move {
            if node == own {
                return self.census(&[], Duration::ZERO).await;
            }
            self.calls.ask(node, GetCensusRequest::default(), CENSUS_TIMEOUT).await
        };
        let censuses = join_all(members.iter().copied().map(census_of)).await;
        let groups = self.backend.groups();
        let add_up = move || {
            Survey::new(groups, members.into_iter().zip(censuses.iter().map(Option::as_ref)))
        };
        spawn_blocking(add_up).await.ok()
    }
}

fn unavailable(health: &ClusterHealth) -> u64 {
    health.unavailable + u64::from(!health.metadata_serves)
}

fn under_replicated(health: &ClusterHealth) -> u64 {
    health.under_replicated + u64::from(health.metadata_serves && !health.metadata_replicated)
}

fn export_census(telemetry: &Telemetry, census: &Census) {
    for condition in Condition::NAMES {
        let name = Series::labelled("replica_conditions", "condition", condition);
        let count = census.conditions.get(condition).copied().unwrap_or(0);
        telemetry.gauge(name, "Replicas here, by how they are doing").set(count);
    }
}

/// The name, help and value of each metric that speaks for the whole cluster.
fn gauges(health: &ClusterHealth) -> [(&'static str, &'static str, u64); 5] {
    [
        ("groups", "Data groups in the whole cluster", health.groups),
        (
            "groups_unavailable",
            "Groups in the whole cluster that cannot serve, the metadata group included",
            unavailable(health),
        ),
        (
            "groups_under_replicated",
            "Groups in the whole cluster that serve but are short of a copy, the metadata group included",
            under_replicated(health),
        ),
        (
            "groups_exposed",
            "Groups in the whole cluster that would not survive the loss of some zone, the metadata group included",
            health.exposed,
        ),
        ("nodes_awaited", "Nodes that a restarted replica waits for", health.awaited.len() as u64),
    ]
}
