//! Loading a backup, by writes that go to its accounts as any others do. So the cluster may have any number of nodes and groups,
//! and paces the work as it would any other.

pub(super) mod checkpoint;
pub(super) mod clocks;
pub(super) mod contents;
pub(super) mod lock;
pub(super) mod replay;
pub(super) mod spill;
pub(super) mod throttle;
pub(super) mod verify;

use crate::{
    Backup, Reader, Tally, Verified,
    block::Record,
    restore::{
        checkpoint::ACCOUNT,
        contents::Contents,
        lock::{LockLost, RestoreLock},
        replay::Rebuilt,
        spill::BUCKETS,
        throttle::Throttle,
    },
    series::ownership::hand_over,
};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use quillmark_client::Error;
use quillmark_ledger::{Load, pieces_of};
use quillmark_proto::{Retention, limits::DEADLINE_AHEAD_MICROS, unix_micros};
use rand::seq::SliceRandom;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const SLICES_PER_NODE: usize = 4;
/// Each holds a part in memory.
const MAX_SLICES_AT_ONCE: usize = 128;
/// A write ends once it passes this size.
const WRITE_BYTES: usize = 16 << 10;
/// The restore checkpoint has this among its slices, once the cluster has been found equal to the
/// backup.
const CHECKED: u64 = u64::MAX;
/// For each slice that was loaded at once, so many groups are told at once that they have all.
const LAST_LOADS_PER_SLICE: usize = 16;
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
    /// until their deadlines have passed, the cluster refuses new writes that it cannot tell from those in it.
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
/// found to hold just the backup's keys and history, and no command that came before can write to it any more.
///
/// Only a cluster that `takes_over` may add to the backup's series.
pub async fn restore(
    reader: &Reader,
    verified: &Verified,
    takes_over: bool,
    tally: &Tally,
) -> Result<Restored> {
    let Verified { ref name, ref backup, retention, resendable_until_unix_micros, .. } = *verified;
    let lock = RestoreLock::take(reader, name, resendable_until_unix_micros).await?;
    let whole = async {
        if !lock.was_loaded() {
            load(reader, &lock, verified, tally).await?;
            lock.note_loaded().await?;
        }
        // Before the restore checkpoint goes, since until then an interrupted command is run again.
        let warning = match backup {
            Some(it) => hand_over(&it.repository, reader.client.map().cluster(), takes_over).await,
            None => None,
        };
        lock.finish(Retention { restored_through: verified.time, ..retention })
            .await
            .map(|()| warning)
    };
    match whole.await {
        Ok(warning) => Ok(Restored { resendable_until_unix_micros, warning }),
        Err(_) if lock.is_lost().await => {
            bail!("another command has taken this restore over, so this one has stopped")
        }
        Err(error) if error.is::<Disturbed>() || error.is::<LockLost>() => Err(error),
        Err(error) => {
            Err(error.context("the restore is unfinished; the same command goes on from there"))
        }
    }
}

/// The cluster holds what no restore has put there.
#[derive(Debug, thiserror::Error)]
#[error("something else has written to it, so start again with a new cluster")]
struct Disturbed;

/// What is loaded as one, and is then noted in the restore checkpoint.
enum Slice<'a> {
    /// With its first hash and its checksum. Any accounts that are rebuilt are left out of it.
    Saved(&'a Backup, (u64, u64), Option<&'a Rebuilt>),
    /// With its bucket.
    Rebuilt(&'a Rebuilt, usize),
}

impl Slice<'_> {
    fn all(Verified { backup, rebuilt, .. }: &Verified) -> Vec<Slice<'_>> {
        let saved = backup.iter().flat_map(|it| {
            it.slices.iter().map(move |&slice| Slice::Saved(it, slice, rebuilt.as_ref()))
        });
        let rebuilt = rebuilt.iter().flat_map(|it| {
            (0..BUCKETS)
                .filter(|&bucket| !it.records.is_empty(bucket))
                .map(move |bucket| Slice::Rebuilt(it, bucket))
        });
        saved.chain(rebuilt).collect()
    }

    /// No saved one begins so near the end of the hashes as a bucket's number is.
    fn number(&self) -> u64 {
        match *self {
            Slice::Saved(_, (first_hash, _), _) => first_hash,
            Slice::Rebuilt(_, bucket) => CHECKED - 1 - bucket as u64,
        }
    }

    async fn read(
        &self,
        tally: &Tally,
        take: impl AsyncFn(Vec<Record>) -> Result<()>,
    ) -> Result<()> {
        match *self {
            Slice::Saved(backup, slice, rebuilt) => {
                let take_kept = async |mut records: Vec<Record>| {
                    records.retain(|it| rebuilt.is_none_or(|rebuilt| !rebuilt.replaced.has(it)));
                    take(records).await
                };
                backup.read_slice(slice, tally, take_kept).await.map(drop)
            }
            Slice::Rebuilt(rebuilt, bucket) => {
                for block in rebuilt.records.blocks(bucket) {
                    let (records, bytes) = block?;
                    let keys = records.iter().filter(|it| !it.is_history()).count() as u64;
                    take(records).await?;
                    tally.update(|it| {
                        (it.keys, it.bytes) = (it.keys + keys, it.bytes + bytes as u64)
                    });
                }
                tally.update(|counts| counts.slices_done += 1);
                Ok(())
            }
        }
    }
}

