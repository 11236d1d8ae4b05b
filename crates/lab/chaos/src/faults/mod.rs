//! Hurting a local cluster, in episodes of one or two faults that are then mended.

mod absence;
mod blackout;
mod damage;
mod deck;
mod inject;
mod mend;
mod operator;
mod pairs;

use crate::{Fault, Violation, run::Run, subject::REPAIR_AFTER};
use anyhow::Result;
use damage::Damaged;
use deck::Deck;
use quillmark_launcher::{Error, LocalCluster};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::Instant;

impl Fault {
    /// Every fault.
    pub const ALL: &[Fault] = <Fault as strum::VariantArray>::VARIANTS;

    /// Whether a node's data is gone afterwards. Two such losses at once are more than a group of
    /// three can survive, so each waits until the cluster has got over the last.
    fn loses_data(self) -> bool {
        matches!(
            self,
            Fault::Wipe
                | Fault::Rollback
                | Fault::Retire
                | Fault::LongAbsence
                | Fault::FailedMount
                | Fault::TwoFailedMounts
                | Fault::TwoAbsences
                | Fault::TwoLostDisks
        )
    }

    /// Their names, as `--faults` takes them.
    pub(crate) fn list(faults: &[Fault]) -> String {
        faults.iter().map(<&str>::from).collect::<Vec<_>>().join(",")
    }

    pub(crate) fn cuts_power(self) -> bool {
        matches!(self, Fault::PowerCut | Fault::PowerCutAll)
    }

    pub(crate) fn needs_five_replicas(self) -> bool {
        matches!(self, Fault::TwoAbsences | Fault::TwoLostDisks)
    }

    /// Whether it needs a spare node, for replicas to move to.
    pub(crate) fn needs_spare_node(self) -> bool {
        matches!(self, Fault::LongAbsence | Fault::TwoFailedMounts | Fault::RollingRestart)
    }

    fn may_overlap(self) -> bool {
        !self.loses_data()
            && !matches!(
                self,
                Fault::Add | Fault::Drain | Fault::RollingRestart | Fault::Damage | Fault::Blackout
            )
    }
}

/// Chooses faults, injects them and mends them.
pub(crate) struct Nemesis {
    deck: Deck,
    run: Arc<Run>,
    cluster: LocalCluster,
    random: SmallRng,
    /// The nodes that are not retired.
    members: Vec<u32>,
    initial_nodes: usize,
    paused: BTreeSet<u32>,
    slowed: BTreeSet<u32>,
    drained: Option<u32>,
    /// The nodes whose disks were wiped, until those disks have been declared destroyed.
    wiped: Vec<u32>,
    retiring: Option<u32>,
    /// The nodes that were told to fail a sync, and so may exit.
    doomed: BTreeSet<u32>,
    /// The copies that have been damaged, by group, until each is seen to be gone.
    damaged: BTreeMap<u64, Damaged>,
    /// Whether any has been since the cluster was last seen whole.
    is_mending: bool,
    /// Whether data was lost since the cluster was last seen whole.
    rebuilding: bool,
    /// When the episode that is under way began.
    hurt_since: Option<Instant>,
    loss: Option<Loss>,
    /// When each node was last started again after a fault.
    restarts: BTreeMap<u32, Instant>,
}

/// Disks that will never return, and that the cluster may not have replaced yet.
#[derive(Clone)]
struct Loss {
    nodes: Vec<u32>,
    at: Instant,
}

impl Nemesis {
    pub(crate) fn new(
        run: Arc<Run>,
        cluster: LocalCluster,
        faults: &[Fault],
        all_are_owed: bool,
    ) -> Nemesis {
        Nemesis {
            deck: Deck::new(faults, all_are_owed),
            random: SmallRng::seed_from_u64(!run.seed),
            members: cluster.ids(),
            initial_nodes: cluster.ids().len(),
            run,
            cluster,
            paused: BTreeSet::new(),
            slowed: BTreeSet::new(),
            drained: None,
            wiped: Vec::new(),
            retiring: None,
            doomed: BTreeSet::new(),
            damaged: BTreeMap::new(),
            is_mending: false,
            rebuilding: false,
            hurt_since: None,
            loss: None,
            restarts: BTreeMap::new(),
        }
    }

    /// Plays episodes for `duration`, and then for as long as a fault is owed. Ends early at the
    /// first violation, while its evidence is fresh.
    pub(crate) async fn rage(&mut self, duration: Duration) -> Result<()> {
        let start = Instant::now();
        while self.run.findings.lock().violations.is_empty()
            && let Some(fault) = self.deck.deal(start.elapsed(), duration, &mut self.random)
        {
            self.wait(300..1500).await;
            self.episode(fault).await?;
        }
        Ok(())
    }

    async fn episode(&mut self, fault: Fault) -> Result<()> {
        let second = self.deck.any(Fault::may_overlap, &mut self.random);
        let second = second.filter(|_| self.random.random_ratio(2, 5));
        let mut victims = self.members.clone();
        victims.shuffle(&mut self.random);

        // Damage shows little by itself, so it also goes ahead of other faults, and outlasts its episode.
        let adds_damage = self.deck.has(Fault::Damage)
            && fault != Fault::Damage
            && !fault.loses_data()
            && self.random.random_ratio(2, 3);
        let must_wait = match fault {
            _ if fault.loses_data() => self.rebuilding || self.is_mending,
            _ => self.rebuilding && (adds_damage || fault == Fault::Damage),
        };
        if must_wait && !self.await_whole().await {
            return Ok(());
        }
        self.finish_replacement().await?;
        self.hurt_since = Some(Instant::now());
        if adds_damage {
            let node = *victims.choose(&mut self.random).expect("there are nodes");
            self.inject(Fault::Damage, node).await?;
        }
        let took_place = self.inject(fault, victims[0]).await?;
        if let Some(second) = second {
            self.wait(0..1000).await;
            if self.inject(second, victims[1]).await? && took_place {
                self.run.count("episodes with overlapping faults", 1);
            }
        }
        self.wait(200..3000).await;
        self.mend().await?;
        self.hurt_since = None;
        Ok(())
    }

    async fn wait(&mut self, milliseconds: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(milliseconds))).await;
        self.notice_exits();
    }

    /// Reports nodes that have exited with no good reason. A crash is never a good reason.
    fn notice_exits(&mut self) {
        // On a slow machine any episode can last until the cluster repairs it.
        if self.hurt_since.is_some_and(|since| since.elapsed() > REPAIR_AFTER * 2 / 3) {
            self.run.removals.lock().expect_unasked_moves();
        }
        while let Err(error) = self.cluster.check_alive() {
            match &error {
                Error::Exited { node, .. } if self.doomed.contains(node) => {
                    self.note(Fault::FailedSync)
                }
                Error::Exited { node, status, .. }
                    if self.retiring == Some(*node) && status.code().is_some() => {}
                _ => self.run.report(Violation::UnexpectedExit, error),
            }
        }
    }

    fn note(&mut self, fault: Fault) {
        *self.deck.took_place.entry(fault).or_default() += 1;
    }

    /// Kills the nodes, and returns the count of each fault, and the faults that are still owed.
    pub(crate) async fn finish(mut self) -> Result<(BTreeMap<Fault, u64>, Vec<Fault>)> {
        self.notice_exits();
        self.cluster.kill_all().await?;
        let missing = self.deck.missing().collect();
        Ok((self.deck.took_place, missing))
    }
}
