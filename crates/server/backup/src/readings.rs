//! Reading each group from as many nodes as its [`Evidence`] calls for.
//!
//! What only one node has read is compared with another's copy: by a second reading, or if the group
//! has been written to meanwhile, by a [`Comparer`]. If neither can be had, the backup says so.

use crate::{
    Reader, Repository,
    copies::is_same_history,
    digests::{Comparer, Comparison},
    evidence::Evidence,
    walk::{Step, Walk},
};
use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use quillmark_proto::{Extent, HashRange, ReadGroupsRequest, Revision, WantedGroup, piece::Kind};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

/// How often a group is read anew because a comparison has found fault with its reading.
const ROUNDS: u32 = 4;
const COMPARISONS_AT_ONCE: usize = 8;

/// What the latest earlier backup holds of one group.
pub(crate) struct Earlier {
    pub(crate) range: HashRange,
    /// If not, it only serves for comparison.
    pub(crate) is_reusable: bool,
}

/// What the backup is to hold of one group.
pub(crate) struct Reading {
    pub(crate) revision: Revision,
    pub(crate) extents: Vec<Extent>,
    /// Whether those are the earlier backup's.
    pub(crate) is_reused: bool,
    pub(crate) suspects: Vec<u32>,
    pub(crate) distrusted: Vec<u32>,
    /// Whether it should have been compared with another copy, and could not be.
    pub(crate) is_uncompared: bool,
}

impl Reading {
    fn new(revision: Revision, extents: Vec<Extent>, is_reused: bool) -> Reading {
        let (suspects, distrusted, is_uncompared) = Default::default();
        Reading { revision, extents, is_reused, suspects, distrusted, is_uncompared }
    }
}

/// The readings of some groups for one backup.
pub(crate) struct Readings<'a> {
    reader: &'a Reader,
    repository: &'a Repository,
    backup: &'a str,
    groups: BTreeMap<u64, Group>,
}

struct Group {
    min_version: u64,
    evidence: Evidence,
    /// The contents that are in the repository, oldest first, so that no node need send them again.
    stored: Vec<Reading>,
    /// Which of them the last reading has.
    chosen: usize,
}

impl Group {
    /// The place in `stored` of what the next node is to compare its copy with.
    fn known(&self) -> Option<usize> {
        let last = self.evidence.readings.last().copied();
        self.stored.iter().position(|it| last.is_none_or(|last| is_same_history(it.revision, last)))
    }
}

impl<'a> Readings<'a> {
    pub(crate) fn new(reader: &'a Reader, repository: &'a Repository, backup: &'a str) -> Self {
        Readings { reader, repository, backup, groups: BTreeMap::new() }
    }

    pub(crate) fn want(&mut self, wanted: WantedGroup, earlier: Option<Earlier>) {
        let is_alone = self.reader.client.map().nodes_of(wanted.group).len() == 1;
        let (mut evidence, mut stored) = (Evidence { is_alone, ..<_>::default() }, Vec::new());
        if let Some(Earlier { range, is_reusable }) = earlier {
            let HashRange { revision, extents, suspects, distrusted, .. } = range;
            (evidence.earlier, evidence.earlier_suspects) =
                (revision, [distrusted, suspects].concat());
            if let Some(revision) = revision.filter(|_| is_reusable) {
                stored.push(Reading::new(revision, extents, true));
            }
        }
        let group = Group { min_version: wanted.min_version, evidence, stored, chosen: 0 };
        self.groups.insert(wanted.group, group);
    }

    pub(crate) async fn take(mut self, compares_all: bool) -> Result<BTreeMap<u64, Reading>> {
        let all = self.select(|it| Some(it.evidence.avoided_at_first(it.min_version)));
        self.collect(self.walk(&all).avoiding(all)).await?;
        if compares_all {
            self.compare().await?;
        }
        let mut overtaken = self.select(|it| it.evidence.avoided_if_overtaken(it.min_version));
        overtaken.retain(|group, avoided| {
            self.reader.node_for(*group, avoided) != self.groups[group].evidence.last().node
        });
        self.collect(self.walk(&overtaken).avoiding(overtaken)).await?;
        self.arbitrate().await?;
        let uncompared = if compares_all { self.compare_lone().await? } else { BTreeSet::new() };
        let conclude = |(number, Group { evidence, mut stored, chosen, .. })| {
            let (revision, suspects) = (evidence.conclusion(), evidence.suspects());
            let distrusted = evidence.distrusted();
            let is_uncompared = suspects.is_empty() && uncompared.contains(&number);
            let held = stored.swap_remove(chosen);
            (number, Reading { revision, suspects, distrusted, is_uncompared, ..held })
        };
        Ok(self.groups.into_iter().map(conclude).collect())
    }

