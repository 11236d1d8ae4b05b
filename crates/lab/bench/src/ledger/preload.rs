//! Writes that are not timed: one to every group, and the old entries that give groups their size.

use super::{Account, Books, Group, group::ENTRY_BYTES, requests::Filling};
use crate::{progress, target::Target};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use quillmark_proto::limits;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

const WRITES_IN_FLIGHT: usize = 2_048;
/// Over all threads, and for any one group.
const FILLS_IN_FLIGHT: usize = 1_024;
const GROUP_FILLS_IN_FLIGHT: usize = 4;
/// What a request has room for, beside the three operations of its own posting.
const OPERATIONS_PER_FILL: u32 = limits::OPERATIONS as u32 - 3;
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);
const WRITE_TIMEOUT: Duration = Duration::from_secs(600);

/// Writes to every group, funds the wallets, and fills those that the plan says.
pub(crate) async fn preload(books: &Arc<Books>, targets: &[Target], turnover: f64) -> Result<()> {
    write_to_all(books, &targets[0]).await?;
    let funding = tokio::time::timeout(WRITE_TIMEOUT, books.fund_wallets(&targets[0]));
    funding.await.context("the wallets take no funds")??;
    fill(books, targets, |group| group.seat.fill_bytes, turnover).await
}

/// Returns once every group has acknowledged a new posting.
pub(crate) async fn write_to_all(books: &Books, target: &Target) -> Result<()> {
    let done = AtomicU64::new(0);
    let write = async |group: &Group| {
        post(books, target, group.account(0), Filling::default()).await?;
        done.fetch_add(1, Relaxed);
        Ok(())
    };
    let writes =
        stream::iter(&books.groups).map(Ok).try_for_each_concurrent(WRITES_IN_FLIGHT, write);
    let describe = || format!("written to {} of {} groups", done.load(Relaxed), books.groups.len());
    progress::during(writes, describe).await
}

/// Adds `bytes` of old entries to each group, from as many threads as there are `targets`. The part
/// `turnover` of them comes in a second pass, which deletes as many that the first has written.
pub(crate) async fn fill(
    books: &Arc<Books>,
    targets: &[Target],
    bytes: impl Fn(&Group) -> usize,
    turnover: f64,
) -> Result<()> {
    let added = books.groups.iter().map(bytes).enumerate().filter(|&(_, bytes)| bytes > 0);
    let added: Vec<(usize, usize)> = added.collect();
    if added.is_empty() {
        return Ok(());
    }
    let total: usize = added.iter().map(|it| it.1 / ENTRY_BYTES).sum();
    let passes = [(Pass::First, "filled", 1.0), (Pass::Second, "aged", turnover)];
    for (pass, verb, share) in passes.into_iter().filter(|&(.., share)| share > 0.0) {
        let done = Arc::new(AtomicUsize::new(0));
        let parts = added.chunks(added.len().div_ceil(targets.len())).zip(targets);
        let parts = parts.map(|(added, target)| {
            let in_flight =
                (GROUP_FILLS_IN_FLIGHT * added.len()).min(FILLS_IN_FLIGHT / targets.len());
            let (books, done) = (books.clone(), done.clone());
            let filler = Filler { books, target: target.clone(), pass, turnover, in_flight, done };
            target.run(filler.run(added.to_vec()))
        });
        let total = total as f64 * share;
        let describe = || format!("{verb} {} of about {total:.0} entries", done.load(Relaxed));
        progress::during(try_join_all(parts), describe).await?;
    }
    for (index, bytes) in added {
        books.groups[index].filled_bytes.fetch_add(bytes, Relaxed);
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum Pass {
    First,
    Second,
}

/// One thread's part in a pass.
struct Filler {
    books: Arc<Books>,
    target: Target,
    pass: Pass,
    turnover: f64,
    in_flight: usize,
    /// How many entries all threads have sent.
    done: Arc<AtomicUsize>,
}

type Batches<'a> = Box<dyn Iterator<Item = (Account<'a>, Filling)> + Send + 'a>;

impl Filler {
    /// Goes round the groups, so that none is hot, and their data is interleaved as age would have it.
    async fn run(self, added: Vec<(usize, usize)>) -> Result<()> {
        let batches = |(index, bytes)| self.batches(&self.books.groups[index], bytes);
        let mut groups: Vec<_> = added.into_iter().map(batches).collect();
        let mut posts = stream::FuturesUnordered::new();
        while !groups.is_empty() {
            let mut round = Vec::new();
            groups.retain_mut(|batches| batches.next().map(|batch| round.push(batch)).is_some());
            for (account, filling) in round {
                if posts.len() >= self.in_flight {
                    posts.try_next().await?;
                }
                self.done.fetch_add(filling.old.len() + filling.forerunners.len(), Relaxed);
                posts.push(post(&self.books, &self.target, account, filling));
            }
        }
        posts.try_collect().await
    }

    /// The old entries that `bytes` more add to each account.
    fn batches<'a>(&self, group: &'a Group, bytes: usize) -> Batches<'a> {
        let (before, pass, turnover) = (group.filled_bytes.load(Relaxed), self.pass, self.turnover);
        Box::new((0..group.names.len()).flat_map(move |index| {
            let [start, end] =
                [before, before + bytes].map(|bytes| group.old_entries(index, bytes));
            fillings(start..end, pass, turnover).map(move |it| (group.account(index), it))
        }))
    }
}

