//! A node's shelved copies, which would be lost with its retirement.

use crate::target::Target;
use anyhow::{Result, ensure};
use quillmark_client::{Client, NodeConnection};
use quillmark_proto::InspectRequest;
use std::time::{Duration, Instant};

/// Those that are found equal are deleted within seconds.
const PATIENCE: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// What to tell an operator, if `node` answers and has any.
pub(super) async fn objection(target: &Target, client: &Client, node: u32) -> Option<String> {
    let inspect = async |it: NodeConnection| it.admin().inspect(InspectRequest {}).await;
    let counters = target.ask(client, node, inspect).await.ok()?.counters;
    let count = counters.get("state_shelved_copies").filter(|&&count| count > 0)?;
    Some(format!(
        "node {node} keeps {count} shelved copies, which may be the last with some right values. Its \
         log names their groups. If they stay, compare them (`quillmark export --shelved`), and then \
         run `quillmark cluster discard-shelved {node}`"
    ))
}

/// Fails if `node` goes on keeping any.
pub(super) async fn await_empty(target: &Target, node: u32) -> Result<()> {
    let (client, started) = (target.connect().await?, Instant::now());
    while let Some(objection) = objection(target, &client, node).await {
        ensure!(started.elapsed() < PATIENCE, objection);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
