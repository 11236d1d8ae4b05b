//! Bringing each fault about.

use super::{Fault, Nemesis};
use crate::Violation;
use crate::clients::nodes::{Node, briefly};
use anyhow::{Context, Result};
use quillmark_proto::{InjectFaultRequest, change_request::Change};
use rand::{Rng, seq::SliceRandom};
use std::{os::unix::process::ExitStatusExt, time::Duration};

/// What a node promises.
const TERMINATION_LIMIT: Duration = Duration::from_secs(10);
const SIGTERM: i32 = 15;

impl Nemesis {
    /// Returns whether the fault took place. It may make no sense just now, such as pausing a node
    /// that is down.
    pub(super) async fn inject(&mut self, fault: Fault, node: u32) -> Result<bool> {
        self.notice_exits();
        let fault = self.within_size(fault);
        if self.cluster.pid(node).is_none() {
            return Ok(false);
        }
        match fault {
            Fault::KillAll | Fault::PowerCutAll | Fault::Split | Fault::Add => self.run.say(fault),
            _ => self.run.say(format_args!("{fault}: node {node}")),
        }
        if fault.loses_data() || fault == Fault::Add {
            self.run.removals.lock().expect_unasked_moves();
            self.rebuilding = true;
        }
        // After any other fault the same disk returns, and so must acknowledge its removals.
        if matches!(fault, Fault::Wipe | Fault::FailedMount | Fault::TwoFailedMounts) {
            self.run.lost_disks.lock().insert(node);
        }
        let took_place = self.bring_about(fault, node).await?;
        match fault {
            _ if !took_place => self.run.say(format_args!("{fault}: did not take place")),
            // It counts once the node has stopped over it.
            Fault::FailedSync => {}
            _ => self.note(fault),
        }
        Ok(took_place)
    }

    /// Keeps the cluster within one node of its first size, and large enough for moves.
    fn within_size(&self, fault: Fault) -> Fault {
        let size = self.members.len();
        match fault {
            Fault::Add if size > self.initial_nodes => Fault::Retire,
            Fault::Retire
                if size < self.initial_nodes
                    || size <= self.initial_nodes.min(self.cluster.file().replicas + 1) =>
            {
                Fault::Add
            }
            other => other,
        }
    }

    /// Returns whether the cluster let it happen.
    async fn bring_about(&mut self, fault: Fault, node: u32) -> Result<bool> {
        match fault {
            Fault::Kill => self.cluster.kill(node).await?,
            Fault::KillAll => self.cluster.kill_all().await?,
            Fault::PowerCut => return Ok(self.cluster.cut_power(&[node]).await?),
            Fault::PowerCutAll => {
                return Ok(self.cluster.cut_power(&self.cluster.running()).await?);
            }
            Fault::Blackout => return self.black_out(node).await,
            Fault::LongAbsence => return self.stay_away(node).await,
            Fault::FailedMount => return self.fail_mounts(&[node]).await,
            Fault::TwoFailedMounts => return self.fail_two_mounts(node).await,
            Fault::RollingRestart => return self.restart_without(node).await,
            Fault::Terminate => self.terminate(node).await?,
            Fault::Pause => self.pause(node)?,
            Fault::Isolate | Fault::PartialCut | Fault::OneWayCut | Fault::Split => {
                self.cut(fault, node);
            }
            Fault::SlowDisk => return Ok(self.slow_disk(node, 10_000..100_000).await),
            Fault::StalledDisk => return Ok(self.slow_disk(node, 2_000_000..5_000_000).await),
            Fault::FailedSync => {
                self.doomed.insert(node);
                return Ok(self.set_disk(node, 0, true).await);
            }
            Fault::Damage => {
                self.is_mending = true;
                return Ok(self.damage_copies(node).await);
            }
            Fault::TwoAbsences => return self.serve_without_two(node).await,
            Fault::TwoLostDisks => return self.lose_two_disks(node).await,
            Fault::Wipe => self.wipe(&[node]).await?,
            Fault::Rollback => self.roll_back(&[node]).await?,
            Fault::Drain => {
                self.drained = Some(node);
                return Ok(self.change(Change::Drain(node)).await);
            }
            Fault::Add => self.add_node().await?,
            Fault::Retire => {
                self.retiring = self.change(Change::Retire(node)).await.then_some(node);
                return Ok(self.retiring.is_some());
            }
        }
        Ok(true)
    }

