//! The faults that take a node's disk away for long enough that the cluster acts on it.

use super::Nemesis;
use crate::{Violation, clients::sweeps, subject::REPAIR_AFTER};
use anyhow::Result;
use rand::{Rng, seq::IteratorRandom};
use std::time::Duration;
use tokio::time::Instant;

/// A node that is killed sooner than this after another has died may have to wait for it.
const KILLED_AFTER: Duration = Duration::from_secs(10);

impl Nemesis {
    pub(super) async fn take_away(&mut self, node: u32) -> Result<()> {
        match self.random.random_range(0..3) {
            0 => self.cluster.kill(node).await?,
            1 => self.pause(node)?,
            _ => self.cut(super::Fault::Isolate, node),
        }
        Ok(())
    }

    /// Returns whether the cluster gave up on the node, which is still away.
    pub(super) async fn stay_away(&mut self, node: u32) -> Result<bool> {
        self.take_away(node).await?;
        let end = Instant::now() + REPAIR_AFTER + self.run.patience();
        while Instant::now() < end {
            self.wait(400..500).await;
            if self.has_state(node, &["given up"]).await {
                self.run.say(format_args!("  the cluster has given up on node {node}"));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Kills `dead`, restarts each of the others, and demands a write of every group after each.
    pub(super) async fn restart_without(&mut self, dead: u32) -> Result<bool> {
        if self.members.len() < 4 || !self.await_whole().await {
            return Ok(false);
        }
        self.run.removals.lock().expect_unasked_moves();
        self.rebuilding = true;
        self.cluster.kill(dead).await?;
        let died = Instant::now();
        for node in self.cluster.running() {
            let is_clean = died.elapsed() < KILLED_AFTER || self.random.random();
            let how = if is_clean { "stopping" } else { "killing" };
            self.run.say(format_args!("  {how} node {node}, and starting it"));
            if is_clean {
                self.terminate(node).await?;
            }
            self.cluster.restart(node).await?;
            self.cluster.wait_node_ready(node, self.run.patience()).await?;
            let silent = sweeps::open(&self.run).await;
            if silent > 0 {
                let detail = format!("{silent} groups took no write after node {node} restarted");
                self.run.report(Violation::GroupUnavailable, detail);
                break;
            }
            self.wait(0..3000).await;
        }
        Ok(true)
    }

    /// Moves and the rebalancer go on, and must not give both short-lived disks a vote in one group.
    pub(super) async fn fail_two_mounts(&mut self, node: u32) -> Result<bool> {
        let run = self.run.clone();
        let others = self.members.iter().filter(|&&other| other != node);
        let other = *others.choose(&mut self.random).expect("there are several nodes");
        if !self.await_whole().await {
            return Ok(false);
        }
        run.say(format_args!("  and node {other}"));
        self.rebuilding = true;
        run.lost_disks.lock().extend([node, other]);
        self.fail_mounts(&[node, other]).await
    }

    /// Runs `nodes` on empty directories for a few seconds, and leaves them stopped, to be started
    /// on their own. Returns whether the cluster took those directories in.
    pub(super) async fn fail_mounts(&mut self, nodes: &[u32]) -> Result<bool> {
        for &node in nodes {
            self.cluster.kill(node).await?;
        }
        for &node in nodes {
            self.cluster.restart_unmounted(node).await?;
        }
        let end = Instant::now() + self.run.patience();
        while !self.are_ready(nodes).await && Instant::now() < end {
            self.wait(100..200).await;
        }
        let joined = Instant::now() < end;
        self.wait(0..5000).await;
        for &node in nodes {
            self.cluster.kill(node).await?;
        }
        self.note_loss(nodes);
        Ok(joined)
    }

    async fn are_ready(&self, nodes: &[u32]) -> bool {
        for node in nodes.iter().filter_map(|&id| self.run.nodes.get(id)) {
            if !node.status(Vec::new()).await.is_ok_and(|status| status.ready) {
                return false;
            }
        }
        true
    }
}
