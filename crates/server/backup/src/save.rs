//! Making a backup: a plan, then each slice's parts and index, and last the manifest.

pub(super) mod slice;

use crate::{
    Reader, Repository, Tally,
    reader::{
        cut,
        range_reader::{RangeReader, Step},
    },
    repository::{
        Stored, bases_in,
        names::{index_name, manifest_name, plan_name},
        sum_of,
    },
    restore::checkpoint,
    save::slice::Earlier,
    series::{
        Place,
        ownership::{Candidate, ensure_may_add, ensure_not_hidden},
    },
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use quillmark_proto::{
    BackupIndex, BackupManifest, BackupPlan, BeginBackupReply, BeginBackupRequest, Cut, HashRange,
    Retention, UnprovedGroup, unix_micros,
};
use std::{collections::BTreeMap, ops::Range};

/// Enough to share out evenly, and to lose little at an interruption.
const USUAL_SLICES: u64 = 256;
const MAX_SLICE_GROUPS: u64 = 1024;
/// So that a node reads for one slice while it uploads for another.
const SLICES_PER_NODE: usize = 3;
const CHECKS_AT_ONCE: usize = 16;

/// What to make of the backups that a repository already has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// Begin a new backup, which refers to earlier ones for the groups that have not changed.
    Incremental,
    /// Begin a new backup, which refers to no other.
    Full,
    /// Finish the latest backup. It keeps the time of its cut.
    Resume,
}

/// A backup of which all is durable.
pub struct Saved {
    /// Its name within its repository.
    pub id: String,
    /// It holds exactly the writes with times up to this.
    pub time: u64,
    /// The groups of which no copy could be proved, so that it may hold wrong values for them.
    pub unproved: Vec<UnprovedGroup>,
}

/// Backs up the cluster, and returns once all of it is durable.
pub async fn back_up(
    reader: &Reader,
    repository: &Repository,
    mode: Mode,
    tally: &Tally,
) -> Result<Saved> {
    let retention = reader.retention().await?;
    let cluster = announce(reader, repository).await?.cluster;
    let was_empty = is_empty(reader).await?;
    ensure!(!retention.is_restoring(), "the cluster is being restored. Finish that restore first");
    let map = reader.client.map();
    let candidate = Candidate { id: &cluster, name: map.cluster(), is_empty: was_empty };
    let owner = ensure_may_add(repository, &candidate).await?;
    repository.close_to_others().await?;
    let place = &match mode {
        Mode::Resume => Place::resume(repository, &cluster).await?,
        _ => {
            let plan = async || {
                let plan = plan(reader, (cluster.clone(), retention), mode, was_empty).await?;
                Ok(BackupPlan { owner, ..plan })
            };
            Place::begin(repository, plan).await?
        }
    };
    ensure!(
        place.plan.owner == owner,
        "the series has been taken over since backup {} began. Begin a new one",
        place.id
    );
    tally.update(|counts| counts.slices = place.plan.slices.len() as u64);
    ensure!(
        place.plan.retention.is_some() || !place.plan.was_empty(),
        "the cluster was empty when backup {} began, so a restore may have filled it. Begin a new one",
        place.id
    );
    reader.expect_restore_edits(place.plan.retention.unwrap_or(retention).restore_edits);
    let saver = Saver { reader, repository, place, mode, tally };
    let index_checksums =
        reader.holding(place.plan.time, saver.save_all(&place.plan.slices)).await?;
    checkpoint::ensure_no_restore(reader).await?;
    ensure_may_add(repository, &candidate).await?;
    let finished = saver.finish(index_checksums).await;
    let BackupManifest { unproved, .. } =
        finished.with_context(|| format!("backup {} cannot be completed", place.id))?;
    ensure_not_hidden(repository, &place.id, &place.plan).await?;
    Ok(Saved { id: place.id.clone(), time: place.plan.time, unproved })
}

