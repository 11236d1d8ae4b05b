//! The restore lock: one command's right to restore, which a later command can take from it.
//!
//! This is a lease with a fencing token. The restore checkpoint names the lock's owner, and every
//! change to the checkpoint is guarded by that name. Writes to other accounts cannot be guarded so.
//! Instead the owner records a time in the checkpoint, which becomes its writes' deadline. The
//! checkpoint's new version becomes their *epoch*, and a group refuses any epoch below the greatest
//! that it has seen. A write that may still be under way is sent again in a later epoch, by this
//! command or the next, before its slice counts as done. So whatever the clocks do, each write is
//! ahead of every client's in the log, or never runs.
//!
//! A command that takes over also waits for the recorded time to pass on the nodes, which stops the
//! writes of a command that gives no epochs.

use crate::{
    Reader, RestoreCheckpoint,
    restore::{
        checkpoint::{ACCOUNT, ensure_unused, read_keys, read_version},
        clocks::{self, Judgement},
    },
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use quillmark_client::{Committed, Error, Op};
use quillmark_proto::{
    Refusal, Reply, Request, Retention,
    limits::{self, OPERATIONS},
    unix_micros,
};
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::{sync::Mutex, time::sleep};

/// These two keys come after the checkpoint's others.
const OWNER: &str = limits::RESTORE_OWNER;
const LEASE_END: &str = limits::RESTORE_LEASE_END;
/// What the checkpoint's first key holds, until and after the cluster was found empty under a lock.
const UNCHECKED: &str = "unchecked";
const BEGUN: &str = "begun";
/// What it holds once the cluster has all of the backup. That key is the last to go.
const LOADED: &str = "loaded";

const LEASE_MICROS: u64 = 10_000_000;
const LOCK_ATTEMPTS: u32 = 8;
/// Each retry raises the epoch, so a group that is no further ahead than this is simply overtaken.
const MAX_EPOCHS_AHEAD: u64 = 16;

/// A group refuses every epoch that this restore can reach.
#[derive(Debug, thiserror::Error)]
#[error(
    "its group has had a write with the restore_epoch {0}, which no restore gave it, \
     so start again with a new cluster"
)]
pub(crate) struct LockLost(u64);

/// What a command may give its writes.
#[derive(Default, Clone, Copy)]
struct Lease {
    deadline: u64,
    epoch: u64,
}

pub(crate) struct RestoreLock<'a> {
    reader: &'a Reader,
    /// As it was just after the lock was taken.
    pub(crate) checkpoint: RestoreCheckpoint,
    owner: Bytes,
    /// The map's count of them while this restore is unfinished.
    restore_edits: u32,
    lease: Mutex<Lease>,
    /// No write is sent in this epoch any more, or in an earlier one.
    spent_epoch: AtomicU64,
    /// The latest deadline of a write that may be under way with no answer awaited: one of an
    /// earlier command, or one of this command's whose outcome is unknown.
    in_flight_until: AtomicU64,
}

