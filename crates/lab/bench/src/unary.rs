//! A client that makes one `Execute` call for each request, straight to the group's leader.

use crate::answer::Answer;
use anyhow::Result;
use quillmark_client::{Client, NodeConnection};
use quillmark_proto::{Request, unix_micros};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long past its deadline an answer is waited for.
const GRACE: Duration = Duration::from_millis(75);

#[derive(Clone)]
pub(crate) struct Unary {
    /// For its map alone.
    client: Client,
    nodes: Arc<BTreeMap<u32, NodeConnection>>,
}

impl Unary {
    pub(crate) async fn connect(client: Client) -> Result<Unary> {
        let mut nodes = BTreeMap::new();
        for node in client.map().nodes() {
            nodes.insert(node.id, client.node(node.id).await?);
        }
        Ok(Unary { client, nodes: Arc::new(nodes) })
    }

    /// The call, which is never repeated. A node that does not lead passes it on.
    pub(crate) fn call(&self, request: Request) -> impl Future<Output = Answer> + use<> {
        let map = self.client.map();
        let mut hosts = map.nodes_of(map.group_of(&request.account)).iter();
        let ledger = hosts.find_map(|id| self.nodes.get(id)).map(NodeConnection::ledger);
        let left =
            Duration::from_micros(request.deadline_unix_micros.saturating_sub(unix_micros()));
        async move {
            let Some(mut ledger) = ledger else { return Answer::Refused };
            match tokio::time::timeout(left + GRACE, ledger.execute(request)).await {
                Ok(Ok(reply)) => reply.into_inner().into(),
                _ => Answer::Unknown,
            }
        }
    }
}
