//! A restore to a point in time: a backup with the feed's later changes, or without its own later ones.
//! With no backup it is an import of dated history.
//!
//! The accounts that differ from the backup are *rebuilt* in a temporary file, before anything is written. A restore then
//! loads those, and all else as the backup has it. So it resumes, and checks the result, as any other does.

mod form;
mod rebuild;
mod reserved;
#[cfg(test)]
mod tests;

use crate::{
    Backup, Tally, Verified,
    block::Record,
    restore::{
        contents::Contents,
        spill::{Spill, bucket_of},
    },
};
use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use prost::Message;
use quillmark_ledger::{Import, time_of_record};
use quillmark_proto::{Change, account_hash, limits::DEADLINE_AHEAD_MICROS};
use std::collections::HashSet;

/// Gathers the changes for one restore, which may come in any order and any number of times.
pub struct Replay {
    backup: Option<Backup>,
    /// The changes in `(after, through]` are taken.
    after: u64,
    through: u64,
    /// The new cluster's ledger time.
    now: u64,
    files: Vec<String>,
    /// Each is under its account, its time and its id. The value is its [`Place`], and then the change.
    changes: Spill,
    /// The hashes of their accounts.
    accounts: HashSet<u64>,
    /// The time of the latest.
    last: u64,
}

/// Where a change was read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    file: u32,
    line: u64,
}

/// What takes the place of some of a backup's records.
pub(crate) struct Rebuilt {
    pub(crate) replaced: Replaced,
    pub(crate) records: Spill,
}

/// Which records those are.
pub(crate) struct Replaced {
    /// By their hashes.
    accounts: HashSet<u64>,
    /// Otherwise their pages stay.
    is_rewound: bool,
}

impl Replaced {
    pub(crate) fn has(&self, record: &Record) -> bool {
        (self.is_rewound || Import::needs(&record.key, &record.value))
            && self.accounts.contains(&account_hash(&record.account))
    }
}

impl Place {
    const BYTES: usize = 12;

    fn encode(self) -> Vec<u8> {
        [&self.file.to_le_bytes()[..], &self.line.to_le_bytes()].concat()
    }

    /// That which `value` begins with.
    fn of(mut value: &[u8]) -> Place {
        Place { file: bytes::Buf::get_u32_le(&mut value), line: bytes::Buf::get_u64_le(&mut value) }
    }
}

impl Replay {
    /// For a restore up to the time `through`, or else of all that it is given, into a cluster whose ledger time is `now`.
    pub fn new(backup: Option<Backup>, through: Option<u64>, now: u64) -> Result<Replay> {
        let (after, through) =
            (backup.as_ref().map_or(0, |it| it.time), through.unwrap_or(u64::MAX));
        if let Some(Backup { id, retention, .. }) = &backup {
            ensure!(
                after != 0,
                "backup {id} is from version 0.2, and so has no one time for changes to follow"
            );
            let begins = retention.history_begins.min(after);
            ensure!(
                through >= begins,
                "that time is too old: the history in backup {id} begins at {begins}"
            );
        }
        let (files, accounts) = Default::default();
        Ok(Replay { backup, after, through, now, files, changes: Spill::new()?, accounts, last: 0 })
    }

    /// The changes that follow are from this file.
    pub fn begin_file(&mut self, name: String) {
        self.files.push(name);
    }

    /// Takes the change on a line of that. One that the backup has, or that is too late, is only checked. May block.
    pub fn add(&mut self, line: u64, mut change: Change) -> Result<()> {
        let place = Place { file: self.files.len() as u32 - 1, line };
        change.keys.sort_by(|one, other| one.key.cmp(&other.key));
        form::check(&change).map_err(|why| anyhow!("{}: {why}", name(&self.files, place)))?;
        if change.time <= self.after || change.time > self.through {
            return Ok(());
        }
        ensure!(
            change.time <= self.now,
            "{}: its time is yet to come, since the cluster's is {}",
            name(&self.files, place),
            self.now
        );
        let (hash, mut value) = (account_hash(&change.account), place.encode());
        change.encode(&mut value)?;
        self.accounts.insert(hash);
        self.last = self.last.max(change.time);
        let key = [&change.time.to_be_bytes(), &change.request_id[..]].concat();
        self.changes.add(bucket_of(hash), [&change.account, &key, &value])
    }

