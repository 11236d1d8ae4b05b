//! Loading a backup, by ordinary writes. So the cluster may have any number of nodes and groups,
//! and paces the work as it would any other.

use crate::{
    Reader, Tally, Verified,
    block::Record,
    claim::{Claim, Outbid},
    clocks,
    contents::Contents,
    succession::hand_over,
    throttle::Throttle,
};
use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use quillmark_client::{Error, Op};
use quillmark_proto::{
    limits::{DEADLINE_AHEAD_MICROS, OPERATIONS},
    unix_micros,
};
use rand::seq::SliceRandom;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const SLICES_PER_NODE: usize = 4;
/// Each holds a part in memory.
const MAX_SLICES_AT_ONCE: usize = 128;
/// A write ends once it passes this size.
const WRITE_BYTES: usize = 16 << 10;
/// Each key has a guard.
const MAX_KEYS_PER_WRITE: usize = OPERATIONS / 2;
/// For each slice, whose writes mostly go to one group.
const IN_FLIGHT_BYTES: usize = 64 << 10;
/// What a write counts as at least.
const MIN_WRITE_BYTES: usize = 512;

/// A cluster that holds all of a backup.
#[must_use]
pub struct Restored {
    resendable_until_unix_micros: u64,
    /// Why the cluster cannot yet add to the backup's series, if so, and what to do about it.
    pub warning: Option<String>,
}

impl Restored {
    /// How long clients must still be kept away, by this machine's clock. A backup has no request ids, so
    /// until their deadlines have passed, a write in it that is sent again would run a second time.
    pub fn resend_window(&self) -> Duration {
        let left = self.resendable_until_unix_micros.saturating_sub(unix_micros());
        Duration::from_micros(left.min(DEADLINE_AHEAD_MICROS))
    }

    /// Waits until those deadlines have passed, both here and on the nodes.
    pub async fn outlast_resends(&self, reader: &Reader) -> Result<()> {
        let (end, began) = (self.resendable_until_unix_micros, Instant::now());
        if end == 0 {
            return Ok(());
        }
        sleep(self.resend_window()).await;
        let outlasted = clocks::outlast(reader, end, began).await;
        outlasted.context("all of the backup is restored, but clients must still be kept away")
    }
}

/// Writes all of the backup that the cluster lacks. If this succeeds, the cluster has been read and
/// found to hold just the backup's keys, and no command that came before can write to it any more.
///
/// Only a cluster that `takes_over` may add to the backup's series.
pub async fn restore(
    reader: &Reader,
    verified: &Verified,
    takes_over: bool,
    tally: &Tally,
) -> Result<Restored> {
    let Verified { ref backup, resendable_until_unix_micros, .. } = *verified;
    let claim = Claim::take(reader, &backup.id).await?;
    let whole = async {
        load(reader, &claim, verified, tally).await?;
        // Before the bookmark goes, since until then an interrupted command is run again.
        let warning = hand_over(backup, reader.client.map().cluster(), takes_over).await;
        claim.release().await.map(|()| warning)
    };
    match whole.await {
        Ok(warning) => Ok(Restored { resendable_until_unix_micros, warning }),
        Err(_) if claim.is_lost().await => {
            bail!("another command has taken this restore over, so this one has stopped")
        }
        Err(error) if error.is::<Disturbed>() || error.is::<Outbid>() => Err(error),
        Err(error) => {
            Err(error.context("the restore is unfinished; the same command goes on from there"))
        }
    }
}

/// The cluster holds what no restore has put there.
#[derive(Debug, thiserror::Error)]
#[error("something else has written to it, so start again with a new cluster")]
struct Disturbed;

async fn load(
    reader: &Reader,
    claim: &Claim<'_>,
    verified: &Verified,
    tally: &Tally,
) -> Result<()> {
    let Verified { backup, contents, .. } = verified;
    let mut slices = backup.slices.clone();
    slices.retain(|&(first_hash, _)| !claim.bookmark.has(first_hash));
    tally.update(|counts| counts.slices = slices.len() as u64);
    // Neighbouring slices mostly have one leader.
    slices.shuffle(&mut rand::rng());
    let at_once = (reader.client.map().nodes().len() * SLICES_PER_NODE).min(MAX_SLICES_AT_ONCE);
    let throttle = Throttle::new();
    let load = async |slice @ (first_hash, _)| {
        backup
            .read_slice(slice, tally, async |records| {
                write(reader, claim, &throttle, records).await
            })
            .await?;
        claim.add(first_hash).await
    };
    stream::iter(slices).map(Ok).try_for_each_concurrent(at_once, load).await?;
    claim.outlast_strays().await?;
    let found = Contents::of_cluster(reader).await?;
    if found != *contents {
        let (found, saved) = (found.keys, contents.keys);
        let how = format!("the cluster's {found} keys are not the backup's {saved}");
        return Err(Disturbed).context(how);
    }
    Ok(())
}

async fn write(
    reader: &Reader,
    claim: &Claim<'_>,
    throttle: &Throttle,
    records: Vec<Record>,
) -> Result<()> {
    let send = async |records: Vec<Record>, bytes: usize| {
        let account = &records[0].account;
        let written = throttle.run(bytes, write_once(reader, claim, &records)).await;
        written
            .map(|()| bytes)
            .with_context(|| format!("cannot write `{}`", account.escape_ascii()))
    };
    let (mut writes, mut in_flight) = (FuturesUnordered::new(), 0);
    let mut records = records.into_iter().peekable();
    while let Some(account) = records.peek().map(|record| record.account.clone()) {
        let (mut run, mut bytes) = (Vec::new(), MIN_WRITE_BYTES);
        while run.len() < MAX_KEYS_PER_WRITE
            && bytes < WRITE_BYTES
            && let Some(record) = records.next_if(|it| it.account == account)
        {
            bytes += record.key.len() + record.value.len();
            run.push(record);
        }
        writes.push(send(run, bytes));
        in_flight += bytes;
        while in_flight >= IN_FLIGHT_BYTES
            && let Some(bytes) = writes.try_next().await?
        {
            in_flight -= bytes;
        }
    }
    writes.try_for_each(async |_| Ok(())).await
}

/// Writes keys of one account, unless any is there already. A backup is always divided into the
/// same writes, so if one is there, all must be.
async fn write_once(reader: &Reader, claim: &Claim<'_>, records: &[Record]) -> Result<()> {
    let account = &records[0].account;
    let guards = records.iter().map(|it| Op::expect_missing(it.key.clone()));
    let puts = records.iter().map(|it| Op::put(it.key.clone(), it.value.clone()));
    match claim.write(account, &guards.chain(puts).collect::<Vec<_>>()).await? {
        Err(Error::Aborted { .. }) => {}
        written => return Ok(written?),
    }
    let all = records.iter().map(|it| Op::expect(it.key.clone(), it.value.clone()));
    match reader.execute(account.clone(), &all.collect::<Vec<_>>()).await {
        Err(Error::Aborted { .. }) => bail!(Disturbed),
        found => Ok(found.map(drop)?),
    }
}
