//! Two failures at once, which five replicas must survive.

use super::Nemesis;
use crate::{Violation, clients::sweeps};
use anyhow::Result;
use rand::{Rng, seq::IteratorRandom};

impl Nemesis {
    /// Takes two nodes away, and demands a write of every group while they are.
    pub(super) async fn serve_without_two(&mut self, node: u32) -> Result<bool> {
        let Some(pair) = self.pair_with(node).await else { return Ok(false) };
        for node in pair {
            self.take_away(node).await?;
            self.wait(0..1500).await;
        }
        let silent = sweeps::open(&self.run).await;
        if silent > 0 {
            let detail = format!("{silent} groups took no write without nodes {pair:?}");
            self.run.report(Violation::GroupUnavailable, detail);
        }
        Ok(true)
    }

    pub(super) async fn lose_two_disks(&mut self, node: u32) -> Result<bool> {
        let Some(pair) = self.pair_with(node).await else { return Ok(false) };
        if self.random.random() {
            self.roll_back(&pair).await?;
        } else {
            self.run.lost_disks.lock().extend(pair);
            self.wipe(&pair).await?;
        }
        Ok(true)
    }

    /// Chooses a second node, once the cluster is whole.
    async fn pair_with(&mut self, node: u32) -> Option<[u32; 2]> {
        let others = self.members.iter().filter(|&&other| other != node);
        let other = *others.choose(&mut self.random)?;
        self.await_whole().await.then_some(())?;
        self.run.say(format_args!("  and node {other}"));
        self.run.removals.lock().expect_unasked_moves();
        self.rebuilding = true;
        Some([node, other])
    }
}
