//! The directory or bucket that holds a series of backups, and the files in it.

pub(super) mod bucket;
pub(super) mod difference;
pub(super) mod layers;
pub(super) mod local;
pub(super) mod location;
pub(super) mod names;
pub(super) mod pack;
pub(super) mod runs;
pub(super) mod timeout;

use crate::repository::{
    bucket::{Intake, SHARED_SETTINGS, Settings},
    location::Location,
    names::{
        OWNERS, is_id, manifest_name, may_follow, owner_name, owner_number, place_of, plan_name,
    },
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, local::LocalFileSystem, path::Path,
};
use prost::Message;
use quillmark_proto::{
    BackupDestination, BackupIndex, BackupManifest, BackupPlan, Base, Extent, HashRange,
};
use std::{env, fs, io, path::PathBuf, sync::Arc};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8] = b"QMBK";

/// A message that is a file of a backup.
pub(crate) trait Stored: Message + Default {
    /// The version in which it is written. Those before it are read too.
    const FORMAT: u8;
}

/// If earlier releases could not read it, they would add to a series that is not their cluster's.
impl Stored for BackupPlan {
    const FORMAT: u8 = 3;
}

impl Stored for BackupIndex {
    const FORMAT: u8 = 3;
}

impl Stored for BackupManifest {
    const FORMAT: u8 = 3;
}

/// Where the file of an index has each of its ranges, so that a node can read just one.
pub(crate) fn bases_in(ranges: &[HashRange]) -> impl Iterator<Item = Base> {
    let mut end = MAGIC.len() + 1;
    ranges.iter().map(move |range| {
        let bytes = range.encode_to_vec();
        end += prost::encoding::message::encoded_len(1, range);
        let (offset, length) = ((end - bytes.len()) as u64, bytes.len() as u64);
        Base { offset, length, checksum: xxh3_64(&bytes) }
    })
}

/// A directory, or a prefix in an S3 bucket. Clones share connections.
#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    location: String,
    settings: Settings,
    intake: Intake,
}

impl Repository {
    /// Like [`Repository::open`], but makes a directory that is missing.
    pub async fn create(location: &str) -> Result<Repository> {
        if let Location::Directory(path) = Location::parse(location)? {
            local::make_location(path.as_ref()).with_context(|| format!("cannot create {path}"))?;
        }
        Repository::open(location).await
    }

    /// Opens a path, or `s3://BUCKET/PREFIX` as the `AWS_*` variables describe it.
    pub async fn open(location: &str) -> Result<Repository> {
        match Location::parse(location)? {
            Location::Directory(path) => {
                let path = fs::canonicalize(path).with_context(|| format!("cannot open {path}"))?;
                let location = path.to_str().context("the path is not UTF-8")?.to_owned();
                Repository::at(location, Settings::new(), Intake::COMMAND)
            }
            Location::Bucket(address) => Repository::in_bucket(address).await,
        }
    }

    /// A series stays under the spelling of its prefix at which it began.
    async fn in_bucket(address: &str) -> Result<Repository> {
        let lend = |name: &str| Some((name.into(), env::var(name).ok()?));
        let settings: Settings = SHARED_SETTINGS.into_iter().filter_map(lend).collect();
        let at =
            |address| Repository::at(format!("s3://{address}"), settings.clone(), Intake::COMMAND);
        let [typed, encoded] = bucket::spellings(address);
        if typed == encoded {
            return at(typed);
        }
        let has_backups = async |it: &Repository| match it.backups().await {
            // A policy may name either spelling alone. The library gives a listing's status only in words.
            Err(error) if format!("{error:#}").contains("403 Forbidden") => Ok(false),
            listed => listed.map(|it| !it.is_empty()),
        };
        let (typed, encoded) = (at(typed), at(encoded)?);
        if !has_backups(&encoded).await? {
            return typed;
        }
        if let Ok(typed) = typed {
            ensure!(
                !has_backups(&typed).await?,
                "there are backups both at {} and at {}, where earlier versions put them. Name the \
                 second as it is spelt here, or move one series elsewhere",
                typed.location,
                encoded.location
            );
        }
        Ok(encoded)
    }

    /// `location` is an absolute path, or `s3://BUCKET/PREFIX` as its keys spell it.
    pub(crate) fn at(location: String, settings: Settings, intake: Intake) -> Result<Repository> {
        let store: Arc<dyn ObjectStore> = match location.strip_prefix("s3://") {
            Some(address) => Arc::new(bucket::open(address, &settings, intake)?),
            None if location.starts_with('/') => {
                Arc::new(LocalFileSystem::new_with_prefix(&location)?)
            }
            None => bail!("{location} is neither a directory nor s3://BUCKET/PREFIX"),
        };
        Ok(Repository { store, location, settings, intake })
    }

