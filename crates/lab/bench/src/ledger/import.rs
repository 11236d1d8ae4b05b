//! Rewrites balances by `Put`, as an import opens them. A store may keep such a balance differently
//! from one that `Add` has made.

use super::{Account, BALANCE, Books, preload::RETRY_PAUSE};
use crate::{progress, target::Target};
use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use quillmark_proto::{Op, Request, reply::Outcome};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

const IN_FLIGHT_FOR_EACH_THREAD: usize = 512;
const TIMEOUT: Duration = Duration::from_secs(600);

/// Puts the balances of that `share` of all accounts, leaving their values as they are.
pub(crate) async fn import(books: &Arc<Books>, targets: &[Target], share: f64) -> Result<()> {
    let done = Arc::new(AtomicU64::new(0));
    let parts = targets.iter().enumerate().map(|(part, target)| {
        let (books, own, done, parts) =
            (books.clone(), target.clone(), done.clone(), targets.len());
        target.run(async move {
            let mut puts = stream::FuturesUnordered::new();
            // It goes round the groups, so that none is hot.
            for rank in 0..books.groups.iter().map(|it| it.names.len()).max().unwrap_or(0) {
                for group in books.groups.iter().skip(part).step_by(parts) {
                    if rank < group.names.len() && rand::random_bool(share) {
                        if puts.len() >= IN_FLIGHT_FOR_EACH_THREAD {
                            puts.try_next().await?;
                        }
                        puts.push(put_balance(&own, group.account(rank)));
                        done.fetch_add(1, Relaxed);
                    }
                }
            }
            puts.boxed().try_collect::<()>().await
        })
    });
    let describe = || format!("imported {} balances", done.load(Relaxed));
    progress::during(try_join_all(parts), describe).await.map(drop)
}

/// The put expects the balance that it writes, so one that runs late or twice changes nothing.
async fn put_balance(target: &Target, account: Account<'_>) -> Result<()> {
    let tally = account.group.tally.lock().account(account.index).clone();
    if tally.doubts > 0 {
        return Ok(());
    }
    let (balance, began) = (tally.acknowledged.to_string(), Instant::now());
    let expected = match tally.acknowledged {
        0 => Op::expect_missing(BALANCE),
        _ => Op::expect(BALANCE, balance.clone()),
    };
    let request: Request = account.write(vec![expected, Op::put(BALANCE, balance)]);
    account.group.tally.lock().issue_other();
    loop {
        match target.ask(request.clone()).await.outcome {
            Some(Outcome::Done(_)) => return Ok(()),
            Some(Outcome::Refusal(_)) if began.elapsed() < TIMEOUT => {}
            other => bail!("{account} takes no imported balance: {other:?}"),
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
