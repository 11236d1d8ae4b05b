//! Samples what the nodes say about themselves while a run goes on.

use crate::{
    etcd,
    histogram::Histogram,
    host::{self, HostSample},
    machine,
    record::{Inside, NodeSample, Stage},
    report::is_sampled,
    threads::Threads,
    timeline::Timeline,
};
use anyhow::Result;
use parking_lot::Mutex;
use quillmark_client::NodeConnection;
use quillmark_proto::{GetStatusRequest, InspectRequest, Inspection, NodeStatus, StageWait};
use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::timeout};

/// A node that is paused or gone simply has no samples.
const TIMEOUT: Duration = Duration::from_secs(1);

/// The counters of the steps that a write takes, after the names of their figures.
pub(crate) const STEPS: [(&str, &str); 7] = [
    ("turns", "replica_turns_total"),
    ("mail", "replica_mail_total"),
    ("applier_turns", "applier_turns_total"),
    ("rebuilds", "raft_rebuilds_total"),
    ("messages", "peer_messages_sent_total"),
    ("lookups", "state_lookups_total"),
    ("uncached_lookups", "state_uncached_lookups_total"),
];

/// The means to ask one node.
#[derive(Clone)]
pub(crate) enum Probe {
    /// With its data directory and its threads, if it is on this machine.
    Quillmark(NodeConnection, Option<(PathBuf, Threads)>),
    Etcd(etcd::Member),
}

pub(crate) struct Monitor {
    timeline: Timeline,
    period: Duration,
    samples: Arc<Mutex<BTreeMap<u32, Vec<NodeSample>>>>,
    host: Arc<Mutex<Vec<HostSample>>>,
    tasks: JoinSet<()>,
}

impl Monitor {
    pub(crate) fn new(timeline: Timeline, period: Duration) -> Monitor {
        Monitor {
            timeline,
            period,
            samples: Arc::default(),
            host: Arc::default(),
            tasks: JoinSet::new(),
        }
    }

    pub(crate) fn watch(&mut self, node: u32, probe: Probe) {
        let (timeline, period, samples) = (self.timeline, self.period, self.samples.clone());
        self.tasks.spawn(async move {
            loop {
                if let Ok(sample) = probe.sample().await {
                    let sample = NodeSample { at_ms: timeline.now_ms(), ..sample };
                    samples.lock().entry(node).or_default().push(sample);
                }
                tokio::time::sleep(period).await;
            }
        });
    }

    /// Also samples this machine, and the disk of `data`.
    pub(crate) fn watch_host(&mut self, data: PathBuf) {
        self.tasks.spawn(host::watch(data, (self.timeline, self.period), self.host.clone()));
    }

    /// Waits for one more round of samples, so that they cover the whole run.
    pub(crate) async fn finish(self) -> (BTreeMap<u32, Vec<NodeSample>>, Vec<HostSample>) {
        tokio::time::sleep(self.period).await;
        (self.samples.lock().clone(), self.host.lock().clone())
    }
}

impl Probe {
    async fn sample(&self) -> Result<NodeSample> {
        let (node, local) = match self {
            Probe::Quillmark(node, local) => (node, local),
            Probe::Etcd(member) => return timeout(TIMEOUT, member.sample()).await?,
        };
        let (status, mut inspection) = (status(node).await?, inspect(node).await?);
        let mut counts = local.as_ref().map(|(_, threads)| threads.totals()).unwrap_or_default();
        counts.extend(STEPS.iter().filter_map(|(_, name)| inspection.counters.remove_entry(*name)));
        counts.extend(inspection.counters.into_iter().filter(|(name, it)| is_sampled(name, *it)));
        Ok(NodeSample {
            at_ms: 0,
            cpu_micros: inspection.cpu_micros,
            resident_bytes: inspection.resident_bytes,
            elections: status.elections,
            handovers: status.handovers,
            leaders: status.leaders,
            cleanups_pending: status.cleanups_pending,
            disk_bytes: local.as_ref().map_or(0, |(directory, _)| machine::disk_usage(directory)),
            counts,
        })
    }

    /// The node's stage waits and counters since it began, if it has any and answers.
    pub(crate) async fn inside(self) -> Option<Inside> {
        let Probe::Quillmark(node, _) = self else { return None };
        let Inspection { stages, counters, .. } = inspect(&node).await.ok()?;
        let stage = |StageWait { stage, hot, bounds_micros, counts }| Stage {
            name: stage,
            hot,
            waits: Histogram::from_buckets(&bounds_micros, &counts),
        };
        Some(Inside { stages: stages.into_iter().map(stage).collect(), counters })
    }
}

pub(crate) async fn status(node: &NodeConnection) -> Result<NodeStatus> {
    let request = GetStatusRequest::default();
    Ok(timeout(TIMEOUT, node.cluster().get_status(request)).await??.into_inner())
}

pub(crate) async fn inspect(node: &NodeConnection) -> Result<Inspection> {
    Ok(timeout(TIMEOUT, node.admin().inspect(InspectRequest {})).await??.into_inner())
}