    /// Reads the whole backup, and checks that the changes follow from it and from one another. Also returns how many there are.
    pub async fn verify(self, tally: &Tally) -> Result<(Verified, u64)> {
        let Replay { backup, after, through, files, mut changes, accounts, last, .. } = self;
        let mut replaced = Replaced { accounts, is_rewound: through < after };
        let time = last.max(after.min(through));
        ensure!(time != 0, "there is no change to restore");
        let (old, mut kept, mut resendable_until) =
            (Mutex::new(Spill::new()?), Contents::default(), 0);
        if let Some(backup) = &backup {
            if replaced.is_rewound {
                replaced.accounts = changed_after(backup, through).await?;
            }
            let passed = Mutex::new(Contents::default());
            let divide = |records: Vec<Record>| {
                let (own, others): (Vec<_>, Vec<_>) =
                    records.into_iter().partition(|it| replaced.has(it));
                let (mut passed, mut old) = (passed.lock(), old.lock());
                *passed = passed.and(Contents::of(&others));
                own.iter().try_for_each(|Record { account, key, value }| {
                    old.add(bucket_of(account_hash(account)), [account, key, value])
                })
            };
            resendable_until = backup.read_all(tally, divide).await?.1;
            kept = passed.into_inner();
        }
        let (mut old, rewound_to) = (old.into_inner(), replaced.is_rewound.then_some(through));
        let rebuild = move || {
            old.flush().and_then(|()| changes.flush())?;
            rebuild::all(rebuild::Input { old: &old, changes: &changes, files: &files, rewound_to })
        };
        let rebuild::Output { records, contents, count } =
            tokio::task::spawn_blocking(rebuild).await??;
        // A change does not say what its request's deadline was, so each is taken to have had the latest.
        let latest_deadline = time / 1_000 + DEADLINE_AHEAD_MICROS;
        let resendable_until_unix_micros =
            if count > 0 { latest_deadline } else { resendable_until.min(latest_deadline) };
        let contents = kept.and(contents);
        // A mistyped year would otherwise succeed, and could hand the series to an empty cluster.
        ensure!(
            !replaced.is_rewound || contents.keys > 0,
            "the ledger had no account at that time, so there is nothing to restore"
        );
        let rebuilt = Some(Rebuilt { replaced, records });
        // The same result may be resumed from any files, and no other.
        let id = backup.as_ref().map_or("000000", |it| &it.id);
        let name = format!("{id} with changes {:016x} through {time}", contents.sum());
        let mut retention = backup.as_ref().map(|it| it.retention).unwrap_or_default();
        retention.expired_through = retention.expired_through.min(time);
        Ok((
            Verified {
                name,
                time,
                retention,
                backup,
                rebuilt,
                contents,
                resendable_until_unix_micros,
            },
            count,
        ))
    }
}

/// The hashes of the accounts that have history after a `time`.
async fn changed_after(backup: &Backup, time: u64) -> Result<HashSet<u64>> {
    let found = Mutex::new(HashSet::new());
    let note = |records: Vec<Record>| {
        let later = records
            .iter()
            .filter(|it| it.is_history() && time_of_record(&it.value).is_none_or(|it| it > time));
        found.lock().extend(later.map(|it| account_hash(&it.account)));
        Ok(())
    };
    backup.read_all(&Tally::default(), note).await?;
    Ok(found.into_inner())
}

fn name(files: &[String], Place { file, line }: Place) -> String {
    format!("{}, line {line}", files[file as usize])
}