    pub(crate) fn destination(&self, backup: &str, base_index: String) -> BackupDestination {
        let (location, settings) = (self.location.clone(), self.settings.clone());
        BackupDestination { location, settings, backup: backup.into(), base_index }
    }

    /// The ids of its backups, finished or not, in their order.
    pub async fn backups(&self) -> Result<Vec<String>> {
        let names = match self.is_directory() {
            true => self.on_disk("", local::folders).await,
            false => match self.store.list_with_delimiter(None).await {
                Ok(listing) => Ok(listing.common_prefixes.iter().map(Path::to_string).collect()),
                Err(error) => Err(error.into()),
            },
        };
        let mut names: Vec<String> =
            names.with_context(|| format!("cannot list {}", self.location))?;
        names.retain(|name| is_id(name));
        names.sort_by(|a, b| place_of(a).cmp(&place_of(b)));
        // Someone else's folder may have such a name too, as for a span of dates.
        let mut ids = Vec::new();
        for name in names {
            if may_follow(ids.last(), &name)
                || self.has(&plan_name(&name)).await?
                || self.has(&manifest_name(&name)).await?
            {
                ids.push(name);
            }
        }
        Ok(ids)
    }

    /// The highest number in the folder of owners, and the name of the cluster that its file holds.
    pub(crate) async fn last_owner(&self) -> Result<Option<(u64, String)>> {
        let read = async {
            let names = match self.is_directory() {
                true => self.on_disk(OWNERS, local::names).await?,
                false => {
                    let files = self.store.list_with_delimiter(Some(&OWNERS.into())).await?.objects;
                    files.iter().filter_map(|it| it.location.filename().map(String::from)).collect()
                }
            };
            let Some(number) = names.iter().filter_map(|it| owner_number(it)).max() else {
                return anyhow::Ok(None);
            };
            let text = self.store.get(&owner_name(number).into()).await?.bytes().await?;
            let text = String::from_utf8_lossy(&text);
            Ok(Some((number, text.trim_start_matches('\u{feff}').trim().into())))
        };
        read.await.with_context(|| format!("cannot read {}", self.path_of(OWNERS)))
    }

    /// Closes the backups in a directory to other users. Versions up to 0.2 left them open.
    pub(crate) async fn close_to_others(&self) -> Result<()> {
        if !self.is_directory() {
            return Ok(());
        }
        let ids = self.backups().await?;
        let close = move |root: &std::path::Path| {
            ids.iter().for_each(|id| local::close_to_others(&root.join(id)));
            Ok(())
        };
        self.on_disk("", close).await
    }

    /// Writes the part that `extents` describe, reads it back, and checks it.
    pub(crate) async fn put_part(&self, extents: &[Extent], blocks: Vec<Bytes>) -> Result<()> {
        let name = extents[0].part.as_str();
        let write = async {
            if self.is_directory() {
                return self.on_disk(name, move |path| local::write_gently(path, &blocks)).await;
            }
            self.store.put(&name.into(), blocks.into_iter().collect()).await?;
            Ok(self.store.get(&name.into()).await?.bytes().await?)
        };
        let found = write.await.with_context(|| format!("cannot write {}", self.path_of(name)))?;
        extents.iter().try_for_each(|it| {
            let block = found.get(it.offset as usize..(it.offset + it.length) as usize);
            self.check_block(it, block.unwrap_or_default())
        })
    }

    /// Stores a message with a checksum, unless the file exists, so that no command changes what
    /// another relies on. Returns the checksum of whichever was first.
    pub(crate) async fn write_once<M: Stored>(&self, name: &str, message: &M) -> Result<u64> {
        let mut bytes = [MAGIC, &[M::FORMAT], &message.encode_to_vec()].concat();
        let checksum = xxh3_64(&bytes);
        bytes.extend(checksum.to_le_bytes());
        if self.put_new(name, bytes).await? {
            return Ok(checksum);
        }
        let first = self.read::<M>(name).await?;
        Ok(first.with_context(|| format!("{} is missing", self.path_of(name)))?.1)
    }

    /// Tries that on an empty file, since some stores ignore the condition.
    pub(crate) async fn refuses_to_overwrite(&self, name: &str) -> Result<bool> {
        self.put_new(name, Vec::new()).await?;
        Ok(!self.put_new(name, Vec::new()).await?)
    }

