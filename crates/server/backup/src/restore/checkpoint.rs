//! The restore checkpoint: how far a restore has got, and which command is carrying it out.
//!
//! It is kept in the cluster itself, so that the command can be run again from anywhere. It is an
//! account, with one key that names the backup, one more for each slice that has been loaded, and
//! two for the [`RestoreLock`](super::lock::RestoreLock). It is deleted at the end.

use crate::{
    Reader,
    reports::listing::{PAGE_TIME, page},
    restore::contents::Contents,
};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use quillmark_client::{Op, Page};
use quillmark_proto::limits::RESTORE_VERSION_MARK;
use std::{collections::BTreeMap, time::Instant};

pub(crate) const ACCOUNT: &str = quillmark_proto::limits::RESTORE_ACCOUNT;
/// The release since which a backup has been divided into the same writes.
const VERSION: &str = "0.3.0";
pub(crate) const ALL_PAGES: u32 = u32::MAX;

/// Where the restore of one backup begins, or goes on.
pub struct RestoreCheckpoint {
    /// Its first key, and the beginning of those for slices.
    pub(crate) name: Bytes,
    pub(crate) keys: BTreeMap<Bytes, Bytes>,
    /// That of its group, before the keys were read.
    pub(crate) version: u64,
}

impl RestoreCheckpoint {
    /// Fails unless the cluster is empty, or holds an unfinished restore of `backup`. It writes nothing.
    pub(crate) async fn find(reader: &Reader, backup: &str) -> Result<RestoreCheckpoint> {
        RestoreCheckpoint::find_within(reader, backup, ALL_PAGES).await
    }

    /// Fails if the cluster is seen to have accounts that no restore has put there. It is for failing early, before it is known what will be restored.
    pub async fn glance_for_any(reader: &Reader) -> Result<()> {
        if read_keys(reader).await?.is_empty() { ensure_empty(reader, 1).await } else { Ok(()) }
    }

    /// Fails unless the cluster is empty, or holds an unfinished restore of `backup`, but may overlook accounts that are few. It is for failing early.
    pub async fn glance(reader: &Reader, backup: &str) -> Result<RestoreCheckpoint> {
        RestoreCheckpoint::find_within(reader, backup, 1).await
    }

    async fn find_within(reader: &Reader, backup: &str, pages: u32) -> Result<RestoreCheckpoint> {
        let name = Bytes::from(format!("{backup}{RESTORE_VERSION_MARK}{VERSION})"));
        let (version, keys) = (read_version(reader).await?, read_keys(reader).await?);
        match keys.keys().next() {
            _ if keys.contains_key(&name) => {}
            Some(other) => bail!(
                "the cluster holds some of backup {}. Finish that restore, or use a new cluster",
                other.escape_ascii()
            ),
            None => ensure_empty(reader, pages).await?,
        }
        Ok(RestoreCheckpoint { name, keys, version })
    }

    /// Whether an earlier command began this restore.
    pub fn is_resumed(&self) -> bool {
        !self.keys.is_empty()
    }

    pub(crate) fn has(&self, slice: u64) -> bool {
        self.keys.contains_key(&self.key(slice))
    }

    pub(crate) fn key(&self, slice: u64) -> Bytes {
        [&self.name, format!(" {slice:016x}").as_bytes()].concat().into()
    }
}

/// It rises whenever a restore begins or ends.
pub(crate) async fn read_version(reader: &Reader) -> Result<u64> {
    let read = reader.execute(ACCOUNT.into(), &[Op::get("barrier")]).await;
    Ok(read.context("cannot look for an unfinished restore")?.version)
}

pub(crate) async fn read_keys(reader: &Reader) -> Result<BTreeMap<Bytes, Bytes>> {
    let (mut keys, mut next) = (BTreeMap::new(), Some(Bytes::new()));
    while let Some(start) = next {
        let read = reader.execute(ACCOUNT.into(), &[Op::scan(start, "", 0)]).await;
        let mut results = read.context("cannot look for an unfinished restore")?.results;
        let page = Page::from(results.pop().context("a scan had no result")?);
        keys.extend(page.entries.into_iter().map(|entry| (entry.key, entry.value)));
        next = page.next;
    }
    Ok(keys)
}

/// Any account but the restore checkpoint, in so many pages of a listing.
/// A group that cannot be proved must not keep the others from a backup.
pub(crate) async fn other_account(reader: &Reader, pages: u32) -> Result<Option<Bytes>> {
    let mut next = Some(0);
    for _ in 0..pages {
        let Some(first_hash) = next else { break };
        let names = page(reader, &Bytes::new(), first_hash, 1, Instant::now() + PAGE_TIME).await?;
        next = names.horizon;
        if let Some((_, account)) = names.found.into_iter().find(|it| it.1 != ACCOUNT) {
            return Ok(Some(account));
        }
    }
    Ok(None)
}

async fn ensure_empty(reader: &Reader, pages: u32) -> Result<()> {
    let Some(account) = other_account(reader, pages).await? else { return Ok(()) };
    bail!(
        "the cluster is not empty: it has the account `{}`. Restore into a new cluster",
        account.escape_ascii()
    )
}

/// Nor may it have any history, which could not be joined with the backup's.
pub(crate) async fn ensure_unused(reader: &Reader) -> Result<()> {
    let written = reader.barriers(0..reader.groups()).await?.iter().map(|it| it.group).collect();
    if Contents::of_groups(reader, written).await?.0 == Contents::default() {
        return Ok(());
    }
    ensure_empty(reader, ALL_PAGES).await?;
    bail!(
        "the cluster is not empty: it has the history of deleted accounts. Restore into a new cluster"
    )
}

/// Fails if the cluster has a restore checkpoint. That alone shows a restore which began before
/// cluster version 10.
pub async fn ensure_no_restore(reader: &Reader) -> Result<()> {
    let Some((key, _)) = read_keys(reader).await?.pop_first() else { return Ok(()) };
    bail!(
        "the cluster is being restored, as its account `{ACCOUNT}` shows, so it holds only part of \
         the ledger. Finish that restore first. If a client has written the key `{}` there, delete it",
        key.escape_ascii()
    )
}
