//! Waiting until nodes take requests.

use crate::{Error, LocalCluster};
use quillmark_proto::{GetStatusRequest, NodeStatus, cluster_client::ClusterClient};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const CALL_LIMIT: Duration = Duration::from_secs(2);

impl LocalCluster {
    /// Bootstraps the cluster if its directory is new, and waits until every running node that is not
    /// paused says it is ready. Fails at once, with the end of its log, if any node exits.
    pub async fn wait_ready(&mut self, limit: Duration) -> Result<(), Error> {
        self.bootstrap_if_new(limit).await?;
        let mut nodes = self.running();
        nodes.retain(|id| !self.paused.contains(id));
        self.wait_for(&nodes, limit).await
    }

    /// Like [`LocalCluster::wait_ready`], for one node.
    pub async fn wait_node_ready(&mut self, id: u32, limit: Duration) -> Result<(), Error> {
        self.wait_for(&[id], limit).await
    }

    async fn wait_for(&mut self, nodes: &[u32], limit: Duration) -> Result<(), Error> {
        let start = Instant::now();
        for &node in nodes {
            let address = self.file().node(node).ok_or(Error::UnknownNode(node))?.client.clone();
            loop {
                self.check_alive()?;
                let reason = match self.status(&address).await {
                    Ok(status) if status.ready => break,
                    Ok(status) => format!("it is waiting ({})", status.waiting.join("; ")),
                    Err(error) => format!("it does not answer ({error})"),
                };
                if start.elapsed() > limit {
                    return Err(Error::NotReady { node, limit, reason, log: self.log_tail(node) });
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn status(
        &self,
        address: &str,
    ) -> Result<NodeStatus, Box<dyn std::error::Error + Send + Sync>> {
        let endpoint = quillmark_proto::endpoint(address, self.options.tls.as_ref(), CALL_LIMIT)?;
        let call = async {
            let mut client = ClusterClient::new(
                quillmark_proto::ClusterName::default().on(endpoint.connect().await?),
            );
            Ok(client.get_status(GetStatusRequest::default()).await?.into_inner())
        };
        tokio::time::timeout(CALL_LIMIT, call).await?
    }
}
