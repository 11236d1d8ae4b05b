//! Reads accounts back after a run, and settles the postings whose outcome was unknown.

use super::{Account, BALANCE, Books, Group, account::seen, tally::AccountTally};
use crate::{answer::Answer, record::Checks, target::Target};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use quillmark_proto::{Op, OpResult, Request};
use rand::seq::IteratorRandom;
use std::{
    fmt::Display,
    time::{Duration, Instant},
};

/// About this many groups are read besides those that have a special reason to be.
const SAMPLED_GROUPS: usize = 10_000;
/// In each, this many accounts are read besides those in doubt.
const SAMPLED_ACCOUNTS: usize = 4;
pub(super) const READERS: usize = 256;
/// The node refuses a request if that many of the largest values would not fit in a reply.
const GETS_PER_REQUEST: usize = 12;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Reading ends once no request at all has been answered for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Reads back every account in doubt, some of each group that `must_read` names, and a sample.
pub(crate) async fn audit(books: &Books, target: &Target, must_read: impl Fn(usize) -> bool) {
    let stride = books.groups.len().div_ceil(SAMPLED_GROUPS);
    let groups = books.groups.iter().enumerate();
    let chosen =
        groups.flat_map(|(index, group)| choose(group, index % stride == 0 || must_read(index)));
    let reader = Reader { target, give_up: Mutex::new(Instant::now() + SILENCE_TIMEOUT) };
    let read_back = async |account| books.note_reading(account, reader.read_back(account).await);
    stream::iter(chosen).for_each_concurrent(READERS, read_back).await;
    books.audit_payments(&reader).await;
}

impl Books {
    pub(super) fn note_reading(&self, of: impl Display, outcome: Result<Checks, Trouble>) {
        let mut checks = self.checks.lock();
        match outcome {
            Ok(more) => checks.merge(more),
            Err(Trouble::Wrong(reason)) => checks.note_wrong(format!("{of}: {reason}")),
            Err(Trouble::NoAnswer) => checks.accounts_unread += 1,
        }
    }
}

fn choose(group: &Group, is_sampled: bool) -> Vec<Account<'_>> {
    let tally = group.tally.lock();
    let (doubted, sure): (Vec<_>, Vec<_>) = tally.used().partition(|(_, it)| it.doubts > 0);
    let count = if is_sampled { SAMPLED_ACCOUNTS } else { 0 };
    let sample = sure.into_iter().choose_multiple(&mut rand::rng(), count);
    doubted.into_iter().chain(sample).map(|(index, _)| group.account(index)).collect()
}

pub(super) enum Trouble {
    Wrong(String),
    NoAnswer,
}

impl From<String> for Trouble {
    fn from(reason: String) -> Trouble {
        Trouble::Wrong(reason)
    }
}

pub(super) struct Reader<'a> {
    target: &'a Target,
    give_up: Mutex<Instant>,
}

