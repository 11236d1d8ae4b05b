//! Whether a deadline has passed for the nodes. They judge requests, so the command's clock cannot tell.

use crate::{Reader, restore::checkpoint::ACCOUNT};
use anyhow::{Result, bail};
use futures::{StreamExt, future::join_all, stream};
use quillmark_client::Op;
use quillmark_proto::{Request, RequestBatch, limits::DEADLINE_AHEAD_MICROS, refusal::Reason};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// How far behind the clock of a node may be that cannot be asked.
pub(crate) const MARGIN_MICROS: u64 = 5_000_000;
/// No deadline that the nodes have accepted is further ahead.
pub(crate) const LONGEST_WAIT: Duration =
    Duration::from_micros(DEADLINE_AHEAD_MICROS + MARGIN_MICROS);
pub(crate) const INTERVAL: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);

/// What a node makes of a deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Judgement {
    Passed,
    Ahead,
    TooFarAhead,
    /// The node is busy, as it says while it doubts its own clock.
    ExportRefusal,
}

/// What each node says, or `None` if it does not answer.
pub(crate) async fn ask_all(reader: &Reader, deadline: u64) -> Vec<(u32, Option<Judgement>)> {
    let ask =
        async |node| (node, timeout(TIMEOUT, ask(reader, node, deadline)).await.ok().flatten());
    join_all(reader.client.map().nodes().iter().map(|node| ask(node.id))).await
}

/// Waits until no node would run a request that was sent before `since` with a deadline up to `end`.
pub(crate) async fn outlast(reader: &Reader, end: u64, since: Instant) -> Result<()> {
    loop {
        let mut answers = ask_all(reader, end).await;
        if answers.iter().any(|it| it.1.is_none()) {
            answers = ask_all(reader, end.saturating_add(MARGIN_MICROS)).await;
        }
        let all = || answers.iter().filter_map(|it| it.1);
        let has_passed = all().next().is_some() && all().all(|it| it == Judgement::Passed);
        match answers.iter().find(|it| it.1 == Some(Judgement::Ahead)) {
            // Every sender has given up by now, so only a node that accepts the deadline is awaited.
            None if has_passed || since.elapsed() >= LONGEST_WAIT => return Ok(()),
            Some((node, _)) if since.elapsed() >= 2 * LONGEST_WAIT + TIMEOUT => {
                bail!("node {node} would still run a write that is sent again. Check its clock")
            }
            _ => sleep(INTERVAL).await,
        }
    }
}

async fn ask(reader: &Reader, node: u32, deadline_unix_micros: u64) -> Option<Judgement> {
    let (account, ops) = (ACCOUNT.into(), vec![Op::get("time")]);
    let requests = vec![Request { account, ops, deadline_unix_micros, ..Request::default() }];
    let batches = stream::iter([RequestBatch { requests }]);
    let mut ledger = reader.client.node(node).await.ok()?.ledger();
    let mut replies = ledger.pipeline(batches.chain(stream::pending())).await.ok()?.into_inner();
    let reply = replies.message().await.ok()??.replies.pop()?;
    Some(match reply.refusal().map(|refusal| refusal.reason()) {
        Some(Reason::Expired) => Judgement::Passed,
        Some(Reason::Invalid) => Judgement::TooFarAhead,
        Some(Reason::Busy) => Judgement::ExportRefusal,
        _ => Judgement::Ahead,
    })
}