/// Fails if a restore is filling the cluster.
async fn is_empty(reader: &Reader) -> Result<bool> {
    // In this order, since a restore makes its checkpoint before it writes any account.
    let is_empty = checkpoint::other_account(reader, checkpoint::ALL_PAGES).await?.is_none();
    checkpoint::ensure_no_restore(reader).await.map(|()| is_empty)
}

/// Whether the cut at `time` has no key. A listing would miss one that has been deleted since.
/// Fails if a restore is filling the cluster.
async fn is_empty_at(reader: &Reader, time: u64) -> Result<bool> {
    let has_no_key = async |first: u64| {
        let groups = first..reader.groups().min(first + MAX_SLICE_GROUPS);
        let request = cut::request(Cut { time, history_after: None, ..Cut::default() }, groups);
        let mut range_reader = RangeReader::new(reader, request, None);
        while let Some(step) = range_reader.next().await? {
            if matches!(step, Step::Block(_)) {
                return Ok(false);
            }
        }
        anyhow::Ok(true)
    };
    let firsts = stream::iter((0..reader.groups()).step_by(MAX_SLICE_GROUPS as usize));
    let all = firsts.map(has_no_key).buffer_unordered(CHECKS_AT_ONCE).try_all(std::future::ready);
    let is_empty = reader.holding(time, all).await?;
    checkpoint::ensure_no_restore(reader).await.map(|()| is_empty)
}

async fn plan(
    reader: &Reader,
    (cluster, retention): (Bytes, Retention),
    mode: Mode,
    was_empty: bool,
) -> Result<BackupPlan> {
    let size = reader.groups().div_ceil(USUAL_SLICES).min(MAX_SLICE_GROUPS);
    let slices = (0..).map_while(|slice| reader.first_hash(slice * size)).collect();
    let (began_unix_micros, full) = (unix_micros(), mode == Mode::Full);
    let time = reader.time_for_cut(None).await?;
    // Its first write may have come just before that time.
    let (floor, was_empty) = (String::new(), Some(was_empty && is_empty_at(reader, time).await?));
    Ok(BackupPlan {
        cluster,
        began_unix_micros,
        slices,
        full,
        floor,
        was_empty,
        time,
        keep_history_seconds: retention.keep_history_seconds,
        retention: Some(retention),
        ..BackupPlan::default()
    })
}

/// Tells the first node that answers, and returns what that says of the cluster.
async fn announce(reader: &Reader, repository: &Repository) -> Result<BeginBackupReply> {
    let request = BeginBackupRequest { location: repository.path_of("") };
    reader.ask_any(async |it| it.archive().begin_backup(request.clone()).await).await
}

struct Saver<'a> {
    reader: &'a Reader,
    repository: &'a Repository,
    place: &'a Place,
    mode: Mode,
    tally: &'a Tally,
}

