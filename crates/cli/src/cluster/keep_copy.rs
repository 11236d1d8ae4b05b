//! `quillmark cluster keep-copy`

use super::{lagging_copy::warn_if_behind, second_copy::check_room};
use crate::{confirm::confirm, exit, target::Target};
use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use quillmark_client::Client;
use quillmark_model::{METADATA_GROUP, ReplicaId};
use quillmark_proto::{
    CondemnRequest, CopyName, Digest, ExamineCopyRequest, condemn_request::Step,
};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep};

/// Long enough to read or replace a copy that fills a disk. A node gives up a reading that stands still.
const PATIENCE: Duration = Duration::from_secs(7 * 86_400);
/// A node that fails midway may have passed its copy on, and then it takes another.
const ROUNDS: u32 = 4;
const STORE_TIMEOUT: Duration = Duration::from_secs(60);
/// Nodes that miss a few heartbeats are out of touch for a moment.
const GRACE: Duration = Duration::from_secs(10);
/// A move that takes no step for this long is taken to be held up.
const STANDSTILL: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(50);
const MAX_LEAD: u64 = 1 << 12;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    group: u64,
    /// The node whose copy is sound
    #[arg(long)]
    node: u32,
    // Gains service for a group whose every copy is condemned or lost; there is nothing to measure.
    // Off because that copy was found damaged. Turn it on only as the last resort before a restore:
    // journal/bugs/14-damaged-copy-returns.md.
    /// Put that node's condemned copy back in service, if the group has no other left
    #[arg(long)]
    reinstate: bool,
    // Gains use from a script; there is nothing to measure. Off because the other copies are
    // replaced for good. Turn it on only once a person has compared them: journal/33-scrubber.md.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

/// A group, and the node whose copy is to be kept.
struct Dispute<'a> {
    target: &'a Target,
    client: Client,
    group: u64,
    keeper: u32,
}

pub(crate) async fn run(arguments: Arguments, target: &Target) -> Result<()> {
    let Arguments { group, node, reinstate, yes } = arguments;
    let client = target.connect().await?;
    let groups = client.map().groups();
    ensure!(
        group < groups || group == METADATA_GROUP,
        "there is no group {group}: the last is {}",
        groups - 1
    );
    let dispute = Dispute { target, client, group, keeper: node };
    if reinstate { dispute.reinstate(yes).await } else { dispute.settle(yes).await }
}

