//! Writes to every group, and fills those that must be large, before anything is measured.

use super::{Account, Books, contents::Key};
use crate::{scenario::ENTRY_BYTES, target::Target};
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_proto::Op;
use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

const WRITERS: usize = 2_048;
const FILLERS: usize = 128;
const ENTRIES_PER_FILL: u32 = 128;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) async fn preload(books: &Books, target: &Target) -> Result<()> {
    let all: Vec<&Account> = books.accounts.iter().collect();
    let write = |account| post(books, target, account, 0..0);
    for_each("writing to", &all, WRITERS, write).await?;

    let large: Vec<&Account> = all.into_iter().filter(|a| a.seat.fill_bytes > 0).collect();
    for_each("filling", &large, FILLERS, |account| fill(books, target, account)).await
}

async fn for_each<'a, Work: Future<Output = Result<()>>>(
    doing: &str,
    accounts: &[&'a Account],
    at_once: usize,
    work: impl Fn(&'a Account) -> Work,
) -> Result<()> {
    if accounts.is_empty() {
        return Ok(());
    }
    let (began, done) = (Instant::now(), AtomicUsize::new(0));
    let all = stream::iter(accounts).map(|account| work(account)).buffer_unordered(at_once);
    let all = all.inspect_ok(|()| _ = done.fetch_add(1, Relaxed)).try_collect::<()>();
    let show = || {
        let (done, seconds) = (done.load(Relaxed), began.elapsed().as_secs_f64());
        eprintln!("{doing} groups: {done} of {} after {seconds:.1} s", accounts.len());
    };
    let progress = async {
        loop {
            tokio::time::sleep(Duration::from_secs(5)).await;
            show();
        }
    };
    tokio::select! {
        result = all => result.inspect(|()| show()),
        never = progress => never,
    }
}

async fn fill(books: &Books, target: &Target, account: &Account) -> Result<()> {
    let entries = account.archive_entries();
    for first in (0..entries).step_by(ENTRIES_PER_FILL as usize) {
        post(books, target, account, first..entries.min(first + ENTRIES_PER_FILL)).await?;
    }
    Ok(())
}

/// Posts until one posting, carrying `archive` along, is acknowledged.
async fn post(
    books: &Books,
    target: &Target,
    account: &Account,
    archive: Range<u32>,
) -> Result<()> {
    let began = Instant::now();
    loop {
        let (mut request, stub) = account.posting(ENTRY_BYTES, None);
        let keys = archive.clone().map(Key::Archive);
        request
            .ops
            .extend(keys.map(|key| Op::put(key.bytes(), account.name.value(key, ENTRY_BYTES))));
        let answer = target.call(request).await;
        if books.settle(account, stub, &answer) {
            return Ok(());
        }
        let wrong = books.checks.lock().examples.first().cloned();
        ensure!(wrong.is_none(), "a wrong answer: {}", wrong.unwrap_or_default());
        let group = account.seat.group;
        ensure!(began.elapsed() < PATIENCE, "group {group} takes no writes: {answer:?}");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
