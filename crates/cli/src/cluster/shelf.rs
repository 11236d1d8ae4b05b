//! A node's shelved copies, which would be out of reach after its retirement.

use crate::support::target::Target;
use anyhow::{Result, bail};
use futures::future::join_all;
use quillmark_client::{Client, NodeConnection};
use quillmark_proto::{InspectRequest, Inspection, NodeView};

async fn inspect(target: &Target, client: &Client, node: u32) -> Option<Inspection> {
    let inspect = async |it: NodeConnection| it.admin().inspect(InspectRequest {}).await;
    target.ask(client, node, inspect).await.ok()
}

/// Fails if `node` keeps any, or may and cannot say. Only a cluster that version 0.2 has run can have them.
pub(super) async fn check_empty(target: &Target, node: u32) -> Result<()> {
    let client = target.connect_by_newest_map().await?;
    let count = |it: &Inspection, name: &str| it.counters.get(name).copied().unwrap_or(0);
    if let Some(own) = inspect(target, &client, node).await {
        return match count(&own, "state_shelved_copies") {
            0 => Ok(()),
            count => bail!(
                "node {node} keeps {count} shelved copies, which may be the last with some right values. \
                 `quillmark status` names their groups. Compare them (`quillmark export --shelved`), and \
                 then run `quillmark cluster discard-shelved {node}`"
            ),
        };
    }
    let may_have_any = |it: &NodeView| it.id == node && it.disks.iter().any(|disk| !disk.destroyed);
    let map = client.map();
    let others =
        map.nodes().iter().filter(|it| it.id != node).map(|it| inspect(target, &client, it.id));
    let others = Vec::from_iter(join_all(others).await.into_iter().flatten());
    if others.iter().any(|it| count(it, "state_inherited") > 0)
        && others.iter().all(|it| it.nodes.iter().any(may_have_any))
    {
        bail!(
            "node {node} does not answer, and may keep shelved copies from version 0.2. Start it, or if \
             its disk is gone for good, first run `quillmark cluster destroyed {node}`"
        );
    }
    Ok(())
}
