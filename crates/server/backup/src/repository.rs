//! The directory or bucket that holds a series of backups, and the files in it.

use crate::{
    FORMAT,
    bucket::{self, Intake, SHARED_SETTINGS, Settings},
    local,
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, local::LocalFileSystem, path::Path,
};
use prost::Message;
use quillmark_proto::{BackupDestination, Extent};
use std::{env, fs, sync::Arc};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8] = b"QMBK";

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
    pub fn create(location: &str) -> Result<Repository> {
        if let Some(path) = directory(location) {
            fs::create_dir_all(path).with_context(|| format!("cannot create {path}"))?;
        }
        Repository::open(location)
    }

    /// Opens a path, or `s3://BUCKET/PREFIX` as the `AWS_*` variables describe it.
    pub fn open(location: &str) -> Result<Repository> {
        let location = match directory(location) {
            Some(path) => {
                let absolute =
                    fs::canonicalize(path).with_context(|| format!("cannot open {path}"));
                absolute?.to_str().context("the path is not UTF-8")?.to_owned()
            }
            None => location.trim_end_matches('/').to_owned(),
        };
        let names = SHARED_SETTINGS.into_iter().filter(|_| directory(&location).is_none());
        let settings = names.filter_map(|name| Some((name.into(), env::var(name).ok()?))).collect();
        Repository::at(
            &BackupDestination { location, settings, backup: String::new() },
            Intake::COMMAND,
        )
    }

    pub(crate) fn at(destination: &BackupDestination, intake: Intake) -> Result<Repository> {
        let BackupDestination { location, settings, .. } = destination.clone();
        let store: Arc<dyn ObjectStore> =
            match (directory(&location), location.strip_prefix("s3://")) {
                (Some(path), _) => {
                    Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true))
                }
                (_, Some(address)) => Arc::new(bucket::open(address, &settings, intake)?),
                _ => bail!("{location} is neither a directory nor s3://BUCKET/PREFIX"),
            };
        Ok(Repository { store, location, settings, intake })
    }

    pub(crate) fn destination(&self, backup: &str) -> BackupDestination {
        let (location, settings) = (self.location.clone(), self.settings.clone());
        BackupDestination { location, settings, backup: backup.into() }
    }

    /// The ids of its backups, finished or not, oldest first.
    pub async fn backups(&self) -> Result<Vec<String>> {
        let listing = self.store.list_with_delimiter(None).await;
        let folders = listing.with_context(|| format!("cannot list {}", self.location))?;
        let names = folders.common_prefixes.iter().map(Path::to_string);
        let mut ids: Vec<_> = names.filter(|name| serial_of(name).is_some()).collect();
        ids.sort_by(|a, b| place_of(a).cmp(&place_of(b)));
        Ok(ids)
    }

    pub(crate) async fn put_part(&self, name: &str, blocks: Vec<Bytes>) -> Result<()> {
        let Some(root) = directory(&self.location) else {
            let written = self.store.put(&name.into(), blocks.into_iter().collect()).await;
            return written
                .map(drop)
                .with_context(|| format!("cannot write {}", self.path_of(name)));
        };
        let (root, part) = (root.to_owned(), Path::from(name));
        let write = move || {
            // The name comes in part from the caller, so it must not lead out of the directory.
            let path = LocalFileSystem::new_with_prefix(root)?.path_to_filesystem(&part)?;
            anyhow::Ok(local::write_gently(&path, &blocks)?)
        };
        let written = spawn_blocking(write).await?;
        written.with_context(|| format!("cannot write {}", self.path_of(name)))
    }

    /// Stores a message with a checksum, unless the file exists, so that no command changes what
    /// another relies on. Returns the checksum of whichever was first.
    pub(crate) async fn write_once<M: Message + Default>(
        &self,
        name: &str,
        message: &M,
    ) -> Result<u64> {
        let mut bytes = [MAGIC, &[FORMAT], &message.encode_to_vec()].concat();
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
        match self.store.put_opts(&name.into(), bytes.into(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            written => written.map(|_| true).with_context(|| {
                let means = directory(&self.location).map_or("conditional write", |_| "hard link");
                format!("cannot write {}, which takes a {means}", self.path_of(name))
            }),
        }
    }

    /// Makes durable the names in a folder and those that lead to it, whichever command made them.
    pub(crate) async fn sync(&self, folder: &str) -> Result<()> {
        let Some(root) = directory(&self.location) else { return Ok(()) };
        let path = std::path::Path::new(root).join(folder);
        let synced = spawn_blocking(move || local::sync_path(&path)).await?;
        synced.with_context(|| format!("cannot sync {}", self.path_of(folder)))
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
    pub(crate) async fn read<M: Message + Default>(&self, name: &str) -> Result<Option<(M, u64)>> {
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
        let Some([FORMAT, message @ ..]) = body.strip_prefix(MAGIC) else {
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
        self.check_part(extents[0]).await?;
        let ranges: Vec<_> = extents.iter().map(|it| it.offset..it.offset + it.length).collect();
        let blocks = self.store.get_ranges(&part.into(), &ranges).await;
        let blocks = blocks.with_context(|| format!("cannot read {}", self.path_of(part)))?;
        for (block, Extent { checksum, offset, .. }) in blocks.iter().zip(extents) {
            ensure!(
                xxh3_64(block) == *checksum,
                self.damage(part, &format!("the block at byte {offset} has the wrong checksum"))
            );
        }
        Ok(blocks)
    }

    pub(crate) fn path_of(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    pub(crate) fn damage(&self, name: &str, how: &str) -> String {
        format!("{} is damaged: {how}", self.path_of(name))
    }
}

fn directory(location: &str) -> Option<&str> {
    location.strip_prefix("file://").or((!location.contains("://")).then_some(location))
}

/// An id counts up. Its random half keeps two backups that begin together apart.
pub(crate) fn id_after(latest: Option<&String>) -> String {
    let serial = latest.and_then(|id| serial_of(id)).unwrap_or(0) + 1;
    format!("{serial:06}-{:08x}", rand::random::<u32>())
}

/// What the series is ordered by.
pub(crate) fn place_of(id: &str) -> (Option<u64>, &str) {
    (serial_of(id), id)
}

fn serial_of(id: &str) -> Option<u64> {
    let (serial, random) = id.split_once('-')?;
    let is_id = serial.len() >= 6 && random.len() == 8 && u32::from_str_radix(random, 16).is_ok();
    serial.parse().ok().filter(|_| is_id)
}

pub(crate) fn plan_name(backup: &str) -> String {
    format!("{backup}/plan")
}

pub(crate) fn index_name(backup: &str, first_hash: u64) -> String {
    format!("{backup}/index/{first_hash:016x}")
}

pub(crate) fn manifest_name(backup: &str) -> String {
    format!("{backup}/manifest")
}

pub(crate) fn heir_name(backup: &str, cluster: &str) -> String {
    format!("{backup}/heirs/{cluster}")
}

/// Random, so that a node that was given up on and wakes can overwrite nothing.
pub(crate) fn new_part_name(backup: &str) -> String {
    format!("{backup}/parts/{:032x}", rand::random::<u128>())
}