    /// False if the file exists.
    pub(crate) async fn put_new(&self, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let failed = |means| format!("cannot write {}, which takes a {means}", self.path_of(name));
        if self.is_directory() {
            let written = self.on_disk(name, move |path| local::write_new(path, &bytes)).await;
            return written.with_context(|| failed("hard link"));
        }
        match self.store.put_opts(&name.into(), bytes.into(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            written => written.map(|_| true).with_context(|| failed("conditional write")),
        }
    }

    /// Makes durable the names in a folder and those that lead to it, whichever command made them.
    pub(crate) async fn sync(&self, folder: &str) -> Result<()> {
        if !self.is_directory() {
            return Ok(());
        }
        let synced = self.on_disk(folder, local::sync_path).await;
        synced.with_context(|| format!("cannot sync {}", self.path_of(folder)))
    }

    fn is_directory(&self) -> bool {
        self.location.starts_with('/')
    }

    /// Has `work` done with the path of `name` in a directory, on a thread that may block.
    async fn on_disk<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&std::path::Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        // The name may come in part from a node's caller. This escapes what could lead out of the directory.
        let path = PathBuf::from(&self.location).join(Path::from(name).as_ref());
        Ok(spawn_blocking(move || work(&path)).await??)
    }

    pub(crate) async fn has(&self, name: &str) -> Result<bool> {
        match self.store.head(&name.into()).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => {
                found.map(|_| true).with_context(|| format!("cannot read {}", self.path_of(name)))
            }
        }
    }

    /// Reads a message and its checksum, or `None` if there is no such file.
    pub(crate) async fn read<M: Stored>(&self, name: &str) -> Result<Option<(M, u64)>> {
        let unreadable = || format!("cannot read {}", self.path_of(name));
        let file = match self.store.get(&name.into()).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found.with_context(unreadable)?,
        };
        ensure!(
            file.meta.size <= self.intake.max_bytes as u64,
            self.damage(name, "it is too large")
        );
        let bytes = file.bytes().await.with_context(unreadable)?;
        let sealed = bytes.split_last_chunk().map(|(body, sum)| (body, u64::from_le_bytes(*sum)));
        let intact = sealed.filter(|&(body, checksum)| xxh3_64(body) == checksum);
        let (body, checksum) =
            intact.with_context(|| self.damage(name, "its checksum is wrong"))?;
        let versioned = body.strip_prefix(MAGIC).and_then(<[u8]>::split_first);
        let Some((_, message)) = versioned.filter(|it| (1..=M::FORMAT).contains(it.0)) else {
            bail!("{} is in a format that this version cannot read", self.path_of(name))
        };
        let message =
            M::decode(message).with_context(|| self.damage(name, "it does not decode"))?;
        Ok(Some((message, checksum)))
    }

    /// Checks that the part that holds `extent` is there, and has its right size.
    pub(crate) async fn check_part(&self, extent: &Extent) -> Result<()> {
        let Extent { part, part_bytes, .. } = extent;
        let size = match self.store.head(&part.as_str().into()).await {
            Err(Error::NotFound { .. }) => bail!("{} is missing", self.path_of(part)),
            found => found.with_context(|| format!("cannot read {}", self.path_of(part)))?.size,
        };
        let how = format!("it has {size} bytes, and should have {part_bytes}");
        ensure!(size == *part_bytes, self.damage(part, &how));
        Ok(())
    }

    /// Reads and checks some blocks, which must all be in one part.
    pub(crate) async fn blocks(&self, extents: &[&Extent]) -> Result<Vec<Bytes>> {
        let part = extents[0].part.as_str();
        let ranges: Vec<_> = extents.iter().map(|it| it.offset..it.offset + it.length).collect();
        let blocks = self.store.get_ranges(&part.into(), &ranges).await;
        let blocks = blocks.with_context(|| format!("cannot read {}", self.path_of(part)))?;
        blocks
            .iter()
            .zip(extents)
            .try_for_each(|(block, extent)| self.check_block(extent, block))?;
        Ok(blocks)
    }

    fn check_block(
        &self,
        Extent { part, offset, checksum, .. }: &Extent,
        block: &[u8],
    ) -> Result<()> {
        ensure!(
            xxh3_64(block) == *checksum,
            self.damage(part, &format!("the block at byte {offset} has the wrong checksum"))
        );
        Ok(())
    }

    pub(crate) fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    pub(crate) fn damage(&self, name: &str, how: &str) -> String {
        format!("{} is damaged: {how}", self.path_of(name))
    }
}

/// The sum of a range's records. One of format 1 has none.
pub(crate) fn sum_of(range: &HashRange) -> Option<u64> {
    range.revision?.sum
}