    pub(super) fn pause(&mut self, node: u32) -> Result<()> {
        self.paused.insert(node);
        Ok(self.cluster.pause(node)?)
    }

    pub(super) async fn terminate(&mut self, node: u32) -> Result<()> {
        let status = self.cluster.terminate(node, TERMINATION_LIMIT).await?;
        // A node that has only just started has no handler yet, and nothing to hand over.
        if !status.success() && status.signal() != Some(SIGTERM) {
            let log = self.cluster.log_tail(node);
            let detail = format!("node {node} ended badly after SIGTERM ({status}):\n{log}");
            self.run.report(Violation::UnexpectedExit, detail);
        }
        Ok(())
    }

    pub(super) fn cut(&mut self, fault: Fault, node: u32) {
        let (mut near, mut far) = (vec![node], self.members.clone());
        far.retain(|&other| other != node);
        far.shuffle(&mut self.random);
        match fault {
            Fault::PartialCut => far.truncate(self.random.random_range(1..far.len())),
            Fault::Split => near.extend(far.split_off(far.len() / 2 + 1)),
            Fault::OneWayCut if self.random.random() => std::mem::swap(&mut near, &mut far),
            _ => {}
        }
        self.run.say(format_args!("  from {near:?} to {far:?}"));
        for &from in &near {
            for &to in &far {
                self.cluster.network().cut(from, to);
                if fault != Fault::OneWayCut {
                    self.cluster.network().cut(to, from);
                }
            }
        }
    }

    async fn slow_disk(&mut self, node: u32, micros: std::ops::Range<u64>) -> bool {
        let delay = self.random.random_range(micros);
        self.slowed.insert(node);
        self.set_disk(node, delay, false).await
    }

    pub(super) async fn set_disk(&self, node: u32, sync_delay_micros: u64, fail: bool) -> bool {
        let Some(node) = self.run.nodes.get(node) else { return false };
        let request =
            InjectFaultRequest { sync_delay_micros, fail_next_sync: fail, ..<_>::default() };
        briefly(node.admin().inject_fault(request)).await.is_ok()
    }

    pub(super) async fn wipe(&mut self, nodes: &[u32]) -> Result<()> {
        for &node in nodes {
            self.cluster.kill(node).await?;
            self.cluster.wipe(node).await?;
        }
        self.note_loss(nodes);
        self.wiped = nodes.into();
        Ok(())
    }

    /// Copies the nodes' data, lets them run on, and then puts the copies back.
    pub(super) async fn roll_back(&mut self, nodes: &[u32]) -> Result<()> {
        let copy_of =
            |&node: &u32| (node, self.cluster.data_directory(node).with_extension("copy"));
        let copies = Vec::from_iter(nodes.iter().map(copy_of));
        for &(node, ref copy) in &copies {
            if self.random.random() {
                self.cluster.pause(node)?;
                // A write that is under way when the signal arrives still finishes.
                self.wait(100..200).await;
                self.cluster.copy_data(node, copy).await?;
                self.cluster.resume(node)?;
            } else {
                self.cluster.kill(node).await?;
                self.cluster.copy_data(node, copy).await?;
                self.cluster.restart(node).await?;
            }
        }
        self.wait(1500..3000).await;
        for (node, copy) in copies {
            self.run.say(format_args!("  restoring the copy of node {node}"));
            self.cluster.kill(node).await?;
            self.cluster.restore_data(node, &copy).await?;
            std::fs::remove_dir_all(copy)?;
        }
        Ok(())
    }

    async fn add_node(&mut self) -> Result<()> {
        let id = self.cluster.add_node().await?;
        let entry = self.cluster.file().node(id).context("the new node is not listed")?;
        self.run.nodes.insert(id, Node::at(&entry.client)?);
        self.members.push(id);
        Ok(())
    }
}
