//! Starting the cluster under test, or finding it.

use crate::Subject;
use crate::clients::nodes::{Node, Nodes};
use anyhow::{Context, Result};
use quillmark_launcher::LocalCluster;
use quillmark_proto::ClusterMap;
use std::{path::Path, time::Duration};

const FOUNDING_LIMIT: Duration = Duration::from_secs(120);
/// Long enough that groups often come back to a node that has not yet deleted their old copy.
const DELETE_DELAY: &str = "--inject-delete-delay=400ms";

/// Returns the cluster's processes, if they are ours, connections to its nodes, and its map.
pub(crate) async fn reach(
    subject: &Subject,
    directory: &Path,
) -> Result<(Option<LocalCluster>, Nodes, ClusterMap)> {
    let (cluster, addresses) = match subject {
        Subject::Local { binary, nodes, groups, .. } => {
            let options = quillmark_launcher::Options {
                proxied: true,
                node_arguments: vec!["--allow-fault-injection".into(), DELETE_DELAY.into()],
                ..quillmark_launcher::Options::new(binary, directory, *nodes, *groups)
            };
            let mut cluster = LocalCluster::start(options).await?;
            cluster.wait_ready(FOUNDING_LIMIT).await?;
            let addresses = cluster.client_addresses();
            (Some(cluster), addresses)
        }
        Subject::Remote { addresses } => (None, addresses.clone()),
    };
    let (nodes, mut map) = (Nodes::default(), None);
    for address in &addresses {
        let node = Node::at(address)?;
        let silent = || format!("no node answers at {address}");
        map = Some(node.map().await.with_context(silent)?);
        nodes.insert(node.status(Vec::new()).await.with_context(silent)?.id, node);
    }
    let map = map.filter(|map| map.groups > 0).context("the cluster has no map yet")?;
    nodes.learn(&map);
    Ok((cluster, nodes, map))
}