impl Reader<'_> {
    async fn read_back(&self, account: Account<'_>) -> Result<Checks, Trouble> {
        let tally = account.group.tally.lock().account(account.index).clone();
        let kept = |entry: &u32| *entry >= tally.deleted_below;
        let doubtful: Vec<u32> = tally.doubtful.iter().copied().filter(kept).collect();
        // A doubtful posting may still commit, so the entries count only between equal balances.
        let mut before = self.read_balance(account).await?;
        let (balance, applied) = loop {
            let applied = self.count_present(account, &doubtful).await?;
            let after =
                if doubtful.is_empty() { before } else { self.read_balance(account).await? };
            if after == before {
                break (after, applied);
            }
            before = after;
        };
        let least = tally.acknowledged + applied;
        let most = least + tally.doubts - doubtful.len() as u32;
        if !(least..=most).contains(&balance) {
            return Err(format!("the final balance {balance} is outside {least} to {most}").into());
        }
        let refused = &tally.refused[..tally.refused.len().min(GETS_PER_REQUEST)];
        if self.count_present(account, refused).await? > 0 {
            return Err(format!("one of the refused entries {refused:?} exists").into());
        }
        let certain = some_acknowledged(&tally);
        if self.count_present(account, &certain).await? < certain.len() as u32 {
            return Err(format!("one of the acknowledged entries {certain:?} is missing").into());
        }
        let overwritten = self.check_overwritten(account).await?;
        if account.old_entries() > 0 {
            let (request, stub) = account.statement();
            account.settle(stub, &self.call(request).await?)?;
        }
        Ok(Checks {
            accounts_read_back: 1,
            entries_read_back: (doubtful.len() + refused.len() + certain.len() + overwritten)
                as u64,
            unknown_resolved: doubtful.len() as u64,
            ..Checks::default()
        })
    }

    /// Returns how many entries it has read.
    async fn check_overwritten(&self, account: Account<'_>) -> Result<usize, Trouble> {
        let name = account.name();
        let entries: Vec<_> = account.group.overwrites.lock().in_account(account.index).collect();
        for entries in entries.chunks(GETS_PER_REQUEST) {
            let get = |(entry, _): &(u32, _)| Op::get(account.key_bytes(name.old_entry(*entry)));
            let (results, _) = self.get(account, entries.iter().map(get).collect()).await?;
            for (position, (entry, overwritten)) in entries.iter().enumerate() {
                let value = results.get(position).and_then(|it| it.value.as_deref());
                let stamp = value.and_then(|value| name.stamp_of(name.old_entry(*entry), value));
                if !overwritten.may_hold(stamp) {
                    return Err(format!("old entry {entry} lacks its last overwrite").into());
                }
            }
        }
        Ok(entries.len())
    }

    async fn read_balance(&self, account: Account<'_>) -> Result<u32, Trouble> {
        let known = account.group.tally.lock().known(account.index);
        let (results, version) = self.get(account, vec![Op::get(BALANCE)]).await?;
        let seen = seen(results.first(), version)?;
        account.group.tally.lock().read(account.index, known, seen)?;
        Ok(seen.balance)
    }

    /// Counts the entries that exist, each of which must hold what was written.
    async fn count_present(&self, account: Account<'_>, entries: &[u32]) -> Result<u32, Trouble> {
        let mut present = 0;
        for entries in entries.chunks(GETS_PER_REQUEST) {
            let keys = entries.iter().map(|&entry| account.name().entry(entry));
            let ops = keys.clone().map(|key| Op::get(account.key_bytes(key))).collect();
            for (key, result) in keys.zip(self.get(account, ops).await?.0) {
                let Some(value) = result.value else { continue };
                if !account.name().is_value_of(key, &value) {
                    let key = account.key_bytes(key);
                    return Err(format!("{key:?} does not hold what was written").into());
                }
                present += 1;
            }
        }
        Ok(present)
    }

    async fn get(
        &self,
        account: Account<'_>,
        ops: Vec<Op>,
    ) -> Result<(Vec<OpResult>, Option<u64>), Trouble> {
        match self.call(account.request(ops)).await? {
            Answer::Done { results, version } => Ok((results, version)),
            _ => Err(Trouble::NoAnswer),
        }
    }

    /// The result of a request that has one operation.
    pub(super) async fn read(&self, request: Request) -> Result<OpResult, Trouble> {
        match self.call(request).await? {
            Answer::Done { mut results, .. } => results.pop().ok_or(Trouble::NoAnswer),
            _ => Err(Trouble::NoAnswer),
        }
    }

    /// Asks until the request is done.
    async fn call(&self, request: Request) -> Result<Answer, Trouble> {
        while Instant::now() < *self.give_up.lock() {
            match self.target.call(request.clone()).await {
                done @ Answer::Done { .. } => {
                    *self.give_up.lock() = Instant::now() + SILENCE_TIMEOUT;
                    return Ok(done);
                }
                Answer::Unexpected(what) => return Err(what.into()),
                _ => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
        Err(Trouble::NoAnswer)
    }
}

/// The oldest, a random and the newest entry, where those are known to exist.
fn some_acknowledged(tally: &AccountTally) -> Vec<u32> {
    let kept = tally.deleted_below..tally.issued;
    if kept.is_empty() || tally.doubts as usize > tally.doubtful.len() {
        return Vec::new();
    }
    let mut entries = vec![kept.start, rand::random_range(kept.clone()), kept.end - 1];
    entries.dedup();
    entries.retain(|entry| !tally.refused.contains(entry) && !tally.doubtful.contains(entry));
    entries
}
