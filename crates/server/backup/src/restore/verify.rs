//! Reading a backup, and refusing one that is partial or damaged.

use crate::{
    Repository, Tally,
    block::Record,
    repository::{
        names::{index_name, manifest_name, plan_name},
        runs::{Run, Runs},
        sum_of,
    },
    restore::{checkpoint::ACCOUNT, contents::Contents, replay::Rebuilt},
    series::latest::latest,
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_ledger::{Decodability, weight_of};
use quillmark_proto::{
    BackupIndex, BackupManifest, BackupPlan, HashRange, UnprovedGroup, account_hash,
};
use std::collections::BTreeSet;

const SLICES_AT_ONCE: usize = 8;

/// A backup that was finished.
pub struct Backup {
    /// Its name within its repository.
    pub id: String,
    /// The id of the cluster that it was taken from.
    pub cluster: Bytes,
    /// It holds every write that was acknowledged before this.
    pub began_unix_micros: u64,
    /// That of its cut. One of format 1 is no cut, and has 0.
    pub time: u64,
    /// What its cluster's map said of history. One of format 1 has the default.
    pub retention: quillmark_proto::Retention,
    /// The groups for which it may hold wrong values: no copy could be proved, or in format 1, they differed.
    pub unproved: Vec<UnprovedGroup>,
    /// In format 1, the groups for which it rests on one copy, since no other could be compared with that.
    pub uncompared: Vec<u64>,
    pub(crate) repository: Repository,
    /// Whether the command that made it saw to it that no restore was filling the cluster.
    is_whole: bool,
    /// Each one's first hash, and the checksum of its index.
    pub(crate) slices: Vec<(u64, u64)>,
}

/// What a restore loads. Every byte of it has been read and found right.
pub struct Verified {
    /// What its restore checkpoint calls it.
    pub(crate) name: String,
    /// It has the writes up to this time.
    pub time: u64,
    pub(crate) retention: quillmark_proto::Retention,
    /// An import has none.
    pub(crate) backup: Option<Backup>,
    pub(crate) rebuilt: Option<Rebuilt>,
    pub(crate) contents: Contents,
    pub(crate) resendable_until_unix_micros: u64,
}

impl Backup {
    /// Opens the backup with this id, or else the latest. An earlier one never stands in for a
    /// latest that is unfinished, since it would silently lack writes.
    pub async fn open(repository: &Repository, id: Option<&str>) -> Result<Backup> {
        let all = repository.backups().await?;
        let id = match id {
            Some(id) => id,
            None => latest(repository, &all).await?,
        };
        let place = all.iter().position(|it| it == id);
        let place = place.with_context(|| format!("no backup at {}", repository.path_of(id)))?;
        let id = all[place].clone();
        let missing = |name: &str| {
            let before = all[..place].last().map(|it| format!(" The one before it is {it}."));
            let path = repository.path_of(name);
            format!("backup {id} is partial: {path} is missing.{}", before.unwrap_or_default())
        };
        let (plan_name, manifest_name) = (plan_name(&id), manifest_name(&id));
        let plan = repository.read::<BackupPlan>(&plan_name).await?;
        let (plan, checksum) = plan.with_context(|| missing(&plan_name))?;
        let Some((manifest, _)) = repository.read::<BackupManifest>(&manifest_name).await? else {
            bail!(missing(&manifest_name))
        };
        ensure!(
            manifest.plan_checksum == checksum
                && manifest.index_checksums.len() == plan.slices.len(),
            repository.damage(&manifest_name, "it does not belong with the plan beside it")
        );
        let is_whole = plan.was_empty.is_some();
        let slices = plan.slices.into_iter().zip(manifest.index_checksums).collect();
        let (began_unix_micros, repository) = (plan.began_unix_micros, repository.clone());
        Ok(Backup {
            id,
            cluster: plan.cluster,
            began_unix_micros,
            time: plan.time,
            retention: quillmark_proto::Retention {
                keep_history_seconds: plan.keep_history_seconds,
                ..plan.retention.unwrap_or_default()
            },
            unproved: manifest.unproved,
            uncompared: manifest.uncompared,
            repository,
            is_whole,
            slices,
        })
    }

    /// Reads all of it, including what it shares with earlier backups.
    pub async fn verify(self, tally: &Tally) -> Result<Verified> {
        let (contents, resendable_until_unix_micros) = self.read_all(tally, |_| Ok(())).await?;
        let (name, Backup { time, retention, .. }) = (self.id.clone(), &self);
        let (time, retention, backup) = (*time, *retention, Some(self));
        Ok(Verified {
            name,
            time,
            retention,
            backup,
            rebuilt: None,
            contents,
            resendable_until_unix_micros,
        })
    }

    /// The same as [`Backup::read_slice`], for all of them.
    pub(crate) async fn read_all(
        &self,
        tally: &Tally,
        visit: impl Fn(Vec<Record>) -> Result<()>,
    ) -> Result<(Contents, u64)> {
        tally.update(|counts| counts.slices = self.slices.len() as u64);
        let read = async |slice| {
            let take = async |records: Vec<Record>| {
                ensure!(
                    records.iter().all(|record| record.account != ACCOUNT),
                    "backup {} was made during a restore, as its account `{ACCOUNT}` shows, so it \
                     holds only part of the ledger. Name an earlier one with --id",
                    self.id
                );
                visit(records)
            };
            self.read_slice(slice, tally, take).await
        };
        let reads = stream::iter(self.slices.clone()).map(read).buffer_unordered(SLICES_AT_ONCE);
        let sum = async |a: (Contents, u64), b: (Contents, u64)| Ok((a.0.and(b.0), a.1.max(b.1)));
        reads.try_fold(<_>::default(), sum).await
    }

    /// The accounts of which it holds any record in its unproved groups.
    pub async fn unproved_accounts(&self) -> Result<BTreeSet<Bytes>> {
        let (mut accounts, tally) = (BTreeSet::new(), Tally::default());
        let slice_of = |hash| self.slices.iter().rev().find(|slice| slice.0 <= hash);
        for &slice in BTreeSet::from_iter(self.unproved.iter().filter_map(|it| slice_of(it.first)))
        {
            let note = |record: &Record| {
                accounts.insert(Bytes::copy_from_slice(&record.account));
                false
            };
            self.sift_slice(slice, &tally, note, async |_| Ok(())).await?;
        }
        Ok(accounts)
    }

    /// Checks each block of a slice, and passes its records to `take`. Then it proves each group.
    /// Returns what it has passed, and the latest time at which a write in the slice could be resent.
    pub(crate) async fn read_slice(
        &self,
        slice: (u64, u64),
        tally: &Tally,
        take: impl AsyncFnMut(Vec<Record>) -> Result<()>,
    ) -> Result<(Contents, u64)> {
        // No cluster would take a record that is illegible, or a second value for one key.
        let mut keys = BTreeSet::new();
        let is_kept = |Record { account, key, value }: &Record| {
            Decodability::is_restorable(account, key, value, self.time)
                && (key.is_empty() || keys.insert(weight_of(account, key, &[])))
        };
        self.sift_slice(slice, tally, is_kept, take).await
    }

    fn is_unproved(&self, hash: u64) -> bool {
        let next = self.unproved.get(self.unproved.partition_point(|it| it.last < hash));
        next.is_some_and(|it| it.first <= hash)
    }

    /// The same, where `is_kept` is asked about each record of an unproved group.
    async fn sift_slice(
        &self,
        (first_hash, checksum): (u64, u64),
        tally: &Tally,
        mut is_kept: impl FnMut(&Record) -> bool,
        mut take: impl AsyncFnMut(Vec<Record>) -> Result<()>,
    ) -> Result<(Contents, u64)> {
        let (repository, name) = (&self.repository, index_name(&self.id, first_hash));
        let index = repository.read::<BackupIndex>(&name).await?;
        let (index, found) =
            index.with_context(|| format!("{} is missing", repository.path_of(&name)))?;
        ensure!(found == checksum, repository.damage(&name, "it is not the one in the manifest"));
        let (mut sums, mut passed) = (vec![0u64; index.ranges.len()], Contents::default());
        let mut runs = Runs::open(repository, &index.ranges).await?;
        while let Some(Run { place, mut records, bytes }) = runs.next().await? {
            let HashRange { first, last, is_unproved, .. } = index.ranges[place];
            // Damage to a name changes its hash.
            let hashes = if is_unproved { 0..=u64::MAX } else { first..=last };
            ensure!(
                records.iter().all(|record| hashes.contains(&account_hash(&record.account))),
                repository.damage(&name, "a block is not as this index describes it")
            );
            let (mut contents, count) = (Contents::of(&records), records.len());
            sums[place] = sums[place].wrapping_add(contents.sum());
            let keys = contents.keys;
            // A restore that locks a live cluster too late has a checkpoint there for a moment.
            records.retain(|record| !self.is_whole || record.account != ACCOUNT);
            if self.is_unproved(first) {
                records.retain(&mut is_kept);
            }
            if records.len() != count {
                contents = Contents::of(&records);
            }
            passed = passed.and(contents);
            take(records).await?;
            tally.update(|it| (it.keys, it.bytes) = (it.keys + keys, it.bytes + bytes));
        }
        let mut proofs = index.ranges.iter().zip(sums);
        ensure!(
            proofs.all(|(range, found)| sum_of(range).is_none_or(|sum| sum == found)),
            repository.damage(&name, "the blocks that it names do not add up to its sums")
        );
        tally.update(|counts| counts.slices_done += 1);
        let revisions = index.ranges.iter().filter_map(|range| range.revision);
        Ok((passed, revisions.map(|it| it.resendable_until_unix_micros).max().unwrap_or(0)))
    }
}