impl Dispute<'_> {
    async fn settle(&self, yes: bool) -> Result<()> {
        let (group, node) = (self.group, self.keeper);
        let holders = self.client.map().nodes_of(group).to_vec();
        ensure!(
            holders.contains(&node) || self.examine(node, None).await?.replica != 0,
            "group {group} is on nodes {holders:?}, and not on {node}"
        );
        let first = self.examine_kept(None).await?;
        ensure!(
            first.voters.contains(&first.replica),
            "node {node} has no copy of group {group} that votes yet"
        );
        let kept = CopyName { replica: first.replica, copy: first.copy };
        let read = self.examine_kept(Some(0)).await?;
        self.check_kept(kept, &read)?;
        let survey = async || self.survey(kept, None).await?.context("a voter has no copy to show");
        let mut others = persist(survey).await?;
        others.remove(0);
        let furthest = others.iter().filter(|it| !it.is_condemned).map(|it| it.index).max();
        persist(async || self.check_reached(furthest.unwrap_or(0)).await).await?;
        let warning = check_room(group, &read, &others)?;
        let stakes = format!(
            "The other copies of group {group} will be replaced by the one on node {node}. Whatever \
             only they hold is lost. The group serves nothing until one of them has been replaced.\
             {warning}"
        );
        confirm(&stakes, yes)?;
        self.check_stays(&first).await?;
        // None is condemned until all are doubted, or one could be replaced by another.
        self.order_all(&others, kept, Step::Doubt).await?;
        // Even a node that refuses a verdict may have suspended its copy, which can then be replaced.
        self.replace(others, kept).await.map_err(|error| {
            exit::unknown(error.context(format!(
                "copies of group {group} may have been condemned or replaced, so look at \
                 `quillmark status --group {group}` before you run this again"
            )))
        })
    }

    /// Condemns the `others`, which are doubted, and goes on until every copy equals the kept one.
    async fn replace(&self, mut others: Vec<Digest>, kept: CopyName) -> Result<()> {
        let (group, node) = (self.group, self.keeper);
        for round in 0..ROUNDS {
            if round > 0 {
                self.order_all(&others, kept, Step::Doubt).await?;
            }
            self.order_all(&others, kept, Step::Condemn).await?;
            others = match self.compare(kept).await {
                Ok(all) => all,
                Err(_) if self.has_been_passed_on().await.unwrap_or(false) => {
                    println!(
                        "Every copy of group {group} now comes from the one on node {node}, which a \
                         move has since removed."
                    );
                    return Ok(());
                }
                Err(error) => return Err(error),
            };
            let sound = others.remove(0).checksum;
            others.retain(|it| it.checksum != sound);
            if others.is_empty() {
                println!("Every copy of group {group} now equals the one on node {node}.");
                return Ok(());
            }
        }
        bail!("the copies of group {group} still differ, after being replaced {ROUNDS} times")
    }

    /// Whether the kept copy has left with a move that the verdicts released, and all the others are
    /// equal. Such a move ends only if the kept copy is the new one's source, or equals that.
    async fn has_been_passed_on(&self) -> Result<bool> {
        if self.examine(self.keeper, None).await?.replica != 0 {
            return Ok(false);
        }
        let client = self.target.connect().await?;
        let keeper = client.map().nodes_of(self.group)[0];
        if keeper == self.keeper {
            return Ok(false);
        }
        let heir = Dispute { client, keeper, ..*self };
        let first = heir.examine_kept(None).await?;
        let has_left =
            |it: &Digest| it.voters.iter().all(|&id| ReplicaId(id).node() != self.keeper);
        let all = heir.compare(CopyName { replica: first.replica, copy: first.copy }).await?;
        Ok(all.iter().all(|it| has_left(it) && it.checksum == all[0].checksum))
    }

    async fn reinstate(&self, yes: bool) -> Result<()> {
        let (group, node) = (self.group, self.keeper);
        warn_if_behind(self.target, &self.client, group, node).await;
        let stakes = format!(
            "The copy of group {group} on node {node} will be served again, and will replace the \
             others, though it was judged damaged. If a node that is away has a sound copy, wait for it."
        );
        confirm(&stakes, yes)?;
        let request = CondemnRequest { group, step: Step::Reinstate.into(), ..<_>::default() };
        let patient = self.target.with_timeout(PATIENCE);
        patient.order(&self.client, node, async |it| it.admin().condemn(request).await).await?;
        println!("That takes effect when node {node} next starts. Restart it now.");
        Ok(())
    }

    /// Waits until no copy is condemned, and reads them all at one index. The kept one comes first.
    async fn compare(&self, kept: CopyName) -> Result<Vec<Digest>> {
        let (until, mut index, mut lead) = (Instant::now() + PATIENCE, None, 0);
        while Instant::now() < until {
            let all = self.survey(kept, index).await?;
            let Some(all) = all.filter(|all| all.iter().all(|it| !it.is_condemned)) else {
                index = None;
                sleep(POLL).await;
                continue;
            };
            if all.iter().all(|it| Some(it.index) == index) {
                return Ok(all);
            }
            // If the group is busy, aim ahead of it.
            let furthest = all.iter().map(|it| it.index).max().unwrap_or(0);
            let is_busy = index.is_some_and(|index| furthest > index);
            lead = if is_busy { (lead * 2 + 1).min(MAX_LEAD) } else { 0 };
            index = Some(furthest + lead);
        }
        bail!("the copies of group {} have not been replaced and compared in time", self.group)
    }

    /// Every copy, beginning with the kept one, or `None` while a voter shows none. All their nodes
    /// must answer, or one that was left out could pass its copy on. Only those that the cluster no
    /// longer waits for need not, since the dispute may be what keeps them from being replaced.
    async fn survey(&self, kept: CopyName, index: Option<u64>) -> Result<Option<Vec<Digest>>> {
        let own = self.examine_kept(None).await?;
        self.check_kept(kept, &own)?;
        let node_of = |&id: &u64| ReplicaId(id).node();
        let awaited = own.voters.iter().filter(|id| !own.written_off.contains(id));
        let voters: BTreeSet<_> = awaited.map(node_of).collect();
        let mut others = BTreeSet::from_iter(self.client.map().nodes_of(self.group).to_vec());
        others.retain(|&node| own.written_off.iter().all(|id| node_of(id) != node));
        others.extend(&voters);
        others.remove(&self.keeper);
        let nodes: Vec<_> = [self.keeper].into_iter().chain(others).collect();
        let mut all = try_join_all(nodes.iter().map(|&node| self.examine(node, index))).await?;
        if all[0].replica != 0 {
            self.check_kept(kept, &all[0])?;
        }
        let is_whole =
            nodes.iter().zip(&all).all(|(node, it)| it.replica != 0 || !voters.contains(node));
        all.retain(|it| it.replica != 0);
        Ok(is_whole.then_some(all))
    }

    fn check_kept(&self, kept: CopyName, now: &Digest) -> Result<()> {
        let copy = format!("the copy of group {} on node {}", self.group, self.keeper);
        ensure!(!now.is_unreadable, "{copy} cannot be read: keep another");
        ensure!(
            !now.is_condemned,
            "{copy} is condemned: keep another, or if there is none, add --reinstate"
        );
        ensure!(
            (now.replica, now.copy) == (kept.replica, kept.copy),
            "{copy} has been replaced meanwhile"
        );
        Ok(())
    }

    /// If a move removes the kept copy between two verdicts, the group is left with no copy in service,
    /// or with only a damaged one. So a copy that is leaving is kept only if its move stands still.
    async fn check_stays(&self, before: &Digest) -> Result<()> {
        let (group, node) = (self.group, self.keeper);
        if self.target.connect().await?.map().nodes_of(group).contains(&node) {
            return Ok(());
        }
        sleep(STANDSTILL).await;
        let now = self.examine(node, None).await?;
        ensure!(
            (now.replica, &now.voters) == (before.replica, &before.voters),
            "a move is taking group {group} off node {node}: let that end, and name a node that stays"
        );
        Ok(())
    }

    async fn check_reached(&self, index: u64) -> Result<()> {
        let reached = self.examine_kept(None).await?.index;
        ensure!(
            reached >= index,
            "the copy of group {} on node {} lacks acknowledged writes, as it has applied entry \
             {reached} and another {index}: wait until it has caught up, or keep another",
            self.group,
            self.keeper
        );
        Ok(())
    }

    async fn examine_kept(&self, index: Option<u64>) -> Result<Digest> {
        let (group, node) = (self.group, self.keeper);
        persist(async || {
            let found = self.examine(node, index).await?;
            ensure!(
                found.replica != 0,
                "node {node} has no copy of group {group}, or is out of touch with that group"
            );
            Ok(found)
        })
        .await
    }

    async fn examine(&self, node: u32, index: Option<u64>) -> Result<Digest> {
        let request = ExamineCopyRequest { group: self.group, index };
        let patient = index.map(|_| self.target.with_timeout(PATIENCE));
        let target = patient.as_ref().unwrap_or(self.target);
        target.ask(&self.client, node, async |it| it.admin().examine_copy(request).await).await
    }

    async fn order_all(&self, copies: &[Digest], kept: CopyName, step: Step) -> Result<()> {
        let order = |copy| persist(async move || self.condemn(copy, kept, step).await);
        try_join_all(copies.iter().map(order)).await.map(drop)
    }

    async fn condemn(&self, copy: &Digest, kept: CopyName, step: Step) -> Result<()> {
        let (group, replica, step) = (self.group, copy.replica, step.into());
        let (copy, kept) = (Some(copy.copy), Some(kept));
        let request = CondemnRequest { group, replica, copy, kept, step, ..<_>::default() };
        // The verdict is stored by a flush, which may have to wait for another.
        let (node, patient) = (ReplicaId(replica).node(), self.target.with_timeout(STORE_TIMEOUT));
        patient
            .order(&self.client, node, async |it| it.admin().condemn(request).await)
            .await
            .map(drop)
    }
}

async fn persist<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let until = Instant::now() + GRACE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < until => sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}
