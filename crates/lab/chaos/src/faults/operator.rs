//! What the manual asks of an operator, and the one case in which the guarantees call for one.
//!
//! A node that restarts before a lost disk has been replaced cannot tell that from a failed mount,
//! so it may wait for that disk until `quillmark cluster destroyed` says that it is gone.

use super::{Loss, Nemesis};
use crate::{Violation, mover};
use anyhow::Result;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// A node that restarted this recently may still have been waiting for the disk's answer.
const RECOVERY_TIME: Duration = Duration::from_secs(5);

/// The cluster knows a move's id for an hour. After that a repeat would be a new move.
const MOVE_REMEMBERED: Duration = Duration::from_secs(50 * 60);

impl Nemesis {
    pub(super) fn note_loss(&mut self, nodes: &[u32]) {
        self.loss = Some(Loss { nodes: nodes.into(), at: Instant::now() });
    }

    /// Declares the lost disks destroyed, but only in that case, and only if some node does wait.
    pub(super) async fn operate_if_needed(&mut self) -> Result<()> {
        let Some(Loss { nodes, at }) = self.loss.clone() else { return Ok(()) };
        let mut others = self.restarts.iter().filter(|(node, _)| !nodes.contains(node));
        if !others.any(|(_, &restarted)| restarted + RECOVERY_TIME > at) {
            return Ok(());
        }
        let end = Instant::now() + RECOVERY_TIME;
        while self.is_anyone_waiting().await {
            if Instant::now() > end {
                self.loss = None;
                for node in nodes {
                    self.declare_destroyed(node).await?;
                }
                break;
            }
            self.wait(200..300).await;
        }
        Ok(())
    }

    /// Ends the replacement of a disk as the manual does, once the cluster has got over it unaided.
    /// Otherwise every node would in time be provisional, and all moves would be refused.
    pub(super) async fn finish_replacement(&mut self) -> Result<()> {
        while let Some(node) = self.wiped.pop_if(|_| !self.rebuilding) {
            self.declare_destroyed(node).await?;
        }
        Ok(())
    }

    /// Declares each lost disk destroyed that has yet to give its word for a removal, and then
    /// demands the acknowledgement.
    pub(crate) async fn confirm_removals(&mut self) -> Result<()> {
        let run = self.run.clone();
        let moves = std::mem::take(&mut *run.unconfirmed.lock());
        for node in BTreeSet::from_iter(moves.iter().map(|(request, _)| request.from)) {
            self.declare_destroyed(node).await?;
        }
        for (request, _) in moves.iter().filter(|(_, began)| began.elapsed() < MOVE_REMEMBERED) {
            if !mover::is_confirmed(&run, request).await {
                let detail = format!("{request:?} is unacknowledged, though the disk is destroyed");
                run.report(Violation::Stuck, detail);
                break;
            }
            run.count("moves acknowledged once a lost disk was declared destroyed", 1);
        }
        Ok(())
    }

    async fn is_anyone_waiting(&self) -> bool {
        for node in self.members.iter().filter_map(|&id| self.run.nodes.get(id)) {
            if !node.status(Vec::new()).await.is_ok_and(|it| it.ready && it.waiting.is_empty()) {
                return true;
            }
        }
        false
    }

    /// The node's disks that nobody hears and that are not yet destroyed, if any node answers.
    async fn lost_disks_of(&self, subject: u32) -> Option<Vec<u64>> {
        let mut disks = Vec::new();
        for node in self.members.iter().filter_map(|&id| self.run.nodes.get(id)) {
            let views = node.inspect().await.map(|it| it.nodes).unwrap_or_default();
            disks.extend(views.into_iter().filter(|it| it.id == subject).flat_map(|it| it.disks));
        }
        let mut lost: BTreeSet<u64> =
            disks.iter().filter(|disk| !disk.destroyed).map(|disk| disk.id).collect();
        lost.retain(|&id| !disks.iter().any(|disk| disk.id == id && disk.running));
        (!disks.is_empty()).then(|| lost.into_iter().collect())
    }

    async fn declare_destroyed(&mut self, id: u32) -> Result<()> {
        self.run.say(format_args!("  quillmark cluster destroyed {id} --yes"));
        self.run.count("disks declared destroyed", 1);
        let (end, mut refusal) = (Instant::now() + self.run.patience(), Vec::new());
        while Instant::now() < end {
            // Until the node is up, its present disk would pass for the absent one.
            if let Some(node) = self.run.nodes.get(id)
                && (!self.members.contains(&id) || node.status(Vec::new()).await.is_ok())
                && let Some(lost) = self.lost_disks_of(id).await
            {
                refusal.clear();
                for disk in lost {
                    let line = format!("cluster destroyed {id} --yes --disk {disk:016x}");
                    let output = self.cluster.command(&line).await?;
                    if !output.status.success() {
                        refusal = output.stderr;
                    }
                }
                if refusal.is_empty() {
                    return Ok(());
                }
            }
            self.wait(500..1000).await;
        }
        let refusal = String::from_utf8_lossy(&refusal);
        self.run.report(Violation::Stuck, format!("node {id}'s disk was not destroyed: {refusal}"));
        Ok(())
    }
}
