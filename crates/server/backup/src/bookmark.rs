//! How far a restore has got. It is kept in the cluster itself, so that the command can be run
//! again from anywhere.
//!
//! It is an account, with one key that names the backup and one more for each slice that is in. It is
//! deleted at the end.

use crate::{Reader, list_accounts};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use quillmark_client::{Op, Page};
use quillmark_proto::limits::OPERATIONS;
use std::collections::BTreeSet;

const ACCOUNT: Bytes = Bytes::from_static(b"quillmark/unfinished-restore");
/// Another version might divide a backup into other writes.
const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Where the restore of one backup begins, or goes on.
pub struct Bookmark {
    /// Its first key, and the beginning of all the others.
    name: String,
    keys: BTreeSet<Bytes>,
}

impl Bookmark {
    /// Fails unless the cluster is empty, or holds an unfinished restore of `backup`. It writes nothing.
    pub async fn find(reader: &Reader, backup: &str) -> Result<Bookmark> {
        let (name, keys) = (format!("{backup} (by version {VERSION})"), read_keys(reader).await?);
        match keys.first() {
            _ if keys.contains(name.as_bytes()) => {}
            Some(other) => bail!(
                "the cluster holds some of backup {}. Finish that restore, or use a new cluster",
                other.escape_ascii()
            ),
            None => ensure_empty(reader).await?,
        }
        Ok(Bookmark { name, keys })
    }

    /// Whether an earlier command began this restore.
    pub fn is_resumed(&self) -> bool {
        !self.keys.is_empty()
    }

    pub(crate) async fn begin(&self, reader: &Reader) -> Result<()> {
        execute(reader, &[Op::put(self.name.clone(), "")]).await
    }

    pub(crate) fn has(&self, slice: u64) -> bool {
        self.keys.contains(&self.key(slice))
    }

    /// It fails if another command has finished the restore.
    pub(crate) async fn add(&self, reader: &Reader, slice: u64) -> Result<()> {
        execute(reader, &[Op::expect(self.name.clone(), ""), Op::put(self.key(slice), "")]).await
    }

    /// Its name goes last, so that this too may be interrupted.
    pub(crate) async fn delete(self, reader: &Reader) -> Result<()> {
        let keys = read_keys(reader).await?.into_iter().rev();
        let own = keys.filter(|key| key.starts_with(self.name.as_bytes()));
        for ops in own.map(Op::delete).collect::<Vec<_>>().chunks(OPERATIONS) {
            execute(reader, ops).await?;
        }
        Ok(())
    }

    fn key(&self, slice: u64) -> Bytes {
        format!("{} {slice:016x}", self.name).into()
    }
}

async fn execute(reader: &Reader, ops: &[Op]) -> Result<()> {
    reader.execute(ACCOUNT, ops).await.map(drop).context("cannot record the restore's progress")
}

async fn read_keys(reader: &Reader) -> Result<BTreeSet<Bytes>> {
    let (mut keys, mut next) = (BTreeSet::new(), Some(Bytes::new()));
    while let Some(start) = next {
        let read = reader.execute(ACCOUNT, &[Op::scan(start, "", 0)]).await;
        let mut results = read.context("cannot look for an unfinished restore")?.results;
        let page = Page::from(results.pop().context("a scan had no result")?);
        keys.extend(page.entries.into_iter().map(|entry| entry.key));
        next = page.next;
    }
    Ok(keys)
}

async fn ensure_empty(reader: &Reader) -> Result<()> {
    let mut next = Some(0);
    while let Some(first_hash) = next {
        let accounts;
        (accounts, next) = list_accounts(reader, first_hash, 1).await?;
        ensure!(
            accounts.is_empty(),
            "the cluster is not empty: it has the account `{}`. Restore into a new cluster",
            accounts[0].escape_ascii()
        );
    }
    Ok(())
}
