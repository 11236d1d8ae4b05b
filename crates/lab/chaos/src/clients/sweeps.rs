//! Visits to every group, before the faults and after them.

use super::{Plan, converse, load::MAX_LIFETIME};
use crate::account::{ACCOUNTS_PER_GROUP, Account, Action};
use crate::history::{Answer, Attempt, Micros, Outcome};
use crate::run::Run;
use futures::{StreamExt, stream};
use std::{sync::Arc, time::Duration};

const GROUPS_AT_ONCE: usize = 512;

/// Learns each group's starting version, and writes to it. Returns how many groups did not answer.
pub(crate) async fn open(run: &Arc<Run>) -> usize {
    sweep(run, |run, group, limit| async move {
        let account = Account { group, slot: 0 };
        insist(&run, account, Action::Read, limit).await?;
        insist(&run, account, Action::Post(100), limit).await.map(drop)
    })
    .await
}

/// Writes to each group, then lists its entries. Returns how many groups did not answer.
///
/// Earlier deadlines have passed by the time of the write. Once it is answered, then, no write of
/// unknown outcome can still take effect, and the listing is the last word on all of them.
pub(crate) async fn audit(run: &Arc<Run>) -> usize {
    run.outlast_deadlines().await;
    sweep(run, |run, group, limit| async move {
        insist(&run, Account { group, slot: 1 }, Action::Post(1), limit).await?;
        for slot in 0..ACCOUNTS_PER_GROUP {
            list(&run, Account { group, slot }, limit).await?;
        }
        Some(())
    })
    .await
}

async fn sweep<Visit>(run: &Arc<Run>, visit: impl Fn(Arc<Run>, u64, Micros) -> Visit) -> usize
where
    Visit: Future<Output = Option<()>> + Send + 'static,
{
    let limit = run.now() + run.patience().as_micros() as Micros;
    stream::iter(0..run.groups)
        .map(|group| tokio::spawn(visit(run.clone(), group, limit)))
        .buffer_unordered(GROUPS_AT_ONCE)
        .filter(|visited| std::future::ready(!matches!(visited, Ok(Some(())))))
        .count()
        .await
}

async fn list(run: &Run, account: Account, limit: Micros) -> Option<()> {
    let mut from = 0;
    loop {
        let page = insist(run, account, Action::List(from), limit).await?.page?;
        if !page.more {
            return Some(());
        }
        from = page.entries.last()? + 1;
    }
}

/// Makes one request after another, until one is answered or the time is `limit`.
async fn insist(run: &Run, account: Account, action: Action, limit: Micros) -> Option<Answer> {
    let malformed = |attempt: &Attempt| matches!(attempt.outcome, Outcome::Malformed(_));
    while run.now() < limit {
        let record = converse(run, Plan::plain(account, action, MAX_LIFETIME)).await;
        if let Some(answer) = record.attempts.iter().find_map(Attempt::answer) {
            return Some(answer.clone());
        }
        if record.attempts.iter().any(malformed) {
            break;
        }
        // So that the deadline has passed by every node's clock too.
        tokio::time::sleep(Duration::from_micros(run.clock_error as u64)).await;
    }
    None
}
