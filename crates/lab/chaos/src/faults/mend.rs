//! Ending faults, and waiting for the cluster to get over them.

use super::Nemesis;
use crate::{Violation, clients::nodes::briefly};
use anyhow::{Context, Result, ensure};
use quillmark_proto::{ChangeRequest, change_request::Change};
use rand::seq::SliceRandom;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tonic::Code;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A node that has just lost its data may not have told anyone yet, so one look is not enough.
const WHOLE_POLLS: u32 = 4;
/// A node's status may list thousands of groups, and the timeline gets five rounds a second.
const MAX_REASON_CHARS: usize = 1_000;

impl Nemesis {
    /// Ends every fault, one node at a time and in no particular order.
    pub(super) async fn mend(&mut self) -> Result<()> {
        self.notice_exits();
        let mut nodes = self.members.clone();
        nodes.shuffle(&mut self.random);
        for node in nodes {
            self.mend_node(node).await?;
            self.wait(0..200).await;
        }
        self.cluster.network().heal_all();
        self.operate_if_needed().await?;
        if let Some(node) = self.drained.take() {
            self.change(Change::Resume(node)).await;
        }
        if let Some(node) = self.retiring {
            self.await_retirement(node).await?;
        }
        self.run.say("mended");
        Ok(())
    }

    async fn mend_node(&mut self, node: u32) -> Result<()> {
        if self.paused.remove(&node) && self.cluster.pid(node).is_some() {
            self.cluster.resume(node)?;
        }
        let still_slow = self.slowed.remove(&node) && !self.set_disk(node, 0, false).await;
        self.notice_exits();
        let doomed = self.doomed.remove(&node);
        if still_slow || doomed || self.cluster.pid(node).is_none() {
            self.run.say(format_args!("  starting node {node}"));
            self.cluster.restart(node).await?;
            self.restarts.insert(node, Instant::now());
        }
        Ok(())
    }

    /// Asks the members in turn for an edit to the map. Returns whether it was allowed.
    pub(super) async fn change(&mut self, change: Change) -> bool {
        let (end, mut last_error) = (Instant::now() + self.run.patience(), None);
        let id = rand::random::<[u8; 16]>().to_vec().into();
        let request = ChangeRequest { change: Some(change.clone()), id, ..Default::default() };
        for id in self.members.iter().cycle().take_while(|_| Instant::now() < end) {
            let Some(node) = self.run.nodes.get(*id) else { continue };
            match briefly(node.admin().change(request.clone())).await {
                Ok(_) => return true,
                Err(status) if status.code() == Code::FailedPrecondition => {
                    self.run.say(format_args!("  {change:?} was refused: {}", status.message()));
                    return self.took_effect_anyway(change).await;
                }
                Err(status) => last_error = Some(status),
            }
            sleep(POLL_INTERVAL).await;
        }
        self.run.report(Violation::Stuck, format!("{change:?} got no answer: {last_error:?}"));
        false
    }

    /// A retirement may be refused only because an earlier copy, whose answer was lost, got through.
    async fn took_effect_anyway(&self, change: Change) -> bool {
        let Change::Retire(node) = change else { return false };
        self.has_state(node, &["retiring", "retired"]).await
    }

    pub(super) async fn has_state(&self, subject: u32, standings: &[&str]) -> bool {
        let awake = self.members.iter().filter(|id| !self.paused.contains(id));
        for node in awake.filter_map(|&id| self.run.nodes.get(id)) {
            let views = node.inspect().await.map(|it| it.nodes).unwrap_or_default();
            if views.iter().any(|view| view.id == subject && standings.contains(&&*view.standing)) {
                return true;
            }
        }
        false
    }

    async fn await_retirement(&mut self, node: u32) -> Result<()> {
        let end = Instant::now() + self.run.patience();
        while !self.has_state(node, &["retired"]).await {
            self.notice_exits();
            if Instant::now() > end {
                let state = self.check_whole(end).await.err().map(|error| format!("{error:#}"));
                self.run.report(Violation::Stuck, format!("node {node} never retired: {state:?}"));
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
        while self.cluster.pid(node).is_some() && Instant::now() < end {
            sleep(POLL_INTERVAL).await;
            self.notice_exits();
        }
        if self.cluster.pid(node).is_some() {
            self.run.report(Violation::Stuck, format!("node {node} is retired, and never exited"));
        }
        self.retiring = None;
        self.members.retain(|&member| member != node);
        Ok(self.cluster.kill(node).await?)
    }

    /// Holds new moves back and waits until nothing is moving, waiting or damaged. Reports a violation, and
    /// returns false, if that takes too long.
    pub(crate) async fn await_whole(&mut self) -> bool {
        let run = self.run.clone();
        if run.findings.lock().violations.contains_key(&Violation::Stuck) {
            return false;
        }
        run.say("waiting for moves and rebuilds to finish");
        let end = Instant::now() + run.patience();
        let held = tokio::time::timeout_at(end, run.moves.write()).await;
        let mut streak = 0;
        while streak < WHOLE_POLLS {
            sleep(POLL_INTERVAL).await;
            self.notice_exits();
            let round = self.check_whole(end).await;
            run.note(match &round {
                Ok(()) => format!("  a good round, {} of {WHOLE_POLLS} in a row", streak + 1),
                Err(error) => {
                    format!("  a round failed: {:.MAX_REASON_CHARS$}", format!("{error:#}"))
                }
            });
            match round {
                Ok(()) if held.is_ok() => streak += 1,
                Err(_) if Instant::now() < end && self.all_running() => streak = 0,
                outcome => {
                    let reason = outcome.err().map(|error| format!("{error:#}"));
                    let reason = reason.unwrap_or("a move was never acknowledged".into());
                    run.report(Violation::Stuck, reason);
                    return false;
                }
            }
        }
        (self.rebuilding, self.is_mending, self.loss) = (false, false, None);
        run.lost_disks.lock().clear();
        true
    }

    fn all_running(&self) -> bool {
        self.members.iter().all(|&id| self.cluster.pid(id).is_some())
    }

    async fn check_whole(&mut self, end: Instant) -> Result<()> {
        let mut versions = Vec::new();
        for &id in &self.members {
            let node = self.run.nodes.get(id).context("a member has no address")?;
            let silent = || format!("node {id} does not answer");
            let status = node.status(Vec::new()).await.with_context(silent)?;
            ensure!(status.ready && status.waiting.is_empty(), "node {id} waits: {status:?}");
            let moving = node.inspect().await.with_context(silent)?.groups_moving;
            ensure!(moving == 0, "node {id} sees {moving} groups moving");
            versions.push(status.map_version);
        }
        ensure!(versions.iter().all(|it| *it == versions[0]), "maps differ: {versions:?}");
        self.check_mended(end).await
    }
}
