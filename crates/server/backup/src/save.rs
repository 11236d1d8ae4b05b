//! Making a backup: a plan, then each slice's parts and index, and last the manifest.

use crate::{
    Reader, Repository, Tally, bookmark,
    names::{index_name, manifest_name, plan_name},
    readings::{Earlier, Reading, Readings},
    series::Place,
    succession::{Candidate, ensure_may_add, ensure_not_overtaken},
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use prost::Message;
use quillmark_proto::{
    BackupIndex, BackupManifest, BackupPlan, BeginBackupRequest, DisputedGroup, HashRange,
    unix_micros,
};
use std::{collections::BTreeMap, ops::Range, time::Duration};
use tonic::Code;

/// Enough to share out evenly, and to lose little at an interruption.
const USUAL_SLICES: u64 = 256;
const MAX_SLICE_GROUPS: u64 = 1024;
/// So that a node reads for one slice while it uploads for another.
const SLICES_PER_NODE: usize = 3;
const CHECKS_AT_ONCE: usize = 16;
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(2);

/// What to make of the backups that a repository already has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// Begin a new backup, which refers to earlier ones for the groups that have not changed.
    Incremental,
    /// The same, but leave it to the next backup to compare what has changed, as earlier releases did.
    Uncompared,
    /// Begin a new backup, which refers to no other.
    Full,
    /// Finish the latest backup. It holds what was acknowledged before it first began.
    Resume,
}

/// A backup of which all is durable.
pub struct Saved {
    /// Its name within its repository.
    pub id: String,
    /// The groups whose copies differ, so that it may hold wrong values for them.
    pub disputed: Vec<DisputedGroup>,
    /// The groups for which it rests on one copy, since no other could be compared with that.
    pub uncompared: Vec<u64>,
}

/// Backs up the cluster, and returns once all of it is durable.
pub async fn back_up(
    reader: &Reader,
    repository: &Repository,
    mode: Mode,
    tally: &Tally,
) -> Result<Saved> {
    let cluster = announce(reader, repository).await?;
    // In this order, since a restore makes its bookmark before it writes any account.
    let was_empty = bookmark::other_account(reader).await?.is_none();
    bookmark::ensure_no_restore(reader).await?;
    let map = reader.client.map();
    let candidate = Candidate { id: &cluster, name: map.cluster(), is_empty: was_empty };
    ensure_may_add(repository, &candidate).await?;
    repository.close_to_others().await?;
    let place = &match mode {
        Mode::Resume => Place::resume(repository, &cluster).await?,
        _ => Place::begin(repository, plan(reader, cluster.clone(), mode, was_empty)).await?,
    };
    tally.update(|counts| counts.slices = place.plan.slices.len() as u64);
    let was_empty = was_empty || place.plan.was_empty();
    let saver = Saver { reader, repository, place, mode, was_empty, tally };
    let index_checksums = saver.save_all(&place.plan.slices).await?;
    bookmark::ensure_no_restore(reader).await?;
    ensure_may_add(repository, &candidate).await?;
    let finished = saver.finish(index_checksums).await;
    let BackupManifest { disputed, uncompared, .. } =
        finished.with_context(|| format!("backup {} cannot be completed", place.id))?;
    ensure_not_overtaken(repository, &place.id, &cluster).await?;
    Ok(Saved { id: place.id.clone(), disputed, uncompared })
}

fn plan(reader: &Reader, cluster: Bytes, mode: Mode, was_empty: bool) -> BackupPlan {
    let size = reader.groups().div_ceil(USUAL_SLICES).min(MAX_SLICE_GROUPS);
    let slices = (0..).map_while(|slice| reader.first_hash(slice * size)).collect();
    let (began_unix_micros, full) = (unix_micros(), mode == Mode::Full);
    let (floor, was_empty) = (String::new(), Some(was_empty));
    BackupPlan { cluster, began_unix_micros, slices, full, floor, was_empty }
}

