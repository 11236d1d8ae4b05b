//! Reads accounts back after a run, and settles the postings whose outcome was unknown.

use super::{
    Account, BALANCE, Books, balance,
    contents::Key,
    tally::{Seen, Tally},
};
use crate::{
    record::Checks,
    target::{Answer, Target},
};
use futures::{StreamExt, stream};
use quillmark_proto::{Op, OpResult};
use std::time::{Duration, Instant};

/// About this many accounts are read besides those that have a special reason to be.
const SAMPLE: usize = 20_000;
const READERS: usize = 256;
/// The node refuses a request if that many of the largest values would not fit in a reply.
const GETS_PER_REQUEST: usize = 12;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(60);

/// Reads back every account that `must_read` names or that is in doubt, and a sample of the rest.
pub(crate) async fn audit(
    books: &Books,
    target: &Target,
    must_read: impl Fn(usize) -> bool,
) -> Checks {
    let stride = books.accounts.len().div_ceil(SAMPLE);
    let chosen = books.accounts.iter().enumerate().filter(|&(index, account)| {
        index % stride == 0 || must_read(index) || account.tally.lock().doubts > 0
    });
    let reader = Reader { target, give_up: Instant::now() + PATIENCE };
    let read_back = async |(_, account)| match reader.read_back(account).await {
        Ok(checks) => books.checks.lock().merge(checks),
        Err(Trouble::Wrong(reason)) => books.note_wrong(account, &reason),
        Err(Trouble::NoAnswer) => books.checks.lock().accounts_unread += 1,
    };
    stream::iter(chosen).for_each_concurrent(READERS, read_back).await;

    let mut checks = books.checks.lock().clone();
    for tally in books.accounts.iter().map(|account| account.tally.lock()) {
        checks.answers += u64::from(tally.acknowledged);
        checks.unknown_outcomes += u64::from(tally.doubts);
    }
    checks
}

enum Trouble {
    Wrong(String),
    NoAnswer,
}

impl From<String> for Trouble {
    fn from(reason: String) -> Trouble {
        Trouble::Wrong(reason)
    }
}

struct Reader<'a> {
    target: &'a Target,
    give_up: Instant,
}

impl Reader<'_> {
    async fn read_back(&self, account: &Account) -> Result<Checks, Trouble> {
        let mut tally = account.tally.lock().clone();
        let kept = |entry: &u32| *entry >= tally.deleted_below;
        let doubtful: Vec<u32> = tally.doubtful.iter().copied().filter(kept).collect();
        // A doubtful posting may still commit, so the entries count only between equal versions.
        let mut before = self.read_balance(account, &mut tally).await?;
        let (balance, applied) = loop {
            let applied = self.count_present(account, &doubtful).await?;
            let after = if doubtful.is_empty() {
                before
            } else {
                self.read_balance(account, &mut tally).await?
            };
            if after == before {
                break (after.0, applied);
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
        if account.seat.fill_bytes > 0 {
            let (request, stub) = account.statement();
            let (results, version) = self.get(account, request.ops).await?;
            account.check(stub, &results, version)?;
        }
        Ok(Checks {
            accounts_read_back: 1,
            entries_read_back: (doubtful.len() + refused.len() + certain.len()) as u64,
            unknown_resolved: doubtful.len() as u64,
            ..Checks::default()
        })
    }

    /// The balance, and the version that it was read at.
    async fn read_balance(
        &self,
        account: &Account,
        tally: &mut Tally,
    ) -> Result<(u32, u64), Trouble> {
        let (results, version) = self.get(account, vec![Op::get(BALANCE)]).await?;
        let balance = balance(results.first())?;
        tally.read(Seen { balance, version, known_before: tally.highest })?;
        Ok((balance, version))
    }

    /// Counts the entries that exist, each of which must hold what was written.
    async fn count_present(&self, account: &Account, entries: &[u32]) -> Result<u32, Trouble> {
        let mut present = 0;
        for entries in entries.chunks(GETS_PER_REQUEST) {
            let keys = entries.iter().map(|&entry| Key::Entry(entry));
            let ops = keys.clone().map(|key| Op::get(key.bytes())).collect();
            for (key, result) in keys.zip(self.get(account, ops).await?.0) {
                let Some(value) = result.value else { continue };
                if value.is_empty() || value != account.name.value(key, value.len()) {
                    return Err(format!("{key:?} does not hold what was written").into());
                }
                present += 1;
            }
        }
        Ok(present)
    }

    async fn get(&self, account: &Account, ops: Vec<Op>) -> Result<(Vec<OpResult>, u64), Trouble> {
        while Instant::now() < self.give_up {
            match self.target.call(account.request(ops.clone())).await {
                Answer::Done { results, version } => return Ok((results, version)),
                Answer::Unexpected(what) => return Err(what.into()),
                _ => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
        Err(Trouble::NoAnswer)
    }
}

/// The oldest, a random and the newest entry, where those are known to exist.
fn some_acknowledged(tally: &Tally) -> Vec<u32> {
    let kept = tally.deleted_below..tally.issued;
    if kept.is_empty() || tally.doubts as usize > tally.doubtful.len() {
        return Vec::new();
    }
    let mut entries = vec![kept.start, rand::random_range(kept.clone()), kept.end - 1];
    entries.dedup();
    entries.retain(|entry| !tally.refused.contains(entry) && !tally.doubtful.contains(entry));
    entries
}
