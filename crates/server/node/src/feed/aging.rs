//! Counts the age of history, on the node that leads the metadata group.

use crate::{Node, backend::NodeBackend};
use quillmark_gateway::TimestampService;
use quillmark_placement::Command;
use quillmark_replica::Role;
use quillmark_runtime::expiry::due_aging;
use quillmark_time::Purpose;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(250);

pub(super) async fn run(node: Arc<Node>) {
    let timestamp_service = TimestampService::new(
        Arc::new(NodeBackend(node.clone())),
        node.calls().clone(),
        Purpose::Mark,
    );
    let leads = |group| node.replicas.inspect(group, |it| it.status().role) == Some(Role::Leader);
    loop {
        sleep(TICK).await;
        let Some((mut aging, wants_mark)) = due_aging(&*node, leads) else { continue };
        if wants_mark {
            // The marks that there are go on aging without it.
            aging.mark = timestamp_service.now().await.ok().map(|it| it.time.into());
        }
        // If it is lost, the next edit counts the same time.
        _ = node.control.command(Command::Age(aging)).await;
    }
}
