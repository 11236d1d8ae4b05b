//! What every node says of itself and of the others, put together.

use super::health::{self, Health};
use crate::{
    cluster::history,
    support::{output::shown, target::Target},
};
use anyhow::Result;
use futures::future::join_all;
use quillmark_client::Client;
use quillmark_proto::{GetStatusRequest, InspectRequest, Inspection, NodeStatus, NodeView};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

/// Nodes report totals since they began, so a rate takes two looks this far apart.
const WINDOW: Duration = Duration::from_secs(1);
const HOT_SPOTS: usize = 5;
/// From worst to best. A node is shown with the worst that it or any peer says of it.
const HEALTH: [&str; 7] =
    ["down", "stalled", "limping", "slow", "wrong clock", "leaving", "healthy"];

#[derive(Serialize)]
pub(super) struct Overview {
    #[serde(flatten)]
    pub(super) health: Health,
    pub(super) groups: u64,
    pub(super) replicas_per_group: u32,
    pub(super) map_version: u64,
    pub(super) cluster_version: u32,
    pub(super) groups_moving: u64,
    pub(super) rebalancer_paused: bool,
    pub(super) leader_zones: Vec<String>,
    pub(super) metadata: Vec<u32>,
    /// What the ledger as a whole needs an operator to finish.
    pub(super) unfinished: Vec<String>,
    pub(super) nodes: Vec<Node>,
    pub(super) hottest: Vec<HotSpot>,
}

#[derive(Serialize)]
pub(super) struct Node {
    pub(super) id: u32,
    pub(super) address: String,
    pub(super) zone: String,
    pub(super) witness: bool,
    pub(super) standing: String,
    pub(super) health: String,
    pub(super) waiting: Vec<String>,
    /// Missing if the node did not answer.
    #[serde(flatten)]
    pub(super) figures: Option<Figures>,
}

#[derive(Serialize)]
pub(super) struct Figures {
    /// The cluster versions that it can run.
    pub(super) oldest_version: u32,
    pub(super) newest_version: u32,
    pub(super) replicas: u64,
    pub(super) leaders: u64,
    pub(super) elections: u64,
    pub(super) handovers: u64,
    pub(super) cleanups_pending: u64,
    pub(super) quiet_p99_micros: Option<u64>,
    /// The share of the workers' time spent on turns.
    pub(super) worker_use: Option<f64>,
    pub(super) cpu_cores: f64,
    pub(super) resident_bytes: u64,
    pub(super) disk_free_bytes: u64,
    pub(super) disk_full: bool,
    /// Those with a transaction that stays undecided.
    pub(super) stuck_groups: u64,
    pub(super) first_stuck_group: Option<u64>,
    pub(super) spool_bytes: u64,
    pub(super) spool_limit_bytes: u64,
}

#[derive(Serialize)]
pub(super) struct HotSpot {
    pub(super) group: u64,
    pub(super) account: String,
    pub(super) node: u32,
    pub(super) requests_per_second: u64,
}

struct Sample {
    status: NodeStatus,
    before: Inspection,
    after: Inspection,
}

pub(super) async fn survey(target: &Target, client: &Client) -> Overview {
    let map = client.map();
    let samples = join_all(map.nodes().iter().map(|node| sample(target, client, node.id)));
    let (samples, cluster) = tokio::join!(samples, health::check(target, client));
    let mut answered: Vec<&Sample> = samples.iter().flatten().collect();
    answered.sort_by_key(|sample| Reverse(sample.status.map_version));
    let newest = answered.first().map(|sample| sample.after.clone()).unwrap_or_default();
    let node = |(node, sample): (&quillmark_proto::Node, &Result<Sample>)| {
        let views = answered.iter().filter_map(|sample| view_of(&sample.after, node.id));
        let view = view_of(&newest, node.id).cloned().unwrap_or_default();
        Node {
            id: node.id,
            address: node.client_address.clone(),
            zone: view.zone,
            witness: view.witness,
            standing: view.standing,
            health: health(sample.as_ref().ok(), views.collect()).to_owned(),
            waiting: match sample {
                Ok(sample) => sample.status.waiting.clone(),
                Err(error) => vec![error.to_string()],
            },
            figures: sample.as_ref().ok().map(Sample::figures),
        }
    };
    Overview {
        health: cluster,
        groups: map.groups(),
        map_version: answered.first().map_or(map.version(), |sample| sample.status.map_version),
        cluster_version: newest.cluster_version,
        replicas_per_group: newest.replicas_per_group,
        groups_moving: newest.groups_moving,
        rebalancer_paused: newest.rebalancer_paused,
        nodes: map.nodes().iter().zip(&samples).map(node).collect(),
        hottest: hottest(&answered),
        unfinished: unfinished(&newest),
        metadata: newest.metadata,
        leader_zones: newest.leader_zones,
    }
}

fn unfinished(newest: &Inspection) -> Vec<String> {
    let retention = newest.retention.unwrap_or_default();
    let restore = retention.is_restoring().then(|| {
        "A restore is unfinished, so cuts and the feed are refused. If it was interrupted, run \
         `quillmark restore` again."
            .into()
    });
    let acceptances = newest.accepting.iter().map(|group| {
        format!(
            "A damaged copy of group {group} is being accepted, so its feed is refused. If that was \
             interrupted, run `quillmark cluster mend {group} --accept` again."
        )
    });
    restore.into_iter().chain(acceptances).chain(history::doubt(retention)).collect()
}

