//! Carries out a scenario's events, and waits until each is over.

mod absence;
mod wave;

use crate::{
    Setup,
    backup::{back_up, trial_balance},
    ledger::{self, Books, Volume},
    monitor::{Monitor, inspect, status},
    plan::Plan,
    record::Transfer,
    scenario::{Event, Scenario},
    subject::Subject,
    target::Target,
};
use anyhow::{Context, Result};
use quillmark_proto::{
    ChangeRequest, InjectFaultRequest, Inspection, NodeView, change_request::Change,
};
use std::{sync::Arc, time::Duration};

const POLL: Duration = Duration::from_millis(100);
const READY_LIMIT: Duration = Duration::from_secs(120);

pub(crate) struct Director<'a> {
    pub scenario: &'a Scenario,
    pub setup: &'a Setup,
    pub subject: &'a Subject,
    pub plan: &'a Plan,
    pub books: &'a Arc<Books>,
    /// Connections for writes that are not timed.
    pub targets: &'a [Target],
    pub memory: Memory,
}

/// What earlier events noted for later ones.
#[derive(Default)]
pub(crate) struct Memory {
    before_wave: Space,
    /// What the stressed node held when it went away.
    before_absence: Volume,
}

/// The stressed node just before a wave.
#[derive(Debug, Clone, Copy, Default)]
struct Space {
    disk_bytes: u64,
    staying_bytes: u64,
    leaving_bytes: u64,
}

impl Director<'_> {
    pub(crate) async fn carry_out(
        &mut self,
        event: Event,
        monitor: &mut Monitor,
    ) -> Result<Transfer> {
        let (stressed, subject) = (self.plan.stressed, self.subject);
        let local = async || anyhow::Ok(subject.local()?.lock().await);
        match event {
            Event::Wave => return self.run_wave().await,
            Event::SparseWave => return self.run_sparse_wave().await,
            Event::UndoWave => return self.undo_wave().await,
            Event::Backup => return back_up(self.scenario, self.setup, subject).await,
            Event::TrialBalance => self.sum_balances().await?,
            Event::AwaitCleanup => self.await_cleanup().await?,
            Event::AwaitSpace => self.await_space().await?,
            Event::Kill => self.kill_stressed().await?,
            Event::Wipe => self.wipe_stressed().await?,
            Event::Restart => subject.restart(stressed).await?,
            Event::CatchUp => return self.catch_up().await,
            Event::KillNode(node) => local().await?.kill(node).await?,
            Event::KillZoneOf(node) => self.kill_nodes(&self.zone_of(node).await?).await?,
            Event::RestartZoneOf(node) => {
                subject.restart_together(&self.zone_of(node).await?).await?
            }
            Event::KillAll => self.kill_nodes(&self.all_nodes().await?).await?,
            Event::RestartAll => subject.restart_together(&self.all_nodes().await?).await?,
            Event::StopNode(node) => self.stop_node(node).await?,
            Event::StartNode(node) => self.start_node(node).await?,
            Event::FillMib(mib) => {
                let bytes = (mib << 20) / self.books.groups.len();
                ledger::fill(self.books, self.targets, |_| bytes, 0.0).await?;
            }
            Event::WriteToAll => ledger::write_to_all(self.books, &self.targets[0]).await?,
            Event::Pause => local().await?.pause(stressed)?,
            Event::Resume => local().await?.resume(stressed)?,
            Event::Stutter(duration) => self.stutter(duration).await?,
            Event::CutOff => {
                let cluster = local().await?;
                for other in cluster.ids() {
                    cluster.network().cut(stressed, other);
                    cluster.network().cut(other, stressed);
                }
            }
            Event::Heal => local().await?.network().heal_all(),
            Event::AwaitLeaderships => self.await_leaderships(stressed).await?,
            Event::SlowSyncs(delay) => {
                let sync_delay_micros = delay.as_micros() as u64;
                let fault = InjectFaultRequest { sync_delay_micros, ..Default::default() };
                self.subject.node(stressed).await?.admin().inject_fault(fault).await?;
            }
            Event::AddNodes(count) => self.add_nodes(count, monitor).await?,
            Event::RetireAdded => self.retire_added().await?,
            Event::AwaitRebuild => {
                let is_gone = |node: &NodeView| {
                    node.id != stressed || node.replicas + node.replicas_leaving == 0
                };
                self.await_placement(|nodes| nodes.iter().all(is_gone)).await?;
            }
        }
        Ok(Transfer::default())
    }

    /// Payments sum to zero, so only the wallets' funds and the postings count.
    async fn sum_balances(&self) -> Result<()> {
        let least = *self.books.total_balance().start();
        let sum = trial_balance(self.scenario, self.setup, self.subject).await?;
        let most = *self.books.total_balance().end();
        if !(least..=most).contains(&sum) {
            self.books.note_wrong(format!("the trial balance {sum} is outside {least} to {most}"));
        }
        Ok(())
    }

    async fn await_leaderships(&self, id: u32) -> Result<()> {
        let own = self.subject.map.spans.iter().filter(|span| span.nodes[0] == id);
        let at_first: u64 = own.map(|span| span.end - span.start).sum();
        let node = self.subject.node(id).await?;
        until(async || Ok(status(&node).await?.leaders * 100 >= at_first * 99)).await;
        Ok(())
    }

    async fn add_nodes(&self, count: u32, monitor: &mut Monitor) -> Result<()> {
        for _ in 0..count {
            let mut cluster = self.subject.local()?.lock().await;
            let id = cluster.add_node().await?;
            cluster.wait_node_ready(id, READY_LIMIT).await?;
            drop(cluster);
            monitor.watch(id, self.subject.probe(id).await?);
        }
        let all = self.subject.local()?.lock().await.ids().len();
        self.await_placement(|nodes| {
            nodes.len() == all && is_even(nodes, |n| n.replicas) && is_even(nodes, |n| n.leaders)
        })
        .await
    }

    async fn retire_added(&self) -> Result<()> {
        let mut added = self.subject.local()?.lock().await.ids();
        added.retain(|&id| self.subject.map.nodes.iter().all(|initial_node| initial_node.id != id));
        let mut admin = self.subject.node(self.plan.stressed).await?.admin();
        self.subject.retiring.lock().extend(&added);
        for &id in &added {
            admin
                .change(ChangeRequest { change: Some(Change::Retire(id)), ..Default::default() })
                .await?;
        }
        let is_done = |node: &NodeView| !added.contains(&node.id) || node.standing == "retired";
        self.await_placement(|nodes| nodes.iter().all(is_done)).await
    }

    /// Waits until the map is as `wanted`, and every replica has followed it.
    async fn await_placement(&self, wanted: impl Fn(&[NodeView]) -> bool) -> Result<()> {
        let bystander = self.subject.map.nodes.iter().find(|node| node.id != self.plan.stressed);
        let node = self.subject.node(bystander.context("there is only one node")?.id).await?;
        let is_over = |seen: Inspection| seen.groups_moving == 0 && wanted(&seen.nodes);
        until(async || Ok(is_over(inspect(&node).await?))).await;
        Ok(())
    }
}

/// Polls for as long as it takes. A node that does not answer may yet do so.
async fn until(holds: impl AsyncFn() -> Result<bool>) {
    while !holds().await.unwrap_or(false) {
        tokio::time::sleep(POLL).await;
    }
}

fn is_even(nodes: &[NodeView], count: impl Fn(&NodeView) -> u64) -> bool {
    let mean = nodes.iter().map(&count).sum::<u64>() as f64 / nodes.len() as f64;
    nodes.iter().all(|node| (count(node) as f64 - mean).abs() <= mean / 10.0)
}