async fn load(
    reader: &Reader,
    lock: &RestoreLock<'_>,
    verified: &Verified,
    tally: &Tally,
) -> Result<()> {
    let Verified { time, ref contents, .. } = *verified;
    let mut slices = Slice::all(verified);
    slices.retain(|it| !lock.checkpoint.has(it.number()));
    tally.update(|counts| counts.slices = slices.len() as u64);
    // Neighbouring slices mostly have one leader.
    slices.shuffle(&mut rand::rng());
    let at_once = (reader.client.map().nodes().len() * SLICES_PER_NODE).min(MAX_SLICES_AT_ONCE);
    let throttle = Throttle::new();
    let load = async |slice: Slice<'_>| {
        slice.read(tally, async |records| write(lock, time, &throttle, records).await).await?;
        lock.add(slice.number()).await
    };
    stream::iter(slices).map(Ok).try_for_each_concurrent(at_once, load).await?;
    if verified.rebuilt.is_some() {
        // Those that were replaced have been counted too.
        tally.update(|counts| counts.keys = contents.keys);
    }
    // From here on `Now` is later than the cut, and the check's own cut takes every group there.
    write_once(lock, &ACCOUNT.into(), Load { records: Vec::new(), time, is_last: false }).await?;
    lock.outlast_writes_in_flight().await?;
    let (found, loading) = Contents::of_groups(reader, reader.all_groups()).await?;
    // Once that has passed, history may expire in the groups that are no longer loading.
    if !found.has_keys_of(*contents) || found != *contents && !lock.checkpoint.has(CHECKED) {
        let (found, saved) = (found.keys, contents.keys);
        let how = format!(
            "the cluster's {found} keys are not the backup's {saved}, or their history differs"
        );
        return Err(Disturbed).context(how);
    }
    lock.add(CHECKED).await?;
    let finish = async |group| {
        let last = Load { records: Vec::new(), time, is_last: true };
        write_once(lock, &reader.account_in(group), last).await
    };
    stream::iter(loading)
        .map(Ok)
        .try_for_each_concurrent(at_once * LAST_LOADS_PER_SLICE, finish)
        .await
}

async fn write(
    lock: &RestoreLock<'_>,
    time: u64,
    throttle: &Throttle,
    records: Vec<Record>,
) -> Result<()> {
    let send = async |records: Vec<Record>, bytes: usize| {
        let account = &records[0].account;
        let records = records.iter().map(|it| (&it.key[..], &it.value[..])).collect();
        let load = Load { records, time, is_last: false };
        let written = throttle.run(bytes, write_once(lock, account, load)).await;
        written
            .map(|()| bytes)
            .with_context(|| format!("cannot write `{}`", account.escape_ascii()))
    };
    let (mut writes, mut in_flight) = (FuturesUnordered::new(), 0);
    let mut records = records.into_iter().peekable();
    let pieces = |it: &Record| it.is_history().then(|| pieces_of(&it.value)).flatten();
    while let Some(account) = records.peek().map(|record| record.account.clone()) {
        if let Some(pieces) = records.next_if_map(|it| pieces(&it).ok_or(it)) {
            // Writes that nobody polls would keep their share of the throttle.
            while let Some(bytes) = writes.try_next().await? {
                in_flight -= bytes;
            }
            for piece in pieces {
                let (account, bytes) = (account.clone(), piece.len());
                send(vec![Record { account, key: Bytes::new(), value: piece.into() }], bytes)
                    .await?;
            }
            continue;
        }
        let (mut run, mut bytes) = (Vec::new(), MIN_WRITE_BYTES);
        while run.len() < Load::MAX_RECORDS
            && bytes < WRITE_BYTES
            && let Some(record) =
                records.next_if(|it| it.account == account && pieces(it).is_none())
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

/// Stores those of an account's records that are not there already. Any that is must be the same.
async fn write_once(lock: &RestoreLock<'_>, account: &Bytes, load: Load<'_>) -> Result<()> {
    match lock.write(account, &[load.to_op()]).await? {
        Err(Error::Aborted { .. }) => bail!(Disturbed),
        written => Ok(written?),
    }
}