    async fn arbitrate(&mut self) -> Result<()> {
        loop {
            let open = self.select(|it| it.evidence.needs_arbiter().then(|| it.evidence.avoided()));
            if open.is_empty() {
                return Ok(());
            }
            self.collect(self.walk(&open).settling(open)).await?;
        }
    }

    /// Has the copies compared at one entry, of each group whose reading still lacks a witness. One that is
    /// read again is compared again. Returns those for which that came to no end.
    async fn compare_lone(&mut self) -> Result<BTreeSet<u64>> {
        let (mut open, mut failed) = (BTreeSet::from_iter(self.groups.keys().copied()), vec![]);
        for round in 0..=ROUNDS {
            open.retain(|group| self.groups[group].evidence.lacks_witness());
            if open.is_empty() || round == ROUNDS {
                break;
            }
            let comparer = &Comparer { reader: self.reader };
            let lone =
                Vec::from_iter(open.iter().map(|&it| (it, self.groups[&it].evidence.last())));
            let compare =
                |(group, read)| async move { (group, comparer.compare(group, read).await) };
            let mut compared =
                stream::iter(lone).map(compare).buffer_unordered(COMPARISONS_AT_ONCE);
            let (mut contested, mut gone) = (BTreeMap::new(), BTreeMap::new());
            while let Some((group, comparison)) = compared.next().await {
                let evidence = &mut self.groups.get_mut(&group).expect("it was asked for").evidence;
                match comparison {
                    Comparison::Made(sums) => {
                        contested.extend(evidence.weigh(&sums).map(|avoided| (group, avoided)));
                    }
                    Comparison::CopyGone => {
                        gone.extend(evidence.avoided_if_gone().map(|avoided| (group, avoided)));
                    }
                    Comparison::Failed => failed.push(group),
                }
            }
            open = contested.keys().chain(gone.keys()).copied().collect();
            self.collect(self.walk(&contested).settling(contested)).await?;
            self.collect(self.walk(&gone).avoiding(gone)).await?;
            self.arbitrate().await?;
        }
        open.extend(failed);
        Ok(open)
    }

    /// Asks a second node for each group that nothing speaks for or against. One that has changed
    /// since it was read cannot be compared, and would only be stored twice.
    async fn compare(&mut self) -> Result<()> {
        let lone = self.select(|Group { evidence, .. }| {
            (evidence.is_uncompared() && !evidence.needs_arbiter()).then(|| evidence.avoided())
        });
        let now = self.reader.barriers(lone.keys().copied().collect::<Vec<_>>()).await?;
        let mut still = BTreeMap::new();
        for WantedGroup { group, min_version, .. } in now {
            let it = self.groups.get_mut(&group).expect("it was asked for");
            if min_version == it.evidence.last().version {
                it.min_version = min_version;
                still.insert(group, lone[&group].clone());
            }
        }
        self.collect(self.walk(&still).avoiding(still)).await
    }

    /// The groups for which `avoided` gives the nodes to avoid.
    fn select(&self, avoided: impl Fn(&Group) -> Option<Vec<u32>>) -> BTreeMap<u64, Vec<u32>> {
        self.groups.iter().filter_map(|(&number, it)| Some((number, avoided(it)?))).collect()
    }

    fn walk(&self, selected: &BTreeMap<u64, Vec<u32>>) -> Walk<'a> {
        let groups = selected.keys().map(|&group| {
            let it = &self.groups[&group];
            let known = it.known().map(|place| it.stored[place].revision);
            WantedGroup { group, min_version: it.min_version, known }
        });
        let destination = Some(self.repository.destination(self.backup));
        let request = ReadGroupsRequest {
            groups: groups.collect(),
            destination,
            compares: true,
            ..<_>::default()
        };
        Walk::new(self.reader, request, Some(self.repository.clone()))
    }

    async fn collect(&mut self, mut walk: Walk<'_>) -> Result<()> {
        let mut extents = Vec::new();
        while let Some(step) = walk.next().await? {
            match step {
                Step::Piece(_, Kind::Extent(extent)) => extents.push(extent),
                Step::Piece(group, Kind::End(revision)) => {
                    let group = self.groups.get_mut(&group).expect("it was asked for");
                    group.chosen = group.stored.len();
                    group.stored.push(Reading::new(revision, mem::take(&mut extents), false));
                    group.evidence.readings.push(revision);
                }
                Step::Piece(group, Kind::Unchanged(revision)) => {
                    let group = self.groups.get_mut(&group).expect("it was asked for");
                    group.chosen = group.known().context("a node skipped a group")?;
                    group.evidence.readings.push(revision);
                }
                Step::Piece(_, Kind::Block(_)) => unreachable!("the walk stores every block"),
                Step::Restart(_) => extents.clear(),
            }
        }
        Ok(())
    }
}