impl<'a> RestoreLock<'a> {
    /// Begins the restore of `backup` into an empty cluster, or takes it over.
    pub(crate) async fn take(
        reader: &'a Reader,
        backup: &str,
        resendable_until: u64,
    ) -> Result<RestoreLock<'a>> {
        let owner = Bytes::from(format!("{:032x}", rand::random::<u128>()));
        let checkpoint = become_owner(reader, backup, &owner).await?;
        let stage = checkpoint.keys[&checkpoint.name].clone();
        let recorded = checkpoint.keys.get(LEASE_END.as_bytes());
        let in_flight_until = match recorded.and_then(|it| str::from_utf8(it).ok()?.parse().ok()) {
            Some(lease_end) => lease_end,
            None if stage == UNCHECKED || stage == BEGUN => 0,
            // It was begun by a version that had no leases.
            None => unix_micros() + LEASE_MICROS,
        };
        let (lease, spent_epoch, in_flight_until) =
            (Mutex::default(), 0.into(), in_flight_until.into());
        let own @ Retention { restore_edits, .. } = reader.retention().await?;
        // Nothing is written without a lease.
        let has_begun = own.is_restoring() || checkpoint.keys.contains_key(LEASE_END.as_bytes());
        let is_new = stage == UNCHECKED || stage == BEGUN && !has_begun;
        reader.expect_restore_edits(restore_edits);
        let mut lock = RestoreLock {
            reader,
            checkpoint,
            owner,
            restore_edits,
            lease,
            spent_epoch,
            in_flight_until,
        };
        // A whole restore may have come between the first look and the taking of the lock.
        if is_new && let Err(error) = ensure_unused(reader).await {
            lock.release().await?;
            return Err(error);
        }
        if stage != LOADED {
            // It is still the owner, so no other command had ended this restore when those edits were counted.
            lock.change([Op::put(lock.checkpoint.name.clone(), BEGUN)]).await?;
            let begun = reader.begin_restore(restore_edits, resendable_until).await;
            if is_new && begun.is_err() {
                lock.release().await?;
            }
            lock.restore_edits =
                begun.context("the nodes, which must be of this release, began no restore")?;
        }
        Ok(lock)
    }

    /// Whether an earlier command had found that the cluster has all of the backup.
    pub(crate) fn was_loaded(&self) -> bool {
        self.checkpoint.keys[&self.checkpoint.name] == LOADED
    }

    pub(crate) async fn note_loaded(&self) -> Result<()> {
        self.change([Op::put(self.checkpoint.name.clone(), LOADED)]).await.map(drop)
    }

    /// Ends the restore in the map, which takes the retention that was `saved`, and then deletes
    /// the restore checkpoint.
    pub(crate) async fn finish(&self, saved: Retention) -> Result<()> {
        // Every node then knows that the saved expiry is in the past.
        self.reader.time_for_cut(None).await?;
        let ended = self.reader.end_restore(self.restore_edits, saved).await;
        ended.context("cannot record the restore's end")?;
        self.release().await
    }

    /// Runs a write of the backup's keys under the lease, until it is done or aborted.
    pub(crate) async fn write(&self, account: &Bytes, ops: &[Op]) -> Result<Result<(), Error>> {
        let (began, mut greatest) = (Instant::now(), 0);
        loop {
            // No epoch that this command, or one before it, has used is above the present one.
            let lease = self.lease().await?;
            ensure!(greatest <= lease.epoch + MAX_EPOCHS_AHEAD, LockLost(greatest));
            let reply = send(self.reader, account.clone(), ops.to_vec(), lease).await;
            greatest = reply.refusal().and_then(Refusal::superseding_epoch).unwrap_or(0);
            let outcome = Committed::try_from(reply).map(drop);
            if outcome == Err(Error::OutcomeUnknown) {
                self.in_flight_until.fetch_max(lease.deadline, Relaxed);
            }
            if let Err(Error::OutcomeUnknown | Error::Expired) = outcome {
                self.spent_epoch.fetch_max(lease.epoch, Relaxed);
            }
            match outcome {
                // A leader whose map does not show the restore yet calls the write invalid.
                Err(
                    Error::Busy
                    | Error::Invalid(_)
                    | Error::DiskFull(_)
                    | Error::Expired
                    | Error::Unavailable
                    | Error::OutcomeUnknown,
                ) if self.reader.pause_to_retry(began).await => {}
                outcome => return Ok(outcome),
            }
        }
    }

    /// It is renewed once half of it has gone, or its epoch is spent.
    async fn lease(&self) -> Result<Lease> {
        let mut lease = self.lease.lock().await;
        let is_spent = lease.epoch <= self.spent_epoch.load(Relaxed);
        if is_spent || lease.deadline < unix_micros() + LEASE_MICROS / 2 {
            let deadline = unix_micros() + LEASE_MICROS;
            let recorded = deadline.max(self.in_flight_until.load(Relaxed)).max(lease.deadline);
            let epoch = self.change([Op::put(LEASE_END, recorded.to_string())]).await?;
            *lease = Lease { deadline, epoch };
        }
        Ok(*lease)
    }

    /// Records that all of a slice is in.
    pub(crate) async fn add(&self, slice: u64) -> Result<()> {
        self.change([Op::put(self.checkpoint.key(slice), "")]).await.map(drop)
    }

    /// Waits until no leader would propose a stray write any more.
    pub(crate) async fn outlast_writes_in_flight(&self) -> Result<()> {
        let (end, began) = (self.in_flight_until.load(Relaxed), Instant::now());
        if end == 0 {
            return Ok(());
        }
        let left = end.saturating_add(clocks::MARGIN_MICROS).saturating_sub(unix_micros());
        sleep(Duration::from_micros(left).min(clocks::LONGEST_WAIT)).await;
        loop {
            let answers = clocks::ask_all(self.reader, end).await;
            let is_awaited = |judgement| match judgement {
                Judgement::Passed => false,
                Judgement::Ahead | Judgement::TooFarAhead => true,
                // Any deadline that it would have accepted at first has passed by then.
                Judgement::ExportRefusal => began.elapsed() < clocks::LONGEST_WAIT,
            };
            let behind = answers.iter().find(|it| it.1.is_some_and(is_awaited));
            let Some((node, _)) = behind else { return Ok(()) };
            ensure!(
                began.elapsed() < 2 * clocks::LONGEST_WAIT,
                "node {node} would still run an earlier write of this restore. Check its clock"
            );
            sleep(clocks::INTERVAL).await;
        }
    }

    /// Whether the restore checkpoint is known to have another owner, or none.
    pub(crate) async fn is_lost(&self) -> bool {
        let read = self.reader.execute(ACCOUNT.into(), &[self.guard()]).await;
        matches!(read, Err(Error::Aborted { .. }))
    }

    /// Deletes the restore checkpoint. The slices go first and the rest at once, so that this too
    /// may be interrupted.
    async fn release(&self) -> Result<()> {
        let last = [self.checkpoint.name.clone(), OWNER.into(), LEASE_END.into()];
        let slices = read_keys(self.reader).await?.into_keys().filter(|key| !last.contains(key));
        for ops in slices.map(Op::delete).collect::<Vec<_>>().chunks(OPERATIONS - 1) {
            self.change(ops.iter().cloned()).await?;
        }
        let ops: Vec<Op> = [self.guard()].into_iter().chain(last.map(Op::delete)).collect();
        match self.reader.execute(ACCOUNT.into(), &ops).await {
            // An earlier attempt has done it.
            Ok(_) | Err(Error::Aborted { current: None, .. }) => Ok(()),
            Err(error) => Err(error).context("cannot record the restore's end"),
        }
    }

    /// Returns the version that it made.
    async fn change(&self, ops: impl IntoIterator<Item = Op>) -> Result<u64> {
        let ops: Vec<Op> = [self.guard()].into_iter().chain(ops).collect();
        match self.reader.execute(ACCOUNT.into(), &ops).await {
            Err(Error::Aborted { .. }) => bail!("another command has taken this restore over"),
            changed => Ok(changed.context("cannot record the restore's progress")?.version),
        }
    }

    fn guard(&self) -> Op {
        Op::expect(OWNER, self.owner.clone())
    }
}

