//! Times that callers name, and what an operator is told of a ledger time that is ahead.

use crate::{Node, admin::status::members};
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_proto::GetHorizonRequest;
use quillmark_runtime::{feed::has_stored, time};
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tonic::Status;

const ASKING_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(2);

/// Raises ledger time to one that a call names, if the clocks or some node bear that out.
pub(crate) async fn reach(node: &Node, named: u64) -> Result<(), Status> {
    if time::accept(node, named) {
        return Ok(());
    }
    let ask = |other| {
        let request = GetHorizonRequest { only_time: true, ..<_>::default() };
        node.calls().ask(other, request, ASKING_TIMEOUT)
    };
    let others = members(node).into_iter().filter(|&it| it != node.settings.id);
    let mut answers: FuturesUnordered<_> = others.map(ask).collect();
    while let Some(answer) = answers.next().await {
        node.budget.clock.observe(answer.map_or(0, |it| it.time));
        if time::accept(node, named) {
            return Ok(());
        }
    }
    Err(Status::out_of_range(format!("the time {named} is yet to come")))
}

/// Waits until no later incarnation can begin below a time that has been reached. Returns whether
/// that is so.
pub(crate) async fn store(node: &Node, time: u64, time_limit: Duration) -> bool {
    let stored = async {
        while !has_stored(node, time)? {
            sleep(PAUSE).await;
        }
        Some(())
    };
    timeout(time_limit, stored).await.is_ok_and(|it| it.is_some())
}

pub(crate) fn notice(node: &Node) -> Option<String> {
    let (count, unit) = match time::far_lead(node)?.as_secs() {
        seconds @ ..7_200 => (seconds, "seconds"),
        seconds @ ..172_800 => (seconds.div_ceil(3_600), "hours"),
        seconds => (seconds.div_ceil(86_400), "days"),
    };
    Some(format!(
        "its ledger time is {count} {unit} ahead of the clocks, so writes are dated in the future"
    ))
}
