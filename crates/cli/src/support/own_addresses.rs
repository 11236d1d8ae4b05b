//! Whether a command can reach particular nodes, or only a forwarded port.

use anyhow::{Result, bail};
use futures::future::select_ok;
use quillmark_client::Client;

/// Fails if no node is reached at its own address, though one of the `seeds` has just answered.
/// The command would otherwise wait for those nodes, or call them dead.
pub(crate) async fn require_any(client: &Client, seeds: &[String]) -> Result<()> {
    let map = client.map();
    let is_own = |seed: &String| map.nodes().iter().any(|node| node.client_address == *seed);
    if seeds.iter().all(is_own) || map.nodes().is_empty() {
        return Ok(());
    }
    if let Err(error) = select_ok(map.nodes().iter().map(|it| Box::pin(client.node(it.id)))).await {
        bail!(
            "this command needs the nodes' own addresses, and none of them answers here ({error}). \
             A forwarded port is enough only to read and write keys"
        );
    }
    Ok(())
}
