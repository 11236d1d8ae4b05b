//! Hurting a local cluster, in episodes of one or two faults that are then mended.

mod inject;
mod mend;

use crate::{Violation, run::Run};
use anyhow::Result;
use quillmark_launcher::{Error, LocalCluster};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::Instant;

/// Something that can happen to a cluster.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL.
    Kill,
    /// SIGKILL for every node at once.
    KillAll,
    /// SIGTERM.
    Terminate,
    /// SIGSTOP.
    Pause,
    /// A node loses all its links.
    Isolate,
    /// A node loses its links to some of the others.
    PartialCut,
    /// A node can only send, or only receive.
    OneWayCut,
    /// The cluster falls into two parts.
    Split,
    /// Syncs take tens of milliseconds.
    SlowDisk,
    /// Syncs take seconds.
    StalledDisk,
    /// A sync fails.
    FailedSync,
    /// A node comes back with an empty data directory.
    Wipe,
    /// A node comes back with an earlier copy of its data directory.
    Rollback,
    /// A node is drained, and later resumed.
    Drain,
    /// A new node joins.
    Add,
    /// A node is retired for good.
    Retire,
}

impl Fault {
    /// Every fault.
    pub const ALL: &[Fault] = <Fault as strum::VariantArray>::VARIANTS;

    /// Whether a node's data is gone afterwards. Two such losses at once are more than a group of
    /// three can survive, so each waits until the cluster has got over the last.
    fn loses_data(self) -> bool {
        matches!(self, Fault::Wipe | Fault::Rollback | Fault::Retire)
    }

    fn may_overlap(self) -> bool {
        !self.loses_data() && !matches!(self, Fault::Add | Fault::Drain)
    }
}

/// Chooses faults, injects them and mends them.
pub(crate) struct Nemesis {
    injected: BTreeMap<Fault, u64>,
    run: Arc<Run>,
    cluster: LocalCluster,
    random: SmallRng,
    /// The nodes that are not retired.
    members: Vec<u32>,
    founders: usize,
    paused: BTreeSet<u32>,
    slowed: BTreeSet<u32>,
    drained: Option<u32>,
    retiring: Option<u32>,
    /// The node that was told to fail a sync, and so may exit.
    doomed: Option<u32>,
    /// Whether data was lost since the cluster was last seen whole.
    rebuilding: bool,
}

impl Nemesis {
    pub(crate) fn new(run: Arc<Run>, cluster: LocalCluster) -> Nemesis {
        Nemesis {
            injected: BTreeMap::new(),
            random: SmallRng::seed_from_u64(!run.seed),
            members: cluster.ids(),
            founders: cluster.ids().len(),
            run,
            cluster,
            paused: BTreeSet::new(),
            slowed: BTreeSet::new(),
            drained: None,
            retiring: None,
            doomed: None,
            rebuilding: false,
        }
    }

    /// Deals `faults` like a deck of cards, so that each comes up before any is repeated.
    /// Ends early at the first violation, while its evidence is fresh.
    pub(crate) async fn rage(&mut self, faults: &[Fault], duration: Duration) -> Result<()> {
        let (end, mut deck) = (Instant::now() + duration, Vec::new());
        while Instant::now() < end && self.run.findings.lock().violations.is_empty() {
            if deck.is_empty() {
                deck = faults.to_vec();
                deck.shuffle(&mut self.random);
            }
            self.wait(300..1500).await;
            if let Some(fault) = deck.pop() {
                self.episode(fault, faults).await?;
            }
        }
        Ok(())
    }

    async fn episode(&mut self, fault: Fault, faults: &[Fault]) -> Result<()> {
        let overlapping: Vec<Fault> =
            faults.iter().copied().filter(|it| it.may_overlap()).collect();
        let second = overlapping.choose(&mut self.random).copied();
        let second = second.filter(|_| self.random.random_ratio(2, 5));
        let mut victims = self.members.clone();
        victims.shuffle(&mut self.random);

        if fault.loses_data() && self.rebuilding && !self.await_whole().await {
            return Ok(());
        }
        self.inject(fault, victims[0]).await?;
        if let Some(second) = second {
            self.wait(0..1000).await;
            self.inject(second, victims[1]).await?;
        }
        self.wait(200..3000).await;
        self.mend().await
    }

    async fn wait(&mut self, milliseconds: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(milliseconds))).await;
        self.notice_exits();
    }

    /// Reports nodes that have exited with no good reason. A crash is never a good reason.
    fn notice_exits(&mut self) {
        while let Err(error) = self.cluster.check_alive() {
            let excused = matches!(&error, Error::Exited { node, status, .. }
                if self.doomed == Some(*node)
                    || self.retiring == Some(*node) && status.code().is_some());
            if !excused {
                self.run.report(Violation::UnexpectedExit, error);
            }
        }
    }

    /// Kills the nodes, and returns the count of each fault.
    pub(crate) async fn finish(mut self) -> Result<BTreeMap<Fault, u64>> {
        self.notice_exits();
        self.cluster.kill_all().await?;
        Ok(self.injected)
    }
}