impl Saver<'_> {
    /// Keeps every node busy with the slices that begin on it. Returns the indexes' checksums.
    async fn save_all(&self, slices: &[u64]) -> Result<Vec<u64>> {
        let starts: Vec<u64> = slices.iter().map(|&hash| self.reader.group_at(hash)).collect();
        let mut shares = BTreeMap::<Option<u32>, Vec<Range<u64>>>::new();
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
    /// a mount may go away, or folders be deleted. It names the unproved groups, whichever command found them.
    async fn finish(&self, index_checksums: Vec<u64>) -> Result<BackupManifest> {
        let Saver { repository, place: Place { id, plan, plan_checksum, .. }, .. } = *self;
        let check = async |(&first_hash, &checksum)| {
            let index: BackupIndex = self.read_back(&index_name(id, first_hash), checksum).await?;
            let extents = index.ranges.iter().flat_map(|range| &range.extents);
            for (part, extent) in extents.map(|it| (&it.part, it)).collect::<BTreeMap<_, _>>() {
                ensure!(self.place.may_refer_to(extent), "{part} is from before a full backup");
                repository.check_part(extent).await?;
            }
            let unproved = index.ranges.iter().filter(|range| range.is_unproved);
            let name = |&HashRange { first, last, .. }| UnprovedGroup {
                group: self.reader.group_at(first),
                first,
                last,
            };
            Ok(Vec::from_iter(unproved.map(name)))
        };
        let slices = stream::iter(plan.slices.iter().zip(&index_checksums));
        let unproved = slices.map(check).buffered(CHECKS_AT_ONCE).try_concat().await?;
        repository.sync(&format!("{id}/index")).await?;
        let (plan_checksum, uncompared) = (*plan_checksum, Vec::new());
        let manifest = BackupManifest { plan_checksum, index_checksums, unproved, uncompared };
        let checksum = repository.write_once(&manifest_name(id), &manifest).await?;
        repository.sync(id).await?;
        let written: BackupManifest = self.read_back(&manifest_name(id), checksum).await?;
        ensure!(written == manifest, "another command has given it another manifest");
        self.read_back::<BackupPlan>(&plan_name(id), plan_checksum).await?;
        Ok(manifest)
    }

    async fn read_back<M: Stored>(&self, name: &str, checksum: u64) -> Result<M> {
        let (found, path) = (self.repository.read(name).await?, self.repository.path_of(name));
        let (message, found) = found.with_context(|| format!("{path} is missing"))?;
        ensure!(found == checksum, "{path} has been replaced");
        Ok(message)
    }

    async fn save_slice(&self, groups: Range<u64>) -> Result<u64> {
        let Saver { reader, repository, tally, .. } = *self;
        let (first_hash, _) = reader.hashes_of(groups.start);
        let name = index_name(&self.place.id, first_hash);
        if self.mode == Mode::Resume
            && let Some((_, checksum)) = repository.read::<BackupIndex>(&name).await?
        {
            return Ok(checksum);
        }
        let earlier = match self.place.plan.was_empty() {
            // An earlier block counts the keys that have gone since, which would fail the check below.
            true => Earlier::default(),
            false => self.earlier(first_hash).await,
        };
        let ranges = slice::store(
            reader,
            repository,
            (&self.place.id, self.place.plan.time),
            groups,
            earlier,
            tally,
        )
        .await?;
        // A restore under cluster version 9 was not counted, and a backup from that time may be resumed.
        let has_keys = ranges.iter().flat_map(|it| &it.extents).any(|it| it.records > 0);
        ensure!(
            !(has_keys && self.place.plan.was_empty()),
            "the cluster was empty when this backup began, so a restore may be filling it, or has done so. Begin anew"
        );
        repository.write_once(&name, &BackupIndex { ranges }).await
    }

    /// What the latest earlier index of a slice holds that was proved, and has lost no part, nor may soon.
    async fn earlier(&self, first_hash: u64) -> Earlier {
        for base in self.place.bases.iter().filter(|base| self.place.may_build_on(base)) {
            let index = index_name(base, first_hash);
            let read = self.repository.read(&index).await;
            let Ok(Some((BackupIndex { ranges }, _))) = read else { continue };
            let bases = Vec::from_iter(bases_in(&ranges));
            let mut ranges = Vec::from_iter(ranges.into_iter().zip(bases));
            ranges.retain(|(range, _)| sum_of(range).is_some() && !range.is_unproved);
            let mut is_usable = BTreeMap::new();
            for extent in ranges.iter().flat_map(|(range, _)| &range.extents) {
                if !is_usable.contains_key(&extent.part) {
                    let is_sound = self.place.may_refer_to(extent)
                        && self.repository.check_part(extent).await.is_ok();
                    is_usable.insert(extent.part.clone(), is_sound);
                }
            }
            ranges.retain(|(range, _)| range.extents.iter().all(|it| is_usable[&it.part]));
            let ranges = ranges.into_iter().map(|it| ((it.0.first, it.0.last), it)).collect();
            return Earlier { index, ranges };
        }
        Earlier::default()
    }
}