/// What a pass does about an account's `entries`, cut up to fit into requests.
fn fillings(entries: Range<u32>, pass: Pass, turnover: f64) -> impl Iterator<Item = Filling> {
    let late_end = entries.start + (entries.len() as f64 * turnover).round() as u32;
    let (end, step) = match pass {
        Pass::First => (entries.end, OPERATIONS_PER_FILL),
        Pass::Second => (late_end, OPERATIONS_PER_FILL / 2),
    };
    (entries.start..end).step_by(step as usize).map(move |first| {
        let last = end.min(first + step);
        let middle = late_end.clamp(first, last);
        match pass {
            Pass::First => Filling { forerunners: first..middle, old: middle..last, expired: 0..0 },
            Pass::Second => Filling { forerunners: 0..0, old: first..last, expired: first..last },
        }
    })
}

/// Posts until one posting, carrying `filling` along, is acknowledged.
async fn post(
    books: &Books,
    target: &Target,
    account: Account<'_>,
    filling: Filling,
) -> Result<()> {
    let began = Instant::now();
    loop {
        let (request, stub) = account.filling(filling.clone());
        let answer = target.call(request).await;
        if books.settle(account.group, stub, &answer) {
            return Ok(());
        }
        let wrong = books.checks.lock().examples.first().cloned();
        ensure!(wrong.is_none(), "a wrong answer: {}", wrong.unwrap_or_default());
        ensure!(began.elapsed() < WRITE_TIMEOUT, "{account} takes no writes: {answer:?}");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_passes_leave_every_old_entry_and_no_forerunner() {
        for (turnover, replaced) in [(0.0, 0), (0.25, 250), (1.0, 1_000)] {
            let passes = [Pass::First, Pass::Second].map(|pass| fillings(7..1_007, pass, turnover));
            let all: Vec<Filling> = passes.into_iter().flatten().collect();
            let numbers = |of: fn(Filling) -> Range<u32>| {
                let mut numbers: Vec<u32> = all.iter().cloned().flat_map(of).collect();
                numbers.sort_unstable();
                numbers
            };
            assert_eq!(numbers(|it| it.old), Vec::from_iter(7..1_007));
            assert_eq!(numbers(|it| it.forerunners), numbers(|it| it.expired));
            assert_eq!(numbers(|it| it.expired).len(), replaced);
            let operations = |it: &Filling| it.old.len() + it.forerunners.len() + it.expired.len();
            assert!(all.iter().all(|it| operations(it) <= OPERATIONS_PER_FILL as usize));
        }
    }
}