async fn sample(target: &Target, client: &Client, node: u32) -> Result<Sample> {
    let inspect =
        || target.ask(client, node, async |it| it.admin().inspect(InspectRequest {}).await);
    let before = inspect().await?;
    tokio::time::sleep(WINDOW).await;
    let after = inspect().await?;
    let request = GetStatusRequest::default();
    let status =
        target.ask(client, node, async |it| it.cluster().get_status(request).await).await?;
    Ok(Sample { status, before, after })
}

fn view_of(inspection: &Inspection, node: u32) -> Option<&NodeView> {
    inspection.nodes.iter().find(|view| view.id == node)
}

fn health(own: Option<&Sample>, views: Vec<&NodeView>) -> &'static str {
    let worst = HEALTH.into_iter().find(|&health| views.iter().any(|view| view.health == health));
    match (own, worst) {
        (None, Some("down")) => "down",
        (None, _) => "unreachable",
        (Some(own), _) if !own.status.ready => "not ready",
        (Some(_), Some(of_disk @ ("stalled" | "slow"))) => of_disk,
        (Some(own), _) if !own.status.waiting.is_empty() => "waiting",
        // It answers this command, yet a peer cannot hear it.
        (Some(_), Some("down")) => "suspected",
        (Some(_), worst) => worst.unwrap_or("healthy"),
    }
}

fn hottest(samples: &[&Sample]) -> Vec<HotSpot> {
    let spots =
        samples.iter().flat_map(|it| it.after.hottest.iter().map(|spot| (it.status.id, spot)));
    let ranked = quillmark_proto::HotSpot::ranked(spots).into_iter().map(|(node, spot)| HotSpot {
        group: spot.group,
        account: shown(&spot.account),
        node,
        requests_per_second: spot.requests_per_second,
    });
    ranked.filter(|spot| spot.requests_per_second > 0).take(HOT_SPOTS).collect()
}

impl Sample {
    fn figures(&self) -> Figures {
        let Sample { status, before, after } = self;
        let micros = after.uptime_micros.saturating_sub(before.uptime_micros).max(1) as f64;
        let gauge = |name: &str| after.counters.get(name).copied();
        let stuck_groups = gauge("stuck_groups").unwrap_or(0);
        Figures {
            oldest_version: after.oldest_version,
            newest_version: after.newest_version,
            replicas: status.replicas,
            leaders: status.leaders,
            elections: status.elections,
            handovers: status.handovers,
            cleanups_pending: status.cleanups_pending,
            quiet_p99_micros: quiet_p99(before, after),
            worker_use: self.busy_micros_per_worker().map(|busy| busy / micros),
            cpu_cores: after.cpu_micros.saturating_sub(before.cpu_micros) as f64 / micros,
            resident_bytes: after.resident_bytes,
            disk_free_bytes: status.disk_free_bytes,
            disk_full: status.disk_full,
            stuck_groups,
            first_stuck_group: gauge("first_stuck_group").filter(|_| stuck_groups > 0),
            spool_bytes: status.spool_bytes,
            spool_limit_bytes: status.spool_limit_bytes,
        }
    }

    fn busy_micros_per_worker(&self) -> Option<f64> {
        let busy = |it: &Inspection| it.counters.get("worker_busy_micros_total").copied();
        let spent = busy(&self.after)?.saturating_sub(busy(&self.before)?);
        Some(spent as f64 / *self.after.counters.get("workers")? as f64)
    }
}

/// Of the quiet requests answered between two inspections, if there were any.
fn quiet_p99(before: &Inspection, after: &Inspection) -> Option<u64> {
    let buckets = |inspection: &Inspection| -> BTreeMap<u64, u64> {
        let stages = inspection.stages.iter().filter(|it| it.stage == "total" && !it.hot);
        let pairs = stages.flat_map(|stage| stage.bounds_micros.iter().zip(&stage.counts));
        pairs.map(|(&bound, &count)| (bound, count)).collect()
    };
    let (earlier, mut recent) = (buckets(before), buckets(after));
    for (bound, count) in &mut recent {
        *count = count.saturating_sub(earlier.get(bound).copied().unwrap_or(0));
    }
    let total: u64 = recent.values().sum();
    let mut seen = 0;
    recent.into_iter().find_map(|(bound, count)| {
        seen += count;
        (total > 0 && seen * 100 >= total * 99).then_some(bound)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::StageWait;

    fn inspection(counts: [u64; 3]) -> Inspection {
        let (bounds_micros, counts) = (vec![10, 20, 30], counts.into());
        let stage = StageWait { stage: "total".into(), hot: false, bounds_micros, counts };
        Inspection { stages: vec![stage], ..Inspection::default() }
    }

    #[test]
    fn the_percentile_covers_only_the_window() {
        let before = inspection([0, 0, 500]);
        assert_eq!(quiet_p99(&before, &inspection([98, 1, 501])), Some(20));
        assert_eq!(quiet_p99(&before, &before), None);
    }
}