/// Returns the restore checkpoint as it is once it names `owner`.
async fn become_owner(reader: &Reader, backup: &str, owner: &Bytes) -> Result<RestoreCheckpoint> {
    let mut outcome = Ok(());
    for _ in 0..LOCK_ATTEMPTS {
        let found = RestoreCheckpoint::find(reader, backup).await?;
        if found.keys.get(OWNER.as_bytes()) == Some(owner) {
            return Ok(found);
        }
        // In this order, so that a command that is paused anywhere here makes no restore checkpoint
        // long after.
        let lease = Lease { deadline: unix_micros() + LEASE_MICROS, epoch: 0 };
        if !found.is_resumed() && read_version(reader).await? != found.version {
            continue;
        }
        let unchanged = |key: Bytes| match found.keys.get(&key) {
            Some(value) => Op::expect(key, value.clone()),
            None => Op::expect_missing(key),
        };
        let mut ops = vec![unchanged(OWNER.into()), unchanged(found.name.clone())];
        ops.push(Op::put(OWNER, owner.clone()));
        ops.extend((!found.is_resumed()).then(|| Op::put(found.name.clone(), UNCHECKED)));
        outcome = Committed::try_from(send(reader, ACCOUNT.into(), ops, lease).await).map(drop);
        if let Err(Error::Invalid(_) | Error::Denied(_)) = outcome {
            break;
        }
    }
    outcome.context("cannot record the restore's beginning")?;
    bail!("something else is writing to the cluster")
}

async fn send(
    reader: &Reader,
    account: Bytes,
    ops: Vec<Op>,
    Lease { deadline: deadline_unix_micros, epoch: restore_epoch }: Lease,
) -> Reply {
    let request =
        Request { account, ops, deadline_unix_micros, restore_epoch, ..Request::default() };
    reader.client.request(request).await
}
