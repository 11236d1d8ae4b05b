//! Takes nodes away and brings them back, and measures what it costs them to catch up.

use super::{Director, until};
use crate::{
    Against,
    ledger::Volume,
    monitor::inspect,
    plan::{Relation, Seat},
    progress,
    record::Transfer,
};
use anyhow::{Result, bail, ensure};
use quillmark_client::NodeConnection;
use quillmark_proto::GetStatusRequest;
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};
use tokio::{process::Command, time::sleep};

const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A node has caught up once all its replicas are at most this far behind the others.
const MAX_LAG: Duration = Duration::from_secs(1);
const STUTTER: Duration = Duration::from_millis(50);
const GROUPS_PER_CALL: usize = 500;

/// How far each group's log has been applied.
type Applied = HashMap<u64, u64>;

impl Director<'_> {
    pub(super) async fn kill_stressed(&mut self) -> Result<()> {
        self.subject.local()?.lock().await.kill(self.plan.stressed).await?;
        self.memory.before_absence = self.books.volume(is_held);
        Ok(())
    }

    pub(super) async fn kill_nodes(&self, nodes: &[u32]) -> Result<()> {
        for &node in nodes {
            self.subject.local()?.lock().await.kill(node).await?;
        }
        Ok(())
    }

    pub(super) async fn all_nodes(&self) -> Result<Vec<u32>> {
        Ok(self.subject.local()?.lock().await.ids())
    }

    pub(super) async fn stutter(&self, duration: Duration) -> Result<()> {
        let (local, began) = (self.subject.local()?, Instant::now());
        while began.elapsed() < duration {
            local.lock().await.pause(self.plan.stressed)?;
            sleep(STUTTER).await;
            local.lock().await.resume(self.plan.stressed)?;
            sleep(STUTTER).await;
        }
        Ok(())
    }

    pub(super) async fn zone_of(&self, node: u32) -> Result<Vec<u32>> {
        let cluster = self.subject.local()?.lock().await;
        let Some(own) = cluster.file().node(node) else { bail!("there is no node {node}") };
        let nodes = cluster.file().nodes.iter();
        let together = nodes.filter(|it| it.id == node || it.zone.is_some() && it.zone == own.zone);
        Ok(together.map(|it| it.id).collect())
    }

    pub(super) async fn wipe_stressed(&mut self) -> Result<()> {
        self.kill_stressed().await?;
        self.memory.before_absence = Volume::default();
        Ok(self.subject.local()?.lock().await.wipe(self.plan.stressed).await?)
    }

    /// Compares the node's replicas with the others, rather than take its word that it is ready.
    pub(super) async fn catch_up(&self) -> Result<Transfer> {
        self.subject.restart(self.plan.stressed).await?;
        let node = self.subject.node(self.plan.stressed).await?;
        loop {
            let (wanted, began) = (self.applied_elsewhere().await?, Instant::now());
            let groups: Vec<u64> = wanted.keys().copied().collect();
            until(async || {
                let found = applied(&node, &groups).await?;
                Ok(wanted.iter().all(|(group, index)| found.get(group) >= Some(index)))
            })
            .await;
            if began.elapsed() <= MAX_LAG {
                break;
            }
        }
        // What was written while it caught up had to reach it too.
        let (before, now) = (self.memory.before_absence, self.books.volume(is_held));
        let counters = inspect(&node).await?.counters;
        let is_peer_input = |name: &str| name.contains("received") && name.contains("bytes");
        let received = counters.iter().filter(|(name, _)| is_peer_input(name));
        Ok(Transfer {
            groups: 0,
            entry_bytes: now.entry_bytes - before.entry_bytes,
            request_bytes: now.request_bytes - before.request_bytes,
            received_bytes: received.map(|(_, &bytes)| bytes).max(),
        })
    }

    pub(super) async fn stop_node(&self, node: u32) -> Result<()> {
        let status = self.subject.local()?.lock().await.terminate(node, STOP_TIMEOUT).await?;
        ensure!(status.success(), "node {node} did not stop cleanly: {status}");
        Ok(())
    }

    /// Does as an operator does in a rolling restart.
    pub(super) async fn start_node(&self, node: u32) -> Result<()> {
        self.subject.restart(node).await?;
        let Against::LocalCluster(binary) = &self.setup.against else { bail!("no local cluster") };
        let addresses = self.subject.local()?.lock().await.client_addresses().join(",");
        let tls = self.scenario.cluster.node_args.iter().filter(|it| it.starts_with("--tls="));
        let mut wait = Command::new(binary);
        wait.args(["cluster", "wait", "--address", &addresses]).args(tls).kill_on_drop(true);
        let output = wait.output().await?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`cluster wait` failed: {complaint}");
        Ok(())
    }

    /// Restarts each node in turn. A cluster that was already running is left to its operator.
    pub(crate) async fn start_cold(&self) -> Result<()> {
        let Ok(local) = self.subject.local() else { return Ok(()) };
        progress::stage("restarting each node");
        let nodes = local.lock().await.ids();
        for node in nodes {
            self.stop_node(node).await?;
            self.start_node(node).await?;
            self.await_leaderships(node).await?;
        }
        Ok(())
    }

    async fn applied_elsewhere(&self) -> Result<Applied> {
        let held = self.plan.seats.iter().filter(|seat| is_held(seat));
        let groups: Vec<u64> = held.map(|seat| seat.group).collect();
        let mut furthest = Applied::new();
        for other in self.subject.map.nodes.iter().filter(|it| it.id != self.plan.stressed) {
            for (group, index) in applied(&self.subject.node(other.id).await?, &groups).await? {
                let furthest = furthest.entry(group).or_default();
                *furthest = index.max(*furthest);
            }
        }
        Ok(furthest)
    }
}

fn is_held(seat: &Seat) -> bool {
    seat.relation != Relation::Stranger
}

async fn applied(node: &NodeConnection, groups: &[u64]) -> Result<Applied> {
    let mut applied = Applied::new();
    for groups in groups.chunks(GROUPS_PER_CALL) {
        let status = node.cluster().get_status(GetStatusRequest { groups: groups.into() }).await?;
        applied.extend(status.into_inner().described.iter().map(|it| (it.group, it.applied)));
    }
    Ok(applied)
}
