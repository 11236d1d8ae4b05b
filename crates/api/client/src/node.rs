//! A connection to one particular node.

use crate::wire::Batch;
use futures::Stream;
use quillmark_proto::{
    ClusterName, Credentials, NamedChannel, ReplyBatch, accounts_client::AccountsClient,
    admin_client::AdminClient, archive_client::ArchiveClient, changes_client::ChangesClient,
    cluster_client::ClusterClient, dial, ledger_client::LedgerClient,
};
use std::{error::Error, iter, time::Duration};
use tonic::{
    Status, Streaming, client::Grpc, codegen::http::uri::PathAndQuery, transport::Channel,
};
use tonic_prost::ProstCodec;

/// Large enough that flow control never holds back a stream of replies.
const WINDOW_BYTES: u32 = 16 << 20;
/// A map of a million spans fits.
const MAP_BYTES: usize = 64 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A call may wait for hours, and sends nothing meanwhile. Without probes it would never learn that
/// the node gave its connection up during a cut. A node that is only paused still answers them.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);

/// A node could not be reached, or gave no usable map.
#[derive(Debug, Clone, thiserror::Error)]
#[error("cannot reach {address}: {reason}")]
pub struct ConnectError {
    /// The address, or addresses, tried.
    pub address: String,
    /// The root cause.
    pub reason: String,
}

impl ConnectError {
    pub(crate) fn new(address: &str, reason: impl Into<String>) -> ConnectError {
        ConnectError { address: address.to_owned(), reason: reason.into() }
    }

    /// Keeps the innermost error, since the outer ones say only "transport error".
    pub(crate) fn caused_by(address: &str, error: &(dyn Error + 'static)) -> ConnectError {
        let root = iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        match root.downcast_ref::<Status>() {
            Some(status) => ConnectError::new(address, status.message()),
            None => ConnectError::new(address, root.to_string()),
        }
    }
}

/// One node's gRPC services, with no routing and no retries. Clones share the connection.
#[derive(Debug, Clone)]
pub struct NodeConnection {
    channel: Channel,
    cluster: ClusterName,
}

impl NodeConnection {
    /// Connects to `address`, which is `host:port`. Looking up a name may take as long as the resolver does.
    pub async fn open(
        address: &str,
        tls: Option<&Credentials>,
    ) -> Result<NodeConnection, ConnectError> {
        NodeConnection::open_with(address, tls, None).await
    }

    /// The same, but calls fail soon after the node has left a ping unanswered for `patience`, as when
    /// it is paused, or a firewall has forgotten the connection. Later calls connect again.
    pub async fn open_pinged(
        address: &str,
        tls: Option<&Credentials>,
        patience: Duration,
    ) -> Result<NodeConnection, ConnectError> {
        NodeConnection::open_with(address, tls, Some(patience)).await
    }

    async fn open_with(
        address: &str,
        tls: Option<&Credentials>,
        patience: Option<Duration>,
    ) -> Result<NodeConnection, ConnectError> {
        // Connecting finds the outcome again, and reports a failure.
        let _ = dial::resolve(address).await;
        match tokio::time::timeout(CONNECT_TIMEOUT, connect(address, tls, patience)).await {
            Ok(Ok(channel)) => Ok(NodeConnection { channel, cluster: ClusterName::default() }),
            Ok(Err(error)) => Err(ConnectError::caused_by(address, &error)),
            Err(_) => Err(ConnectError::new(address, "timed out")),
        }
    }

    /// Has every call name this [cluster](crate::Map::cluster), so that a node of another refuses it.
    pub fn only_in(self, cluster: &str) -> NodeConnection {
        NodeConnection { cluster: ClusterName::new(cluster), ..self }
    }

    /// Has every call name `node` too, so that another which has taken its address refuses it.
    /// It must come after [`only_in`](NodeConnection::only_in).
    pub fn only_to(self, node: u32) -> NodeConnection {
        NodeConnection { cluster: self.cluster.with_node(node), ..self }
    }

    fn channel(&self) -> NamedChannel {
        self.cluster.on(self.channel.clone())
    }

    /// `Execute` and `Pipeline`.
    pub fn ledger(&self) -> LedgerClient<NamedChannel> {
        LedgerClient::new(self.channel())
    }

    /// `Pipeline`, for requests that are already encoded.
    pub(crate) async fn pipeline(
        &self,
        batches: impl Stream<Item = Batch> + Send + 'static,
    ) -> Result<Streaming<ReplyBatch>, Status> {
        let mut grpc = Grpc::new(self.channel());
        grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        let path = PathAndQuery::from_static("/quillmark.v1.Ledger/Pipeline");
        let call = grpc.streaming(tonic::Request::new(batches), path, ProstCodec::default());
        Ok(call.await?.into_inner())
    }

    /// The listing of accounts.
    pub fn accounts(&self) -> AccountsClient<NamedChannel> {
        AccountsClient::new(self.channel())
    }

    /// Reading whole groups.
    pub fn archive(&self) -> ArchiveClient<NamedChannel> {
        ArchiveClient::new(self.channel())
    }

    /// `Now`, `Follow` and `Expire`.
    pub fn changes(&self) -> ChangesClient<NamedChannel> {
        ChangesClient::new(self.channel())
    }

    /// `GetMap`, `Move` and `GetStatus`.
    pub fn cluster(&self) -> ClusterClient<NamedChannel> {
        ClusterClient::new(self.channel()).max_decoding_message_size(MAP_BYTES)
    }

    /// `Inspect`, `Change`, `Release` and `InjectFault`.
    pub fn admin(&self) -> AdminClient<NamedChannel> {
        AdminClient::new(self.channel())
    }
}

async fn connect(
    address: &str,
    tls: Option<&Credentials>,
    patience: Option<Duration>,
) -> Result<Channel, tonic::transport::Error> {
    let (mut endpoint, connector) =
        dial::route(address, tls, CONNECT_TIMEOUT, Some(PROBE_INTERVAL))?;
    if let Some(patience) = patience {
        endpoint = endpoint.http2_keep_alive_interval(patience / 4).keep_alive_timeout(patience);
    }
    endpoint
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .connect_with_connector(connector)
        .await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::{fs, net::TcpListener};

    #[tokio::test]
    async fn a_silent_connection_is_probed() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let _channel = connect(&address.to_string(), None, None).await.unwrap();
        let port = format!(":{:04X}", address.port());
        // The columns are the remote address and the kernel's timer, where 2 stands for keepalive.
        let is_probed = |line: &str| {
            let columns: Vec<_> = line.split_whitespace().collect();
            columns[2].ends_with(&port) && columns[5].starts_with("02:")
        };
        for _ in 0..100 {
            if fs::read_to_string("/proc/net/tcp").unwrap().lines().any(is_probed) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("nothing would tell it that the other end has gone");
    }
}