/// Tells the first node that answers, and returns the cluster's id.
async fn announce(reader: &Reader, repository: &Repository) -> Result<Bytes> {
    let request = BeginBackupRequest { location: repository.path_of("") };
    for node in reader.client.map().nodes() {
        // Connecting has a limit of its own, which allows for a slow lookup of the node's name.
        let Ok(node) = reader.client.node(node.id).await else { continue };
        let mut archive = node.archive();
        match tokio::time::timeout(ANNOUNCE_TIMEOUT, archive.begin_backup(request.clone())).await {
            Ok(Ok(reply)) => return Ok(reply.into_inner().cluster),
            Ok(Err(status)) if status.code() == Code::PermissionDenied => {
                bail!("{}", status.message())
            }
            _ => {}
        }
    }
    bail!("no node answered")
}

struct Saver<'a> {
    reader: &'a Reader,
    repository: &'a Repository,
    place: &'a Place,
    mode: Mode,
    /// Whether the cluster had no account at first, so that a restore could begin at any moment.
    was_empty: bool,
    tally: &'a Tally,
}

impl Saver<'_> {
    /// Keeps every node busy with the slices that begin on it. Returns the indexes' checksums.
    async fn save_all(&self, slices: &[u64]) -> Result<Vec<u64>> {
        let starts: Vec<u64> = slices.iter().map(|&hash| self.reader.group_at(hash)).collect();
        let mut shares = BTreeMap::<u32, Vec<Range<u64>>>::new();
        for (&start, &end) in starts.iter().zip(starts[1..].iter().chain([&self.reader.groups()])) {
            shares.entry(self.reader.node_for(start, &[])).or_default().push(start..end);
        }
        let save = async |groups: Range<u64>| {
            let checksum = self.save_slice(groups.clone()).await?;
            self.tally.update(|counts| counts.slices_done += 1);
            anyhow::Ok((groups.start, checksum))
        };
        let save_share = |share| stream::iter(share).map(save).buffer_unordered(SLICES_PER_NODE);
        let shares = shares.into_values().map(|share| save_share(share).try_collect::<Vec<_>>());
        let saved: BTreeMap<_, _> = try_join_all(shares).await?.into_iter().flatten().collect();
        Ok(saved.into_values().collect())
    }

    /// Writes the manifest, if all that it vouches for is still there. A backup takes hours, in which
    /// a mount may go away, or folders be deleted. It names the doubtful groups, whichever command found them.
    async fn finish(&self, index_checksums: Vec<u64>) -> Result<BackupManifest> {
        let Saver { repository, place: Place { id, plan, plan_checksum, .. }, .. } = *self;
        let check = async |(&first_hash, &checksum)| {
            let index: BackupIndex = self.read_back(&index_name(id, first_hash), checksum).await?;
            let extents = index.ranges.iter().flat_map(|range| &range.extents);
            for (part, extent) in extents.map(|it| (&it.part, it)).collect::<BTreeMap<_, _>>() {
                ensure!(self.place.may_refer_to(extent), "{part} is from before a full backup");
                repository.check_part(extent).await?;
            }
            let disputed = index.ranges.iter().filter(|range| !range.suspects.is_empty());
            let name = |&HashRange { first, last, .. }| DisputedGroup {
                group: self.reader.group_at(first),
                first,
                last,
            };
            let uncompared = index.ranges.iter().filter(|range| range.is_uncompared);
            let uncompared = uncompared.map(|range| self.reader.group_at(range.first));
            Ok((Vec::from_iter(disputed.map(name)), Vec::from_iter(uncompared)))
        };
        let slices = stream::iter(plan.slices.iter().zip(&index_checksums));
        let found: Vec<_> =
            slices.map(check).buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
        let (disputed, uncompared): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let (mut disputed, mut uncompared) = (disputed.concat(), uncompared.concat());
        disputed.sort_by_key(|it| it.first);
        uncompared.sort_unstable();
        repository.sync(&format!("{id}/index")).await?;
        let manifest =
            BackupManifest { plan_checksum: *plan_checksum, index_checksums, disputed, uncompared };
        let checksum = repository.write_once(&manifest_name(id), &manifest).await?;
        repository.sync(id).await?;
        let written: BackupManifest = self.read_back(&manifest_name(id), checksum).await?;
        ensure!(written == manifest, "another command has given it another manifest");
        self.read_back::<BackupPlan>(&plan_name(id), *plan_checksum).await?;
        Ok(manifest)
    }

    async fn read_back<M: Message + Default>(&self, name: &str, checksum: u64) -> Result<M> {
        let (found, path) = (self.repository.read(name).await?, self.repository.path_of(name));
        let (message, found) = found.with_context(|| format!("{path} is missing"))?;
        ensure!(found == checksum, "{path} has been replaced");
        Ok(message)
    }

    async fn save_slice(&self, groups: Range<u64>) -> Result<u64> {
        let Saver { reader, repository, tally, .. } = *self;
        let (first_hash, _) = self.hashes_of(groups.start);
        let name = index_name(&self.place.id, first_hash);
        if self.mode == Mode::Resume
            && let Some((_, checksum)) = repository.read::<BackupIndex>(&name).await?
        {
            return Ok(checksum);
        }
        let mut earlier = self.earlier(first_hash).await;
        let mut readings = Readings::new(reader, repository, &self.place.id);
        for wanted in reader.barriers(groups).await? {
            readings.want(wanted, earlier.remove(&self.hashes_of(wanted.group)));
        }
        let mut ranges = Vec::new();
        for (group, reading) in readings.take(self.mode != Mode::Uncompared).await? {
            let Reading { revision, extents, is_reused, suspects, distrusted, is_uncompared } =
                reading;
            if is_reused {
                tally.update(|counts| counts.unchanged_groups += 1);
            } else {
                extents.iter().for_each(|extent| tally.add_extent(extent));
            }
            let (first, last) = self.hashes_of(group);
            ranges.push(HashRange {
                first,
                last,
                revision: Some(revision),
                extents,
                suspects,
                distrusted,
                is_uncompared,
            });
        }
        ensure!(
            !self.was_empty || ranges.iter().all(|range| range.extents.is_empty()),
            "the cluster was empty when this backup began, so a restore may be filling it. Back up again"
        );
        repository.write_once(&name, &BackupIndex { ranges }).await
    }

    /// The group's first and last.
    fn hashes_of(&self, group: u64) -> (u64, u64) {
        let first = self.reader.first_hash(group).expect("the group exists");
        (first, self.reader.first_hash(group + 1).map_or(u64::MAX, |it| it - 1))
    }

    /// What the latest earlier index of a slice holds. What has lost a part, or may soon, is not reusable.
    async fn earlier(&self, first_hash: u64) -> BTreeMap<(u64, u64), Earlier> {
        for base in &self.place.bases {
            let index = self.repository.read(&index_name(base, first_hash)).await;
            let Ok(Some((BackupIndex { ranges }, _))) = index else { continue };
            let (is_base, mut is_usable) = (self.place.may_build_on(base), BTreeMap::new());
            for extent in ranges.iter().flat_map(|range| &range.extents) {
                if !is_usable.contains_key(&extent.part) {
                    let is_sound = self.place.may_refer_to(extent)
                        && self.repository.check_part(extent).await.is_ok();
                    is_usable.insert(extent.part.clone(), is_sound);
                }
            }
            let earlier = ranges.into_iter().map(|range| {
                let is_reusable = is_base && range.extents.iter().all(|it| is_usable[&it.part]);
                ((range.first, range.last), Earlier { range, is_reusable })
            });
            return earlier.collect();
        }
        BTreeMap::new()
    }
}
