//! Finds a node with a newer map than a client's, which may have come from a node that is cut off.

use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_client::Client;
use quillmark_proto::{GetStatusRequest, Node};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long most nodes are awaited. In an outage they never answer, and the commands must still work.
const FOR_MOST: Duration = Duration::from_secs(2);
/// How long the others are awaited after that.
const FOR_THE_REST: Duration = Duration::from_millis(250);

/// The address of the node whose map is the newest, if that is newer than the client's.
pub(crate) async fn holder_of_newer(client: &Client) -> Option<String> {
    let map = client.map();
    let ask = async |node: &Node| {
        let mut cluster = client.node(node.id).await.ok()?.cluster();
        let status = cluster.get_status(GetStatusRequest::default()).await.ok()?;
        Some((status.get_ref().map_version, node.client_address.clone()))
    };
    let mut asked: FuturesUnordered<_> = map.nodes().iter().map(ask).collect();
    let (mut answers, mut end) = (Vec::new(), Instant::now() + FOR_MOST);
    while let Ok(Some(answer)) = timeout_at(end, asked.next()).await {
        answers.extend(answer);
        if answers.len() * 2 > map.nodes().len() {
            end = end.min(Instant::now() + FOR_THE_REST);
        }
    }
    let (version, address) = answers.into_iter().max()?;
    (version > map.version()).then_some(address)
}
